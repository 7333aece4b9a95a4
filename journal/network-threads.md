# Two and four cores, and Kafka on equal cores

**Missed:** 50 ms on `two-cores`, 20 ms at 2,000 msg/s, and both multi-core slices. The changes below lowered allocation and ended a hot
partition's lag. They were not shown to lower the p99 of `two-cores`; old and new code were not run alternately.

Every run is `experiments/wide-workloads/measure-target.py TARGET`, and verified every record. Latencies are in ms, CPU times in µs per message.
A, B and C are 32-core virtual machines that ran nothing else, with their memory touched beforehand. The host took 54 CPU-seconds of A's
`two-cores` period and 266 of B's. L is 12 cores of a machine with a load average of 15 to 120.

| Target | A: forwarded requests only | B: `ef47ee7f` | C: final | Kafka |
|---|---|---|---|---|
| `two-cores`, p99 | 55, over all variants | 244, over all variants | 55, 61, 73 | C: 2,179 |
| – windows; CPU-seconds that the host took | 48 to 101 | | 58, 54; 67, 57; 83, 64. 1, 9, 23 | |
| – allocated bytes, 2,500 before | 538 | 309 | 358, 339, 322 | |
| `rate-2000`, p99 and CPU, both systems at once on 16 CPUs each | 28 over all variants, 469 | | 35, 436 | A: 110, 874. C: 94, 887 |
| `rate-4000`, p99 and CPU | | | 15, 237 | C: 860, 441 |
| `fleet-slice-2` on tmpfs, p50, p99 and RSS | 79, 449, 1,048 | 71, 860, 1,081 | | |
| `fleet-slice-4` on tmpfs | 453, 14,352, 1,121 | 113, 541, 1,121 | | |

The main job writes 345 MB/s, so the slices would write about 830 and 1,660 MB/s (extrapolated) to a disk that sustains 450. All three
brokers were therefore on tmpfs, whose page allocation and copy count as their CPU time. On two cores the network thread takes 70 to 80% of a core,
the state thread 57 to 62% and the flush 22%, which leaves nothing for a checkpoint. On four the state thread is the limit, at 91%. Its profile, taken on two cores, is flat.

## Changes

1. **Requests cross to the state thread undecoded** (`RequestForwarder`). Compressed ones are still validated on the network thread.
2. **A minimum commit interval.** At 2,000 msg/s every message had its own sync and replication round trip, and seven thread wake-ups.
   A constant minimum would slow synchronous producers, so it follows the rate of reads from connections that had been silent.
3. **Short time slices** for the WAL, state and network threads, which waited 8 to 14% of the time for a core.
4. **Queues between loops are bounded by work,** not by four batches, which could be four requests. Not measured alone on a quiet machine.
5. **Large responses bypass a long response queue.** In `fleet-slice-4` a pass of the queue took 0.5 s, and the hot partition needs 1 MiB every 80 ms.
   The lag of 15 s was gone on B, which also has the FFM poller and more prefetching. On L, with saturated clients, it remained.
6. Prefetching of forwarded requests showed no gain on L, and was not measured alone elsewhere.

[Variants](../experiments/multi-core-variants/README.md) rotated three times within one run. The p99 is the median of nine single seconds.

| Run | Variant | p50 | p99 | Cores |
|---|---|---|---|---|
| A, `two-cores` | Default then | 30.1 | 48 | 1.39 |
| | **Time slices** | 27.8 | 43 | 1.39 |
| | Threads pinned to a core each | 28.4 | 50 | 1.37 |
| | Utilization target 12 points higher | 26.0 | 69 | 1.45 |
| | No poll interval | 29.1 | 48 | 1.40 |
| | Half the commit interval | 26.8 | 45 | 1.42 |
| A, `rate-2000` | No minimum commit interval | 7.6 | 17.0 | 1.15 |
| | The same with time slices | 7.4 | 16.3 | 0.98 |
| | 1 ms | 8.2 | 16.4 | 0.93 |
| | **2 ms** | 9.7 | 15.2 | 0.71 |
| A, the same with `network.threads=0` | None; 1 ms | 7.3; 8.0 | 16.2; 16.0 | 1.03; 0.82 |
| B, `two-cores`, noisy | Default then | 30.6 | 65 | 1.41 |
| | **A third as many queued responses** | 28.8 | 55 | 1.30 |
| | Target 8 points lower | 37.1 | 71 | 1.19 |
| | Half the commit interval, no minimum | 31.7 | 67 | 1.20 |
| | No time slices | 39.4 | 155 | 1.28 |
| B, `fleet-slice-2`, noisy | Default; pinned | 81; 77 | 229; 198 | 1.66; 1.63 |
| | Delay fixed at 23 ms; also pinned | 55; 55 | 137; 264 | 1.74; 1.74 |

The final `rate-2000` run used 0.87 cores, not 0.71. Its p99 is worse than `rate-4000`'s, but it shared the machine with Kafka's run, and
compilers and cache were still warming up; A's windows fell to 17 and 15 after 70 s. We suspected the preallocation of WAL files, but in a
separate test it did not lengthen the slowest syncs. A shorter maximum delay for several cores deserves a quiet run.

## Other workloads

Two cores each, single runs, Kafka without fsync. Except on C, Kafka had a heap of 3 GiB unless marked *. Its compiler still took up to 29% of a core.
N is an 8-core machine with two cores for the clients, which limited `hot-partition`.

| Machine | Workload, warm-up in s | p99, epochlog | Kafka | CPU, epochlog | Kafka |
|---|---|---|---|---|---|
| C | `throughput`, 18 | 36 | 133 | 9.9 | 13.1 |
| C | The same at 600,000 msg/s on tmpfs: 473,000 against 469,000 acknowledged | 10,879 | 3,490 | 10.0 | 9.6 |
| L | The same, 24: 417,000 against 615,000 | 20,185 | 258 | 10.4 | 7.5 |
| L | `overload burst=40:5:12` on tmpfs, 35 | 4,555 | 12,845 | 24 | 27 |
| L | The same before these changes, 25 | 7,275 | 15,991* | 24 | 37 |
| L | `many-topics`, light, 42 | 136 | 1,630 | 105 | 157 |
| L | `no-linger`, light, 45 | 122 | 2,654 | 79 | 107 |
| L | `bursts`, light, 45 | 97 | 2,359 | 94 | 152 |
| L | `hot-partition`, 30 | 48 | 6,914 | 30 | 55 |
| L | `compressed`, 30 | 166 | 737 | 12 | 14 |
| L | `large-records`, 25 | 31 | 44 | 9,527 | 12,785 |
| L | `librdkafka-load.py 30000 120`, 25, twice | 32, 29 | 633, 443* | | |
| N | `wide-consumer`, light, 30 | 200 | 4,293 | 204 | 329 |
| N | `hot-partition`, 18 | 299 | 12,124 | 36 | 101 |
| N | The same at 900 msg/s without linger; p50 4.9 against 3.5 | 17 | 17 | 1,284 | 2,099 |

**The worst gap is the highest byte rate, and it is not fixed.** The state thread takes 56 to 72% of a core there, mostly for peers' sockets and
copies, and the WAL thread a third. Under a backlog on C, batches averaged about 33 KB, the size below which they are written twice.
Kafka did not run with TLS, because `bench --secure` starts only epochlog.
