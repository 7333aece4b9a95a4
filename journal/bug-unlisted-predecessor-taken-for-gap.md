# A deleted predecessor counted as skipped sequences

**Found by** the simulator: seed 900231775 at 43fb722b.

**Symptom.** A producer with constant timestamps began a new epoch, and its new batch failed with `INVALID_RECORD`. Nothing was lost or duplicated.

**Cause.** The tail cache still held batches of dropped segments, more than the five of the producer's entry. The oldest was compared in full, and
had no listed predecessor, which `checkSkippedSequences` took for a gap.

**Fix.** That check ignores the oldest listed batch if it is deleted, answered, and can have unlisted predecessors. The log gave that
answer already once the cache had evicted the batch. Gaps between listed batches, and equal records, still fail.

**Test.** `SegmentDropMatchTest.droppedBatchesInTheCacheConflictOnlyAfterSkippedSequences`. The seed passes at 43fb722b with only this fix.

**Cost.** None.
