# Waits for an operator that stay (open)

Rows H7 to H10, H19 and H21, found by independent testers (models) and the simulator. Each proposed fix was checked against a second execution
in which the nodes see the same. None was built. All named tests are expected to fail, except those in the last column.

| Wait | Proposed fix | Why it was not built | Test | Second execution |
|---|---|---|---|---|
| H7: `cluster recover` forgets `broker declare-lost` | Store the declaration in the image, and make the broker's return a barrier | Snapshots of the other brokers from before that return still have the declaration, and the election would drop records that only the returned broker has. Trusting only a majority of processes that never restarted should be safe, but a rollback marker would then have to change the image. It saves one argument of a command that the operator runs anyway | `RestoredControllersTest.recoveryDoesNotWaitForBrokerThatWasDeclaredLost` | `recoveryWaitsForBrokerThatReturnedAfterABackupInWhichItIsDeclaredLost` |
| H8: two flagged logs after a recovery | Store each flag's epoch | [Two rebuilding replicas](bug-two-lost-logs-after-recovery.md) look like a lost ISR | `LostLogRecoveryTest` | In that entry |
| H8: two unmounted directories | Remember that only empty directories have registered since the recovery | Probably possible. The volume must still be flagged for each partition that has elected a leader meanwhile, and the empty directory holds the flags of the other shards. That changes R16's evidence, and was not modelled | `RecoveryWithoutCopyTest` | None |
| H9: one lost disk and one new replica | Flag only the logs that were assigned at the registration | Probably possible. An empty disk flags what its first stable image assigns to it, because a recovery can undo an unstable removal. The earlier assignment would have to be stored with the flags, which was not modelled | `NewReplicaRecoveryTest` | None; its first test shows that the wait needs that race |
| H9: ambiguous logs | None | [Either log](../docs/internals/metadata-recovery.md#ambiguous-logs) can lack acknowledged records | None | `LostForcedElectionTest` |
| H10: a forced leader loses its disk after its follower was emptied | Empty the follower only once the forced epoch has committed | That commit needs the follower, which must first take the leader's log. Once every member has lost its log, none shows what was acknowledged | `ForcedElectionScenarioTest.lossOfForcedLeaderAfterItsFollowerWasEmptiedNeedsNoOperator` | None |
| H19: an abandoned history of over 4,096 activations | Count a pruned divergence as abandoned | A disk that elections have waited for has the same stamp. Its operator would be told to empty it, where the halt keeps its records | `MetadataHistoryTest.foreignImageThatHasPrunedItsDivergenceIsAbandoned` | `prunedImageWithTheAcceptanceHasTheStampOfOneWithout` |
| H21: a batch without any copy stops rebuilds | Replicate the damaged range as such | A member that never had the batch would count as a copy of it, and an absent replica may still have it | `DamageTest.replicasRebuildPastABatchWithoutAnyCopy` | None |
| H21: the only copy has lost its chunk header and index | Trust the batch's own checksum | That checksum omits the offset and the log | `RangeRepairTest.servesOnlyCopyWhoseChunkHeaderAndIndexAreLost` | `fileOfAnotherLogIsNotSalvaged` |
| H21: the only copy of an uncommitted batch is damaged, after a reboot | Cut it if no member has it | A rebooted member can be on a snapshot, and the batch acknowledged | `DamageTest.leaderDiscardsDamagedBatchThatNoRebootedFollowerReceived` | `memberOnABlockSnapshotIsNoEvidenceThatADamagedBatchIsUncommitted` |
