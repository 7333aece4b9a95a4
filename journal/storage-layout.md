# Storage layout: one WAL that is also the tail cache, and checkpoints that write segments

## Problem

A broker holds 1,333 replicas and appends 50,000 to 100,000 one-record batches a second, each synced before it is
acknowledged. The budget was 4 µs of CPU per batch, a restart within 3 s, and replay at 200 MB/s.

## Decisions

**The tail cache is the WAL buffer.** A batch is copied once, into aligned blocks at its WAL address. WAL writes, tail
reads and segment writes use those bytes, and recovery reads the WAL back into the same addresses. Replay writes no
segment, so its cost is one sequential read of at most the cache's size. A separate cache would copy twice and make
recovery write.

**Segments hold uncommitted batches, and truncation is only metadata.** The starting design kept segments committed and
copied uncommitted tails forward in the WAL. That has no bound when a high watermark stops: the same tail is copied at
every checkpoint and pins the cache. A forced election has to cut segments anyway. So a checkpoint carries the tail in
the segment, and a truncation lowers the segment's end offset and starts a new file. No step of a truncation touches a
file, which removes the crash window of F3. The cost is dead bytes at the end of a truncated segment.

**Flush and checkpoint are one operation.** Syncing only every few flushes would save about 0.5 µs per batch (estimated
from the profile below), but the WAL to replay would outgrow the cache.

**Segments use direct I/O.** Untouched memory costs 2 to 3 µs per KB on this class of machine, and dirty pages would
compete with WAL syncs. Chunks are padded to 4 KiB. The buffered variant was not built, so this rests on the baseline's
figures.

**The checkpoint file is rewritten whole.** Only changed logs are captured and synced. The file was under 1 MiB for
1,333 logs, and encoding it takes 2% of the writer threads' CPU.

## Measurements

`experiments/storage-benchmark`, default settings, 400 MiB heap, G1, ext4, a 32-vCPU virtual machine **shared with other
builds** (load average 12 to 450). Runs lasted 12 to 30 s after 10 s of warm-up; the large-batch run 3 s. CPU is µs per
batch. The state thread's figure includes the load generator and its 1 ms timer, and the process total includes JIT
compilation.

| Partitions, batch, rate | State | WAL | Segment writers | Process | Commit p99 | Open after kill | Replay |
|---|---|---|---|---|---|---|---|
| 1,333, 1.1 KB, 50,000/s (3 runs) | 5.6-5.9 | 2.6-2.9 | 4.7-5.0 | 15.2-16.1 | 3.4-4.8 ms | 0.7-1.0 s | 644-824 MB/s |
| 1,333, 1.1 KB, 100,000/s (3 runs) | 3.5-4.1 | 1.0-1.5 | 3.6-4.8 | 9.3-11.8 | 5.3 ms (1 run) | 0.9-1.5 s | 907 MB/s (1 run) |
| Same with a 512 MiB cache (2 runs) | 3.8, 4.4 | 1.2, 1.3 | 2.5, 4.5 | 9.0, 12.4 | | 0.6, 1.4 s | |
| 4, 1 MB, unlimited: 613 MB/s | | | | | 79 ms | 0.9 s | 473 MB/s |

**The 4 µs budget is missed by a factor of 2.5 to 4.** The profile at 50,000/s:

- Segment writers spend about 300 µs per log and checkpoint, nearly all in system calls: direct write 24%, copy 17%,
  `fdatasync` with its open 18%, index write 13%, opening the segment 12%.
- The WAL thread costs about 400 µs per commit, mostly virtual I/O and wake-ups, so it falls per batch as the rate rises.
- The state thread is mostly cache misses and wake-ups. Starting or completing a checkpoint takes it 3 to 7 ms, and up
  to 25 ms before the code is compiled.

Large batches reach 1.2 GB/s of disk writes, against 1.9 GB/s on the idle machine; the WAL has one write in flight.

Not tried: keeping segments open between checkpoints, one `syncfs` for all segments, writing an index only when its
segment is complete, a longer commit interval, huge pages for the cache, and the single interleaved log.

## Wrong guesses and failures

- A per-log cost of 120 µs per checkpoint was the estimate; it is about 300 µs.
- Recovery first only synced the WAL that it replayed. After a failed `fsync` the frame can be readable and yet never
  be saved by another one, so recovery now writes the last frame again.
- Indexes first had one checksum at the end. After a power loss every active segment would have been scanned before its
  producers could write, about 40 GB per broker (calculated). Each entry now has its own, and only the lost end is rebuilt.
- The model test found (seed 511) that two bit flips, restarts apart, could destroy both copies of `identity`, which
  nothing rewrote. Start-up now restores a damaged copy.
- Stalls of 20 to 30 ms on the state thread turned out to be the benchmark reading thread statistics.

## A real full disk

Three brokers shared a 400 MiB tmpfs. With the default cache their WAL files (129 MiB each) filled it before the first
checkpoint. Writes were refused and reads continued, but retention freed nothing, because WAL files are recycled and never
deleted. The manual now asks for 4 GiB, where the reserve also covers one checkpoint.

With a 16 MiB cache, `retention.bytes=1000000` raised the log starts and still freed nothing: each partition had one 30 MB
segment, whose end was retained, and a full disk takes no write that would start the next one. The runbook says so. Punching
holes below the log start would remove that limit, but producer state is rebuilt from the whole first segment.

A report that `retention.bytes=1` did not trim a tiny log was not a defect: the limit is a lower bound, so the last batch
stays. Of three one-record batches, two were gone within the 3 s that the check waited.

Restarting the brokers on those full disks showed a deadlock. A follower granted no credit while its disk was full, so a
new session had none; epoch starts wait for credit, so no epoch committed; and reads and retention wait for that. A session
now always gets its first window. A follower that has used it up still cannot take an epoch start until it reconnects.
