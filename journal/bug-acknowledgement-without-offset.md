# librdkafka reported delivered records with offset -1 (L3, T1)

**Found by** `ProducerErrorTest`, which was then changed to accept it. An independent tester (a model) found the cause.

**Cause.** When a follower disconnects, pending batches get a retriable error, and the next one in flight can succeed. librdkafka then
reports the earlier ones as delivered, without offsets. Nothing was lost.

**Fix.** `RetryOrder` gives the up to four batches behind a retriable error one too. Keeping the pending batches waiting instead would
delay failovers. Errors of validation, such as a wrong CRC, are not covered.

**Tests.** `ProducerSequenceTest.acknowledgesNoBatchWhileItsPredecessorAwaitsRetry` and `acknowledgesPipelinedBatchesInOrder`.
`ProducerErrorTest` requires exact offsets again.

**Cost.** Up to four more retries per producer and error, and a map lookup per batch for 30 s after any retriable error.
