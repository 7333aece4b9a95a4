# The last seed campaigns of 0.5.0

The seeds from 940,000,000 on ran on `bc3f611d`. Those from 83,200,000 (500) and 91,200,000 (1,500) ran with one fix, and each of their failures repeats without it. Those from 83,300,000 (800) and 91,300,000 (1,500) ran with two more.
Those from 83,400,000 (1,184) and 941,000,000 ran on later builds.
Seeds 930001600 and 930018386 are from [the previous campaign](seed-campaigns-0.5.0-stalls.md).

| Seed | Report | Diagnosis |
|---|---|---|
| 83200173 | **Wrong answer:** a consumer drops a committed transaction | [Fixed](bug-uploaded-state-omits-transactions.md) |
| 930018386 | Uploads do not resume | [Fixed](bug-lost-dropped-object-stops-uploads.md) |
| 940003424, 83300343 | P3: a consumer is told a divergence that is one or two records too early | [Fixed](bug-pruned-epoch-taken-for-abandoned.md), like seeds 930004834 and 930016356 |
| 91400926 | InitProducerId times out after a restore | [Fixed](bug-uploaded-state-omits-transactions.md); a regression of the first row's fix |
| 91500662 | A Produce request is refused for 30 s | **Open,** and new with the first row's fix. After a restore and a forced election from the bucket, a new producer got the ID and epoch of an uploaded open transaction, and began before the review. The review aborted and fenced it, and the simulated client repeats the refused batch instead of starting again. No record is affected |
| 941003960 | P3: a consumer with epoch 1 is told 0 instead of 11 | **Open;** see below |
| 930001600 | A `read_committed` consumer stays in an offset gap | The simulated consumer's error; see below |
| 940001577, 941002654 | P5: partitions accept no write for 7 s | The simulator's sizes. A leadership return began just before the controllers' links were delayed by 600 ms. That seed retains 500 bytes of deltas, so each update was a snapshot of three chunks, each with a round trip of 1.2 s. It passes with the production size of 8 MiB from the congestion on. The second seed has the same timeline, and was not traced |
| 91201425, 940010830 | Uploads or drops are incomplete after 30 s | The simulator's sizes. Four to seven offset gaps take 70 to 110 objects of 1,500 bytes, under bucket faults. A trace shows progress up to the limit. In production, a gap is 28 KB of one object |
| 83200461 | The offsets partition stays offline | The simulated operator repeats a forced election that asks for `broker declare-stopped`, and never runs that |
| 940010907, 83400493, 83400948, 941000028, 941001799 | No result within two minutes | Long seeds on an overloaded machine. The first passes in 63 s, with 985,579 steps. The next two advance steadily through 900,000 steps, but were not run to their end. The last two were not examined |

No limit or size was changed for the last four rows.

## Seed 930001600

During faults, `ReadCommittedActor` seeks to a random earlier offset. After two recoveries that was 1,634,265,760,176, deep inside a restore gap. The leader answered
`POLICY_VIOLATION`, as [documented](../docs/internals/epochs.md#positions-of-an-abandoned-history) and as `RestoredHistoryTest` requires, and the consumer repeated that Fetch forever.
The first guess, a filler of compaction that spans the gap, was wrong.

It now starts again from offset 0 after that error, but only if its own random seek chose a position below the end of a restore gap, and the checker's log has no record within the documented distances of it.
A refusal of any other position still fails the seed.

## Seed 941003960

A forced election removed epoch 1 at offset 11, and its leader lost its disk before any follower had the new epoch. `cluster recover` then left a restore gap, although nothing was restored. The next leader
truncated from 81 to 11, as the lineage requires, and proposed the unsettled tail `stableOffset=0, openOffset=0, lastEpoch=0`. A consumer of epoch 1 is therefore told 0, and reads 11 records again. None is lost or skipped.

By reading, the truncation below the high watermark made the leader recompute its open transactions, and `InSyncSet.findUnsettledTail` then takes the last anchor's stable offset. An exact tail needs the
epoch's start to wait for that recomputation, which damage can prolong without a bound. That was not built. The seed shows the case on `729e9037`.

`RecoveredDivergenceTest.divergenceIsExactAfterTruncationOfCommittedTransaction` is expected to fail: it gives the same tail, and the consumer is told 0 instead of 2. Without transactions the answer is exact.
It was also exact with one removed transaction instead of ten, presumably because an anchor then remains at the divergence.
