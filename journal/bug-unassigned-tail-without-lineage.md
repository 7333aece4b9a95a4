# An unassigned replica deletes a removed tail without quarantine

**Found by** a model, by reading; then shown in the simulator.

**Symptom.** A recovery election removed a dead replica's tail. That replica was unassigned, returned after its lineage was pruned, and
deleted its log without a quarantine file.

**Cause.** Without a lineage, only the offset gaps of forced elections selected what to quarantine.

That tail was never acknowledged, unless two disks dropped synced writes.

**Fix.** If the lineage is pruned or lost, a log that missed a recovery election copies its tail to quarantine before its deletion, and is not
truncated. The tail starts at the high watermark, or 60 s before the last append if that is earlier, which covers writes that two disks dropped.
`quarantine restore` ignores the batches that are still in the log.

**Test.** The `unassignedReplicaOlderThanTheLineage...` cases of `PrunedEpochScenarioTest`.

**Cost.** One quarantine file for each such log, often of records that were never removed. A copy of the whole log could fill the disk.

**Failed attempts.** Truncating at the high watermark cut committed records in two of 2,000 seeds, and can do so before the
unassignment is stable. The [retained ancestors](bug-lost-lineage.md) are gone once the new assignment is in sync.
