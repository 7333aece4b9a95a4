# An unassigned replica deletes a removed tail without quarantine (open)

**Found by** a model, by reading; then shown in the simulator.

**Symptom.** A recovery election removed a dead replica's tail. That replica was unassigned, returned after its lineage was pruned, and
deleted its log without a quarantine file.

**Cause.** Without a lineage, only the offset gaps of forced elections selected what to quarantine.

That tail was never acknowledged, unless two disks dropped synced writes.

**Attempts.** Quarantining everything above the high watermark cut committed records in two of 2,000 seeds, and can do so before the
unassignment is stable. The [retained ancestors](bug-lost-lineage.md) are gone once the new assignment is in sync. A quarantine as part
of the deletion itself is left to try.

**Test.** `PrunedEpochScenarioTest.unassignedReplicaOlderThanTheLineageQuarantinesWhatARecoveryElectionRemoved` is expected to fail.
