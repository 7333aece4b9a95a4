# A recovery adopted old metadata, and empty nodes formed a new cluster

**Found by** an independent tester (a model); row D31.

**Symptom.** Three of five brokers that had been declared lost recovered the cluster without a topic. One emptied broker on empty
controllers made the intact brokers stop as foreign.

**Cause.** Both took silence for agreement.

**Fix.** `cluster recover` refuses if two members are silent. A new cluster needs three brokers.

**Test.** `RecoveryScenarioTest.brokersThatWereDeclaredLostCannotRecoverAlone` and `ClusterCreationTest.twoEmptiedBrokersFormNoCluster`.
The simulator now also loses the controllers after members were removed.

**Cost.** The first two brokers of a new cluster are not ready until the third starts.

**Attempts and remainder.** Three empty brokers on empty controllers are exactly a new installation, so no rule can refuse them.
`ClusterCreationTest.threeEmptiedBrokersFormNoCluster` is expected to fail. The intact disks stay unchanged.
