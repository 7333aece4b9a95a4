# A repeated commit dropped the epoch, so a consumer missed a divergence

**Found by** an independent tester, a model, on 0.4.0 (`divergence-missed-with-next-offsets`).

**How it showed.** A Java 4.4 consumer with `auto.offset.reset=none` committed `records.nextOffsets()`. After a forced election had removed a record that it had read, its next instance continued without an exception.

**Cause.** For a partition without new records in a poll, that client repeats the offset without its epoch, and the coordinator replaced the stored epoch. Kafka was not tried.

**Fix.** A commit of the stored offset without an epoch keeps the stored one, unless that is above the partition's epoch: `group reset-offsets --shift-by 0` must still remove a foreign epoch.
Restricting the rule to group members was rejected, since a consumer with `assign()` commits like an admin client.

**Cost.** A commit without an epoch reads the stored offset first. A consumer that seeks to another offset without an epoch, and commits it, still has none.

**Test.** `CommittedEpochsTest`. The model of `OffsetStorageTest` has the new rule; its comparison is still exact.
