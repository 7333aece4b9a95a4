# A retry with new timestamps failed although its original was in the bucket (R5)

**Found by** an earlier review, which left an expected failure. The application got `INVALID_RECORD` for a stored record.

**Cause.** The bucket was searched only for an exact copy, from the batch's timestamp.

**Fix.** For a client that can set new timestamps, the leader also searches the last 64 dropped blocks for a batch with the same producer, sequences and content.

**Remains.** A retry with other batch boundaries or a new epoch, in a transaction, or further back, still fails. It is never stored twice.

**Cost.** Up to 64 more block reads before such a client's conflict.

**Test.** `TieredStorageTest.retryWithNewTimestampsThatIsOlderThanTheDigestsGetsItsOriginalOffset`.
