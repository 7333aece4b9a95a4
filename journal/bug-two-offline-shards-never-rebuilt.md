# Two replicas on offline shards were never rebuilt

**Found by** an independent tester, a model, on 0.4.0: `tiering/rebalance-never-rebuilds-two-offline-shards`.

**Symptom.** Two brokers lost their second disk. `cluster rebalance` accepted the moves, which never began, and the partitions refused writes.

**Cause.** `ShardMoves` moved a replica outside the ISR only while two others were in sync.

**Fix.** A replica on an offline shard also moves if the recorded ISR lacks it. That changes no ISR. Once it has joined, the other offline replica leaves the ISR, and moves under the old rule.
Both old logs stay on their disks, and `RetiredLogs` verifies another copy before it deletes one that returns.

**Options.** Moving both at once would leave a recorded ISR of one member, against R4.

**Test.** `DiskStallsTest.moveRebuildsTwoReplicasOfOfflineShards`.
