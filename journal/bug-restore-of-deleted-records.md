# `--include-uncertain` restores records that were deleted before an election on 0.1.0 (open)

**Found by** an independent tester (a model).

**Symptom.** After an election that was forced on 0.1.0, and the upgrade, the restore appended 50 records that DeleteRecords had
removed. `quarantine list` named no group.

**Cause.** That release lowers the deleted offset to the new log end, and stores no gap that would keep it.

**Fix.** The list now names the groups, as `unknown` (`QuarantineListCommandTest`). The restore is not fixed: a deletion up to the
divergence, and one beyond it, leave the same metadata and the same quarantined batches.

**Test.** `RestorePlanTest.neverRestoresRecordsThatWereDeletedBeforeAnElectionWithoutAGap` is expected to fail.

**Cost.** None.
