# aiokafka did not retry the error for a full disk (N8)

**Found by** an independent tester (a model): `KafkaStorageError` reached the application.

**Cause.** aiokafka 0.10 does not mark `KAFKA_STORAGE_ERROR` as retriable.

**Fix.** Produce answers `NOT_LEADER_OR_FOLLOWER` in every version, and the message names the disk.

**Test.** `LegacyErrorsTest.refusesProduceOnFullDiskWithCodeThatEveryClientRetries`.

**Cost.** A client that prints only the code no longer shows the cause.
