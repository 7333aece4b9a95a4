# One refused record blocked a transactional producer on its partition

**Found by** an independent tester, a model. After an oversized record or a topic's recreation, every later transaction of librdkafka or aiokafka got `INVALID_RECORD`; after a recreation, also those of kafka-python and KafkaJS.

**Cause.** These clients keep their epoch after an abort and do not reuse the failed sequences. Every transactional gap failed.

**Fix.** In protocol version 1, a repeated gap before a transaction's first batch is appended. [Rollback-only transactions](rollback-only-transactions.md) has the argument and the options.
A skipped batch that arrives later must now fail. The rule that lets sarama restart at sequence 0 would have appended it out of order, so it no longer applies in transactions.

**Cost.** One retry for that batch. If librdkafka aborts while it is in flight, that abort blocks until its timeout, as after any retriable error; a tester saw 2 in 36 aborts, and the same on 0.4.0.
That is open. Appending at once is unsafe: a lower batch can be waiting for its retry, and librdkafka would take the acknowledgement for that one's too.

**Tests.** `TransactionRefusalTest`. Simulated producers now send oversized batches and keep their epoch: 15 of 60 seeds detect the mutation `GAP_OUTLASTS_ITS_TRANSACTION`.
