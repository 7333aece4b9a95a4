# Measurements of earlier builds

These passages were in the manual until 0.2.0. They describe single runs, or builds that have since changed. The *main job* is
`bench/workloads/dovecote.properties`.

## TLS on two cores

### Cost

On the [main job](../docs/reference/performance.md) with stock clients, two cores per broker and TLS on all connections, one run had a p99 of 86 ms at 84 µs of
broker CPU per message. Without TLS, on another machine, its windows had 45 and 71 ms at the same CPU time. The clients share the machine
and pay for TLS too.

```sh
EPOCHLOG_JVM_OPTIONS='-Xms20g -Xmx20g' bench/run-target two-cores --secure
```

## A month of data, run by run

The main job on [synthetic directories](../experiments/synthetic-directory/README.md) for 50 MB/s, while retention deletes. Each broker has one
core. All nodes and the light clients share one disk and a virtual machine: 8 AMD EPYC cores for 1 KB batches, and 5 for 40 KB. The two sizes
of data alternate, and every run is listed.

```sh
experiments/synthetic-directory/compare.py target/month --batch-bytes 1024   # or 40000
```

| Data | Batches | CPU per message, µs | p99, ms | Live heap | Serving after `kill -9`, s from process start |
|---|---|---|---|---|---|
| 1 day | 1 KB | 54.3, 54.8, 57.0, 55.5, 52.1 | 279, 283, 299, 334, 160 | 72 MiB | 9.4, 7.5, 7.7, 8.6, 5.5 |
| 30 days | 1 KB | 54.2, 56.3, 54.6, 55.1, 50.9 | 322, 340, 453, 262, 289 | 97 MiB | 9.4, 10.3, 9.6, 8.2, 5.7 |
| 1 day | 40 KB | 1,011, 1,084 | 15, 15 | 33 MiB | 5.8, 7.6 |
| 30 days | 40 KB | 1,057, 1,498 | 16, 41 | 57 MiB | 8.1, 9.8 |

The smaller machine became slower from its last listed run on. The next run, with 1 day of data, failed with a partition stall of 6.4 s around
the restart. A restart replays 130 to 300 MiB of WAL. Without load, and with eight cores for all nodes, it takes 2.8 to 4.6 s.
A day has 17,000 segments and 5 MB of manifest, and 30 days have 133,000 and 13 to 15 MB.

## Detections of the simulator's first mutations

| Rule | Mutation | First seed | Detections in seeds 1 to 300 |
|---|---|---|---|
| R1 | a damaged log start is applied; only deletions count | 35 | P1: 4 |
| R2 | a restarted broker stays an ISR member | 4 | P1: 49 |
| R3 | a reported position omits empty epochs | 8 | P1: 14 |
| R3 | a commit does not wait for the epoch start | 19 | P1: 3, P3: 17 |
| R5 | a commit skips a stalled member before its removal is recorded | 1 | P1: 183 |
| R5 | a follower reports its unsynced log end | 1 | P1: 298 |
| R6 | truncation stops after one lookup round | 7 | progress: 2 |
| R6 | a follower truncates to its high watermark | 1 | P1: 266 |
| R8 | the first report wins a recovery election | 1 | P1: 110 |
| R8 | the longest log wins, whatever its epoch | 32 | P1: 11 |
| R8 | an emptied disk stays credible | 29 | P1: 12 |
| R11 | records expire without the controller's confirmation | 17 | P1: 8 |
| R11 | ages go by the leader's own clock | 74 | P1: 10, P4: 1 |
| R14 | damage cuts the log instead of being repaired | 21 | progress: 17 |
| Files | deleted files are not restored | 19 | progress: 3 |
| Files | an unreadable Raft file ends the start | 5 | progress: 11 |
| R16 | restored controllers act | 13 | P4: 4, progress: 15 |
| R16 | an operator's change does not wait for the brokers' copies | 31 | P1: 11, deletion: 1 |
| R16 | producer IDs restart after a recovery | 13 | P4: 29 |
| fsync | the WAL is not synced | 4 | P1: 21, progress: 76 |
| Deduplication | only committed batches are recognized | 3 | P4: 80 |
| Deduplication | equal sequences count as equal records | 1 | P1: 181, P4: 5 |
| Deduplication | a new producer epoch is appended without a comparison | 1 | P4: 68 |
| Deduplication | a sequence gap is never skipped | 1 | P5: 1, progress: 222 |
| Lineage | a consumer's unknown epoch gets Kafka's answer | 32 | P3: 3 |

Each row was measured on an earlier build. A change to the product shifts the schedules, and so these figures.

## Failover stalls, machine by machine

Three brokers with **one core each** carried the [main job](../docs/reference/benchmarks.md#the-main-job), 16,667 messages a second per broker, so two survivors are close to saturation. Each
column is one run on its own virtual machine with 8 AMD EPYC cores, which also ran the controllers and all clients. Machine A was the fastest. On
B and C, single seconds exceeded a p99 of 100 ms without a fault. One client in 29 was a stock Java client, in a separate JVM; the others were
[light](../docs/reference/benchmarks.md#light-clients). Every record was verified, without a violation. The brokers had higher JIT thresholds than the defaults, and so did those of the next table.

| Longest stall in seconds: stock clients (all clients) | A | B | C |
|---|---|---|---|
| `kill -9` | 0.7 (0.7) | 1.3 (1.5) | 2.0 (2.0) |
| The same without the AOT cache | 1.3 (1.3) | 2.0 (2.0) | 1.6 (1.9) |
| `kill -9`, and its first resets are lost | 1.1 (1.3) | 1.7 (2.3) | 1.7 (2.5) |
| Frozen | 2.4 (2.8) | 3.2 (3.9) | 4.3 (4.3) |
| Cut off, with `config/clients` | 2.7 (2.7) | 3.1 (3.1) | 12.4 (12.4) |
| SIGTERM | 0.5 (0.6) | 0.4 (0.6) | 0.3 (0.4) |
| Restart and return of leadership | 0.6 (0.7) | 0.8 (1.2) | 0.6 (0.7) |
| 10% of its arriving packets lost | 1.9 (2.4) | 2.5 (3.9) | 1.1 (4.0) |
| Disk limited to 20 writes a second | 3.1 (3.3) | 3.8 (3.8) | 3.2 (3.2) |
| Frozen for 0.8 s of every 2 s | 1.8 (1.8) | 3.0 (3.3) | 1.9 (1.9) |

## Failures of 30 brokers beside their targets

| Failure | Rate | Target | Result |
|---|---|---|---|
| One broker killed | 4,000 | 99% of its partitions resume in 1 s, all in 5 s | **61 partitions took over 1 s**, and it led 437. Longest stall 3.3 s; stock clients 0.4 s |
| | | Under 3 GB of Metadata | 1.6 GB |
| | | The others' p99 at most doubles | **285 ms** in the worst second, from 93 |
| The same | 16,667 | The backlog clears | The p99 stayed within its range. Longest stall 26 s |
| Node connections of a broker reset, then of its six peers in each other rack, within 2 s | 4,000 | Stall of 5 s | **5.8 s**, with 7,400 elections |
| A broker frozen for 15 s | 6,000 | 5 s | 3.6 s |
| The active controller and a broker killed | 6,000 | 5 s | 2.8 s |
| A rack of 10 killed | 4,000 | 5 s | 4.2 s; 0.7 s at its return |
| Restart of all brokers, a rack at a time | 4,000 | 1 s | 0.9, **2.6 and 5.5 s**, with 11 GB of Metadata per rack |
| All nodes killed, and their page cache dropped | 4,000 | Writable after 20 s | The outage's records were acknowledged 18.5 s after the restart |

Without a fault, the targets were a p99 of 150 ms at a round trip of 20 ms (measured: 163 to 174), one core per broker at the full rate (1.15), and a
longest stall of 10 s there (23).

## Histories on separate machines, before transactions

In 15 histories with 16 million records, none was lost, duplicated, reordered or changed. They ran on separate virtual machines (five
controllers of one core, four brokers of two) at 5,000 or 12,000 records a second, without TLS. The faults were power loss, pauses,
network partitions, and slow, old and emptied disks. Five runs had large batches. Four runs exceeded a limit on a consumer's
progress; `journal/promise-check.md` has their causes, and the
promises that the runs do not cover. The table shows the last six runs. The machines' processors differ by up to a factor of two.

| Fault | Longest stall |
|---|---|
| Power loss of one broker | 1.1 s |
| One broker paused, cut off or on a slow disk | 3.1 s |
| Power loss of two brokers, restarted after 1 s | 7.2 s for writes |
| One power loss of all nodes, restarted after 1 s | 11.9 s for writes |
| The same, with one broker and one controller staying dead | 13.9 s for writes |
| Three power losses of all nodes in 15 s | 30.7 s for writes |
