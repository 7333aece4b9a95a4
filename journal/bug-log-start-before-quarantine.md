# A follower deleted records that it had to quarantine

**Found by** an independent tester (a model), by reading; then shown in the simulator.

**Symptom.** A follower returned on an old disk after a recovery election, and the leader had pruned all its epochs. If the leader's snapshot was slow,
the follower saved no quarantine file.

**Cause.** The leader sent its high watermark and log start on the next tick. The follower applied them, so the snapshot replaced an empty log.
It also applied the log start before it downloaded a snapshot's producer file.

**Fix.** The leader sends such a follower no bounds, and the follower keeps its log during the download. A leader of 0.3.2 or earlier still sends them.

**Test.** `PrunedEpochScenarioTest.diskOlderThanTheHistoryIsRebuilt`, with a delayed snapshot. The change to the download has no test of its own.

**Cost.** Such a follower frees no space before its snapshot.
