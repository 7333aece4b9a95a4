# Performance of the development builds of 0.4.0

This was the manual's page before the final measurements of 0.4.0. Unless stated, its figures are from the *feature build* (commit `a6cf841b`).

With fsync, epochlog carries the main job at a p99 of 83 to 104 ms on one core per broker, and of 47 to 86 ms on two. On one core, the p99 stayed
below 100 ms in every window in one of three runs. It does not hold 100 ms at twice the rate.

## The main job

The load is 16,667 messages of 1 KiB per second and broker, from 1,149 stock Java clients with default settings, and so with classic groups. The systems alternated
on one machine for three rounds, with 20 s measured per run. The feature build used its [AOT cache](../docs/operating/installation.md#the-aot-cache).
Kafka 4.4.0 has [tuned brokers](../docs/reference/benchmarks.md#comparing-with-apache-kafka) and no fsync.

| System | Cores per broker | End-to-end p50, ms | p99, ms | p99 of the worst 10 s window, ms | CPU per message, µs | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| The feature build | 1 | 54, 54, 49 | **104, 101, 83** | 115, 107, 84 | 51, 50, 47 | 994 |
| The same with KIP-848 groups | 1 | 52, 62, 48 | 87, 127, 83 | 90, 130, 84 | 50, 55, 47 | 996 |
| The feature build | 2 | 42, 26, 25 | **86, 47, 62** | 130, 50, 86 | 73, 83, 85 | 997 |
| 0.1.0 | 1 | 2,277 ¹, 106, 123 | 21,627 ¹, 346, 420 | 22,282 ¹, 373, 467 | 50 ¹, 59, 59 (saturated) | 936 |
| The first working build | 1 | 1,606 ¹, 213, 200 | 7,602 ¹, 717, 602 | 8,094 ¹, 770, 639 | 58 ¹, 58, 58 (saturated) | 940 |
| Kafka | 2 | 2,867, 1,712, 1,876 | 3,850, 2,089, 2,376 | 3,916, 2,114, 2,441 | 97, 105, 106 | 12,586 |
| Kafka with tuned clients; one run | 4 | 193 | 344 | 344 | 204 | 12,608 |

¹ The host withheld 1,364 and 883 CPU-seconds from these two runs, the machine's first. It withheld 155 and 50 from the feature build's first and third
runs on two cores, 58 from the second KIP-848 run, and at most 24 from any other.

The table predates the limits on [heavy clients](../docs/internals/client-connections.md#heavy-clients). With them, and without the AOT cache,
one run each on another machine had a p99 of 86 ms on one core and 53 ms on two. On a busy host, the p99 on one core has reached 379 ms.

```sh
bin/create-aot-cache
export EPOCHLOG_JVM_OPTIONS='-Xms20g -Xmx20g'     # the stock clients' heap; unset it afterwards
bench/run-target one-core --set duration_s=20     # KIP-848: add --set group_protocol=consumer; another version: --release DIR
bench/run-target two-cores --set duration_s=20    # Kafka: add --system kafka
bin/epochlog bench --workload bench/workloads/dovecote.properties --set duration_s=20 \
  --system kafka --broker-cpus 0-3:4-7:8-11 --broker-set num.network.threads=4 \
  --set linger_ms=10 --set producer.max.in.flight.requests.per.connection=1 \
  --set consumer.fetch.min.bytes=65536 --set consumer.fetch.max.wait.ms=55    # tuned clients
```

## Other loads

One run each of `bench/run-target TARGET --set duration_s=20`.

| Target | Cores per broker | Clients | p50, ms | p99, ms | CPU per message, µs |
|---|---|---|---|---|---|
| `double-rate`: 33,333 msg/s | 1 | light | 1,581 | 4,817 | 18 |
| `fleet-slice`: 4,500 producers | 1 | light | 48 | 73 | 49 |

At twice the rate the three brokers write 600 MB/s to one disk. On another machine that load had a p99 of 262 to 465 ms.

A broker with spare CPU answers at once, so it uses most of a core even at 2,000 msg/s. A busy one
[answers fewer requests](../docs/internals/client-connections.md#fetch-timing) with more records each. Compare CPU per message only at equal rates and cores.

## A killed broker

[Failover](scale-before-0.4.0.md#failovers-of-three-brokers) has the stalls of killed, frozen, slow and restarted brokers.

## Replay, rebuild, rebalance and scrub

The main job with light clients and two cores per broker, on 12 cores of a machine whose other cores and disk had other load.
Segments are read with direct I/O, so every read outside the 480 MiB tail cache comes from the disk. The live p99 covers the seconds of the transfer.

| Transfer | MB/s per broker | Live p99, ms |
|---|---|---|
| 333 consumers replay 2.8 GB | 265, 263, 202 | 100, 117, 135 |
| An empty broker copies 4.7 GB | 259, 260, 220 | 114, 92, 127 |
| A rebalance moves 1.7 GB to a fourth broker, at the default throttle | 131, 129 | 145, 185 |
| The scrub loops over the retained records; a full broker needs 107 MB/s | 114, 113 | 38, 53 |

```sh
bench/run-target rebuild --clients light --set burst=1000:36:3 --set duration_s=46 \
  --set replay_at_s=6 --set faults=18:wipe_restart:0      # the first two rows
bench/run-target rebalance --clients light --set duration_s=45
bench/run-target scrub --clients light --set duration_s=30
```

- The p99 of a replay is highest in its first two seconds, while the group joins.
- During the rebuild the other two brokers lead all partitions. The peak RSS of that run is 1.2 GiB. [A full broker](../docs/operating/recovery.md#dead-disk) takes seven to nine days.
- The added broker of the rebalance shares six cores with the clients.
- At 107 MB/s the scrub takes about 6% of a core.

## Beside a heavy client

One stock client runs as fast as it can for 10 s, without a quota, and the broker [limits it](../docs/internals/client-connections.md#heavy-clients). Brokers have one core
each and share the disk of an 8-core machine. The moderate load is 4,000 msg/s per broker with half the main job's partitions and clients.
Each figure is one run. The last column is the p99 of a producer's acknowledgements for 200 KB records.

| Load | Heavy client | Its rate | Others' p99 in the 10 s before, ms | During, ms | 200 KB, ms |
|---|---|---|---|---|---|
| Moderate | Producer, 1 MB batches | 107 MB/s | 22 | 79 | 77 |
| | 300 producers stop within a 1 MB request | | 90, 66, 30 | 55, 70, 39 | 51, 38, 37 |
| | Replaying consumer | 260 MB/s | 54 | 54 | 42 |
| Moderate, disk capped at 500 MiB/s | Producer, 1 MB batches | 64, 51 MB/s | 42, 23 | 137, 96 | 126, 93 |
| | Producer, default batches | 25, 25 MB/s | 31, 20 | 159, 217 | 138, 193 |
| Main job | Producer, 1 MB batches | 42, 15 MB/s | 86, 180 | 79, 261 | 72, 144 |
| | 300 producers stop within a 1 MB request | | 178, 215 | 151, 198 | 109, 117 |
| | Replaying consumer | 270 MB/s | 83 | 94 | 79 |

The p99 exceeds 100 ms where the disk is the limit, and where the broker has no CPU time to spare.

```sh
experiments/client-isolation/run --cases frozen,none,large-batches    # or replay, default-batches, tiny-batches, metadata, commits
experiments/client-isolation/run --set rate_per_broker=4000 --set partitions_per_broker=222 \
  --set consumers_per_broker=56 --set producers_per_broker=25
```

## Where the time goes

Requests limit the broker, not bytes. In a profile of 52 µs per message on one core, with light clients,
the state thread takes 17 in the kernel and 21 outside it. Segment writes take 5, the WAL thread 2, and the JIT compilers 7 in the first minute.

## Two cores, beside Apache Kafka

Both systems have two cores per broker. epochlog syncs every write, and Kafka 4.4.0 does not. Each figure is one run.

| Target | Clients | p99, ms | Kafka | CPU per message, µs | Kafka |
|---|---|---|---|---|---|
| `two-cores`: [the main job](#the-main-job) with TLS (`--secure`) | stock | 85 | | 81 | |
| `rate-4000` | stock | 15 | 860 | 237 | 441 |
| `rate-2000`, both systems at once | stock | 35 | 94 | 436 | 887 |
| `throughput`: 307 MB/s for 10 s | light | 36 | 133 | 9.9 | 13.1 |

```sh
EPOCHLOG_JVM_OPTIONS='-Xms20g -Xmx20g' bench/run-target two-cores --set duration_s=20 --secure
bench/run-target throughput --set warmup_s=18 --set duration_s=10    # Kafka: add --system kafka
```

The shared disk carries `throughput` only in short runs, so the highest rates are measured on tmpfs. These rows are from development builds of 0.4.0, with light clients,
which used at most 4 of their 26 cores. Each figure is one run, and the two systems ran on different machines of one type.

| Target | Figure | epochlog | Kafka |
|---|---|---|---|
| `highest-rate` | Highest rate with a p99 of at most 100 ms, msg/s | 495,000; a second run missed 100 ms at that rate | 420,000 |
| `highest-rate` | Served under overload, msg/s | 390,000 to 650,000; unverified with `shard.count=2`, 540,000 to 680,000 | 645,000 to 684,000 |
| `backlog`: 855,000 for 20 s | Served, msg/s; p99 25 s after the burst | 500,000 to 614,000; 73 ms | |
| `backlog-wide`: 720,000 for 20 s from [producers without free buffers](../docs/internals/client-connections.md#producers-without-free-buffers) | The same | 399,000 to 628,000; 281 ms | |

```sh
bench/run-target highest-rate --set warmup_s=18 --set duration_s=40 --set rate_per_broker=165000 --set rate_step_per_broker=25000
bench/run-target highest-rate --set warmup_s=48 --set duration_s=40 --set rate_per_broker=70000 --set rate_step_per_broker=35000 --system kafka
bench/run-target backlog --set rate_per_broker=95000 --set warmup_s=15 --set burst_start_s=15 --set duration_s=50
bench/run-target backlog-wide --set rate_per_broker=80000 --set warmup_s=15 --set burst_start_s=15 --set duration_s=45
```

One synchronous stock producer gets 717 acknowledgements a second from a disk, at a p99 of 4.9 ms (`bench/run-target synchronous --set duration_s=10`).

These ran on 12 cores of a machine with other load, mostly with a 3 GiB heap for Kafka:

| Workload | Clients | p99, ms | Kafka |
|---|---|---|---|
| `overload` for 5 s, on tmpfs | light | 4,555 | 12,845 |
| `many-topics` | light | 136 | 1,630 |
| `no-linger` | light | 122 | 2,654 |
| `bursts` | light | 97 | 2,359 |
| `hot-partition` | stock | 48 | 6,914 |
| `compressed` | stock | 166 | 737 |
| `large-records` | stock | 31 | 44 |
| 30,000 msg/s on 120 partitions | librdkafka | 29 | 443 |

```sh
bench/run-target bursts --clients light --set duration_s=10
EXTRA_LOAD='experiments/wide-workloads/librdkafka-load.py 30000 120' \
  experiments/wide-workloads/measure-target.py hot-partition --clients=light rate_per_broker=1 warmup_s=25 duration_s=15
```

With 4,500 producers, two cores carry 40,000 msg/s per broker at a p99 of 449 to 860 ms, and four carry 80,000 at 541 ms, with an RSS of 1.1 GiB
(`bench/run-target fleet-slice-2 --work-directory /dev/shm`, or `fleet-slice-4`). `journal/network-threads.md` has each run's settings.

## Six cores

In a checkout, `journal/shards.md` compares one shard, six shards and six processes.

## Method

Virtual machines with 32 AMD EPYC vCPUs and one disk, JDK 25, loopback. Three brokers are pinned to their own cores; three
controllers share the others with the clients, which need 19 cores when they are stock ones. Settings are the defaults. A run has 45 s of
warm-up and verifies every record; none had a violation. CPU and RSS are those of the broker's process, without its watchdog.
[Light clients](../docs/reference/benchmarks.md#light-clients) give lower CPU and latency figures than stock ones. Benchmarks defines the
[main job](../docs/reference/benchmarks.md#the-main-job) and the [figures](../docs/reference/benchmarks.md#the-report).
