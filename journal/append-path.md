# The append path and the flush on one core, second attempt

This continues [the first attempt](replication-path.md). The targets were 45 µs of CPU time per message, 12 µs in user space, 100 allocated bytes,
4 µs for the flush, and a p99 of 100 ms at twice the rate. **All were missed,** the total and the flush narrowly while the host was quiet.

## Method

`dovecote` with light clients, 45 s of warm-up and 21 s of measurement, on an 8-core virtual machine with one disk (ext4 without a journal).

```sh
bench/run-target one-core --clients light --set duration_s=21 --set seed=$RANDOM
```

Figures are µs per message, from `schedstat` by thread and from async-profiler by method. Profiled runs are 10 to 20% slower. No run had a
verification violation. The host drifted: the starting commit, `60f67e33`, took 49.7 to 56.9 µs, so compare only neighboring runs.
The batching delay turns a part of each saving into more Fetch responses. Later runs include others' changes to the client path.

**Open:** the first checkpoint creates 4,000 files and directories. The p99 is then 400 to 900 ms, and was 400 to 550 ms before these changes.
In 3 of 34 runs with them, and none of 9 without, a broker lost its leaderships at that time. Two of the three had experimental compiler options, and their
logs show that it was marked slow. Four writer threads can take 60% of a contended core; we suspect them, but did not test that.

## The flush

The first attempt had rejected batched writes from an estimate of 0.6 µs. In C, a direct write of 200 KB took 62 to 73 µs alone and 25 to 31 µs
as one of ten in an `io_submit`: the device is notified once, and the thread sleeps once.

| | Writer threads | Kernel workers | Writers' context switches per s |
|---|---|---|---|
| Before | 6.4, 5.9, 6.0, 6.2 | 0.7 | 740 |
| Whole slices, written through AIO | 5.1 | 1.0 | 450 |
| Syncs through AIO too | 4.5 | 1.2 | 140 |
| Less allocation | 4.4, 4.4, 4.6 | 1.2 | 140 |

- **About 0.5 of the 1.7 µs only moved to kernel workers,** which the process's CPU time does not include.
- **AIO has a price after `kill -9`.** The kernel destroys the contexts before it closes the descriptors, which delayed that by 38 to 53 ms in a
  test program. io_uring was not tried, because Docker's default profile forbids it.
- `syncfs` took 0.5 instead of 20 µs per file. It was rejected, since it also waits for every other writer of the file system.
- **Rejected again: prefetching the batches.** A copy from a random address takes 210 ns in a loop and 430 ns in the broker, for an unknown
  reason. Loading each batch's first byte, or its first and last, gave 0.46 and 0.54 against 0.44, with the variants alternating by chunk.
- What remains: copying 1.3, writes 0.6, index entries and their write 0.5, manifest 0.3, syncs 0.3, the check for a deleted file 0.2, and a flat rest.

A checkpoint ran for 60% of the time. With an interval of 216 instead of 272 MiB it can run all the time. At 33,333 msg/s that lowered the p99 from
342 to 227 ms in consecutive runs. At 16,667 it cost about 0.5 µs and gained nothing, so it applies only above 85% utilization. The first trigger,
a delay at its maximum, also fired at that rate.

**Not built: a WAL boundary per group of logs.** It would allow an even flush at an interval of 385 MiB, for an estimated 3.5 µs. Replay would have to skip
entries per log, a damaged frame between two boundaries needs new rules, and every restart would replay a nearly full cache.

At 16,667 msg/s the p99 by second was mostly 70 to 80 ms on a quiet host. Single seconds had 90 to 140 ms, about 5 s apart. Checkpoints and offset
commits both have that period, and were not told apart. Each metrics scrape added about 35 ms.

## Cache misses

Every first access to a partition's object costs a memory latency, even 8 ms after the last one. The earlier prefetch followed references
depth-first, and its misses hardly overlapped. Each role now lists its objects in an array, and `PrefetchBatch` loads one level of many partitions per pass.

| Profiled runs; the second was about 6% slower in unchanged code | Before | After |
|---|---|---|
| Leader's append | 2.35 | 1.85 |
| Selecting and encoding for followers | 2.0 | 1.65 |
| Follower's appends | 2.75 | 2.6 |
| Acknowledgements and commit, with the clients' callbacks | 3.0 | 3.0 |
| Completing a WAL write, which now visits a leader only if its own disk is the slowest | 0.56 | 0.19 |

We had expected 4 µs. A prefetched object still costs 20 to 50 ns, and a slot of the batch index about 90, probably for its TLB miss. A smaller
working set for commits was added later and not measured alone.

A later profile with `-XX:+DebugNonSafepoints` listed the misses that no prefetch covers, as shares of the state thread's 16 µs in user space: the map of a topic's
leaders 1.9%, the check for lost producers 1.0%, and the ISR's size 0.5%. An array and two copied fields made that 1.1% in the next profile, an estimated 0.4 µs,
which whole runs cannot resolve. The largest single miss, 3 to 4%, is the next slot of `CachedBatches`. One object per partition was not built, so no prefetch was removed.

## The commit cycle

A batch waited for the leader's tick, and then for the follower's. `CommitCycle` sends at multiples of the wall clock and writes 3 ms later, so that
the tick can be 16 ms. **Its gain is small and within the noise.**

| | State thread | WAL thread | WAL writes per s | Fetch responses per s |
|---|---|---|---|---|
| Separate runs: ticks of 10 ms | 39.1 | 2.4 | 100 | 7,561 |
| The cycle, before and after that run | 37.6, 38.1 | 2.0, 2.1 | 95 | 7,955, 7,901 |
| Phases of 5 s in one later run: ticks of up to 8 ms | 34.2 | 2.15 | 138 | 9,366 |
| The cycle | 34.7 | 1.85 | 110 | 9,040 |
| The cycle with writes after 5.5 ms | 34.9 | 1.7 | 93 | 8,976 |

We had expected 62 writes a second, but in half of the cycles a response misses the write and gets a second one. `O_DSYNC` costs the same
200 µs per commit as a write and an `fdatasync`. The cycle was not measured between machines.

## The compiler

From 45 to 65 s, C2 takes 2.7 to 4.9 µs, all for methods with a few hundred calls a second: flush, groups, metrics and streams.

| Options | C2 | Process |
|---|---|---|
| Defaults | 3.9, 3.8, 3.2 | 44.2, 45.7, 43.6 |
| Tier 4 thresholds eight times as high, alternating with those | 1.7, 1.4, 1.8 | 45.8, 45.4, 45.9 |

A first pair had shown a gain of 2 µs, and the thresholds were the default for a while. The repeated pairs show that the profiling code costs more.
Exempting the data path from them brought C2 back to between 3.7 and 9. Excluding cold packages from C2 gave 2.3 in one run, but would slow the loading of offsets.

## Allocation

It fell from 405 to between 260 and 300 bytes, and in the flush from 195 to 104: record codecs no longer box, unchanged files are not compared by path, and an offset commit merges
its block without decoding it. Producer snapshots no longer allocate per batch; these runs end before most of them. Group requests take about 100 bytes
in Kafka's codec and coordinator, so the target needs another path for heartbeats and commits.

## Result

The last runs alternated on a host that had become about 10 to 20% slower. The new code includes the changes to the client path.

| | `60f67e33` | `43d15bba` |
|---|---|---|
| Process; user space | 55.5, 56.9; 33, 34 | 54.8, 53.6; 32, 31 |
| Flush; kernel workers | 7.5, 7.7; 0.9, 1.0 | 5.9, 5.3; 1.9, 1.7 |
| Allocated bytes | 416, 427 | 270, 265 |
| Fetch responses per s | 6,321, 6,103 | 7,419, 7,826 |
| p99, ms | 165, 209 | 142, 113 |

On the quiet host the process had taken 49.7 to 51.4 before and 43.6 to 45.7 after, and the flush 5.9 to 6.4 and 3.9 to 4.5; those runs did not alternate.
At 33,333 msg/s, one pair with the high thresholds had a p99 of 457 ms before and 205 ms after, at 28.9 and 28.3 µs: the core is still saturated.
One run of `fleet-slice` on the slow host had 1,098 ms.

## One writer thread

`storage.writer.threads=1` against 4, alternating, three runs on each of 16 machines of 8 cores, without the AOT cache
(`bench/run-target one-core --clients light --set warmup_s=15 --set duration_s=30`). One thread is no better, so that suspicion was wrong.
With either, the window from 15 to 25 s after the load begins had a p99 of 0.2 to 6.8 s. The next two had 65 to 510 ms, about 100 in the
median, depending on the machine. So a cold one-core broker that gets the full rate falls behind at first. We did not separate the JIT compiler from the first checkpoint.
