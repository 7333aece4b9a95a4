# Replay, rebuild, rebalance and scrub beside live traffic

Targets: 200 MB/s per broker for a replay and for a rebuild, and a live p99 of 100 ms on two cores. The earlier figures were 156 MB/s,
170 MB/s and 444 ms. All runs here use light clients and one disk for all brokers, and verified every record.

```sh
bench/run-target rebuild --clients light --set burst=1000:36:3 --set duration_s=50 --set replay_at_s=6 --set faults=18:wipe_restart:0
```

The burst in the warm-up makes the rebuild outlast the 10 s in which the broker joins no ISR. Only after that do commits wait for it,
as they do for days in a real rebuild. Below, a pair is MB/s and the live p99 in ms.

## Causes

The first guess was a slow read path. It was wrong: with six cores for the clients instead of four, the unchanged code replayed at
379 MB/s and rebuilt at 200 to 350 MB/s in most seconds. Thread CPU times by second, async-profiler and GC logs showed what raised the p99:

1. A replay had no limit, so it raised the batching delay to its maximum of 60 ms, at which the p99 is about 100 ms by itself.
2. Each disk read allocated 1 MiB of heap. A leader had 21 young collections and 8 marking cycles in 10 s of a rebuild; they took 12% of a core.
3. The controller returned leadership to the rebuilding broker as soon as a partition was in sync. Its cold JVM then served clients too,
   and the copy fell from about 250 to 140-200 MB/s.
4. A rebuilding broker promotes about 20 MB/s, which matches the cache index's 56 bytes per batch. Its pauses took 59 to 96 ms exactly when
   they grew the heap, and 5 to 19 ms otherwise. A first touch of memory costs these virtual machines about 4 ms per MiB.
5. With three brokers, the other two each lead 1.5 times the main job. Their p99 by second is 50 to 130 ms before the copy starts.

The disk was not the limit. On a virtual machine of the same kind, without a broker, eight processes wrote 824 MB/s and read 250 MB/s with
direct I/O in the brokers' pattern. The p99 of a synced write was at most 8.8 ms in three runs of 25 s. So no figure here uses tmpfs.

## Each change alone

An 8-core machine cannot run the full job, so these use half of it: one core per broker, 8,333 msg/s, half the partitions and clients, and
half the rate limits. The p99 by second is 25 to 173 ms before the replay, so only large effects show. Three alternating runs on each machine:

| Machine | Change | Replay | Rebuild |
|---|---|---|---|
| A | None | 218/158, 187/176, 247/181 | 128/254, 106/175, 135/160 |
| A | No leadership during a rebuild | 223/185, 316/129, 129/293 | 141/174, 137/157, 137/196 |
| A | That, the pool and both limits | 107/168, 106/162, 101/148 | 92/161, 100/193, 101/156 |
| B | None | 173/211, 179/200, 179/250 | 119/426, 99/379, 97/422 |
| B | Buffer pool | 199/170, 176/219, 164/186 | 101/344, 105/260, 104/295 |
| B | Replay and catch-up limits | 106/175, 112/189, 110/193 | 91/305, 94/313, 88/319 |

At the full load the pool halved a leader's young collections, from 21 to 11 in 10 s (one run each).

## The full job

Three alternating runs on an idle 32-core machine. The candidate has all four changes and an initial heap of 320 MiB.

| | Replay | Rebuild |
|---|---|---|
| Before (33a1e48e) | 430/200, 472/100, 402/174 | 227/138, 226/183, 217/175 |
| Candidate | 217/88, 214/128, 220/99 | 170/1,196, 171/231, 210/132 |

The replay limit stayed. The [catch-up limit](../experiments/catch-up-throttle) was removed: it missed the rate, and gained nothing over
withholding leadership. **The run with 1,196 ms is unexplained.** It had a stall of 1.9 s near the end of the copy, and its logs were not kept.

The final code has not been alternated with the old. It also has other work on the data path, and ran on 12 cores of a machine with other
load: replay 265/100, 263/117 and 202/135, rebuild 259/114, 260/92 and 220/127. A replay has 108 to 177 ms in its first two seconds, when 333 consumers join and the
read path is compiled; the next two have 54 to 74 ms, but 95 and 117 in the third run.

The larger heap ended the leaders' repeated marking. It did not end the rebuilding broker's growth, as I had expected: marking starts at 45% of
the heap, so that grew to 356 and 368 MiB, with two or three long pauses instead of five. Its cost is 80 MiB of RSS.

## Rebalance

`bench/run-target rebalance --clients light` gave 131/145 and 129/185; the reassignment throttle sets the rate. Nothing was changed for it.
900 partitions start a new epoch within 4 s, and the leaders' compilers take 40 to 55% of a core meanwhile. The added broker shares the clients'
six cores, and its network thread waits for one 70 to 100% of the time, so the figure is too high by an unknown amount. Not tried: fewer
assignment changes per round.

## Scrub

`bench/run-target scrub --clients light --set duration_s=30` gave 114/38 and 113/53. At half the load on one core, in three alternating runs, a scrub
at 82, 94 and 83 MB/s took 3.9, 4.8 and 5.1% of the core in the reader threads, and allocated 3 MB/s. That is 5 to 7% at 107 MB/s. The p99 was
60, 122 and 77 ms with it, and 58, 71 and 135 ms without.

No alert used the scrub's progress, and `ScrubOverdue` assumed the default interval. Both are fixed.
