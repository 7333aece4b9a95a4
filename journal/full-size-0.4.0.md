# Where the time goes: epochlog 0.4.0 (`28a120c7`) at full size

Measurements of the unchanged release, **one run each**. The reports of [run 1](full-size-0.4.0/run-1-steady.txt), [run 2](full-size-0.4.0/run-2-faults.txt) and [run 3](full-size-0.4.0/run-3-forced-pacing.txt) have all figures. They combine `run-fleet`'s output with samples of each host's CPU, network and disk counters.

**Question.** At 1.5 million messages a second, an earlier run had a median of 1.3 s and a p99 of 129 s, and blamed the network. Which records are last, and what do they wait for?

**Answer.** The median is slow because these machines are saturated. **The tail of minutes is the product's:** it comes from the brokers that coordinate the large groups.

**Set-up.** `run-fleet full-rate`: 90 brokers, 40,000 partitions, 30,000 consumers, 2,250 producers, default node settings, 50 s of warm-up and a retention of 900 s.
Each broker and each of 89 or 90 light client shards had a virtual machine with three cores. The three controllers shared one of eight cores, and the stock clients had another.
The 10 machines of 190 with the most withheld CPU time were left out. A process may open 20,000 files, so a broker accepts 16,500 connections.

## Run 1: no fault

60 s measured. All 127,534,887 records verified, at 1,500,329 a second.

| End to end | ms | How it was counted |
|---|---|---|
| The limit on idle machines | 10 | `linger.ms` of 5, two round trips of 2 ms, and one sync |
| The limit with this load's delays | 136 | The same with the measured round trips (72 to clients, 43 between brokers) and sync (16). These depend on our own packets |
| **Typical** | **766** | 5.6 times that limit |
| **Slowest 1%** | **4,555** | 33 times. The slowest record took 45 s, and the longest stall 13.6 s |

| Phase: each machine's mean, in ms | Half of the machines | 90% | Last |
|---|---|---|---|
| Brokers: read and append | 0.2 | 0.8 | 2.3 |
| Sync | 16 | 34 | 62 |
| Replicate | 190 | 251 | 314 |
| Commit, which includes the two above | 293 | 410 | 521 |
| Respond: from the result to its serialization | 160 | 501 | 966 |
| Client machines: typical record | 729 | 953 | 1,289 |
| Client machines: slowest 1% | 3,476 | 5,161 | 32,397 |

| A broker's machine | Median | 90% |
|---|---|---|
| Computing: the broker, in cores | 0.77 | 0.86 |
| Sending: other processes, almost all of it the network's tunnel, in cores | 1.65 | 1.71 |
| Withheld by the hypervisor, in cores; this overlaps the two above | 0.54 | 0.66 |
| Idle, in cores | 0.31 | 0.47 |
| Disk busy, at 115 MB/s | 20% | 23% |
| State thread: running | 37% | 41% |
| State thread: **waiting for a core** | 46% | 50% |
| Connections in `ResponseQueue` at the end | 1,062 | 2,202 |
| Batching delay at the end, ms | **0** | 31 |

A broker moved 152 MB/s in 44,000 packets a second. Client machines had 0.19 idle cores.

**Why the last were last.** The seven slowest brokers to respond (651 to 966 ms) were the three coordinators, three that led 15 to 36% more records than the median, and one other.
The slowest client machine read a hot partition from one of the busy ones, with Fetches of 2 to 4 s.

## Run 2: a kill, a freeze and a rack's failure at the full rate

All 307,528,461 records verified. The median was 1.0 s, **the p99 81 s, and the longest write stall 196 s.** No connection was refused.

| One coordinator of 10,000 members | Seconds 0 to 15, before any fault | 45 to 60 | 90 to 105 | 165 to 180 |
|---|---|---|---|---|
| Sent to consumers, MB/s; about 50 are due | 50 | 30 | 11 | 4 |
| Connections closed for memory, per second | 34 | 45 | 9 | 8 |
| Repeated batches, per second | 210 | 469 | 465 | 343 |

It began to collapse before the first fault, never recovered, and **was never marked slow**. It had 13,700 connections, 2,000 commits a second and its full share of 445 partitions.
Its `ResponseQueue` held up to 10,900 connections, and it sent 100 Fetch responses a second where others sent 2,000. After the rack's failure a second coordinator followed.
The stalls of the faults themselves are hidden behind this. One stall of 222 s was a starved client machine, with round trips of 3 s.

## Run 3: forced pacing, on a patched build

A patch forced a Fetch delay and a Produce `throttle_time_ms`. **It does not help:** 300 ms of both cut a broker's packets by a fifth and the round trip from 72 to 37 ms,
but the typical record took 1,073 ms instead of 729. Shorter values changed little. The comparison is with run 1, on the same machines, and the following disturbed it.

Before the load began, a slow broker lost its leaderships, and its group moved to a broker that already coordinated another. **That broker reached its 16,500 connections, and refused all new ones for over four minutes,**
also those of its 445 partitions' clients. It stayed ready, and kept its leaderships until it missed a heartbeat. The p99 was 100 s. At the end 3,353 records were unacknowledged and 37 ranges undelivered, so this run did not verify.
Connections of members that had moved on stayed open: 13,874 on a broker that led nothing. After that coordinator's failure, a group had not formed again 45 s later, and clients fetched 58 GB of Metadata in the run.

The script `full-broker-keeps-leading` shows the refusal on the unchanged release. This run logged 226 refusals. The earlier run with a p99 of 129 s logged 237 warnings
that were not read, so it probably had the same cause. Group names that differ in the last digit map to adjacent offsets partitions, which here shared replicas.

## Without a fault, brokers are failed

| Run | Brokers declared down without a fault | ISR changes |
|---|---|---|
| 1 | 1 in the measured minute | 7,679 in 60 s |
| 2 | 4 | 3,987 in the first 20 s |
| 3 | 6 | 20,496 in 150 s |

Most were "unable to append for 1.5 s", on disks that were 20% busy; that is not diagnosed. Some machines really lost one or two cores to their hypervisor.

## 1,008 brokers

Six brokers on each of 168 machines, with the C1 compiler and a cache of 64 MiB, and 20 messages a second each. **Neither run was verified.**

| Controllers | Result |
|---|---|
| Each on its own machine | 440,000 partitions, of which 400,000 were created in 64 s. None was offline when sampled. 36 false failures and 149,000 ISR changes in the first 200 s; 98 slow marks, most on eight machines. The one client shard that was read had a median of about 90 ms and a p99 of 0.2 to 0.7 s. Another missed the start time |
| All three on one machine | **Never stable, with 40,000 partitions and no load:** 10,461 false failures and 14 activations in four minutes, while the sampled brokers' machine was 77% idle |

The second is a feedback loop that any congested controller link can start. Late heartbeats fail brokers; each failure and revival is sent to every broker (113 MB/s); round trips reach 1 s; more heartbeats are late.
At rest the active controller handles 37,000 packets a second.

## On one machine with 32 cores

| Case, three runs each | Result |
|---|---|
| `bench/fleet/run-target rack`: longest stall | 13.1, 9.8, 12.9 s |
| `bench/fleet/run-target coordinator` | 3.2, 2.8, 3.4 s |
| `bench/run-target one-core`: p99, alternating with 0.3.3 | 112, 111, 131 ms at 55 µs; 0.3.3: 130, 126, 131 ms at 56 µs |

6 s after the rack's failure, 2,500 to 5,700 records were unacknowledged, and the worst waits were for a connection, for ApiVersions, for OffsetForLeaderEpoch and for Fetch alike.

With nine unpinned brokers and stock clients that saturate the machine, and successive freezes and restarts, two alternating runs each gave a p99 of 8.4 and 7.7 s, and stalls of 5.9 and 7.5 s.
**0.3.3 had 2.4 and 3.0 s, and stalls of 3.5 and 5.2 s.** After the first freeze, the clients' CPU use fell by half for 10 s, so they were waiting. The cause is not known.

## Causes in the code, by reading

- `BatchingDelay` integrates CPU time, so a thread that waits for a core looks idle. `CongestionDetector` raises the delay only above 4,000 Fetch responses a second, which congestion itself prevents.
- `ResponseQueue` gives a heartbeat and a Fetch response one turn each, so 10,000 members crowd out 1,300 consumers.
- At its memory limit a broker closes connections, whose clients resend the same bytes.
- `KafkaListener.acceptChannel` evicts no idle connection, and no election considers connections or group sizes.
- A lead: coordinators' state threads stalled for 250 to 450 ms about every 5 s, which is the interval of the metrics scrape.

## For the next run

- Give brokers and clients four or five cores, so that the tunnel does not starve them, and keep one run on three as the hard case.
- Put each controller on its own machine. Allow 100 s before the start time, and 150 s for 1,000 brokers.
- A run of three minutes takes about eight with its start, drain and merge.
