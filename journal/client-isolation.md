# Isolating clients without quotas

Target: one flooding or replaying client, or 300 producers that freeze within a request, leave the others' p99 under 100 ms.
`experiments/client-isolation/run` measures it; docs/reference/performance.md has the commands and the current figures. Unless stated, brokers have
one core on an 8-core virtual machine. The speed of those drifted: the main job alone had a p99 between 83 and 215 ms.

## Before

One run each, or two where two figures appear. A pair is the end-to-end p99 before and during the case, in ms.

| Heavy client | Moderate load | Disk capped at 500 MiB/s | Main job |
|---|---|---|---|
| 1 MB batches | 72/76 at 377 MB/s | 41/336, 94/283 at 110 MB/s | 124/196 at 135 MB/s, 189/518 at 78 MB/s |
| Default batches | 19/29 at 164 MB/s | 40/205, 28/328 at 54 MB/s | 92/151 at 43 MB/s |
| One record per batch | 25/32 | | 102/80 |
| Metadata loop | 95 in the worse 5 s | | 112/106 |
| OffsetCommit loop | 61 in the worse 5 s | | 89/83 |
| Replay | 90 in the worse 5 s | | 83/94 at 270 MB/s |
| 300 frozen producers: p99 of 200 KB records | 4,227 | | 4,304 |

Wrong guess: that a flood hurts because the broker pauses all producers at 64 MiB. One connection holds at most 16 MiB, and a stock producer
5 MB, so it never gets there. It hurts by taking all CPU time or disk bandwidth. Tiny batches are harmless, since five requests per round trip bound them.

## Frozen producers

Each held 1 MB of the 16 MiB for large requests for 250 ms. The socket now checks an admitted request every millisecond, and gives the
reservation back if no byte arrived. This alone cut the 4,227 ms to 51.

A distant client stalls once per round trip, so that rule alone would admit any number of them. A request that continues is therefore admitted
again, ahead of new ones. While requests have resumed in the last second and a third of the buffer limit is in use, the old 250 ms apply.
Many frozen clients together with a distant one can thus still cause the old delay. Distant clients were tested only for the order of events, not under load.

## Floods

`FloodControl` keeps one rate limit for all heavy connections, driven by the latency of the light producers. A fixed default quota was not built:
the same flood was harmless at 377 MB/s on one broker and harmful at 54 MB/s on another.

| Version | Capped disk, 1 MB batches | Capped disk, default batches | Main job, 1 MB batches |
|---|---|---|---|
| No limit | 336, 283 | 205, 328 | 124/196, 189/518 |
| Halve per congested 50 ms, down to 10 MB/s | 167 | 257 | 119/124 |
| Down to 5 MB/s, and by up to eight times while far above the actual rate | 137, 96 | 159, 217 | 86/79, 180/261 |

The last two changes were not measured apart. On the capped disk most seconds have 15 to 60 ms, and a few have 100 to 280. The likely cause, not
verified: a checkpoint writes the bytes a second time, seconds after the limit has allowed them. Not tried: slower growth, or a lower priority
for checkpoint writes. The cost of the limit is half the flood's rate on that disk. At the main job's rate the first version cut the commit loop
from 1,250 to 160 a second for no gain in p99 (88/86), and the Metadata loop had 127/132.

**At the moderate load with a fast disk, the final code let the flood write 107 MB/s instead of 377, at the same p99** (79 and 76 ms; one run each,
25 minutes apart, on a machine whose speed drifted).

Two faults were fixed after the runs of the table. A lone producer counted as light during its first 4 MiB, and lowered its own limit. Producers whose rates
rose together could keep a limit that protected nobody.

Other workloads, on one saturated core: `throughput` carried 293,000, 250,000 and 192,000 msg/s before, 271,000 without the last fix, and 305,000 and 349,000
with it, which is noise. `overload` at 5,000 msg/s had a p99 of 10.0 s and an RSS of 1,091 MiB before, and 7.3 s and 1,061 MiB after (one run each).

Known limits: the limit is per connection. A heavy producer also falls to 5 MB/s when something else causes the congestion. A light producer
that writes to a broker less than once a second is not protected.

## Two cores

There is no clean figure. A shared 32-core machine had 120 to 330 ms with or without a heavy client. On 8 cores, all clients and controllers share two cores with
the heavy one. At 2,000 msg/s that gave 342/121 for the replay, 31/16 for frozen producers and 16/175 for 1 MB batches, with 31, 20 and 59 ms for 200 KB records.
The old code had 582/465, 163/120 and 73/222, with 524, 4,050 and 112 ms.

## Stalls that remain open

- *After a power loss* (`bench/fleet/run-failover DIR 4-6:power-loss --controllers 5`), the last consumers resumed 9 and 11 s after the writes in two runs.
  In 14 samples of one restarted broker, the disk read budget was full in one and empty in the others, but they ended before the stall did. The JIT
  compilers took 20 to 58% of the core, and 240 to 550 connections waited in the response queue. That neither confirms nor excludes `ColdReader`.
- *At the first checkpoint* a broker was marked slow in one of six runs at the main rate, 25 to 35 s into the warm-up and before any heavy
  client ran. The p99 was 4.1 s for 10 s. `storage.writer.threads=1` is still untested.
- *After repeated elections* on three saturated cores, 24 librdkafka consumers resumed within 1.3 and 2.8 s on 0.3.3, but within 3.5 to 38 s with flood
  control, which paused connections hundreds of times. Exempting only their Metadata requests gave 4.7 and 11.6 s. A connection that fetches is now
  charged only for Produce. The load of the machine varied between these runs, so they do not prove that the pauses were the whole cause.
  Two later runs gave 0.3 s, and 33 s for one consumer of the 24, with almost no pauses. That stall was [probably caused by the script](reproductions-0.4.0.md#the-stall-of-33-s).
