# `quarantine list` hid a tail whose epoch was pruned

**Found by** an independent tester (a model), on real processes.

**Symptom.** An [unassigned replica](bug-unassigned-tail-without-lineage.md) had quarantined a tail that a recovery election removed. The command printed
"No records were removed".

**Cause.** `PartitionQuarantine` took a batch of a pruned epoch outside every gap for a deleted one.

**Fix.** The command lists such offsets and their files as `undecidable`.

**Test.** `RestorePlanTest.listsRecordsOfPrunedEpochOutsideTheGapAsUndecidable`, and the tester's script.

**Cost.** `--json` has one more field. `quarantine restore` still skips these records: no node knows whether they were in the log, and appending them could return deleted ones.
