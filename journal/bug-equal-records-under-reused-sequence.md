# Equal records under a reused sequence were acknowledged and dropped (L10)

**Found by** independent testers (models).

**Cause.** In producer epoch 0 the comparison ignored timestamps for every client, because KafkaJS sets new ones for each retry.

| Client, from its source | Reuses a sequence | Timestamps of a retry | Retries on a connection that sent no error | Produce |
|---|---|---|---|---|
| KafkaJS 2.2 | after a failed `send()` | new | after a timeout, or another partition's error | up to 7 |
| kafka-python 2.3 | after a failed batch | kept | no | up to 8 |
| @platformatic/kafka 1.35 | for concurrent sends, and after a failure | kept | no | up to 11 |
| sarama | before 1.62.0, above epoch 0 | new if it rebuilds the batch | no | up to 11 |

**Fix.** `RetryTimestamps` (now `ClientProfile`) collects the evidence in `docs/internals/producers.md`. If the client has named its library, `BatchMatcher` compares timestamps.
That also ends its refusals of a partly equal batch, and of a newer one under a deleted batch without a digest. kafka-python's default client ID only fails the batch.

| Rejected evidence | Why |
|---|---|
| Other timestamps alone, or the Produce version alone | It duplicates the retries of KafkaJS, or of sarama |
| A first copy that is answered or in flight on the same connection, at any version | KafkaJS keeps the connection after its timeout, and discards the late response. A delay in the network lets both copies arrive in either state, and its timeout is not in the request. |
| A retriable error, to see whether the repeat keeps its timestamps | sarama keeps them after an error response, but not after a connection error |
| A flag in the producer ID | InitProducerId need not use the connection that named the client, and the ID has no unused bit |

**Regression.** The first version also appended on the weaker evidence: a client ID that began with `kafka-python`, or an earlier batch
without an error under the same sequence on the connection, from Produce version 9. A tester (a model) duplicated retries of KafkaJS under such
an ID, and of kafka-ts 1.4, which rebuilds a whole request after one partition's error. That version stored all of 20 concurrent equal
records of @platformatic/kafka; now 18 are lost again, unless it produces on the connection that named it. Failing a batch whose twin is in flight
was built, and did not help: that client numbers concurrent batches alike, but sends each after the previous answer. Those requests equal the
retry of an unnamed client that has timed out.

**No fix is possible** for the rest. In one execution, KafkaJS sends record r under sequence s, times out, and retries it with a new
timestamp. In the other it has no retries left, the application sends an equal record, and the client gives it sequence s and the same new
timestamp. The broker receives the same bytes on the same connection at the same times; it must store one record in the first and two in
the second. With equal timestamps, the new batch of any client is byte for byte its retry. An unnamed kafka-python on a new connection
sends what an unnamed sarama sends as a retry. Failing all these batches would fail every KafkaJS retry after a lost response.

**Tests.** `DeletedBatchMatchTest.onlyOtherTimestampsConflictIfTheClientPresumablyKeepsThem` and
`ProducerSequenceTest.appendsEqualRecordsWithOtherTimestampsOfClientThatKeepsThem`.
`appendsEqualRecordsUnderSequenceThatKafkaJsReuses` is the expected failure.

**Cost.** One small allocation per batch on connections without ApiVersions from Produce version 9. After a failed batch, kafka-python's equal
records fail until it sends a different one.
