# The client path on one core, second pass

[The first pass](data-path.md) left stock clients at a p99 of 101 ms and 53 µs per message, always with the first window as the worst.
This entry compares the product with the skeleton by profile, and measures each mechanism alone.

## Result

**Stock clients held 100 ms in every window in only one of three runs. The targets for CPU time, user space, allocation and twice the rate were missed.**
`fleet-slice` held 100 ms in its one run. The command is `bench/run-target TARGET --set duration_s=20`, on 32-core virtual machines. The last column is
how long their CPUs waited for the host during the whole run.

| Machine | Case | p99 of the two windows, ms | CPU (user space), µs | Allocated bytes | Wait, s |
|---|---|---|---|---|---|
| A, `c61d4b69` | `one-core` | 180, 123 | 52.2 (26) | 253 | 209 |
| | | 82, 247 | 46.5 (25) | 257 | 1 |
| | | 96, 78 | 48.5 (24) | 260 | 2 |
| A, `3aca7ed8` | `one-core` with eight times the C2 thresholds | 90, 85 | 48.8 (23) | 263 | 8 |
| | `fleet-slice` | 75, 71 | 49.0 (22) | 530 | 14 |
| | `double-rate` | 4,948, 4,719 | 18.2 (12) | 2,178 | 124 |
| B, alternating | `one-core`, `fd558ce6` | 108, 97; 512, 242; 320, 143 | 54.3; 51.4; 55.0 | 260 to 280 | 104; 609; 438 |
| | `one-core` before this pass, `60f67e33` | 125, 115; 414, 379; 188, 227 | 55.4; 48.9; 54.6 | 413 to 427 | 77; 731; 468 |

- **The alternating runs show no gain except in allocation;** that host was too disturbed. The newer commits also hold the changes to the append path and the flush.
- **The window of 247 ms on a quiet host is unexplained.** Acknowledgements were as late, which points to the disk or a pause and not to the Fetch path.
- `double-rate` used 0.61 cores and writes 600 MB/s to one disk, so that run probably waited for the disk. On the 8-core machine its p99 was 262 to 465 ms
  in four runs, with the core full during each checkpoint. One run on tmpfs had windows of 1,253 and 110 ms, so the disk is not its only limit.

## Method

Light clients and three one-core brokers on an 8-core virtual machine with its own disk, unless stated. Figures are µs per message at
16,667 msg/s per broker. No run had a verification violation. The machine's speed drifted: equal work took 31 to 39 µs on the state thread.
Consecutive runs therefore cannot show 1 µs, and phases of 4 s could not either. Variants instead
[alternate every 96 or 400 ms](../experiments/client-path/README.md) **within one run**. Each figure is the mean difference between neighboring phases on the state and
WAL threads, with its standard error, followed by the three thirds of the run. Those are not three separate runs.

## Product and skeleton

Profiles from async-profiler on one machine, with a delay of 60 ms. The profiler adds about 4 µs to each.

| | Skeleton, two runs | Before, two runs | After |
|---|---|---|---|
| `send` to clients, without waking them | 6.6, 7.5 | 6.0, 5.9 | 6.7 |
| Waking the clients; each program has its own load generator | 4.9, 4.9 | 2.0, 2.0 | 1.7 |
| `recv`, without ACKs | 2.3, 2.6 | 2.7, 2.7 | 2.7 |
| ACKs inside `recv`, and `setsockopt` | 3.7, 4.4 | 4.0, 3.1 | 2.3 |
| `send` to peers | 0.7, 0.8 | 1.0, 0.8 | 0.7 |
| epoll, futex, context switches and interrupts | 2.3, 2.8 | 3.4, 3.1 | 2.9 |
| State thread in user space | 7.4, 8.1 | 20.2, 19.7 | 20.7 |
| – loop, transports, sessions and codecs | | 9.8, 9.9 | 9.6 |
| – replication and storage, with the copies from the cache | | 10.4, 9.8 | 11.1 |
| WAL thread | 1.1, 1.3 | 2.1, 2.1 | 2.0 |
| Flush | 0.6, 0.7 | 7.1, 7.1 | 5.3 |
| Compilers | 0 | 4.1, 3.0 | 6.7 |
| Total | 29.6, 33.1 | 52.6, 49.5 | 51.7 |

The product's extra 20 µs are 13 in user space on the state thread, 5 in the flush, 3 to 7 in the compilers and 1 on the WAL thread, less 5 in the kernel.
**This pass did not measurably reduce the first part.** The last profile is from a later hour, in which the skeleton's second run was also slower.

Per message, both read 0.63 Produce requests and send 0.44 Fetch responses. The skeleton makes 1.09 reads and 0.22 writes of Produce responses;
the product made 0.92 `recv`, 0.59 `send` and 0.39 `setsockopt` calls in 2 s under `perf stat`. A message costs 2.6 TCP segments in all. Heartbeats and offset commits are 0.01 requests per message, by their intervals. They
take 0.3 to 0.9 µs on a coordinator's group thread, and allocate about 120 bytes there and on its state thread. Context switches were 0.06 per message in the
skeleton and 0.14 in the product, and are 0.08 since the flush batches its calls.

Stock clients cost about 5 µs more than light ones. Each has its own thread, so nearly every response wakes an idle virtual CPU. One more Fetch response
costs about 35 µs with them, estimated from runs at different delays.

A Produce request touched 23 objects of the client path when it was read, 9 at its commit and 15 at its response, each time after they had left the cache.
Linking the exchanges and pairing each with its operation made that 16, 7 and 11. The profile stayed flat: no method has more than 0.25 µs,
and the 60 largest sum to 5 of 9. In the skeleton a connection is one object.

## The design's items

| Item | Variant | CPU time |
|---|---|---|
| One loop | A network thread on the same core | +3.4, +2.7, +2.3 |
| Response queue | No poll between writes, at delay 0 | Saturated either way; p99 89, 125, 80 ms instead of 88, 70, 72 |
| Delay | 0 instead of 60 ms | 57.7 (saturated) instead of 48.2; p99 88, 70, 72 ms instead of 92, 92, 80 |
| | 36 instead of 60 ms | +5.6 ± 0.7 (5.3, 4.9, 6.5); p99 68, 90, 69 ms |
| | No poll interval | +3.0 ± 0.6 (1.8, 3.1, 4.1) |
| | No acknowledgement delay | +0.7 ± 0.5 (0.8, 0.9, 0.5) |
| No allocation | Requests copied | +0.6 ± 0.3 (1.5, 0.4, -0.2), without the collector's time |
| | No kept cursors | +1.2 ± 0.4 (0.0, 1.1, 2.5) |
| Memory budget | | Not timed: it limits nothing in this workload |
| Four partitions per leader | One | 55.8, 55.6, 53.0 instead of 49.8, 49.3, 50.9; p99 166, 199, 317 ms instead of 143, 118, 147 |
| Sockets | Netty channels | +3.7, +3.0, -1.9 |
| | Netty's JNI calls instead of FFM | +0.1 ± 0.2 (-0.4, 0.6, -0.1) |

The rows with a p99 of single phases used phases of 4 s, and give each phase's median second. The placement alternated in six runs; in the last, the
controller took the leaders off one broker. The thread and the channels rotated over the brokers of three of those runs, and are scaled by each broker's
batches, which overcorrects the work as a follower.

**The delay buys CPU time, not latency.** Without it the p50 is 30 ms instead of 54, and the core is full.

**FFM was built, landed and removed.** It had its own epoll instance inside Netty's, and an array of handlers by descriptor. That saved 0.3 µs of Netty's
dispatch in the profile, and the second `epoll_wait` cost 0.4. Peer connections were not moved off Netty's pipeline, which takes 0.44 µs for them.

## Kept

| Change | Cost of turning it off |
|---|---|
| Delayed ACKs, at a delay of 60 ms | +1.8 ± 0.4 (1.6, 2.6, 1.1); 2.63 segments instead of 2.58 |
| The same at 36 ms | +0.7 (0.5, 1.5, 0.1); 2.96 segments instead of 2.80 |
| Prefetch of 32 ready sockets | +0.4 ± 0.3 (0.5, 0.7, 0.0) |
| Prefetch of 32 due responses | +0.5 ± 0.3 (0.9, 0.6, -0.1) |
| One clock reading per event | +0.4 ± 0.3 (0.6, 0.4, 0.4) |

We expected 3 µs from the last three. Each is within two standard errors of nothing.

**Delayed ACKs.** `recv` spent 3.6 of its 5.8 µs sending ACKs. A response that comes after TCP's 40 ms timeout ends the socket's delayed-ACK mode,
so the broker now restores it. At 60 ms this saves almost no packets: **the timer sends the ACK instead, and on loopback mostly on a client's core.**
On a real network that core is the one that handles the broker's interrupts.

**The first window was the benchmark's own scrape.** We first blamed offset commits and the JIT's warm-up. A profile around the scrape showed 144 ms on the
monitoring thread and 108 ms in C1, both at the state thread's priority. Scrapes now run 7 nice levels lower. Gauge families bypass the Prometheus
library: with 3,108 series, the second to fourth scrape took 270 to 540 ms of CPU time each, compilers included, and now take 50 to 110 (three alternating processes).
The benchmark still scrapes, as an operator would.

**Open-loop producers yield.** On `fleet-slice` each message has its own Produce response, which a longer queue hardly merges. During a checkpoint,
Fetch responses waited behind them. They now overtake those for up to four delays. Phases of 3 s, on 12 cores of a shared machine, with a 600 MiB heap:

| | p99 of each phase, ms |
|---|---|
| One FIFO | 136, 94, 148, 180, 100, 80, 84, 105, 172 |
| With the priority | 107, 85, 100, 71, 71, 95, 72, 76, 78 |

The price is the acknowledgement's p99, which was 289 ms over that whole run. On the 8-core machine the clients were saturated, and there was no difference.

**Paged producer tables.** On `fleet-slice` all 1,332 tables double at about the same times. Their old arrays filled the old generation, and the heap grew in pauses
of 79 to 171 ms from the 57th second of load. Tables now grow by pages. One run then had no such pause in 85 s, and an RSS of 999 instead of 1,048 MiB.
The tables keep growing for minutes, so this postpones and halves the growth; it does not end it.

## Rejected

| Variant | Result |
|---|---|
| Reading clients only just before each commit | With stock clients 2.2 µs less, but a p99 of 94, 110, 83 ms instead of 74, 79, 72. The commit took 17 ms instead of 14, besides the wait in the socket |
| Five unanswered requests per producer instead of four | -1.0 ± 0.7, and about as much with stock clients. It fills the producer's window |
| An 8 ms commit cycle at a delay of 60 ms | Stock clients: state thread -0.4, WAL thread +1.0 |
| A delay of 70 ms | Stock clients: 4 µs less on the state thread, and a p99 of 91, 88, 86 ms instead of 105, 94, 87 on a disturbed host. Not confirmed in whole runs |
| C2 at nice 13 instead of 7 | No difference in the p99, in three runs with phases of 2 s |
| Edge-triggered epoll | -0.3 ± 0.5 |
| 32 `recv` calls before any request is handled | -0.4 ± 0.3 |
| 32 responses encoded before any `send` | -0.2 ± 0.4 and +0.2 ± 0.4 |
| Short time slices, as with network threads | Stock clients, one run each: windows of 92 and 95 ms instead of 93 and 81 |
| The serial collector; the default trap limits | One profile each: 20.5 and 18.9 µs in user space on the state thread, against 19.7. We had suspected G1's write barrier and unpruned branches |
