# A follower deleted records that it had to quarantine

**Found by** an independent tester (a model), by reading; then shown in the simulator.

**Symptom.** A follower returned on an old disk after a recovery election, and the leader had pruned all its epochs. If the leader's snapshot was slow,
the follower saved no quarantine file.

**Cause.** The leader sent its high watermark and log start on the next tick. The follower applied them, so the snapshot replaced an empty log.
It also applied the log start before it downloaded a snapshot's producer file.

**Fix.** The leader sends such a follower no bounds, and the follower keeps its log during the download. A leader of 0.3.2 or earlier still sends them.

**Test.** `PrunedEpochScenarioTest.diskOlderThanTheHistoryIsRebuilt`, with a delayed snapshot. The change to the download has no test of its own.

**Cost.** Such a follower frees no space before its snapshot.

**A log that spans the election.** A tester (a model) read that such a log can still receive the log start first: the leader checks the follower's last epoch, and the follower
its first. The simulator confirms it. With a slow snapshot the follower deleted offsets 0 to 2, which an operator had deleted, and with a fast one it quarantined them.
No removed record was lost, because the replica had quarantined those before its log gained a later epoch
(`diskThatSpansARecoveryElectionKeepsWhatItRemoved`, `diskThatSpansAForcedElectionQuarantinesWhatItRemoved`). The code is unchanged: withholding the bounds
would copy more logs, at the cost below. Not run: a paused member that is elected on its old log just after a recovery election. Its extra records are uncommitted unless other disks dropped synced writes.

The larger copy also [filled disks](bug-quarantine-fills-disk.md).
