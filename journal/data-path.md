# The data path between client sockets and leaders

## Problem and result

On one core, 0.1.0 had a p99 of 330 to 977 ms on the main job, and a skeleton of the same path 44 to 55 ms. Seven pacers and limiters
each estimated load in their own way. One cut a lagging consumer's responses to 249 KB after 150 others had read.

The path now has the skeleton's structure. **The one-core targets were missed:** 100 ms and 45 µs with stock clients, 100 ms at twice the
rate, and 100 ms on `fleet-slice`. [Replication, WAL and flush](replication-path.md) have their own entry, and so has the [second pass](client-path.md).

Stock clients, `dovecote`, 45 s of warm-up, three brokers on one disk, 32-core virtual machines that ran nothing else. No run had a
verification violation. Figures are the p99 of each 10 s window in ms, and CPU time per message in µs. Compare only within a machine.

```sh
EPOCHLOG_JVM_OPTIONS='-Xms20g -Xmx20g' bench/run-target one-core --set duration_s=20 --set seed=8   # or two-cores, rate-4000, --secure
```

| Machine | Case | p99 | CPU |
|---|---|---|---|
| D, `7adf03d2` | One core, classic groups | 132, 119 | 55.3 |
| D | One core, KIP-848, with some steal time | 122, 151 | 55.7 |
| D | One core, 0.1.0 | 432 | 59.5 |
| D | One core, skeleton | 47, 47 | 42.3 |
| D | Two cores, TLS and ACLs | 86 | 83.8 |
| D | The same with 0.1.0, with some steal time | 272 | 99.1 |
| B, about `00f64d6f` | One core, classic, three runs, the second profiled | 137, 108; 136, 99, 193, 144; 109, 112 | 54.3; 55.6; 55.3 |
| B | One core, KIP-848 | 112, 113 | 51.3 |
| B | Two cores (target: 50) | 71, 45 | 84.3 |
| B | Two cores, 4,000 msg/s, delay 0 (earlier, elsewhere: 0.1.0 55, Kafka 43) | 19 | 314 |
| A, delay up to 50 ms, loop target 65% | One core, three runs; the host took 470 to 900 CPU-seconds of each | 311 to 4,588 | 46 to 55 |
| A | Two cores | 67, 52 | 74.5 |
| A | Two cores, `network.threads=0` | 69, 67 | 61.2 |
| A | Two cores, 4,000 msg/s, 25 s of warm-up | 46 | 350 |

Light clients, single runs, on 10 cores of a machine whose other cores had a load average of 40 to 100 and shared the disk:

| Case | New path | 0.1.0 |
|---|---|---|
| One core, `dovecote` | p99 102, 88; 47.6 µs | |
| One core, 33,333 msg/s, tmpfs, two runs | p99 967; 1,753. The rate held | |
| One core, `fleet-slice`, two runs; the clients' send delay was over 20 ms | p99 750; 1,081, 655 | |
| The same on tmpfs, with less other load, consecutive runs | p99 229; 49.5 µs | 8,094; 59.6 µs |
| `throughput`, tmpfs, 8 s, before large reads ended the delay | 251,000 msg/s, p99 5,472 | 253,000, 2,277 |
| The same after that change | 300,000 (all that was offered), p99 35 | 226,000, 6,947 |
| `overload` at 6,000 msg/s with 3 s at 24 times that, tmpfs | p99 3,637; RSS 1,014 MiB | 3,801; 1,032 |

The machine's load changed between those runs, so the `throughput` pair does not measure that change alone. In the `throughput` and
`overload` rows, 0.1.0 was driven by its own benchmark, which uses KIP-848 groups and another assignment.

## Where the time goes

One core, µs per message. The product was profiled on B, and the skeleton timed by thread on D; it was not profiled.

| | Skeleton | Product |
|---|---|---|
| Delay; Fetch responses per message; mean commit time | 34 ms; 0.65; 7.6 ms | 60 ms; 0.41; 17 ms |
| State thread | 39.0 | 43.3 |
| – `send` and `recv` of clients | | 13.8 and 6.5 |
| – epoll and peers' sockets | | 2.6 |
| – everything else | about 7 | 20 |
| WAL thread | 2.5 | 2.3 |
| Flush | 0.6 | 6.2 |
| Optimizing compiler | 0.2 | 2.3 |
| Groups | | 0.6 |
| Allocated bytes | 0 | 410 to 510 |

The product has about 21 µs of work that the skeleton lacks. It saves a part of that with a longer delay, and the core is still 92% busy.
A checkpoint or a collection then queues work that drains slowly. Single seconds had a p99 from 71 to over 200 ms. The first measured
second, in which the benchmark reads the brokers' metrics for the first time, was among the worst in nearly every run.
Of the state thread's 20 µs, about 12 are replication and storage. The client side's profile is flat: no method has over 0.4 µs.

On one core the allocation profile showed only the Prometheus histogram in the client path, at 45 bytes per message, and it was replaced.
A network thread still copies each request, so two cores allocate 2,500 bytes per message.

## Single mechanisms

Machine C, one core, stock clients. All variants alternated in phases of 5 s, three times, within one run
([`experiments/data-path-variants`](../experiments/data-path-variants/README.md)). **The host took 185 CPU-seconds, and the core was nearly saturated
in every phase, so most differences are noise.** A saturated core shows at most 60 µs. The p99 is the median of 12 single seconds.

| Variant | Process CPU | p99 |
|---|---|---|
| Default: delay up to 60 ms | 57.5, 54.4, 54.0 | 122 |
| Up to 45 ms | 58.0, 58.1, 56.9 | 104 |
| Up to 30 ms | 58.0, 58.7, 58.8 | 109 |
| Response queue only | 58.2, 58.7, 58.9 | 99 |
| No poll interval | 56.4, 57.0, 56.8 | 98 |
| No acknowledgement delay | 58.1, 56.6, 56.3 | 131 |
| No fetch sessions or kept cursors | 56.7, 57.1, 56.3 | 159 |
| Requests copied instead of handled in place | 54.9, 54.4, 54.3 | 118 |
| `recv` and `send` through FFM | 56.7, 52.7, 55.4 | 112 |
| 45 ms, acknowledgements at half of it | 58.2, 58.2, 58.8 | 137 |
| 45 ms, half the commit interval | 57.8, 56.2, 57.5 | 118 |
| Flush and compiler 8 nice levels lower | 56.9, 55.2, 56.8 | 105 |

- **The delay saves about 3 µs here, and does not lower the p99.** A shorter maximum may be better for latency; this run cannot tell.
- **Rejected: a lower priority for the flush.** With a 45 ms delay, one such phase had a p99 of 1.5 s.
- **Rejected: FFM.** It gained nothing. Plaintext sockets instead register with Netty's epoll instance without a channel. What remains of Netty's
  dispatch takes 0.3 µs, so `epoll_wait` through FFM was not built.

Options that are fixed at the start were compared between the brokers of one run, with light clients on the shared machine. Percent of a core:

| Rotated runs; a later one | State thread |
|---|---|
| Default | 64.9, 64.8, 61.0; 63.9 |
| Netty channels for plaintext | 65.5, 65.9, 63.9; 62.3, each with 6 to 14% fewer Fetch responses |
| A network thread on the same core, both threads | 61.7, with 9% fewer Fetch responses and twice the compiler time |

The memory budget has no timing of its own. `MemoryBudgetTest` has the lagging consumer's case. The congestion rule ran only in virtual time.

## Decisions and wrong guesses

- *The loop's CPU time shows saturation.* On one core the compiler and the flush held the loop near its target, and the delay was 5 ms
  with a backlog of seconds. The other threads now lower the loop's target, but not below 40%, so that a scrub does not delay a quiet broker.
- *65% suits every loop.* With two cores it set a delay of 30 ms while most of a core was free. At 80% the delay is 15 ms, for 10 µs more.
- *Half the delay should always follow the commit.* That added 30 ms to each stalled commit. It now applies only on a congested network.
  No gain from this was measurable.
- *A delay helps every busy broker.* Six connections with 27 KB requests are limited by their round trip. Large reads now end the delay.
- Congestion is the median excess of consumers' round trips over their own minimum. TCP's estimate was not used, because delayed ACKs inflate it.
- The skeleton delays every acknowledgement, which would limit a synchronous producer to 22 requests a second. 0.1.0's detection of
  pipelining producers was kept, in `AcknowledgementTimer`.
- The budget has a share per kind of memory. With one pool, consumers that stop reading would stop the producers.
- Caught-up consumers no longer precede lagging ones. The queue is one FIFO, and the loop polls after each 1 MiB.
- The access gate sees only the partitions that a request names, so a fetch session ends whenever users or ACLs change.
- Kafka's codec ignores the declared size of a tagged field that it knows. The gate and the flyweight could thus read different topics from one
  request, so the flyweight refuses a wrong size.
- The first Produce reader skipped no tagged fields after a batch. 200 simulator seeds passed, because their requests have one partition;
  the benchmark failed at once. The comparison with Kafka's codec now covers it.

Not tried: reading a consumer's next request only when its response is due, which would save an epoll event and the socket's cache misses.

## Final runs

`ac95e98b` against 0.1.0, alternating on a machine that ran nothing else, is in `docs/reference/performance.md`. The first window was the worst in all
three runs (112, 109 and 107 ms against 93, 96 and 97), although the benchmark already scrapes the metrics once during its warm-up. The host
took 16 to 118 CPU-seconds from 0.1.0's runs and 4 to 14 from the new code's. At 2,000 msg/s the zero delay costs 511 µs per message, a whole core,
for a p99 of 27 and 16 ms in the two windows; a small minimum commit interval has not been tried.

A shorter maximum delay, alternating on one quiet machine (`--set seed=4127 --broker-set fetch.max.pacing.ms=N`), gave no reliable gain, so 60 stays:

| Maximum delay | p99 of the two windows, ms | CPU per message, µs | CPU-seconds taken by the host |
|---|---|---|---|
| 60 ms | 113, 92; 116, 95; 105, 94 | 52.7, 54.7, 53.2 | 3, 46, 8 |
| 42 ms | 117, 91; 99, 78; 175, 139 | 57.0, 57.1, 57.9 | 11, 5, 61 |
