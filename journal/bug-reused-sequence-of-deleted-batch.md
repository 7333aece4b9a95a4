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

**Cost.** In feature version 3, a drop of segments reads up to 256 MiB of them within its checkpoint, and a digest takes about 20 bytes.
Neither was measured. A first limit of 128 digests stopped a repeated `quarantine restore`, as a tester (a model) showed.
Before finalization there are no digests. A true retry of a deleted batch
without a digest now fails. A client that reuses such a batch's sequence is still refused until it is replaced
(`appendsNewRecordsUnderSequenceOfDeletedBatchWithoutDigest`, expected to fail).

**Open.** KafkaJS is refused while each batch is partly equal to the failed one, since that can also be a retry
(`appendsPartlyEqualBatchUnderReusedSequence`, expected to fail). Equal records under a reused sequence have
[their own file](bug-equal-records-under-reused-sequence.md).

A first simulated producer also gave up batches that were still in flight, and reused their sequence on the same connection. One seed then
appended an abandoned batch out of order. That was not analyzed; it looks like [the later find](bug-delayed-batch-from-left-connection.md),
but two delayed batches with one sequence would also count as a repeat. The producer now gives up only after an error or a disconnect.
