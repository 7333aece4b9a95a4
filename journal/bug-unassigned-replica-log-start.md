# An unassigned replica ended its broker if its log start was inside a batch

**Found by** the simulator, on the unreleased branch (seed 53000180).

**Symptom.** A replica that had left the assignment, with a lost lineage, failed the invariant "offset is inside a batch".

**Cause.** It truncated at its log start, which DeleteRecords can put inside a batch.

**Fix.** It replaces the whole log.

**Test.** `RecoveryScenarioTest.unassignedReplicaQuarantinesItsRecordsWhileTheLineageIsUnknown`.

**Cost.** None.
