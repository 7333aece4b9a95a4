# Two undecidable retries were guessed instead of refused (U1, U4)

**Found by** a model's review of the residual risks, which listed both as undetectable. The broker cannot decide them, but it can refuse.

| | Was | Now | Remains |
|---|---|---|---|
| U1: stored content under a used sequence, with other timestamps | Acknowledged, so new records of kafka-python with its own `client_id` and of `@platformatic/kafka` were lost | Fails if the connection is unnamed and Produce has version 8 or later | KafkaJS, whose every retry looks like that; equal timestamps, which make the bytes those of a retry |
| U4: the last batch again at sequence 0 of the next epoch, with other timestamps | Appended, so a retry of sarama 1.45.2 was stored twice | Fails for every client but Java and librdkafka | Reordering; a retry two or more epochs later |

A first version of U1 failed the batch for all clients but sarama and kafka-ts. The two clients at risk are unnamed whenever their name does not already decide, so a named client keeps its acknowledgement.
U4 applies in one epoch only. Without that limit, a client with constant records would fail for good, since the stored batch stays the last one.

**Cost.** A rebuilt retry of an unnamed kafka-ts 1.4, or of an unnamed sarama with its own client ID, fails although it is stored. A new first record that equals the producer's only stored batch fails once after an error.
The Go and TypeScript clients were not run.

**Tests.** In `ProducerSequenceTest`: `failsEqualRecordsWithOtherTimestampsOfUnnamedClient`, `storesRetryWithNewEpochAndTimestampOnce`, which was an expected failure, and `failsEqualFirstBatchOfUnorderedClientOnlyInTheNextEpoch`.
Tests and simulated producers that stand for KafkaJS now send its Produce version, and those for sarama, kafka-ts and Java send their names.
