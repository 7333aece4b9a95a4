# A copy to quarantine filled the disk

**Found by** an independent tester (a model), on real processes, after [an earlier fix](bug-log-start-before-quarantine.md).

**Symptom.** A restored log of 400 MB with 300 MiB free filled the disk, and the broker stayed out of every ISR. No record was lost.

**Cause.** The copy ignored the free space and the reserve. So did that of an unassigned replica.

**Fix.** Before each write, `QuarantineSpace` checks that the rest of all copies fits with a margin: their size or the reserve, whichever is less.
Otherwise the incomplete file is deleted, and that replica keeps its log and waits with an error.

**Test.** `QuarantineSpaceTest`, and in `PrunedEpochScenarioTest` `quarantineLargerThanTheFreeSpaceBlocksNoOtherPartition` and
`unassignedReplicaKeepsItsLogUntilItsQuarantineFits`.

**Cost.** A replica, also a forced leader, waits if its copy fits only without the margin.

**Limits.** A copy smaller than the reserve can still use part of it. The copy of a damaged suffix at start-up has no check, because the whole broker
waits for it. A crash during a copy still leaves its incomplete file.

**Still open.** An independent tester (a model) showed on real processes that a waiting copy blocks the broker's registration after `cluster recover`,
so unrelated partitions stay offline until space is added. `IncarnationCycle.register` waits in `ReplicaSet.close` until no replica is rewriting its log,
and `QuarantineWriter.waitForSpace` ends only with enough space or the log's deletion. By reading, a registration after damage or a planned loss waits too.
No fix was tried. The tester suggests that `endIncarnation` cancel waiting copies, and that the next incarnation restart them.
`PrunedEpochScenarioTest.quarantineLargerThanTheFreeSpaceBlocksNoOtherPartitionAfterClusterRecovery` is expected to fail.
