# The cluster runs of release 0.1.0

Every figure on this page is one measurement, unless it is marked as extrapolated. The clients were
[light clients](../docs/reference/benchmarks.md#light-clients). The cluster runs are of release 0.1.0 or earlier builds, before the present data path.

The machines were AMD EPYC virtual machines with 4 cores, on shared hosts. Their speeds differ by up to a factor of 2 and
their clocks by tens of milliseconds. Their traffic passes through single-threaded tunnels that use their own cores. Each
broker was pinned to 2 cores, and its CPU figures count its process only.

## From 3 to 1,000 brokers

| Brokers | Messages/s per broker | Cores per broker | CPU per message | p50 | p99 | Verification |
|---|---|---|---|---|---|---|
| 3 ¹ | 16,700 | 1.03 | 63 µs | 164 ms | 1.6 s | no violation |
| 6 ² | 16,700 | 1.19 | 72 µs | 194 ms | 1.3 s | no violation |
| 90 ¹ | 1,500 | 0.64 | 433 µs | 33 ms | 120 to 170 ms | no violation |
| 90 | 16,700 | 1.03 | 62 µs | 1.1 s | 13.9 s | **failed**, see below |
| 1,008 ¹ | 20 | not measured | | 17 ms | 60 to 68 ms | no violation |

¹ An earlier build. ² 50 s, with one topic whose hottest partition carries 2,000 messages/s, and 1,500 producers.

No cluster on these machines meets a p99 of 100 ms at the full rate; [Performance](../docs/reference/performance.md) has three brokers on one
machine. A queue in the network makes batches larger, so the CPU per message at 90 brokers would be higher on a faster one.

A broker's connections to other nodes do not grow with the cluster: an idle one has about 120 open files besides its clients,
at 90 and at 1,008 brokers. Its client connections do, because every producer writes to every broker. With 50 producers per broker,
1,000 brokers would each have 50,000 (extrapolated), so give each producer fewer partitions at that size.

## The fleet: 90 brokers

40,000 partitions, 4,500 producers, and 30,000 consumers in three groups, on 75 client machines. The 8 GiB disks allowed a
retention of 50 s, which was raised to 70 s after 190 of the 310 measured seconds.

| Target | Result |
|---|---|
| 1.5 million messages/s for 5 minutes, verified | **Missed.** The rate held for 310 s, and all 495 million records were acknowledged. Consumers of hot partitions fell behind retention and skipped 144,278 of 1,485 million deliveries: 17 gaps and 18 missing ranges. No record was duplicated, reordered or changed. The highest verified rate is 135,000, on an earlier build; nothing between was run on this one |
| p99 of 100 ms | **Missed:** 13.9 s. The longest stall was 55 s, in the first 10 s, and 10 to 31 s in later windows |
| 3 million messages/s | Not tried |
| CPU per message within 1.5 times that of 3 brokers | Met: 0.98 times that of 3 brokers on an earlier build, 0.86 times that of 6 on this one |
| Topics writable within 30 s | Met: 4.3 and 6.4 s |
| Consumers assigned within 30 s | Met with warm brokers: every partition after 23 s, with 13 bootstrap servers |

### What gave out

The network did, before the brokers' cores or the disks' bandwidth:

| Per broker machine, over 5 minutes | Median | Maximum |
|---|---|---|
| Busy cores, of 4 | 2.73 | 2.86 |
| Of these, the broker | 1.04 (38%) | 1.26 |
| The tunnel's thread | 0.73 | 0.82 |
| Kernel threads | 0.41 | 0.45 |
| TCP round trip to other brokers (3 ms when idle) | 60 ms | 104 ms |
| Packets per second that the tunnel's queue dropped | 48 | 258 |
| Bytes sent | 97 MB/s | 120 MB/s |
| Disk writes, and the time of one | 115 MB/s, 0.8 ms | 125 MB/s, 1.5 ms |
| WAL commit | 11 ms | 24 ms |
| Lateness of the broker's timers | 20 ms | 37 ms |
| Followers leaving an ISR, per second | 1.1 | 4.9 |

The three group coordinators were the busiest brokers. Each had 15,000 connections, and in the first two minutes, while
its JVM compiled, some heartbeats waited over 40 s. No member was removed.

### Hot partitions

Each topic's hottest key is 2% of its traffic, so 12 partitions carry 2,500 messages/s or 2.6 MB/s each, 65 times the mean. The
busiest broker led 21,500 messages/s. Two consumer defaults limit what one partition can deliver:

| Setting | Limit | Too slow for 2.6 MB/s above | Evidence |
|---|---|---|---|
| `receive.buffer.bytes`, 64 KiB | 120 KB per TCP round trip | 46 ms | At 60 ms, one partition's consumer fell behind retention and skipped 37% of the records. With `-1`, at the same time, it skipped none and p99 was 209 ms |
| `max.partition.fetch.bytes`, 1 MiB | 1 MiB per Fetch | 0.4 s per Fetch | The two partitions whose gaps the report lists had Fetches of 0.4 to 1.3 s while their lag grew. A larger value was not tried |

The fleet workload sets the first to `-1`, and leaves the second.

### Failures

The first row is from the run above. The others are from one run of 100 s at 135,000 messages/s, with default client
timeouts. **That run was not merged, so it is not verified:** its 48 shards reported no violation while the load ran, but the
machines were released before all had finished. Its stalls are the longest waits in the shards' progress lines, 5 s apart.
An earlier build verified 38 million records through the same kinds of failures.

| Failure | Target | Longest stall | Details |
|---|---|---|---|
| One broker killed at the full rate | 1 s; others' p99 100 ms | 9.8 s; others' p99 8.5 s: **missed** | Both are within the run's range without a fault. 54 lookup requests. 11,600 Metadata responses of 7.5 GB in 10 s |
| The active controller and a broker killed | | 7 s or more on the slowest client machines | Next controller active after 0.3 s, broker failed after 0.6 s. 445 elections, 65 lookup requests. 8,000 Metadata responses of 2.6 GB |
| A rack of 30 killed, and restarted after 8 s | 5 s | over 10 s on 32 shards, over 30 s on the slowest: **missed** | All 30 failed within 0.9 s; 13,500 elections. 38,000 Metadata responses of 46 GB in 10 s |
| Restart of all 90 by SIGTERM, five a second, 8 s between racks | | over 10 s on every shard; the slowest never caught up | Writes continued at 105,000 to 143,000 a second. 136 GB of Metadata in 35 s |
| Power loss of all brokers and controllers | | | A controller was active 10 s after the restart, and writes resumed after 20 to 25 s |

The stalls follow the Metadata responses, not the elections. A client that loses a connection or a leader asks for all its
topics again, at 42 bytes a partition: 1.7 MB for each of these consumers. The 24 client machines each received 100 to
260 MB/s of it and were saturated, with up to 1,300 TCP retransmission timeouts a second; the longest stalls were all on the five slowest.
Consumers that subscribe to one topic each would need a twelfth of that (extrapolated). A broker
[limits these responses](../docs/using/clients.md) to 200 MB/s.

[One machine](#one-machine) has a verified run of these failures on the current build, with `kill -9` instead of power loss.

## The peer limit

An earlier build. Two clusters of 84 brokers and 37,296 partitions ran at the same time on the same 42 machines, at 2,000 messages/s per
broker. The machines were overloaded and the JVMs were a minute old, so compare the rows only with each other.

| `controller.peer.limit` | CPU per message | Most partitions taken over by one broker | Lookup requests per failover | Rebuild of an empty broker, with its start |
|---|---|---|---|---|
| 16 (default) | 340 µs | 39 of 445 | 56 | 677 MB in 10 s |
| 1000 | 374 µs | 10 of 445 | 383 | 851 MB in 21 s |

## 1,008 brokers

An earlier build. 24 brokers on each of 42 machines with 8 cores, and 447,500 idle partitions. The load ran on 40,320 further partitions,
with 60 producers and 3,000 consumers, far below the fleet's ratio.

| | Target | Result |
|---|---|---|
| Active controller at rest | under 1 core | 0.30 cores, 1.3 GB: met |
| One broker killed | 2 s | stall 1.7 s: met |
| Active controller killed | 2 s, no stall | next one active after 0.42 s; longest stall 127 ms, as without a fault: met |
| Connections per broker | independent of size | 120 open files: met |
| Creating 447,500 partitions | | about 63 s, without a controller election; overloaded machines caused 594 brief broker failures |
| Restart of all processes | | 90 s from the controllers' start until every partition has a leader, and about 60 s more until the cluster is quiet |

## One machine

```sh
bench/fleet/run-local DIR    # 90 brokers in 3 racks, 40,000 partitions, 30,000 consumers
```

On 32 cores this carries 1,350 messages/s from 180 producers, with the machine two thirds busy; 4,500 saturate it. 45 consumers and 15
producers are stock clients. To fit, the JVMs run without the optimizing compiler, and consumers use `fetch.max.wait.ms=3000`. They have 30
bootstrap servers; with 3 they were not assigned within 44 s.

| | Target | Result |
|---|---|---|
| Cluster accepts writes | | 15 and 17 s |
| Topics writable | 30 s | 8.0, 9.4 and 9.8 s: met |
| All consumers assigned | 30 s | 19 and 25 s: met |
| p99 of a window without a fault | | 49 to 225 ms |
| Idle broker, 20 s after a run with faults | 2% of a core, 400 MiB | 1.2% on average and 345 MiB in the median: met. The largest broker kept 1,115 MiB, and directly after a rolling restart they use 4.4% |

```sh
sudo FAULTS='10:broker 55:flaky-network 80:controller 125:rack 200:all-nodes 270:rolling-restart' \
  bench/fleet/run-local DIR --set duration_s=420 --set max_stall_ms=none
```

That run delivered all 573,862 records to each group without a violation. It still exited with 1, because one shard exceeded the machine's 20,000
open files after the load. Every large failure saturates the machine with Metadata responses, so **the stalls miss their targets**:

| Failure | Longest stall | p99 of partitions without a replica there | Epoch starts | Lookup requests | Metadata in 10 s |
|---|---|---|---|---|---|
| One broker killed (target 1 s and 100 ms) | 1.5 s | 1,196 ms | 445, at most 40 on one broker | 54 | 989 responses, 1.4 GB |
| The active controller and that broker killed | 0.8 s; 1.3 s when leadership returned | 295 ms | 445 | 54 | 1.3 GB |
| Connections of a broker reset, then of its peers in each other rack, within 2 s | 7.3 s | | 5,089, with 261 truncations | 901 | 8.2 GB |
| A rack of 30 killed (target 5 s) | 11.6 s | | 13,350 | 677 | 33 GB |
| All 93 processes killed and restarted | 68 s; writes resume after about 45 s | | | | |
| All brokers restarted by SIGTERM, ten at a time | 2 to 16 s in each window; 36 s in the last | | | | 12 GB |

A new leader queues at most one lookup per follower and partition; no broker's peak, which includes topic creation, exceeded 222 after the first failure.
The saturated machine also cost the controllers one election during the connection resets and four after the restart of all processes.
