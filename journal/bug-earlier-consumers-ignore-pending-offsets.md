# KafkaJS, kafka-python and aiokafka consumers did not wait for a transaction's offsets

**Found by** an independent tester, a model. A consumer started at offset 2 while an open transaction held offset 7, and processed five records twice. Kafka has the same limit.

**Cause.** Pending offsets were withheld only for `requireStable`, which OffsetFetch has from version 7.

**Fix.** Below version 7, every request that names partitions counts as requiring stable offsets. The coordinator reads again for up to 400 ms, and then answers
`COORDINATOR_LOAD_IN_PROGRESS`. By their sources, kafka-python and aiokafka repeat it without a limit, and KafkaJS restarts its consumer after its retries.
An unbounded hold was rejected, because heartbeats share the connection. A request for all topics is answered at once: only tools send it.

**Cost.** A tool that names partitions in those versions also waits, and can get the retriable error during a long transaction.

**Test.** `TransactionOffsetHazardsTest.consumerOfEarlierVersionWaitsForPendingOffset`.
