# A partly stored retry was acknowledged at wrong offsets (D6)

**Found by** an independent tester (a model): librdkafka reported offsets 0, 1 and 2, which held other records.

**Cause.** If a batch's records did not have consecutive offsets, the leader answered success with base offset -1. librdkafka's
`rd_kafka_msgq_set_metadata` adds each record's index to any base offset.

**Fix.** Such a batch fails, and its remainder is not appended. That refused KafkaJS for good when an application resent stored records with
new ones, as a tester (a model) showed. A retry with new timestamps, which librdkafka never sends, therefore still gets -1.

**Tests.** `RetryEvidenceTest.failsStoredRecordsWithoutConsecutiveOffsets`, `ProducerSequenceTest.appendsRemainderOfOverlappingRetry`.

**Cost.** A retry with new boundaries fails if another producer has written in between.
