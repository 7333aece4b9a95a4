# `retention.bytes` counted uncommitted batches

**Found by** an independent tester (a model); row D9.

**Symptom.** A leader that had lost its followers appended 1.2 MB that never committed, and deleted all 107 KB of acknowledged
records under a limit of 1 MB.

**Cause.** `LogState.findRetentionOffset` measured from the log end. The 28 KB of gap batches after a forced election counted too.
The simulator's `DeletionChecker` allowed both on purpose.

**Fix.** The size is measured up to the high watermark, and not at all while that lies below the cached batches, where sizes are
estimates. Gap batches are added to the limit. The checker now counts only committed batches with records, and fails seed 12
without the fix.

**Test.** `RetentionHazardsTest.sizeLimitIgnoresUncommittedBatches` and `sizeLimitIgnoresGapBatches`.

**Cost.** A log keeps up to 28 KB more for each gap above its start.

**Attempts and remainder.** Lead, not run: a truncation below the cached batches takes its size from the preceding mark, which a
range repair can have estimated too high.
