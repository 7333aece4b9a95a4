# What a group of 10,000 costs its coordinator

**Problem.** At the full rate, the coordinators were the slowest brokers ([measurements](full-size-0.4.0.md)). Three suspects were named: the cost of heartbeats
and commits, their turns in `ResponseQueue`, and state threads that stalled for 250 to 450 ms at the interval of the metrics scrape.

## Heartbeats and commits were already cheap

**Wrong guess:** we expected Kafka's state machine to dominate, and planned to answer heartbeats on the state thread. On three coordinators of a
[quarter of the fleet](fleet-runs-0.5.0.md), with 3,300 heartbeats and 2,000 commits a second each:

| Cores | Coordinator | Other broker |
|---|---|---|
| Group thread | 0.07 | 0 |
| State thread | 0.36 to 0.39 | 0.40 to 0.41 |
| Network thread | 0.28 | 0.28 to 0.29 |
| Fetch responses a second, with a batching delay | 5,500 to 8,900 | 7,300 to 8,400 |

That is 13 µs a request on the group thread. Their real cost is two packets each, and the classic protocol leaves the interval to the client. So the shortcut was not built.
One waste was removed: each commit decoded a whole `PartitionState` to read its gaps.

## Their turns

With one queue, each connection gets one turn per cycle, so 10,000 members took up to three quarters of the turns. They now have their own queue.

| Option | Verdict |
|---|---|
| The low-priority queue of producers | Its entries join the main queue after four batching delays, so the share stays the same |
| Always a quarter of the turns | At 6,000 responses a second, a member would wait over 3 s (calculated), beyond the recommended request timeout |
| A quarter, and half once a member has waited 500 ms | Needs a timestamp for each entry |
| **A quarter, and half while that queue is the longer one** | Members wait at most three times as long as consumers, or have half of the turns. A lone member no longer waits behind all consumers |

`ResponseQueueTest` shows the shares: 200 members and 10 consumers had 40 and 0 of the first 40 turns, and now 20 each. The change was not timed by itself on a saturated broker.
It matters most where the cluster has no room to move a coordinator's leaderships away.

## The scrape

`experiments/metrics-scrape/run`, 40,000 committed offsets, three alternating runs on shared cores. Each scrape allocated almost the whole young generation of 96 MB, and
held an object graph of all series while it did, which a collection then copied.

| For each scrape | Allocated, MB | Collections | Pauses, ms | CPU time, ms |
|---|---|---|---|---|
| Before | 80 | 0.55 to 0.6 | 6.1, 8.2, 8.5 | 92, 98, 100 |
| Samples in flat lists, and no set of all labels (other runs; the old build took 79 to 87 ms in them) | 42 | 0.4 | 1.8, 1.9, 1.9 | 94, 100, 103 |
| **Also text in chunks of 16 KiB, and gaps read without a `PartitionState`** | 24 | 0.2 | 1.2, 1.3, 2.2 | 70, 80, 88 |

The scrape runs no long task on the state thread; it stalls it only through these pauses, and by competing for cores. With 10,666 series, the quarter of the fleet showed no stall
at the scrape's times. `MonitoringServerTest` bounds the allocation.
