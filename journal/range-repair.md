# Range repair

## Problem

One flipped bit on each of three replicas, in three different records, left 288 of 1,000 records. 0.1.0 had one answer to
damage: register a new incarnation, cut the log at the damage, and copy the rest from the leader. That is right for one
damaged disk. With three, each replica discards intact records that the others need.

## Replacing a range

| Option | Verdict |
|---|---|
| Rewrite the segment | 1 GiB of I/O for one chunk of 128 KiB. |
| Overwrite the chunk in place | Fails for a missing file or a bad sector, needs every batch of the chunk, and does nothing for compaction. |
| An overlay list of patches | Every reader of segments would have to consult it. |
| Split the descriptor into two slices of the same file, with a new segment between | Chosen. Readers see an ordinary segment list. |

The replacement runs inside the log's flush. File IDs, syncs, orphan deletion, the atomic manifest entry and the race with
a truncation were all solved there already. The content of the log does not change, so there is no WAL entry: after a crash
the damage is found again. The cost is one checkpoint per 16 MiB of a log's repair, so a missing segment of 1 GiB takes 64
checkpoints and becomes 64 segments.

Damage marks are hints, because every read verifies checksums. They live in the scrub's file, not in the manifest.

## Batches from damaged chunks

Replicas have the same batches in roughly the same chunks, so "the same chunk on all three" is the likely case for a small
log. A chunk's checksum is then useless, and the batch CRC omits the offset and says nothing about which log a batch is
from. Two things look like intact batches and are not: a batch inside a record's value, and a block of another log's file.

- Reassembling the chunk and checking its own checksum is exact. It fails if the header is damaged, if one batch is lost
  everywhere, or if a truncation cut the chunk. Not built.
- A majority of two is simple, but loses a batch that has one intact copy.
- Chosen: three grades of evidence (`BatchCopy.Evidence`, `BatchSelection`). A single copy from a damaged chunk is the last
  resort.

Wrong guess: requiring that such a copy matches the producer fields in the index. The index is not synced, so after a power
loss it is missing exactly where it cannot be rebuilt, and the test in which each batch has one copy recovered only a third
of the chunk. Without an index entry, the chunk must now be complete and contain a batch that fails its CRC.

The simulator then found a second defect, in 1 of 293 seeds with this fault made frequent: the index is lost, and the second
batch of a file has a flipped base offset. Nothing confirms the first batch's offset. Salvage now first locates a single
flipped bit from the chunk's checksum, which confirms every other batch.

With repair reverted, the simulator found the loss in 1 of 300 seeds, because most runs include a disk loss that rules out
damage on all brokers. Giving the fault to every run that allows it raised that to 17 of 300.

## Damage above the high watermark

R14 says that it follows R2, and that a source must hold the range committed. Taken literally, this loses records. All
replicas restart, and their high watermarks fall back to the last persisted ones. A is damaged at offset 3 and B at offset 4,
both above them, and C is behind. A and B cut their logs, and offset 4 is gone although A had it intact. It may have been
acknowledged.

So a range above the requester's high watermark is repaired from any replica with the same epoch at that offset. One leader
writes each offset of an epoch once, which R6 already relies on. R2 applies only when that fails, only on the leader, and
only with evidence that the batch is uncommitted (`AssignedRepairPeers.mustDiscardSuffix`). A follower never needs it: its
leader either has the batch or cuts it. `DamageTest.repairsAllReplicasAboveTheirHighWatermarks` has the scenario.

A batch without any copy blocks rebuilds, and so can keep an epoch from committing. DeleteRecords waited for that commit,
which left the operator without a remedy. It now accepts an offset below the known high watermark at once.

## WAL frames

A quiet cluster has all its records in the WAL, so three flipped bits there are the same fault.

| Option | Verdict |
|---|---|
| Skip the frame | It can hold truncations and epoch starts of any log. |
| A checksum per entry | A format change, with a cost per append. |
| Correct a byte from the CRC difference | Other damage in a batch of `n` bytes looks like one wrong byte with probability `255n / 2^32`: 6% at 1 MB. |
| Correct a bit, and trust it | Still `8n / 2^32`, 0.2% at 1 MB. The batch CRC is no second check, since it has the same polynomial. |
| Correct a bit, and have a replica confirm it | Chosen. The batch is stored in a chunk with an invalid checksum, which only a repair reads. |

The common polynomial helps elsewhere: the CRC differences of the damaged batches must add up to the frame's, which proves
that everything outside them is intact. Such batches become missing ranges. In the last frame that damage stays a torn write.
A lost sector usually covers entry headers, and still follows R2.

## Producer state

The snapshot at the first segment cannot be recomputed, and replicas have theirs at different offsets. A replica therefore
computes the state as of the requester's log start. When all have lost it, the choice is between a partition that never
accepts a new producer and forgetting producers whose batches are already deleted. The second was chosen, only after every
assigned replica has reported the loss seven times in a row.

Wrong guess: that batches below the log start never need fetching. One simulated run in 1,500 omitted producer state although
every batch had a copy: each replica had lost its index and a different deleted batch. No checker failed; only the counter
showed it. Those batches are now fetched once no replica can supply the state.

Another wrong guess: that log starts converge. A former leader keeps a higher one than its successor, and then cannot compute the
state as of the successor's. A simulated partition refused writes forever. Raising the requester's log start would delete
records because of a repair, so it removes the later batches from the other replica's snapshot instead.

## Not done

- The cost of the scrub at 107 MB/s and the rate of a large repair are not measured.
- Replaced bytes stay in the old file until retention drops its last slice.
- `RangeReplacer` takes consecutive batches. Compaction will need gaps between them.
