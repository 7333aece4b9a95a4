# Cancelling a move after a recovery lowered the replication factor

**Found by** an independent tester (a model); row N4.

**Symptom.** Replicas 0, 1, 2 and 3 became 0, 1 and 2.

**Cause.** The brokers' image lacked the original replicas, so the recovery guessed them.

**Fix.** A partition's state has their count. `finalize-upgrade` sets it for moves in progress, which a second tester found missing in 0.3.0.
Below feature version 3 the format has no count, and the estimate is at least the target's size.

**Test.** `RecoveryScenarioTest.cancellationAfterRecoveryRestoresTheOriginalReplicas`,
`FeatureUpgradeTest.finalizationGivesBrokersTheOriginalReplicaCountOfRunningMoves`.

**Cost.** One byte per partition, from feature version 3.
