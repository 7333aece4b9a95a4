# Figures of development builds

The manual states only what was measured on the current release. These figures were measured on development builds of 0.4.0, and
were in the manual until then. The wording is unchanged.

## Transactions

```sh
bin/epochlog bench transactions --producers 32 --warmup 150    # add --system kafka to compare
```

Stock Java producers commit 12 records in 3 partitions in a loop, and a `read_committed` consumer verifies every record. The ranges cover three
alternating runs on one virtual machine with 8 AMD EPYC cores, with one core for each of three brokers. Kafka 4.4.0 has a 4 GiB heap and no fsync.

| Producers, warm-up | System | Transactions/s | Per broker CPU-second | p99 from begin to commit |
|---|---|---|---|---|
| 1, 60 s | epochlog | 73–81 | 56–60 | 26–29 ms |
| | Kafka | 12 | 10 | 119–123 ms |
| 32, 150 s | epochlog | 1,400–2,036 | 671–974 | 30–48 ms |
| | Kafka | 160–269 | 55–96 | 289–363 ms |

Kafka's JIT compilers still took about half of its CPU time with one producer, and up to a quarter with 32, so its figures would improve with a longer warm-up.

## Compaction

A broker runs one pass at a time, on one background thread. A pass indexes up to 4 million new keys in 132 MiB outside the heap, and up to 16,384
producers. It then reads the partition from its start, and rewrites the segments that change. More new keys take more passes, not more memory.

`storage_compaction_pending_logs` stays above 0 while compaction is behind.

One run with 100 million keys in one partition, of which a tenth is then updated and a tenth deleted, before compaction is turned on. Three brokers
with default settings shared 20 AMD EPYC cores with other work, at a load average of 50 to 130.

```sh
experiments/compaction/measure.sh target/compaction 100000000
```

| Each broker | Before | Compaction |
|---|---|---|
| Resident memory | 978 to 996 MiB | at most 1,193 MiB |
| CPU time | | 890 to 900 s, in 29 passes and 18 minutes |

The time is quadratic in the keys of one partition, so spread many keys over several.

## Many offsets

Three brokers with default settings on 8 cores of a shared virtual machine, and groups that each commit once on 1,000 partitions:

| Step | Time | Used heap afterwards, on the fullest broker |
|---|---|---|
| 69,495 groups commit, until the first refusal | 194 s | 227 MiB |
| SIGTERM of a broker, until every offsets partition answers | 6.3 s | 323 MiB |
| All offsets partitions on one broker, which returns all 69 million offsets | 58 s | 568 MiB |

```
./mvnw -pl system-tests -am verify -Dtest=OffsetScaleTest -Doffsets.max.bytes=671088640
```

## Large groups

One KIP-848 group of 10,000 members that join over 5 s is balanced 10 s after the first join, in
simulated time without network or computation. The table gives the real time that the simulation
took, clients included, on one core of a shared 32-core virtual machine.

| Topics, partitions | Assignment | 31 s of heartbeats and commits every 5 s | Load after failover |
|---|---|---|---|
| 10, 40,000 | 2.2 to 4.3 s | 1.9 to 3.0 s | 0.3 to 0.5 s |
| 400, 40,000 | 13 to 27 s | 2.4 s | not measured |
| 12, 444,000 | 16 to 24 s | 16 to 18 s | 3.5 to 3.8 s |

The group with 400 topics needs `group.members.max.bytes` of 1 GiB. A classic group of that size forms in 5.4 s of simulated time and 0.7 s of real time, plus the
leading client's assignor. All groups of a broker share one thread.

A classic group's leader receives all subscriptions in one response. The group forms only if that fits
half of `client.max.buffered.bytes`, as it does with the default limits. Raise that setting along with `group.members.max.bytes`.

```
./mvnw -pl groups -am test -Dtest=LargeGroupTest -Dgroups.topics=10 -Dgroups.partitions=40000
```

## Shards

The [main job](../docs/reference/benchmarks.md#the-main-job) with light clients, on one virtual machine with 32 AMD EPYC cores. The brokers have 18 cores and the clients 14.
The data is on tmpfs, because no disk of that machine carries it. Each run measures 12 or 15 s, and verifies every record. Each value is one run.

| Messages/s per six cores | Brokers | p99, ms | CPU per message, µs |
|---|---|---|---|
| 100,000 | One shard | 161\* | 22 |
| 120,000 | One shard | 371 | 24 |
| | Six shards | 75 | 36 |
| | Six processes | 216 | 46 |
| 170,000 | Six shards | 94; 750\*, 251\*, 159\* | 28; 23\*, 29\*, 28\* |
| | Six processes | 606\*, 1,868\*, 1,737\* | 32\*, 32\*, 32\* |
| 200,000 | Six shards | 185\*; two other runs fell behind by seconds | 26\* |
| | Six processes | 8,192 | 29 |
| 100,000, with six times the partitions and clients | Six shards | 315, 401 | 51, 58 |

\* Other tenants loaded the host. The starred runs at 170,000 alternated.

**The target of 200,000 at a p99 of 100 ms is not met,** nor is that of the last row. From 170,000 on, the clients use 12 or more of their 14 cores.

```sh
bench/run-target six-cores --set rate_per_broker=170000
bench/run-target six-cores --set rate_per_broker=100000 --broker-set shard.count=1
bench/run-target six-processes --set rate_per_broker=28333
bench/run-target six-cores-wide
```

## A month of data

The [main job](../docs/reference/benchmarks.md#the-main-job) on generated directories for 50 MB/s, while retention deletes. Each broker has one core, and shares a
virtual machine of 8 AMD EPYC cores and one disk with all nodes and the light clients. The ranges cover five alternating runs of the [feature build](../docs/reference/performance.md).

| Data | Segments | CPU per message, µs | p99, ms | Live heap | Serving after `kill -9`, s from process start |
|---|---|---|---|---|---|
| 1 day | 17,000 | 52 to 57 | 160 to 334 | 72 MiB | 5.5 to 9.4 |
| 30 days | 133,000 | 51 to 56 | 262 to 453 | 97 MiB | 5.7 to 10.3 |

```sh
experiments/synthetic-directory/compare.py target/month --batch-bytes 1024
```

A restart replays 130 to 300 MiB of WAL. Without load it takes 2.8 to 4.6 s. With 40 KB batches on five cores, one run in five had a partition stall of
6.4 s around the restart.

## The controller at 1,000 brokers and 444,000 partitions

The controller's computation alone, without network or disk, on one thread of a loaded 32-core virtual machine:

| Step | Time |
|---|---|
| Elections for one failed broker, and encoding the entry | 10 to 12 ms (114 ms the first time) |
| Placing and creating all partitions | 8.8 s |
| Encoding a snapshot (18 MB), off the state thread | 0.8 s |
| Restoring a snapshot, on the state thread of a starting controller | 1.8 s |
| Applying the brokers' snapshot (7 to 9 MB), on a broker | 0.6 s |

```
./mvnw -pl controller -am test -Dtest=ScaleTest -Dcontroller.brokers=1000
```

[Scale](../docs/reference/scale.md) has the figures of real clusters.

## Recorded histories

Four histories of `HistoryMain` with 3.1 million records had no violation. They ran at 5,000 records a second, on four virtual machines that each had a broker of
one to four cores and one of five controllers. Those machines' power loss keeps direct writes, so it does not test the syncs; the simulator does.

| Fault | Longest stall of writes |
|---|---|
| One broker killed, frozen or emptied | 2.1 s |
| All four machines lose power, or their nodes are stopped or killed | 10 to 18 s; once 30 s, the client's default request timeout |

With one broker's disk full, the stall was at most 0.4 s in two runs, at up to 3,000 msg/s per broker.

## Controller failover

Time from the fault until a controller is active again, in the simulator's virtual time (2,000 seeds, one-way delay up to 0.5 ms, syncs up to 1 ms), by
`./mvnw -pl raft -am test -Dtest=FailoverTest -Draft.seedCount=2000`:

| Fault | Median | Maximum |
|---|---|---|
| Leader killed | 9 ms | 12 ms |
| Leader loses power | 390 ms | 504 ms |
| A follower restarts (from the leader's deactivation) | 4 ms | 6 ms |

Real processes took longer: with three controllers on two shared cores, 0.1 to 0.2 s after a kill and 0.5 to 0.6 s after silence, and up to 0.7 s when those cores were overloaded.

## Sizing

From 30 brokers with 1 KB records, and from 90 of release 0.1.0.

| Resource | Plan for |
|---|---|
| Broker CPU | 2 cores, besides the kernel's network processing: a broker used 1.0 when it led 16,700 messages/s, and the coordinator of 10,000 members 1.25. The slowest broker sets the cluster's p99, so use equal machines |
| Broker memory | 3.5 GiB: the 2 GiB heap limit, half of which only [groups at their limits](../docs/reference/limits.md#groups) use, the 480 MiB tail cache and network buffers. Records are read with direct I/O, so only indexes use the page cache |
| Heap | 30 bytes per pair of producer and replica, and 100 bytes per batch in the tail cache. A coordinator of 10,000 members had 700 MB more resident memory |
| Disk | 7 times the led byte rate in writes (three replicas, WAL and segments). In space, 3.75 times the led bytes per retention period, and up to 6 times until a new topic's first segments expire. A slow replica also takes up to 4 KiB per [checkpoint](../docs/internals/storage-format.md#checkpoints-and-retention): 70 MB a day on a broker that writes 50 MB/s |
| Retention | Well above the worst consumer lag: retention waits only for [protected groups](../docs/using/retention.md#unread-records). Below a minute, it also deletes hundreds of files a second |
| Network | 3 times the led byte rate in; 2 times, plus once per group, out. At 16,700 messages/s that is about 50,000 packets a second, in and out together |
| Open files | One per producer, one per consumer of a led partition, and one per member of a coordinated group: 6,000 per broker and 19,000 on a coordinator, more if a failure moves two large groups to one broker. Up to 4,096 more for segments. Allow 65,536. With TLS, each also takes about 40 KiB of memory |
| Partitions | 444 led partitions per broker are tested, up to 13,333 in all |
| Controllers | 2 cores and 3 GiB, which sufficed for 1,000 brokers of release 0.1.0 |
| Consumers | A partition delivers at most twice `receive.buffer.bytes` per round trip, and `max.partition.fetch.bytes` per Fetch. For partitions above 1 MB/s, set the first to -1 and raise the second. Subscribe each consumer only to the topics that it needs, or [by a regular expression](../docs/using/groups.md#large-groups-of-many-topics): a Metadata refresh costs 42 bytes per subscribed partition, and a failure makes thousands of clients refresh |
| Restarts | A new JVM compiles for about two minutes under load. Restart one broker at a time |

## Tiered storage

At 15,000 records a second on three shared cores, uploads raised the p99 from 40 ms to between 82 and 141 ms.
