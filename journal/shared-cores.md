# The batching delay on shared cores, and a regression that did not repeat

## Problem

[At full size](full-size-0.4.0.md) the batching delay was 0 on the slowest brokers. Their state thread ran 37% of the time and waited for a core 46%, and
they sent 600 to 2,000 Fetch responses a second, below the 4,000 from which `CongestionDetector` acted. Separately, two runs on one saturated machine with
successive freezes had given 0.4.0 a p99 of 8.4 and 7.7 s, and 0.3.3 one of 2.4 and 3.0 s. We do not have their command.

## Changes

- A loop's CPU time plus its wait for a core (`schedstat`) is held at 80%, beside the targets for CPU time alone.
- A Fetch response counts once more toward the 4,000 for each 25 ms of queueing, up to eight times. **The cost:** if most consumers spend a varying
  25 ms or more between two polls, the delay now rises from 500 to 2,000 responses a second on, by at most 60 ms.

They were not timed apart. The runs below also contain the other changes of that day.

## Nine brokers on 32 cores

```sh
experiments/shared-cores/profile-freezes bin/epochlog RELEASE    # bench/workloads/repeated-freezes.properties
experiments/shared-cores/profile-freezes bin/epochlog RELEASE --set topics=36 --set consumers_per_broker=111 \
  --set producers_per_broker=50 --set rate_per_broker=4000
```

The builds alternated on an otherwise idle virtual machine, two runs each. No run had a violation.

| Load | Build | Delay before the faults, ms | p50, ms | p99, s | Longest stall, s | Broker CPU, µs | Wait for the host, s |
|---|---|---|---|---|---|---|---|
| 999 consumers, 54,000 msg/s | 0.3.3 | 0 | 249, 387 | 2.5, 5.3 | 5.1, 9.6 | 194, 192 | 98, 34 |
| | 0.4.0 | 27 to 33 | 97, 120 | 2.2, 4.4 | 4.9, 6.1 | 157, 151 | 5, 2 |
| | New; the first run with the patch below | 3 to 34 | 137, 80 | 3.4, 1.5 | 5.5, 3.1 | 137, 150 | 2, 4 |
| 2,997 consumers, 36,000 msg/s | 0.3.3 | 0 | 504, 741 | 14.3, 16.0 | 23.7, 33.0 | 353, 284 | 3, 153 |
| | 0.4.0 | 3 to 20 | 541, 311 | 10.9, 7.1 | 22.2, 11.0 | 288, 260 | 4, 83 |
| | New | 35 to 60 | 153, 230 | 5.7, 3.8 | 8.9, 9.0 | 222, 197 | 3, 161 |

**The regression did not repeat, so no change was identified as its cause.** 0.4.0 was ahead of 0.3.3 in all four pairs, and one build's p99 differed by a factor of two between its runs.
The reported difference may belong to a load that we did not hit. On five cores, with one run each, 0.4.0 and 0.3.3 had a p99 of 2.2 and 2.1 s on three brokers, and of 11.9 and 8.3 s on nine with the C1 compiler.

The new build gains only where 0.4.0's delay stayed low, which is the second load.

**Stalls of 5 s were missed in three of its four runs.** With 2,997 consumers the write stalls were at most 3.4 s, and the longer ones were deliveries. The clients
themselves were late by 1.3 and 3.1 s at the p99, with 2 to 6 idle cores. With 999 consumers, one run of each build had a write stall of 5.5 to 9 s, during which the
nodes' CPU use fell by half and up to 20 cores were idle. The brokers share one disk, which is the suspect; its latency was not recorded.

**A wait and a lack of CPU time look alike here.** Each node is its own session, so Linux's autogroups give all client threads of a process the share of one
broker. A client that "waits" after a freeze may only have lost its cores to nine JIT compilers, whose lower priority applies only within their own group.

## Brokers beside busy processes

`experiments/shared-cores/run`, one run each. **No gain in latency.** The light clients nearly filled their two cores, and the delays were not recorded.

| Busy processes per core, msg/s per broker | p50 before, after, ms | p99, ms | CPU, µs |
|---|---|---|---|
| 1, 8,000 | 90, 101 | 651, 655 | 64, 64 |
| 2, 4,000 | 53, 56 | 270, 354 | 136, 124 |

## One core

`bench/run-target one-core --clients light --set rate_per_broker=8333`, alternating, on five cores of a loaded machine:

| Build | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| Before | 88, 89, 91 | 338, 424, 319 | 63, 67, 66 |
| After | 71, 77, 82 | 233, 287, 403 | 73, 58, 64 |
| With the patch below | 116, 93, 89 | 322, 268, 397 | 74, 58, 58 |

The only pair with stock clients was void: its CPUs waited 1,300 s for the host in each run. 0.4.0 had a p99 of 2.9 s there, and the new build 22 s and 10 `COMMIT_STALL`
violations, on a fifth less CPU time from the host.

## Rejected

`experiments/shared-cores/core-contention.patch` raises the delay whenever the loops use 10% of a core and wait longer than they run. With nine brokers on five cores it held
60 ms and gained nothing (p50 2.1 s either way, 442 µs against 457), since requests that sparse share no response. That run had 4 `COMMIT_STALL` violations, while its clients were 4 s late.
On 32 cores it did not change the delay, and on one core it raised the median.

We suspected `FloodControl`, which 0.4.0 added. It paused no connection in the runs on 32 cores.
