# A copy to quarantine that waited for space blocked the registration

Row H12. An independent tester, a model, showed it on real processes after [an earlier fix](bug-quarantine-fills-disk.md).

**Symptom.** After `cluster recover`, the broker never registered again, and its other partitions stayed offline.

**Cause.** `ReplicaSet.close` waits for every rewrite of a log, and `QuarantineWriter.waitForSpace` ended only with space or a deletion.

**Fix.** Closing abandons each rewrite that has to wait for space. Its log is unchanged and its incomplete file deleted, as after a crash, so the next incarnation begins it again. A copy that fits completes.

**Test.** `PrunedEpochScenarioTest.quarantineLargerThanTheFreeSpaceBlocksNoOtherPartitionAfterClusterRecovery`, which also checks that the log is kept until its copy fits.
