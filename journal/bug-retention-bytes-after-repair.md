# A truncation after a repair overstated a log's size (L24)

**Found by** an independent tester (a model), as the lead of [an earlier fix](bug-retention-bytes-uncommitted.md). A test confirmed it before the fix.

**Symptom.** After a range repair and a truncation into that range, the log's size exceeded that of its batches, so `retention.bytes` could delete early.

**Cause.** `RangeReplacer` gives new marks the size of the next mark. `LogState.findBoundary` took such a mark for the new end.

**Fix.** `StoredLog.findLastExactMark` skips the marks of a replacement and of the slice before it, and the truncation lowers the skipped marks. A replacement is recognized by a file ID above that of a later segment, so no format changes.

**Test.** `RangeRepairTest.truncationAfterRepairDoesNotOverstateTheSize`.

**Cost.** A truncation into a compacted prefix, which only a forced election causes, loses that prefix's sizes, which delays retention.

**Attempts and remainder.** Lowering the sizes at each repair was rejected: every repair would then hide up to a segment from retention.
An estimate is missed if later repairs have replaced all of the log after it.
