# Waits for an operator that stay (open)

Rows H7 to H11, H19 and H21, found by independent testers (models) and the simulator. Two parts are fixed:
[unmounted directories](bug-recovery-on-unmounted-directories.md) (H8) and [a new broker](bug-new-broker-flags-its-logs.md) (H9).

The other fixes were built, and are in [experiments/operator-waits](../experiments/operator-waits/README.md). All but `defer-emptying` and `fill-lost-range` make
their expected-failure test pass. Each fails a directed test, so none was run on seeds. In most of those tests the nodes see the same as in the wait.

| Wait, and its expected-failure test | Patch | Counterexample |
|---|---|---|
| H7: `cluster recover` forgets `broker declare-lost`. `RestoredControllersTest.recoveryDoesNotWaitForBrokerThatWasDeclaredLost` | `trust-running-brokers`: do not wait for a broker outside the brokers' majority, if all reports are from processes that never restarted | C is declared lost. A and B are cut off and keep running. C returns, the operator declares A and B lost and forces C, and C acknowledges records with two new brokers. The recovery from A and B then elects A: "P1: leader=0 with logEndOffset=0 lacks records committed up to offset=1000000000010". `recoveryWaitsForBrokerThatReturnedAndContinuedWithoutTheRunningOnes` |
| H8: two flagged logs after a recovery. `LostLogRecoveryTest.leaderIsElectedWithoutAnOperator` | `trust-rebuilt-log`: a flagged log at the position of an intact one counts | B and C acknowledge ten more records without A. C is emptied, and B returns on a snapshot from its rebuild: "P1: logEndOffset=10 lacks records committed up to offset=20". `flaggedLogAtTheHighestPositionIsNoEvidence` |
| H10: a forced leader loses its disk after its follower was emptied. `ForcedElectionScenarioTest.lossOfForcedLeaderAfterItsFollowerWasEmptiedNeedsNoOperator` | `elect-after-forced-epoch`: elect once every replica has reported a lost log | The forced epoch has acknowledged two records, and an empty log leads without an offset gap: "P1: logEndOffset=0 lacks records committed up to offset=1000000000002". `lossOfAllLogsAfterWritesInAForcedEpochElectsNoLeader` |
| The same | `defer-emptying`: the follower keeps its log until the leader has a second live member | With one follower, that member is the follower itself, so the epoch never commits. `forcedEpochCommitsWithOnlyAFollowerThatMustEmptyItsLog` |
| H11: [a full follower](bug-full-follower-blocks-epoch.md). `DiskReserveTest.successorServesLatestOffsetWithAFullFollowerThatIsFarBehind` | `answer-log-end` | B has a batch that A never synced, and answers 45,050. Its disk fails, A returns, and answers 45,000. `successorWithAFullFollowerExposesNoUncommittedOffset` |
| H19: an abandoned history of over 4,096 activations. `MetadataHistoryTest.foreignImageThatHasPrunedItsDivergenceIsAbandoned` | `abandon-pruned-history` | A disk that elections have waited for has the same stamp, and counts as abandoned too. Its operator would be told to empty it, where the halt keeps its records. `prunedImageWithTheAcceptanceHasTheStampOfOneWithout` |
| H21: a batch without any copy stops rebuilds. `DamageTest.replicasRebuildPastABatchWithoutAnyCopy` | `fill-lost-range` | Replicas then hold a filler in place of an acknowledged record, which consumers would skip: "P2: broker=1 has epoch=0 at offset=2, but other bytes of epoch=0 were committed there", in that test's own set-up |
| H21: the only copy has lost its chunk header and index. `RangeRepairTest.servesOnlyCopyWhoseChunkHeaderAndIndexAreLost` | `trust-batch-checksum` | That checksum omits the log, so 20 batches of another partition's file are served. `fileOfAnotherLogIsNotSalvaged` |
| H21: the only copy of an uncommitted batch is damaged, after a reboot. `DamageTest.leaderDiscardsDamagedBatchThatNoRebootedFollowerReceived` | `trust-rebooted-member` | The member is on a snapshot, and the batch was acknowledged: "P1: logEndOffset=3 lacks records committed up to offset=6". `memberOnABlockSnapshotIsNoEvidenceThatADamagedBatchIsUncommitted` |

**Wrong guess.** Trusting only processes that never restarted seemed safe for H7, because it excludes backups. It does not exclude brokers that were cut off.

**Not built.**

- H9, [ambiguous logs](../docs/internals/metadata-recovery.md#ambiguous-logs): either log can lack acknowledged records (`LostForcedElectionTest`), so no rule chooses. It has no expected-failure test.
- H10: the controller could record that a forced epoch has never had two live members, and so acknowledged nothing. The forced leader's earlier records would still be lost, which R9 leaves to an operator.
- H21: a replica could hold a damaged range as such. That would end the wait of rebuilds but not of consumers, and a member that never had the batch would count as a copy of it.
