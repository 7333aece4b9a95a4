# Retries of compacted batches

## Problem

A leader acknowledges a retry only on proof that its records were stored. A pass removed that proof, so an ordinary retry got
`INVALID_RECORD`, and a producer that rolls its sequences back failed for good (4 of 800 seeds). The simulator had been changed to accept that.

## Options

| Option | Outcome |
|---|---|
| Acknowledge by sequence alone | Loses records under reused sequences. |
| Never compact a producer's last batches | Producers never expire, so superseded and deleted values would stay. |
| Digests in the producer entry, as for retention | Not built. A rebuilt replica derives its entries from batches, so fetches, repairs and prefix copies would each need a second transfer. |
| One digest for each of the last five batches, inside the batch | Not built. It cannot show that a renumbered batch is new, so a producer with constant or event timestamps would fail after every new epoch. |
| **A digest for each record, inside the batch** | Chosen. The comparison is the same as with the records, and whatever copies a batch copies its digests. |

The cost is 20 bytes per retriable batch and about 9 per record, for at most 173 batches of a producer, and one copy of each Fetch result
below the point. A batch of over 10,000 records keeps one digest. With the strict checks, the first 401 compacted seeds passed. The rule was not
modelled separately, and its speed was not measured.

The retriable batches follow the argument in docs/internals/producers.md: an original is among the last five of some leader epoch. The earlier 16 headers
missed an original at a former leader. A flag marks them, so that a pass knows those of an idle producer without indexing it. Before, every batch of
an idle producer left a header once others superseded it.

Removed headers look like skipped sequences, after which a renumbered batch must fail. A pass cannot tell the two apart: after a crash or a repair it
meets fillers above its cleaned offset. So the leader flags a real gap when it appends. At first it did so only in compacted topics, so a skipped batch was
appended after its successors if compaction was turned on in between (`failsRenumberedBatchFromSkippedRange`).

A gap that a release before 0.4.0 appended has no flag, and at first counted only among the last 16 batches.

| Option | Outcome |
|---|---|
| The first pass sets the flag | Not built. A crash between two segments removes the predecessor before the successor has its flag. |
| All missing sequences count as skipped | Refuses the first batch of each new epoch of every producer with constant timestamps. |
| **That, only for producer IDs from before the finalization** | Chosen. It relies on a remaining successor being no older than the skipped batch, as the check without compaction does for the first one. |

## What stricter checks and more seeds found

- **Seed 1555 refused a new batch.** The cache's index had the highest timestamp of only the remaining records, so a search used no bound there, also
  for a deleted batch. A snapshot took its bound from the same index, too low, which could have admitted a duplicate. The index now has the original
  timestamp. My first guess was wrong: a discarded prefix also had no bound, but fixing that left the seed failing.
- **Seed 75000085:** the quarantine's reader took every partly compacted batch for damage.
- **Seed 400028170:** a copy of a running broker had a WAL that reported a pass, and a manifest without it. Replay now ignores such progress. That alone
  restarted `delete.retention.ms` at each restart, so a pass now ends with a second checkpoint.
- **A repair that ignores the compaction state** was undetected in 1,000 seeds. A fault that damaged one batch per segment, with uncleaned sources,
  did not help: a repair salvages the other batches. With every batch damaged, 6 of 60 seeds detect it.

## Found by reading

- **Replay trusted `baseEpoch` from the WAL,** although the copied prefix is in a checkpoint. With an older manifest, the replica kept its own prefix for good.
  Replay now keeps the manifest's value, and each change requests a checkpoint.
- **The salvage of a WAL frame took the record count as the witness of a damaged batch's offset count.** A damaged value in a compacted batch therefore ended all logs
  of the broker. An erased offset count of a batch with one record was accepted: the log ended too early without a report, or the broker did not start.
  The witness is now the next batch of the append, or an `EndAppend` entry. Refusing batches below the compaction point would have fixed only the second case.
