# The benchmark driver

All figures here were taken on a 32-vCPU machine shared with builds and other load tests (load average 100 to
1,100). They show causes, not performance.

## Verifying 450 million records across machines

A five-minute fleet run has 450 million records and three readings of each. A record's producer and its consumers
are usually on different machines.

| Option | Cost | Why not |
|---|---|---|
| Log every acknowledgement and delivery, check afterwards | about 14 GB at 8 bytes each (computed) | Too large to collect; no progress during the run |
| Give each shard its own topics | nothing to merge, one clock | Consumers would subscribe to few topics, which hides the metadata traffic after a failover |
| Only checksums per block of offsets | smallest | Cannot name the offset, nor compare a redelivery that covers part of a block |
| **A fingerprint per offset in each process, checksums between processes** | 4 bytes per record in memory, 8 bytes per 256 offsets in the file | Chosen |

In one process, the first observer of an offset stores the fingerprint and all later ones compare, so errors name
the offset. Between shards, acknowledgement checksums are sums and can be added in any order. Blocks where a group's
reading started or ended are exported exactly. Two cases remain uncompared across shards, although content and order
are still checked: a block that holds a record acknowledged without an offset, and the first owner's last partial
block when the next owner resumes more than three to four blocks earlier.

**Wrong assumption: acknowledgements arrive in send order.** The first version reported any acknowledged offset below
the previous one. Reading the Java producer's drain rules showed that after a leader change it sends new batches to
the new leader while an old batch is still in flight on a silent connection. That old batch is acknowledged later,
possibly as `DUPLICATE_SEQUENCE_NUMBER` without an offset. The check now compares offset order with sequence order,
and covers offset-less acknowledgements by counting records per partition.

## Stalls

The gap between two deliveries is no measure of a stall: under Zipf keys a partition can be idle for seconds.
Maximum latency is none either, since a backlog that is being served inflates it. A stall therefore starts at the later
of the record's intended time and the partition's last progress.

## Pacing stock producers

**Wrong guess: one pacing thread can send 10,000 records a second.** Among the clients' 2,300 threads it reached
7,200 a second and ran 3.7 s behind at the median, which the report showed as cluster latency. Each producer now has
its own thread, and the report has a send delay figure, so that this kind of error is visible.

With ZGC and only a hard heap limit of 32 GB, a client process grew to 30 GB; a collection in a similar run left 2.5 GB. The heap now has
a soft limit of 6 GB. One trial each of ZGC and generational Shenandoah overlapped another full-size run; both
collapsed (longest safepoints 5.9 s and 1.4 s, with hundreds of runnable threads), so they do not decide between
the collectors.

## Light clients

They reuse the Java client's request builders and its fetch session handler, so that only timing can differ. A
shared 1 ms tick would have been cheaper than a timer per record, but it merges records that a stock producer sends
separately when linger is 0. Netty's epoll transport has sub-millisecond timers. Equal Metadata responses are decoded
once and shared; every client still requests and receives its own.

The main workload at 2,000 messages a second per broker on epochlog, one run each:

| | Stock | Light |
|---|---|---|
| Broker CPU per message | 745 µs | 712 µs |
| Client cores | 12.3 | 2.1 |
| Produce batches per second, for 6,000 messages | not comparable | 5,955 |

The stock run had the starved pacing thread and was catching up, and both ran on cold JVMs, so this does not yet show
equal broker cost. Two event loops were saturated in the light run, at 90 µs per send or delivery; the thread count
assumed 25 µs, and now allows 125.

With that thread count, light clients held the full 50,000 messages a second on 5.0 cores for a 20 s run.

## The clients' collector

Stock clients at 50,000 messages a second on an otherwise idle machine, 26 cores for the clients, one run each:

| Client JVM | Consumers | Result |
|---|---|---|
| Generational Shenandoah | KIP-848 | No progress after 10 s of the warm-up, at about 3,000 messages a second; aborted |
| Parallel, compiler threads at nice -15 | classic | Held the rate on 18.7 cores |
| Parallel, compiler threads at nice -15 | KIP-848 | Held the rate on 19.0 cores |
| Parallel | KIP-848 | Held the rate on 19.3 cores |

**Wrong guesses: the KIP-848 consumer's second thread, and a starved JIT compiler.** Only the collector mattered.
Shenandoah completed another run at 12,000 messages a second, and the cause of its freeze is unknown. The parallel
collector's pauses count as cluster latency and show in the send delay, whose p99 reached 1 s in one run.
A safepoint log with an 8 GiB young generation showed pauses of 40 to 125 ms every few seconds, so stock clients in one
JVM can hardly show a p99 of 50 ms at this rate, whatever the broker does. Several client processes were not tried.

## Broker variants

Commit `5524f64`, light clients, 16,667 messages a second per broker, two clusters side by side, one run each:

| Variant | p50 | p99 | CPU per message | Fetch responses per second |
|---|---|---|---|---|
| One thread for state and sockets, epoll, G1 | 96 ms | 241 ms | 75 µs | 37,000 |
| A separate network thread | 45 ms | 157 ms | 92 µs | 59,000 |
| io_uring | 92 ms | 219 ms* | 74 µs | 42,000 |
| `fetch.max.pacing.ms=70` | 101 ms | 246 ms* | 73 µs | 34,000 |
| ZGC (RSS 1,047 MiB against 758) | 122 ms | 264 ms | 74 µs | 28,000 |

\* The first window. In the second, both clusters had 600 to 680 ms while the host withheld CPU time.

A saturated thread spends every saving on more Fetch responses, so CPU per message did not move.

## Classic groups and several processes

The `range` assignor leaves two thirds of the main job's members idle if they subscribe to all topics, so classic groups default to one topic per member.
Local shards agree on their start and end through sums over pipes. The first version used the child's standard output, and read its log lines as numbers.

On five cores, light clients sent 100,000 msg/s with 3.6 cores and a send delay of 10 ms at p99. `fleet-slice` took 4.1 cores with a send delay of 93 ms, so it needs more.
