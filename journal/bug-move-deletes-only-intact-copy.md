# A shard move deleted the only intact copy of a batch

**Found by** an independent tester (a model): `tiering/shard-move-deletes-only-intact-copy`.

**Symptom.** One batch was damaged on two replicas, and no read had found that. `cluster rebalance` moved the third replica to another shard. Its log was
deleted within seconds, the rebuild stopped at the damage, and the acknowledged record was on no disk.

**Cause.** `ReplicaSet.deleteLogIfUnused` needed only an assignment without this store. The controller makes that when the other replicas are in sync, which says
nothing about their files. A reassignment that only removes a replica, and a broker that returns after its replicas were moved, had the same fault.

**Fix.** `RetiredLogs` keeps such a log until the broker has rejoined the ISR on its new shard, or ISR members have read their copies (`RangeVerifier`).
Meanwhile the log answers repairs: through the broker's other shards (`SiblingStores`), and as a former replica of a member whose verification met damage.
[The decision](retired-logs.md) lists the options.

**Test.** `LastCopyTest`. Seeds with shards damage one batch on all brokers but one, and move that replica. The mutation `R12_MOVED_LOG_IS_DELETED_AT_ONCE` fails 2 of 60 such seeds.

**Cost.** A moving replica stays out of the ISR for longer. Each replica that leaves a shard or broker costs one more read of the log on one member,
without the throttle, one log at a time for each releasing store. That read was not timed. While no member runs 0.5.0, the log stays, so a move then takes space on both shards.
