# A recovery election excluded the only log with acknowledged records

**Found by** an independent tester (a model), on real processes, in the first fix of [a lost forced election](bug-lost-forced-election.md). No release had that fix.

**Symptom.** Two brokers died with an uncommitted tail at offsets 4 to 13. The third was elected cleanly, and committed offsets 4 to 6 with one of them.
The controllers were lost, that follower was restored from a backup with the tail, and the leader's image was damaged or its broker down during `cluster recover`.
The recovery elected a log with the tail, so offsets 4 to 6 served other records, and nothing was quarantined.

**Cause.** The fix concluded from two longer logs that the newest epoch had committed nothing. A restored log passes as intact, so the reports equal those after a lost forced election.

**Fix.** Such reports elect no leader, and the controller logs why. The operator forces an election and runs `quarantine restore`.
Forcing a longer log also served its tail at offsets 4 to 6, because the recovered lineage lacks the epoch that replaced it.
`RecoveryElections.requireLostEpoch` therefore refuses a named broker if another has reported a higher epoch that the image lacks.

**Test.** `LostForcedElectionTest.recordsOfACleanElectionSurviveTheRestoreOfTheirSecondReplica`.

**Cost.** The partition is offline until the operator acts, also if the lost election was clean and committed nothing.

**Still open.** If every log with the lost epoch is down, a forced leader keeps its tail: no running node can tell it from committed records.
Truncating to the leader's high watermark would remove committed records in the usual case, and was not built.
`committedOffsetsAreNotReusedIfTheOnlyLogWithTheirEpochIsDown` is expected to fail.
