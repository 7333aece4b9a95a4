# Performance of 0.1.0

On the main job, epochlog with fsync on two cores has about an eleventh of the p99 of Apache Kafka without fsync on four,
at a third of the CPU. It misses most of its absolute latency targets, and Kafka is faster at high byte rates and under overload.

## The main job

`dovecote` at 16,667 msg/s per broker with stock Java clients: three alternating runs of 30 s at commit `78e7ddd`.
[`baseline`](baseline.md) is the first commit that did the main job. The machines are virtual and their speed drifts, so
compare figures only within a table.

| | epochlog, 2 cores | `baseline`, 2 cores | Kafka 4.4.0, 4 cores, no fsync |
|---|---|---|---|
| End-to-end p50, ms | 47, 47, 47 | 121, 101, 115 | 1,065, 705, 852 |
| End-to-end p99, ms | **108, 119, 100** | 291, 223, 264 | 1,393, 1,081, 1,147 |
| p99 of the worst window, ms | 138, 151, 132 | 330, 237, 279 | 1,417, 1,114, 1,188 |
| Broker CPU per message, µs | **71, 73, 71** | 76, 75, 76 | 216, 222, 221 |
| Peak RSS, MiB | 841, 853, 840 | 653, 635, 635 | 6,648, 6,657, 6,675 |

epochlog's first window is always its worst, presumably because the JVMs still compile; the others have 67 to 79 ms.
With [light clients](../docs/reference/benchmarks.md#light-clients), short runs hold 100 ms in every window at this rate, and at no higher one that was
tried: **8,333 msg/s per core**, against 1,000 for `baseline`.

Part of the gain comes from the [`colocated` assignor](../docs/using/groups.md#assignors), which only KIP-848 groups get. With Kafka's
`uniform`, light runs at `27898c9` had a p99 of 102 to 110 instead of 70 to 72 ms, and used 69 to 74 instead of 55 to 61 µs.

## Targets

Two cores and 16,667 msg/s per broker unless stated. Each figure is one run.

| Target | Measured | Clients | Result |
|---|---|---|---|
| p99 at most 50 ms | 100 to 119 ms | stock | Missed |
| p99 at most a tenth of Kafka's | 0.08, 0.11 and 0.09 of it; 0.10, 0.14 and 0.11 in the worst windows | stock | Narrowly missed |
| CPU per message at most a quarter of Kafka's | 0.32 to 0.33 of it | stock | Missed |
| One core: p99 at most 100 ms | 340 ms, at 54 µs per message; the peaks follow the checkpoints | light | Missed |
| 33,333 msg/s: p99 at most 100 ms | 176 ms, at 45 µs per message | light | Missed |
| 2,000 msg/s: p99 at most half of Kafka's | 17 against 39 ms; 22 against 41 in the worst windows | stock | Met for the whole run |
| RSS at most 1 GiB, flat for 30 minutes | 880 to 887 MiB after the first eight minutes ¹ | light | Met |
| `kill -9`: stall at most 1 s | 1.1, 2.2 and 1.3 s; new leaders serve after 0.3 to 0.6 s ² | stock | Missed |
| | 0.7 s at 8,000 msg/s, against 13.4 s for Kafka | light | |
| `kill -9`: p99 under 100 ms within 3 s | About 200 ms after 2 s; 100 ms not held within 8 s | stock | Missed |
| Frozen broker: new leader within 1.5 s | 1.4, 1.5 and 1.7 s | stock | Met in two of three |
| Frozen broker: 4 s at clients | 4.9 s with the [recommended settings](../docs/using/clients.md); 9.9 s with only their timeouts | stock | Missed |
| Serving within 5 s of a restart | 2.6, 2.8 and 2.8 s; in sync after 7 to 9 s | stock | Met |
| Replay at 200 MB/s per broker, live p99 at most 100 ms | One connection: 250 MB/s, worst window 113 ms. A group of 333: 167 MB/s, 399 ms ³ | light | Missed |
| Rebuild at 200 MB/s, live p99 at most 100 ms | 206 MB/s, and 111 to 190 ms during the copy ³ | light | Missed on latency |
| No elections or ISR changes in a healthy cluster | None on one or two cores. A saturated disk can shrink ISRs | both | Met |
| SIGTERM: stall under 200 ms | 0.74, 0.71 and 0.55 s | stock | Missed |
| Data movement: live p99 under 100 ms | 508 ms in the worst second; 170 ms at 3,000 msg/s, at `bbdd23b` | light | Missed |

¹ `soak` with 120 s of retention: 91 million records verified. Other work kept the machine's remaining cores busy, and 94 of the 180 windows
exceeded 100 ms; the run's p99 was 119 ms. Overloaded on one core, a broker reached 957 to 1,025 MiB.
² After the [clients' warm-up](../docs/reference/benchmarks.md#light-clients). Without it, 1,149 clients in one JVM stall themselves for 4 to 11 s.
³ At `291fed7`.

The journal has the commands and profiles: [steady state](broker-speed.md), [leadership changes](failover-speed.md),
[overload, replay and rebuild](overload.md). [Scale](../docs/reference/scale.md) has the curve from 3 to 1,000 brokers, and
[Performance](../docs/reference/performance.md) the cost of TLS.

## Other workloads

Each figure is one run of 20 to 50 s at `291fed7` or `b91248e`. epochlog has two cores per broker and Kafka four, unless stated.
The [journal](wide-workloads.md) has the commands and all figures.

| Workload | Clients | p99 in ms, epochlog | Kafka | CPU per message in µs, epochlog | Kafka |
|---|---|---|---|---|---|
| `small-records` | light | 63 | 1,229 | 47 | 222 |
| `no-linger` | light | 89 | 1,237 | 68 | 229 |
| `bursts` | light | 88 | 1,073 | 76 | 336 |
| `wide-consumer` | stock | 140 | 518 | 139 | 687 |
| `replay` | light | 311 | 954 | 73 | 225 |
| `rebuild` | light | 268 | 15,401 | 77 | 160 |
| `compressed` | stock | 29 | 28 | 14 | 49 |
| `large-records`, 150 MB/s | stock | 27 | 25 | 8,185 | 12,497 |
| `hot-partition` | stock | 15 | 13 | 29 | 59 |

**Kafka wins at high byte rates.** All brokers share one virtual disk, which drops to about 450 MB/s under sustained writes, even
from `dd`. epochlog waits for that disk and writes small batches twice; Kafka without fsync fills its page cache.

| Workload | Clients | p99 in ms, epochlog | Kafka | epochlog on tmpfs |
|---|---|---|---|---|
| `throughput`, 205 MB/s | stock | 1,122 | 24 | |
| `throughput`, 307 MB/s | stock | 20,316, 9,896, 18,219 | 795, 82 | |
| `eight-cores`, eight cores each | light | 2,507 | 1,516 | 72 |
| `overload` | light | 30,671 | 6,685 | 15,270 |
| `nine-brokers`, two cores each | light | 627 | Exceeded the clients' limit of open files | |
| The same with two groups | light | 9,896, with 1,687 ISR shrinks | 4,162 | |

- On tmpfs, `throughput` saturates at an estimated 410 to 500 MB/s on epochlog and 770 MB/s on Kafka.
- Kafka with fsync cannot hold the main job at 2,000 msg/s per broker: its p99 was 15 s.

## Roofline

| Resource | Cost or limit | At 16,667 msg/s per broker |
|---|---|---|
| One unpipelined request and response on Netty, with warm caches | 11 to 16 µs | 1.1 requests per message: 12 to 18 µs |
| The same from a stock client, with its wake-up and cold caches | 26 µs | **About 30 µs** |
| A load that misses the L2 cache | 200 ns | Most of the state thread's 24 µs, for three appends and five reads |
| Disk | 1.1 to 1.9 GB/s for 12 GB, then 450 MB/s | 100 MB/s per broker, and 8 µs for the WAL and segments |
| Write and `fdatasync` | 0.2 to 0.6 ms | A WAL commit takes 1.5 ms on average |

Requests limit the broker, not bytes: 100-byte records cost as much as 1 KiB ones. A busy broker
[answers fewer requests](../docs/internals/client-connections.md#fetch-timing) with more records each, so CPU per message falls as the rate rises. Compare
it only at equal rates.

## Method

Virtual machines with 32 AMD EPYC vCPUs and one disk, JDK 25, loopback. Three brokers are pinned to their own cores; three
controllers share the others with the clients. Settings are the defaults. Every run has a random seed and verifies every
record, and none but the 30-minute run had a violation. [Benchmarks](../docs/reference/benchmarks.md) defines the figures and lists Kafka's settings.

```sh
bin/epochlog bench --workload bench/workloads/dovecote.properties --set duration_s=30 --broker-cpus 0-1:2-3:4-5
bin/epochlog bench --workload bench/workloads/dovecote.properties --set duration_s=30 --broker-cpus 0-3:4-7:8-11 --system kafka
bin/epochlog bench --workload bench/workloads/failover.properties --broker-cpus 0-1:2-3:4-5 \
  --set warmup_s=36 --set duration_s=32 --set 'faults=4:kill:0;12:restart:0;28:stop:1'
bin/epochlog bench compare --workload bench/workloads/dovecote.properties --rates 2000,8000,16667 \
  --systems epochlog:2,kafka:4,kafka-fsync:4 --repeats 3 --output comparison.html
```

The hosts are shared: the same stock run has used from 56 to 78 µs per message. Light clients send epochlog the same requests as
stock ones, but **their CPU and latency figures are lower**. One run each of the main job at `b91248e`, on one machine:

| | Clients | p99, ms | CPU per message, µs | Produce requests/s | Fetch requests/s |
|---|---|---|---|---|---|
| epochlog | stock | 102 | 70 | 30,500 | 25,000 |
| | light | 66 | 56 | 32,200 | 24,300 |
| Kafka | stock | 1,130 | 222 | 3,400 | 47,900 |
| | light | 860 | 226 | 4,600 | 58,300 |
