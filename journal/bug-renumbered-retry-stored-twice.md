# A renumbered retry was stored twice (D1, D2, D3)

**Found by** independent testers (models), with librdkafka and then the Java client. A record expired or was refused, the client resent
its other unacknowledged records in a new producer epoch, and the log stored them again. It took timestamps that did not ascend (D1),
equal records (D2), or a deleted original (D3).

**Cause.** `BatchMatcher` ended its search at the first older timestamp, aligned at the first equal record, and suspected a deleted batch
only if the record counts matched. `SequencePolicy` appended a suspect after one or eight failures, and ignored what lay beyond its bounds (L13).

**Fix.** Any record with the content and timestamp of a possible original fails the batch, every time. Deleted records are excluded only
by their highest timestamp, which the log now stores; that part comes from unreleased work, and ends the needless failures of W1 and W3.
`docs/internals/producers.md` argues which batches can be originals.

The first fix suspected every deleted batch of the producer's epoch. A tester (a model) showed that one oversized record then stopped a producer
whenever another's deleted timestamp was higher. Ten later batches now show that the deleted ones were answered. Across a leader change, that
rule first assumed that no request stays open for two minutes, and another tester duplicated a record with `request.timeout.ms=150000`.
`AnswerEvidence` takes the request's timeout, and counts it from a batch at the new leader.

Seed 610044527 refuted the rule a third time. An answer was lost, and the producer sent 13 further batches while that one waited for its retry. Its record was
deleted, a later batch failed, and the renumbered record was stored again. The first guess, a regression in segment drops, was wrong: the rule is as old as 0.3.3.
Counting successors assumes that a waiting batch blocks later ones. Java's `RecordAccumulator` and librdkafka's `rd_kafka_toppar_producer_serve` do that, but the
protocol does not require it. No count or duration is a proof for other clients, so `ClientProfile` now grants the rule to those two only. The simulated producers
with unordered or constant timestamps name Java and block like it in half of the cases; the others still overtake, and name nothing. A mutation would need about 50,000 seeds, so
a scenario detects it (`DeletedBatchMutationTest`).

The rule's model (`experiments/deleted-batch-retries`) first failed for a blocking client too. Java sends new batches behind a retry that is in flight, so a retry that keeps failing
could collect any number of successors. The rule therefore also depends on `RetryOrder`, which extends the error to those batches; the model has that as a variant.
`RetryOrder` covers only consecutive sequences, so it does not cover a batch that Java has overtaken at a new leader. By reading, that batch must then keep getting retriable errors
for a minute plus the request's timeout while its successors succeed. That case is not modelled.

| Rejected | Why |
|---|---|
| The producer's last 16 batches | Java writes to a new leader while a batch waits at the former one, so an original can be thousands of batches old |
| All of the producer's batches | With constant timestamps, every search would reach its bound, and one oversized record would stop the producer |
| Failing every batch that may precede skipped sequences | It never ends after a topic's recreation with constant timestamps. It protects only clients that both retry out of order and renumber, of which none is known, and ends after eight epochs |

**Tests.** `RetryEvidenceTest`, `DeletedBatchMatchTest`. The simulator's producers now have unordered and constant timestamps, equal
records, and expiry of single records. Without the fix, 176 of the first 1,500 seeds fail: 70 with duplicates, among them
producers with each of the three triggers, and 91 with wrong acknowledgements. `ConflictCheck` reads the leader's uncommitted records instead of assuming that any may be
stored, and allows for an unseen record only at an unseen offset that was free when it was sent (T4).

**Cost.** Some producers fail until they are replaced; `docs/internals/producers.md` lists them, and the simulated application replaces
its producer in those cases. New records that equal
a possible original fail. The index scan has no bound now, only the reads do. Feature version 3 stores the timestamp.

The simulator still accepts more failures than the rule requires:

| Accepted | Why |
|---|---|
| A batch under a deleted batch's sequences, except, in runs that begin at feature version 3, a plain retry of one of a continuous epoch's last five | It does not model the other digests |
| A new epoch's batch that is not newer than every committed record, after a deletion, unless a sequence 0 or ten batches at the only leader are retained | The log's bound comes from whole segments, and brokers' clocks jump |
| A replacement of the producer after ten such failures, if its timestamps do not ascend or the run began below feature version 3 | The failures need not end |
| After a loss of producer state in any partition, a possible retry of deleted records | The counter has no partition |

**Open.** With retention under two minutes, even default timestamps fail in a new epoch for up to an hour after the upgrade, because no
bound was stored (as in `newEpochContinuesWithTheTimestampOfDeletedRecords`, expected to fail).
