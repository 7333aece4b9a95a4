# Replication, WAL and flush on one core

The goal was the main job on one core per broker: a p99 of 100 ms, 45 µs of CPU time, 12 µs in user space and 100 allocated bytes per
message, and 4 µs for the flush. This entry covers the path from the leader's append on. **None of these targets was shown to hold.**
[A later entry](append-path.md) continues this one.

## Method

`dovecote` at 16,667 msg/s per broker with light clients, one core per broker, three brokers on one disk (ext4 without a journal).
Thread times are from `/proc/PID/task/*/schedstat`, and times of methods from async-profiler 4.1. Figures are µs per message
unless stated. A broker appends each message once as a leader and twice as a follower. No run had a verification violation.

The other 22 cores ran builds and tests, with a load average of 35 to 100, and shared the L3 cache and the disk. Equal JIT options
cost 48 µs in one minute and 57 in the next. Most comparisons therefore put **a different variant on each of the three brokers of one run**.
They were not repeated three times, the brokers' loads differ a little, and equal code differed by up to 0.8 µs. Treat smaller differences as noise.

- The batching delay holds the state thread near its target utilization, so a saving appears as more Fetch responses, not as less CPU time.
- The user time in `/proc` is sampled on the scheduler's tick. Two brokers with equal totals showed 16 and 26 µs, probably
  because the polls are periodic too. User-space figures here are profile samples without a kernel frame.
- After a 15 s warm-up the compilers took 9 µs, and the p99 was 8 s.

## Allocation and copies

A response was a list of records, encoded by reflection into a heap buffer and then copied to the socket's. `ReusableResponse` keeps
mutable entries that refer to the tail cache, and encodes them into the socket's buffer. The wire format is unchanged, so 0.1.0 needs no second path. A follower
decodes a whole response before it applies an entry, as before: protocol 1 has no checksum, and a malformed tail must not leave the head applied.

| Consecutive runs, the first with less warm-up and overloaded | Before | After |
|---|---|---|
| Selecting, encoding and framing responses | 2.2 | 1.4 |
| Decoding them | 0.6 | 0.2 |
| The 100 ms tick, which now skips the review of a steady ISR | 1.4 | 0.4 |

Replication still allocates per commit, about 35 bytes per message. Netty copies the part of a response that spans two socket reads once more.
`FetchCodec` took the encoding of followers' fetches from 0.20 to under 0.13, together with a longer commit interval, so its own gain is unknown.

The flush allocated 448 bytes per message, and now 177, with reused index buffers, no list of append times, and no streams in the manifest's diff.
That saved no measurable CPU time. A whole broker allocated 340 to 370 bytes, and the one that coordinates the groups 610.
The collector takes 0.1 µs and pauses for 11 to 19 ms every 9 to 16 s. The first collections of a process take 25 to 60 ms.

## Cache misses

With allocation gone, the profile was the first access to each of a partition's objects. One run, after 85 s of load:

| | No prefetch | Prefetch | Prefetch and arrival-order index |
|---|---|---|---|
| Follower's appends | 3.8 | 2.6 | 2.6 |
| Leader's append | 3.2 | 2.1 | 2.3 |
| Sending | 2.0 | 1.8 | 2.3 |
| Flush | 7.0 | 6.8 | 7.9 |
| Heap after a collection, MiB | 130 | 105 | 77 |

- **Kept: prefetch before appends.** A follower first loads the state of all logs of a response in a short loop, so that the misses overlap.
  With the brokers swapped, a second run had 3.3 against 2.2 for the follower, and 2.6 against 1.8 for the leader.
- **Rejected: the skeleton's arrival-order index** (`experiments/arrival-order-index`). We expected sequential writes to remove the append's
  miss. The log's ring of row IDs missed instead, and the flush then missed once per batch. An earlier run agreed: 13.3 against 12.6 on the state
  thread. The skeleton links each row to the next, but lookups, truncation and retention need a binary search.
- **Rejected: prefetch of the flush's batches.** One load per cache line made the copy 2.1 instead of 1.3 to 1.5.
- **Rejected: prefetch before acknowledgements,** of the ISR, the first callback and the listeners: 2.90 and 2.97 against 2.89.

## Commit interval

A commit costs about 0.3 ms on the WAL thread and 0.2 ms for peers' sockets, whatever its size. The interval is now a sixth of the batching
delay, and 0 on a quiet broker. With a twelfth, as in the skeleton, the WAL thread took 4.3 and 5.1 for about 195 commits a second; with a sixth, 3.2 for 120.
The effect on latency was not measured separately.

## The compiler

On one core C2 gets a sixth of the CPU time, and was still busy after a minute. Until it is done, profiling code runs. From 40 to 57 s of load:

| Run | Options | State thread | C2 | Process | C2 since the start, s | Fetch responses per s |
|---|---|---|---|---|---|---|
| 1 | 0.1.0's | 39.2 | 6.2 | 58.1 | 13.6 | 7,162 |
| 1 | C1 only | 43.5 | 0 | 57.9 | 0 | 5,419 |
| 1 | `FreqInlineSize=60`, `InlineSmallCode=600`, `MaxInlineLevel=7`, few loop optimizations | 42.9 | 1.6 | 57.7 | 5.5 | 6,115 |
| 2 | 0.1.0's | 38.9 | 5.0 | 53.0 | 13.5 | 8,378 |
| 2 | Default trap limits | 33.6 | 12.9 | 54.8 | 18.3 | 8,701 |
| 2 | **`FreqInlineSize=150`, `InlineSmallCode=1000`, few loop optimizations** | 38.7 | 1.4 | 48.5 | 7.9 | 8,722 |
| 3 | Default trap limits | 37.0 | 9.4 | 59.2 | 15.2 | 6,353 |
| 3 | The bold options | 39.6 | 5.1 | 57.1 | 11.9 | 6,326 |
| 3 | Both | 40.5 | 4.3 | 56.4 | 9.5 | 7,260 |
| 4, to 64 s | 0.1.0's | 39.2 | 6.5 | 55.1 | 13.8 | 7,813 |
| 4 | The bold options | 40.8 | 2.9 | 53.4 | 8.4 | 8,048 |

The bold row is the default. Default trap limits give faster code, but compile for longer, and [lengthened a failover](failover-speed.md).
Run 2 had a p50 of 46 ms and a p99 of 91 ms, and run 4 had 48 and 104 ms. Every other run at this rate had a p99 of 146 ms or more.

`AlwaysPreTouch` keeps page faults out of collections: the first under load took 129 ms without it, and 47 to 73 ms with it, in other runs.

## The flush

A checkpoint ran during 78 of every 272 MiB, and so took 40% of the core for 1.7 s. It cannot last longer than the cache's free part takes to fill.
The cache now has 480 MiB instead of 384, and the initial heap 240 instead of 288, so a checkpoint is spread over 162 MiB and takes 3.2 s.
The peak RSS was 924 to 969 MiB with the profiler loaded, against 838 before. A restart can replay a quarter more.
The p99 by second was too noisy to show whether checkpoints still cause peaks.

| Part | µs |
|---|---|
| Copying batches, their checksum and index entry | 2.5 |
| Direct writes | 1.5 |
| Syncs | 1.2 |
| Manifest | 0.4 |
| Index writes | 0.4 |
| Checking that the segment file exists | 0.3 |
| Preallocation | 0.3 |
| The rest | 1.1 |
| Total; the threads took 6.1 to 9.5 in other runs | 7.7 |

- **Not built: one system call for several logs' writes.** In C it saved 20 to 65 of about 190 µs per log in seven rounds, or 0.6 µs per message.
  Java would need its own file descriptors and `io_submit`, and the flush would still exceed 4 µs.
- **Not built: a WAL boundary per log.** It would spread the flush evenly, but changes replay and saves no CPU time.
- Preallocation gains no CPU time on this file system: 7.3 without it, and 7.2 and 8.1 with it.
- The monitors of deleted files take 0.2. These runs were too short for periodic producer snapshots to appear in a profile.
- With `retention.ms=15000`, nearly every checkpoint creates and deletes segments and snapshots. At 33,333 msg/s the flush then took 11.9,
  of which producer snapshots 1.3, and the one-core broker lost its leaderships.

## Other workloads

- **33,333 msg/s.** Three brokers would write 600 MB/s to a disk that sustains 450, so two ran on tmpfs, with two cores each. The rate held at a p99
  of 909 ms. The one-core broker was saturated (state thread 14.8, flush 7.0, C2 3.1, WAL 1.6), and the controller twice declared it slow.
- **`throughput`,** two cores each, two brokers on tmpfs, `retention.ms=3000`: 207 of the offered 307 MB/s. The broker on the disk used 1.25 cores, and
  had a WAL write in progress 88% of the time. Nothing was changed for it.
- **The scrub,** looping over 12 logs of 16 KB batches that grew by 50 MB/s, with `storage.scrub.interval.ms` of 18 and 19 s. It read 69 and 55 MB/s,
  for 0.24 and 0.29 ms of its threads' time per MB. Extrapolated to a full broker's 107 MB/s, that is 3% of a core, or 1.5 to 1.9 µs per message.
  On `dovecote`'s 1,332 small files it took 2.5 µs for 33 MB/s.

## Product and skeleton

Consecutive runs with a delay of 50 ms. The host took 22% of each core during the skeleton's run, whose p99 was 99 and 103 ms; the product's was 356 ms.
The skeleton sent 8,700 Fetch responses a second, and the saturated product 4,900. The skeleton was timed by thread, not profiled.

| | Skeleton | Product |
|---|---|---|
| State thread | 35.0 | 39.5 |
| – socket and epoll calls | | 16.6 |
| – leader's append | | 2.7 |
| – selecting and encoding responses to followers | | 2.2 |
| – follower's appends | | 3.1 |
| – acknowledgements and commit, with the clients' callbacks | | 3.0 |
| – starting and completing WAL writes; the 100 ms tick | | 1.5 |
| – client requests, Netty and the loop | | 10.4 |
| WAL thread | 3.2 | 2.6 |
| Flush | about 1.1 | 7.7 |
| Compiler | 0.2 | 4.8 |
| Total | 39.6 | 55.0 |

The skeleton writes one preallocated file without index or manifest, and has no ISR or epochs. In a longer run the product spent 26 µs in user space,
and 12 µs of the state thread were in replication and storage. A follower's append still touches about 17 objects and arrays. Merging
`WalPartitionLog`, `LogState`, `CachedBatches` and the producer table into one object is the next step there; it was not tried.
