# Throughput under a backlog

## Problem

Three brokers held 600,000 messages of 1 KiB a second in large batches. Offered 900,000 on 48 partitions, they served under 400,000 at
three times the CPU time per message. The suspicion was that batches of about 33 KB are written twice. There are three causes, and the
largest is in the producers.

All runs use `throughput` with light clients on tmpfs, on 32-core virtual machines that ran nothing else. Costs are µs of CPU time per
acknowledged message. Profiles are single runs of one broker, by async-profiler; they end before the backlog is written, so they are not verified.

```sh
export PROFILER_LIBRARY=/path/to/libasyncProfiler.so EPOCHLOG_JVM_OPTIONS='-Xms6g -Xmx6g' DRAIN_TIMEOUT_S=1
experiments/backlog-collapse/measure-backlog.py . 2 11 9 rate_per_broker=450000
experiments/backlog-collapse/measure-backlog.py . 6 11 9 rate_per_broker=450000 \
  partitions_per_broker=16 producers_per_broker=4 producer.buffer.memory=268435456
```

## 1. Producers run out of batch buffers (optionally paced)

The workload sets `batch.size` to 512 KiB and leaves `buffer.memory` at 32 MiB, so a producer has 64 buffers. Once none is free, the Java
client's rules, which the light client follows, send every open batch at once. With 48 partitions the next records then take a buffer
each, and the state persists: 12 producers had about 1,050 records outstanding in 768 buffers, or 1.4 per batch. Stock clients were not run.

| 48 partitions, 12 producers, six cores per broker, before the changes below | Offered | Served | Outstanding records |
|---|---|---|---|
| 32 MiB | 900,000 | 340,000 to 347,000 | 1,050 |
| 32 MiB, Kafka 4.4.0 with the benchmark's default settings, another machine | 900,000 | 58,000 to 61,000 | 880 |
| 256 MiB, another machine | 1,350,000 | 629,000 to 658,000 | 2,900,000 |

That also explains why Kafka's runs of this shape had never finished. Delaying acknowledgements cannot help, because the number of outstanding
records is fixed.

The light client was stricter than the Java client then: it blocked without a free buffer also for a record that fitted an open batch. It now follows the Java client, and still collapses.

### Pacing

A `throttle_time_ms` stops the client's sender, so that all buffers return and the application fills them. `ProducerPacer` uses that.
Local runs have three one-core brokers and one core for the clients, on a machine with a load average of 40 to 80. Each is a single run.

| Version | Case | Served, thousands per second | Records per batch | CPU |
|---|---|---|---|---|
| No pacing | Local, 3 light producers, 150,000 offered | 51 to 68 | 1.8 | 28 |
| 1: cycle of 32 ms, gain of 1.5, backoff times 8 | The same | 59, then 153 | 25 | 16 |
| 2: cycle by latency, gain of 1.25 or a saturated CPU, backoff times 4 | Local, 120,000 offered | all | 12 | 16 |
| No pacing | `backlog-wide`, light, 630,000 offered for 20 s | 205 to 243, and 190 to 215 of 210 afterwards | | |
| 2 | The same, at the same time on the machine's other half | 398 to 500 | | 11.6 |
| No pacing | `backlog-wide`, stock | 328 to 381 | | |
| 2 | The same, at the same time | 366 to 420 | | 12.3 |
| 2 with longer windows only | Local, 6 light producers, 210,000 offered | 35 to 124 | 28 | 18 |
| 3: windows by latency, renewal, no weight in flood control | Local, 6 light producers, 150,000 offered | 148 to 168 | 203 | 9.3 |
| 3 | `backlog-wide`, light, 720,000 offered for 20 s, then 240,000 | 399, 409, 578, 595, 628 by 5 s | | 9.9 |

In the last run the backlog was written 20 s after the burst. Its slowest records lagged by 14 s, and the last window's p99 was 281 ms. Version 3 was not run with stock clients.

- **Version 1 cascaded.** A probe of one broker gains little while another broker's connection still sends tiny batches. So one failed probe made the others fail, and all backed off for a minute.
- **Why single producers lag.** An exhausted producer has a fixed number of records outstanding, so its rate is inversely proportional to the commit latency, which
  the producers with large batches raise. One had 1.8 MB/s beside others' 20 to 28. With version 2 such records still lagged by 24 s: at that latency it sends
  too few requests for a window of 128 ms. Its small requests also counted as a light producer's, so flood control paused the healthy ones.
- **Stock producers collapse less than light ones,** probably because their sender thread is slower to take a new batch. With two cores for the clients they did not collapse at 75,000.
- Rejected on paper: pacing only on a busy broker, because three producers collapsed at 38% utilization of the state thread; and pacing without a probe,
  because a producer with `linger.ms=0` sends the same requests. The price of the probe is that such a producer is paused for 128 ms in its first 0.2, 0.6, 2, 6 and 22 s, and then once a minute. Its p99 was not measured.
- A producer with fewer than three partitions per broker is not recognized.

### Why pacing is off by default

A stock producer with free buffers, 200-byte records and 48 partitions, on three cores that it shared with three brokers. One run each, of 12 s; the last 6 count.

```sh
java -Dlogback.configurationFile=experiments/large-groups/logback.xml -cp "$(bin/build-jars)/*" \
  experiments/backlog-collapse/HealthyProducer.java 127.0.0.1:9092 TOPIC 0 30000 12
```

| `linger.ms` | Records per second | Longest throttle time with pacing, ms | p99 with pacing, ms | Without |
|---|---|---|---|---|
| 0 | 5,000 | 39 | 19.1 | 5.2 |
| 0 | 30,000 | 39; 58 in an earlier run | 21.9 | 11.2 |
| 5 | 30,000 | 0 | 11.4 | 12.0 |

A linger of 0 is the default of Java clients before 4.0, and a saturated broker paces such a producer permanently. The requests alone do not tell it from an exhausted one.
Probing only while commits take 32 ms would still pause it on a broker with one core. Stock producers gained only a tenth, and a larger `buffer.memory` gains more,
so pacing now needs `produce.pacing.enable`.

## 2. Checkpoints ended in the middle of a WAL file (fixed)

A checkpoint adopts only full files. It copies the batches of the file at its cursor, and if they exceed a third of it, the next checkpoint
copies the rest. It was meant to start just after a file's end, but the schedule was evaluated only when a frame became durable or a checkpoint
ended. Under a backlog a frame has up to 32 MiB, half a file. Batches of 500 KB were thus written twice, which slowed the disk and enlarged the frames.

The append that passes a file's end now triggers the evaluation. A checkpoint that has missed the first quarter of a file waits for its end,
unless the interval is at its maximum. A test also found that a cursor exactly at a file's end left that file unadopted. The runs on real brokers precede that last correction.

| | Bytes written twice, before | After | Segment writers' CPU, before | After |
|---|---|---|---|---|
| Two cores | 31% | 16%, 7% | 0.75 | 0.49, 0.25 |
| Six cores, 48 partitions, 256 MiB | 24% | 4% | 0.68 | 0.27 |
| `ExtentAdoptionTest`: 1, 13, 17 and 20 batches per sync, 36 per file | 26, 15, 5, 16% | 0, 4, 3, 6% | | |

On a machine with a load average above 100, one run on one core still copied 28%. Checkpoints that retention requests still start anywhere.

## 3. Followers copied each message into a growing buffer (fixed)

Netty's decoder appended each read to a cumulation buffer. `PeerInput` allocates the incomplete message's final size, and a plaintext socket
reads into it. Each read includes the next header, so consecutive large messages are never copied. With TLS, one copy remains.
The copy took 0.33 of the state thread's 3.9 on two cores, and 0.26 of 3.6 on six. It has left the profile. On six cores the thread's
total did not fall (3.9), because its other copies were slower in that run.

## Both changes

Two cores per broker, 900,000 offered until 10 s into the 20 measured, alternating. The backlog lasted throughout. The changes were not timed separately.

```sh
bench/run-target throughput --work-directory /dev/shm --set rate_per_broker=40000 --set burst=1000:20:7.5 \
  --set warmup_s=10 --set duration_s=20 --set max_p99_ms=none --set max_stall_ms=none
```

| | Served, thousands per second | CPU | Seconds that the vCPUs waited for the host |
|---|---|---|---|
| Before | 513, 531, 480 | 9.0, 8.9, 9.7 | 5, 1, 20 |
| After | 579, about 511, 547 | 8.3, unknown, 8.5 | 0, 48, 6 |

Five runs verified all 14.7 million records. The second run after the changes was ended by a 55 s limit while it drained.

**These runs did not demonstrate the target.** It is 95% of the highest rate under 1.5 times that load, and a p99 that returns. The highest rate was not
measured on these machines; against the 600,000 of another, these runs served 85 to 96%. No run lasted until the p99 had returned. Some
producers lagged by up to 17 s while others kept up; [Pacing](#pacing) has the probable reason. `bench/run-target backlog` is the longer form of this run.

## The highest rate of two cores

`bench/run-target highest-rate` and `backlog`, light clients, tmpfs, on quiet 32-core machines. These are single runs, and verified unless marked. The clients used 3.2 to 3.8 of their 26 cores.

| System | Retained per partition | Offered, thousands per second | p99 of each window, ms | Served under overload |
|---|---|---|---|---|
| Kafka, 45 s of warm-up | 512 MiB | 300, 420, 540, 660, 780 | 141, 178, 225, 266, 2,097 | 645 to 684 |
| Kafka, 48 s of warm-up | 1 GiB | 210, 315, 420, 525 | 25, 51, 80, 158 | |
| epochlog, not drained | 512 MiB | 450, 600 and more | 53 in the first | 529 to 576 |
| Before the changes below | 1 GiB | 495, 570, 645, 720 | 40, 2,163, 6,914, 12,845 | 393 to 530 |
| After them | 1 GiB | the same | 1,630, 1,819, 5,931, 11,403 | 415 to 584 |
| After them, `backlog` | 1 GiB | 855 for 20 s, then 285 | 73 in the last 5 s | 500 to 614 |

Kafka's highest rate is thus 420,000, and epochlog's 495,000 in one of two runs: 1.2 times, not twice. Kafka serves more under overload.
The first window of the run after the changes is unexplained; its backlog began during the warm-up. Served rates also rose for a minute in the run below, so 18 s of warm-up may be too short.

**A saturated broker uses 1.5 of its two cores:** state thread 61 to 66%, WAL 39 to 49%, network 22 to 29%. The served rate falls by a fifth once retention
deletes, although the maintenance thread then takes only 11 to 18%.

[Variants](../experiments/backlog-collapse/README.md) then rotated three times, in this order, in phases of 2.5 s of one unverified run with 990,000 offered.
The rate rose from 390,000 to 650,000 during the run, which favors the later rows. None was adopted.

| Variant | Served, thousands per second | Cores |
|---|---|---|
| Default | 436, 588, 590 | 1.60 |
| Replication window of 16 MiB, and 48 MiB for large requests | 560, 627, 631 | 1.63 |
| The same with a window of 32 MiB | 476, 624, 666 | 1.65 |
| A WAL write starts as soon as its frame has 1 MiB | 452, 596, 652 | 1.63 |
| State thread pinned to one core, WAL and network to the other | 510, 653, 662 | 1.63 |
| Pinned, with the window of 32 MiB | 540, 598, 644 | 1.74 |
| No holes are punched in extents | 544, 635, 693 | 1.57 |
| Without the immediate flush of peer frames | 537, 618, 572 | 1.55 |
| Another run, `shard.count=2` | 539, 676 | 1.89 |
| The same with the window of 32 MiB | 729, 733 | 1.92 |

We had suspected that the window of 8 MiB makes the state and WAL threads alternate. Four times that window did not fill the cores. The threads wait for a core
16 to 27% of the time while a fifth of the cores' time is idle, which points to the scheduler, but pinning did not fill them either. Two shards do.

| Change | Share of a local profile before | Gain in whole runs |
|---|---|---|
| A peer frame of 128 KiB is flushed at once, so Netty no longer allocates, zeroes and frees chunks | 1.9% | Not resolved |
| A waiting batch stays in its request instead of being copied | An estimated 1 of the 3 KB allocated per message under a backlog | Not resolved |
| One write of the extents' change marker per segment instead of per batch | 0.7% | Not resolved |

## Copies of a byte

Costs on two cores before the changes, in a broker that leads a third of the bytes that it stores.

| Copy | Per produced byte | Cost | Needed |
|---|---|---|---|
| Producer's socket to the read buffer | 1 | 0.24 | Yes |
| Read buffer to the request's heap array, which grows by doubling | 1 to 2 | 0.2 to 0.3 | No, but doubling bounds the memory that a client can reserve |
| Request or peer message to the tail cache | 3 | 0.43 | Not if sockets read into the cache, before validation |
| Tail cache to the WAL | 3 | 1.31 | Only on tmpfs; a disk uses DMA |
| Tail cache to peer messages and Fetch responses | 3 | 0.52 | No, if blocks stay pinned until they are sent |
| Those to the sockets | 3 | 0.93 | Yes |
| Peer's socket to the read buffer | 2 | 0.39 | Yes |
| Read buffer to the cumulation | 2 | 0.33 | Removed |
| A waiting batch to its own array, under a backlog | 1 | | Removed |
| Tail cache to a chunk, and that to the segment | 1.9 | 0.49 | Mostly removed |

In a later profile, the three copies that are not needed took 2.5% (the request's array), 2.5% (peer messages) and 1.3% (Fetch responses) of a broker's time. Allocating the pages of the
tmpfs took 18%. They were left, because the broker is not limited by its CPU time there.

## Wrong guesses and traps

- Batches near the 32 KiB threshold were not the cause. They had 1.4 records in one case, and 200 to 500 in the other.
- The limit on heavy clients was suspected of slowing single producers. Its counter stayed at 0 in the one run that read it.
- A virtual machine's first touch of memory made tmpfs writes several times slower, and two cores served 170,000 to 190,000. It looks like a collapse.
  Fill and empty the tmpfs before a run. The first row of the first table was measured without that.
- A CPU timer has the resolution of the kernel's tick. An interval of 2 ms halved every cost.
- Short retention measures expiry: with segments of 32 MB, the digests of each producer's last batches took 12% of the CPU time. The workloads retain 1 GiB.
