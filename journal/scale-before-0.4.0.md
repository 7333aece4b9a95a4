# Scale and failover figures of builds before 0.4.0

The manual had these until release 0.4.0 replaced them with its own runs. Those on separate machines and the failovers are from the *feature build*
(commit `a6cf841b`). Those of the state that grows were taken when each structure was built.

## Method

Each broker has a virtual machine with 8 AMD EPYC cores, of which its JVM assumes two. Thirty brokers in three racks have 13,333 partitions,
all 4,500 producers and 9,999 consumers, on 38 client machines with 4 cores. One client in 101 or 307 is a stock Java client, and the others are
[light](../docs/reference/benchmarks.md#light-clients). The three controllers share a machine. Settings are the defaults, without an ahead-of-time cache, except for
`receive.buffer.bytes=-1`, and `max.partition.fetch.bytes=8388608` at the full rate.

Traffic passes through a tunnel with one thread per machine. Hypervisors withheld 0.2 to 0.4 cores per broker; the six machines where
that was worst were left out. `fleet-floor` (in `experiments`), which only moves the same bytes, shows the network's share.
The *sustainable rate* is the highest at which its p99 is at most 150 ms: 4,000 here.

## Without a fault

| Brokers | Messages/s per broker | p50, ms | p99 by 10 s window, ms | `fleet-floor` p99, ms | Cores per broker | Packets per message | ISR changes |
|---|---|---|---|---|---|---|---|
| 3, `fleet-slice` | 8,333 | 29 | 52 to 66 | 58 | 0.92 | 7.0 | 0 |
| The same, 20 ms round trip | 8,333 | 95 | 163 to 174 | 134 | 0.91 | 6.3 | 0 |
| 30, for 20 s | 4,000 | 36 | 93 | 89 | 0.83 | 11.2 | 0 |
| 30, for 40 s | 6,000 | 54 | 139 to 163 | 160, 182 | 0.77 | 8.5 | 0 |
| 30, for 5 minutes | 16,667 | 200 | 2,600 to 6,300 | over 1% undelivered | 1.15 | 4.7 | 84 a second ¹ |

¹ Measured before leaders allowed for [their own congestion](../docs/internals/replication.md).

At the full rate, retention ran and 190 million records were verified. The end-to-end p99 was 1.13 times the acknowledgements' in the median
window, and above 1.5 times in 3 of 30. The largest delay fell from 84 s to between 17 and 37 s, and did not keep growing. **The longest stall was
23 s**: single Fetch responses from the most congested brokers were still outstanding after 18 s.

## Failures

Thirty brokers. No run lost, duplicated or reordered a record.

| Failure | Messages/s per broker | Longest stall |
|---|---|---|
| One broker killed | 4,000 | 3.3 s; stock clients 0.4 s. 61 partitions took over 1 s, and it led 437. The other partitions' p99 rose from 93 to 285 ms in the worst second. Brokers sent 1.6 GB of Metadata |
| The same | 16,667 | 26 s. The p99 stayed within its range above |
| Node connections of a broker reset, then of its six peers in each other rack, within 2 s | 4,000 | 5.8 s, with 7,400 elections |
| A broker frozen for 15 s | 6,000 | 3.6 s |
| The active controller and a broker killed | 6,000 | 2.8 s |
| A rack of 10 killed | 4,000 | 4.2 s; 0.7 s at its return |
| Restart of all brokers, a rack at a time | 4,000 | 0.9, 2.6 and 5.5 s, with 11 GB of Metadata per rack |
| All nodes killed, and their page cache dropped | 4,000 | The outage's records were acknowledged 18.5 s after the restart |

A producer refreshes its metadata after every leader change, at 42 bytes a partition, and those responses saturate this network for seconds.

**Offset commits in a group of 10,000 have no valid measurement.** These machines allow 20,000 open files, so the coordinator of twelve brokers refused
connections beyond 16,500; see [Sizing](../docs/operating/installation.md#sizing). In groups of 3,333, their p99 was 0.6 to 1.5 times that of Produce below the full rate.

## 1,008 brokers

With the production classes but no network, the failure of 334 of 1,000 brokers with 443,000 partitions costs each other broker 8 ms on its state thread and 1.2 s on its
decoder thread, and the controller 8 to 9 s (`experiments/metadata-decoder`, three runs). The following run of real processes predates the decoder thread.

**This test fails** with 36 brokers on each of 28 machines, 0.22 cores per broker. Every broker applies every metadata change. The saturated machines
delayed heartbeats beyond 1 s, each false failure caused more changes, and the cluster did not recover within three minutes. Failover and cold start were
therefore not measured.

## Commands of the runs above

These are options of `bench/fleet/run-fleet`.

| Figures above | Rows and options |
|---|---|
| `fleet-slice` | `slice --rate 8333 --warmup-seconds 45` |
| 4,000 | `sustainable kill leader-changes rack rolling-restart power-loss --steady-seconds 20 --warmup-seconds 50` |
| 6,000 | `sustainable kill leader-changes freeze controller --rate 6000 --warmup-seconds 75 --stock-stride 101` |
| 16,667 | `full-rate kill --stock-stride 101` |
| 1,008 brokers | `create-topics kill power-loss sustainable --rate 20`, with each host repeated |

## State that grows

One store with 1,333 logs, 500-byte batches and a 1 GiB heap, on 2 cores
(`experiments/storage-benchmark`). About 100 MiB of the heap is the tail
cache's index. Checkpoints run beside the state thread.

| Case | Live heap | Longest task of the state thread | Longest checkpoint | Open after a kill |
|---|---|---|---|---|
| 0.6 million producer entries | 129 MiB | 4 ms | 0.4 s | 0.6 s |
| 6 million | 291 MiB | 7 ms | 1.4 s | 1.7 s |
| 1 million one-batch producers | 118 MiB | 14 ms | 3.7 s | 2.8 s |
| 10 million | 307 MiB | 16 ms | 2.1 s | 0.7 s |

Beyond 6.5 million entries, producer state is read from disk; 60 million active entries were not measured.

### Short-lived producers

80 million producers each obtained an ID and wrote one record to the same partition, whose retention kept 320 MB. The three
brokers had `-Xmx512m`, and shared 22 cores of a 32-core virtual machine with other work (load average 50 to 120). One run:

```sh
./mvnw -pl system-tests -am verify -Dtest=ProducerScaleTest -Dproducer.count=80000000
```

| Step | Result |
|---|---|
| Accepting all producers | 15 minutes, without a producer lookup on disk |
| Used heap, with garbage, in 25 samples per broker | at most 238 MiB |
| Entries written to snapshots | 9 to 10 per producer and broker |
| Rebuild of a wiped broker, with 1.02 GB of producer state | in sync after 38 s |
| Restart after `kill -9` | healthy after 4.3 s |
| Repair of the leader's deleted producer files | 23 s |
| Retries of 200 sampled producers, after the rebuild and after the repair | all got their original offsets |

After a repair, each producer lookup scans the log's indexes until its next checkpoint has renewed the recent snapshot.

### Offset commits

| Case | Size | Time to load |
|---|---|---|
| Offsets log of 10,000 members after 1 million commits | 13 MB | 1.1 s |
| After 10 million | 19 MB | 0.7 s |

Compaction bounds the offsets log, so a month's 5 billion commits take no more (extrapolated).

```sh
./mvnw -pl groups -am test -Dtest='LargeGroupTest#assignsAndServes*' -Dgroups.commits=1000
```

### A year of leader changes and deletions

Ten leader changes per partition, 1,000 topic deletions and one controller failover a day. The state is synthetic, and the disk simulated.

| State | After a year |
|---|---|
| Lineages of 40,000 partitions | 25 MB at most, reached within weeks (100 times the measured 400 partitions) |
| Histories of 1,333 replicas, none pruned | 23 MB of heap, 20 MB of manifest, 0.5 s to open |
| The same, pruned after all records have expired | 0.4 MB of manifest; each day of retention adds 53 KB (extrapolated) |
| Manifest entries for one more epoch in every replica | 88 KB |
| Evidence of 365,000 deleted topics, without their names | 23 KB of each snapshot |

```sh
./mvnw -pl controller,storage -am test -Dtest='EpochHistoryScaleTest,StateLimitsTest,ScaleTest#pruned*' -Dcontroller.epochs=3650
```

## Failovers of three brokers

Three brokers with **one core each** carried the [main job](../docs/reference/benchmarks.md#the-main-job), so two survivors are close to saturation. The ranges cover three
runs, each on its own virtual machine with 8 AMD EPYC cores, which also ran the controllers and all clients. One client in 29 was a stock Java client,
in a separate JVM; the others were [light](../docs/reference/benchmarks.md#light-clients). Every record was verified. In this table and the next, the brokers had higher
JIT thresholds than the defaults.

| Longest stall, s | Stock clients | All clients |
|---|---|---|
| `kill -9` | 0.7 to 2.0 | 0.7 to 2.0 |
| The same without the AOT cache | 1.3 to 2.0 | 1.3 to 2.0 |
| `kill -9`, and its first resets are lost | 1.1 to 1.7 | 1.3 to 2.5 |
| Frozen | 2.4 to 4.3 | 2.8 to 4.3 |
| Cut off, with `config/clients` | 2.7 to 12.4 | 2.7 to 12.4 |
| SIGTERM | 0.3 to 0.5 | 0.4 to 0.6 |
| Restart and return of leadership | 0.6 to 0.8 | 0.7 to 1.2 |
| 10% of its arriving packets lost | 1.1 to 2.5 | 2.4 to 4.0 |
| Disk limited to 20 writes a second | 3.1 to 3.8 | 3.2 to 3.8 |
| Frozen for 0.8 s of every 2 s | 1.8 to 3.0 | 1.8 to 3.3 |

- The cause of the 12.4 s is not known: the elections took 1 s, and the other two runs stalled for at most 3.1 s.
- A broker that shares its core with eight busy processes stalled clients for 6.7 to 11.4 s, in eight trials on two other machines.
- After `kill -9` of all nodes and eviction of their page cache, with one broker and one of five controllers staying dead, every partition
  had acknowledged both light and stock producers 14.3, 19.8 and 17.0 s after the restart. The last consumer resumed after 19, 29 and 27 s.

```sh
bin/create-aot-cache
start=(--warm-up-clients --start-time "$(($(date +%s) + 72))")    # set this before each run that uses it
bench/fleet/run-failover DIR 4-7:kill --recovery-seconds 5 "${start[@]}"
bench/fleet/run-failover DIR 4-13:stop --recovery-seconds 50 "${start[@]}"
bench/fleet/run-failover DIR 4-6:power-loss --controllers 5
sudo bench/fleet/run-failover-isolated 3 DIR 4-10:freeze 45-50:lost-resets:1
sudo bench/fleet/run-failover-isolated 3 DIR 4-10:cut-off --client-file config/clients/java.properties
sudo bench/fleet/run-failover-isolated 3 DIR 4-16:packet-loss 45-57:starved-cpu:1 86-98:slow-disk:2 127-139:repeated-freezes \
  --set topic.retention.ms=60000
```

### Nine brokers

Nine one-core brokers and seven client shards each had a virtual machine. Their tunnelled network gave a p99 of about 70 ms at the 2,500 messages
a second per broker used here, and over 100 ms at 6,000. Two verified runs, without the AOT cache:

| Fault of one broker | Longest stall, s | p99 back under 100 ms after, s | Worst second of partitions without a replica on it: p99, ms |
|---|---|---|---|
| `kill -9` | 0.7, 0.7 | 8, 11 | 338, 346 |
| Packet loss | 1.9, 3.7 | 8, 12 | 510, 1,024 |
| Starved CPU | 2.3, 2.0 | 6, 6 | 688, 293 |
| Slow disk | 1.0, 1.3 | 4, 4 | 549, 614 |
| Repeated freezes | 0.9, 1.0 | 6, 5 | 807, 836 |

Other partitions are delayed too. A broker answers each connection in order, so their responses can wait behind those of affected partitions.

```sh
# On every machine; then collect shard-*.result and faults.json, and run bench/fleet/report-failover on their directory.
sudo bench/fleet/run-failover DIR 3-8:kill:5 40-54:packet-loss:0 75-89:starved-cpu:1 110-124:slow-disk:2 145-159:repeated-freezes:3 \
  --host THIS_HOST --broker-hosts b0,...,b8 --client-hosts c0,...,c6 --start-time UNIX_TIME --stock-stride 13 \
  --set rate_per_broker=2500 --set groups=1 --set producers_per_broker=4 --set consumers_per_broker=37
```

### Metadata requests per client

Nine brokers on a shared machine, Java 4.4.0 and librdkafka 2.14.1 with default settings; the range of three runs. Every producer is affected, but
only about half of the consumers.

| Event | Java producer | Java consumer | librdkafka producer | librdkafka consumer |
|---|---|---|---|---|
| `kill -9` | 1.0 | 0.4 to 0.6 | 1.8 to 2.5 | 0.5 to 1.0 |
| SIGTERM | 2.2 to 2.5 | 0.6 to 0.7 | 1.0 to 1.8 | 0.5 to 1.0 |
| Leadership returns | 1.0 to 1.5 | 0 | 0 to 0.2 | 0 to 0.5 |

```sh
python experiments/metadata-refreshes/measure.py DISTRIBUTION DATA_DIRECTORY BASE_PORT
```
