# A clock jump let a renumbered retry be stored twice

**Found by** an independent tester (a model), with the Java producer. A batch waited at a silent former leader and was deleted. One
broker's clock jumped ahead by two minutes, the producer began a new epoch, and the log stored the batch again.

**Cause.** `AnswerEvidence` took the difference of two append times as proof that the open request had timed out. Append times are only upper
bounds of the true time.

**Fix.** `ClockJumpTracker` compares each append time with the monotonic clock. The difference counts only for batches that the current
leader appended without a forward jump of over 10 s, which the margin of a minute covers. A follower's measurement was rejected, because
its lag can hide a jump.

The simulator also showed a needless failure: the evidence ended at the first segment, so it did not cover a damaged batch that was expired
but not yet dropped. It now ends at the log start.

**Test.** `RetryEvidenceTest.failsRenumberedDeletedBatchAfterAClockJump`.

**Cost.** One clock read per append. After a leader change, this evidence needs 90 s of the producer's batches at the new leader. A producer
whose timestamps do not exceed the deleted ones, and that begins an epoch before then, fails until it is replaced.
