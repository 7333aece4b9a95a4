# Java's commit without `flush()` failed with `INVALID_TXN_STATE` (R16)

**Found by** the transaction benchmark, once. A model's review noted that Kafka's usual loop has no `flush()`.

**Cause.** From Java's source: the sender checks for incomplete batches before it locks the transaction manager, so EndTxn can precede a batch. In protocol version 2 the coordinator then has no transaction, and that error is fatal.

**Fix.** Such a commit first gets `COORDINATOR_LOAD_IN_PROGRESS`. The client queues EndTxn again, and now sends the batch first. Only the first answer is retriable, since Flink can commit an empty transaction, and needs the final error.

**Remains.** If earlier batches were acknowledged, the commit that overtakes the last one equals an ordinary commit, on Kafka too. Refusing every first EndTxn would add a backoff of 100 ms to each transaction, so the manual still asks for `flush()`.

**Test.** `TransactionCoordinatorTest.commitThatOvertakesFirstBatchIsRetriableOnce`. The client's race was not reproduced.
