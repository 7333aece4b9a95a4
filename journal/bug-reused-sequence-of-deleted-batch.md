# New records under a deleted batch's sequence were dropped or refused (D4)

**Found by** an independent tester (a model). KafkaJS and kafka-python reuse the sequence of a failed batch. Once retention had deleted
that batch, a new one with as many records was acknowledged and not stored, and every other failed.

**Cause.** Equal sequences and record counts stood in for equal content, as did a continuous epoch for `DUPLICATE_SEQUENCE_NUMBER`.

**Fix.** An expired batch is compared while its bytes exist. Before a segment is dropped, the producer entries get digests of their last
batches. Without one the batch fails, and `DUPLICATE_SEQUENCE_NUMBER` is never sent.

| Rejected | Why |
|---|---|
| The batch's CRC as its digest | KafkaJS sets new timestamps for each retry |
| Hashing each batch at its append or flush | Followers would decompress everything, and the index would need a new format |

**Tests.** `RetryEvidenceTest`, `DeletedBatchMatchTest`, and the simulator's `ROLL_BACK` producers.

**Cost.** Up to 128 reads per drop of segments, and about 20 bytes per digest, in feature version 3. A true retry of a deleted batch
without a digest now fails. A client that reuses such a batch's sequence is still refused until it is replaced
(`reusedSequenceIsRecognizedBeyondTheLimitOfDigests`, expected to fail).

**Open.** Equal records under a reused sequence are still taken for a retry (L10). KafkaJS's retry sends the same bytes, so no
answer is right for both (`appendsEqualRecordsUnderReusedSequence`, expected to fail).

A first simulated producer also gave up batches that were still in flight, and reused their sequence on the same connection. One seed then
appended an abandoned batch out of order. That was not analyzed; it looks like [the later find](bug-delayed-batch-from-left-connection.md),
but two delayed batches with one sequence would also count as a repeat. The producer now gives up only after an error or a disconnect.
