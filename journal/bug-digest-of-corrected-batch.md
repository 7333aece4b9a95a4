# A retry failed after its batch expired with a flipped bit

**Found by** the simulator, in seed 553.

**Symptom.** `INVALID_RECORD` for the retry of a stored batch.

**Cause.** The drop of a segment took no digest from a corrected batch. Other damage can look like one flipped bit, and with a wrong digest
a retry would pass for a reused sequence and be stored twice.

**Fix.** The digest is kept, and marked as corrected. A batch with equal hashes confirms the correction and gets its offset. Any other fails as before.

**Test.** `SegmentDropMatchTest.retryOfBatchThatExpiredWhileDamagedGetsItsOffset` and `correctedDigestProvesNoSequenceReuse`.

**Cost.** Five bits of the producer entry. Releases before 0.3.3 ignore them, and drop them when they rewrite the entry. After a rollback, or a snapshot
sent to such a replica, a wrong correction could therefore store a retry twice. Random damage passes for one bit with a probability of the batch's bytes / 2^29.

**Still open.** [Other damage, or a missing file](bug-conflict-after-segment-drop.md), leaves no digest. It would have to come from another replica, which
was not attempted. `retryOfBatchThatExpiredWithUncorrectableDamageGetsItsOffset` is expected to fail.
