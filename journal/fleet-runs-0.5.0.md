# Runs of 0.5.0 on many machines

## Questions, written before each cluster was started

1. **A quarter of the fleet, unchanged.** What does a broker wait for when it is "unable to append for 1.5 s", and what stalls a coordinator's state thread every 5 s?
   Both were seen only on separate virtual machines, whose disks, network tunnel and hypervisor one machine lacks. 24 brokers are the fewest that hold three groups of 10,000
   at the fleet's 444 partitions, 16,667 messages a second and 3,500 connections per broker.
2. **The same quarter, with the first changes.** Do the batching delay, the eviction and the moves of leaderships act on machines whose network costs CPU time for each packet, also
   after a coordinator's kill? One machine has no such network, and a mistake found here costs a quarter of what it does at full size.
3. **The full size, 0.4.0 beside 0.5.0.** Is the tail at 1.5 million messages a second gone, also when a coordinator is killed and a broker frozen, and with 4,500 producers?
   Do 1,008 brokers stay stable? The quarter cannot tell: there, three coordinators are an eighth of the brokers, and their leaderships overload the rest.
   The machines have four cores, and one is taken offline for the hard case.

## Answers

**The coordinators are no longer the slowest brokers, but the tail is not gone.** On the same machines, the p99 over a whole run was 8.1 s with 0.4.0 and 8.0 s with the new build.
The slowest brokers are now mostly those whose hypervisor withholds cores, and stalls of 20 to 90 s remain undiagnosed. 1,008 brokers were verified.

Every figure is from **one run**. The new build is bf94f4b5, before the last fixes and reverts; it includes a deferral of ISR removals and a reservation of input buffers that were later withdrawn.

## The quarter

| Build | Result |
|---|---|
| 791eaec7 | Two brokers were "unable to append". On one, the WAL's flush waited in the block layer's queue, behind a checkpoint that took 3.2 s of every 5 ([fix](bug-overloaded-slow-disks.md)). The batching delay was 0 on most of the slowest brokers. [The scrape](coordinator-cost.md) showed no stall |
| e072c7d5 | **Five brokers crashed** in the new eviction, whose sort key changed during the sort. Shedding by seven brokers of 24 left the rest with up to 690 partitions, and made them slow. Both were fixed |

**Wrong guess:** a broker of the quarter has 6,950 connections, not 3,500, presumably because consumers keep idle ones. All three coordinators therefore refused clients, the p99 was 145 s, and neither run verified:
the first ended with 156 undelivered ranges and 66,502 unacknowledged records, and the second never drained.

## Where the time goes at full size

`run-fleet full-rate kill-coordinator freeze --steady-seconds 60 --warmup-seconds 50 --set producer_count=2250 --set topic.retention.ms=900000`. Each of 90 brokers, 89 light shards and three controllers had a virtual
machine with four cores, and the stock clients one with eight. The 8 slowest of 190 were left out. **On 14 brokers' machines the hypervisor still withheld over one core, and up to 2.5.**
The reports of [0.4.0](fleet-runs-0.5.0/0.4.0.txt) and [the new build](fleet-runs-0.5.0/0.5.0.txt) have all figures. Both verified all 270 million records.

| End to end in the minute without a fault, ms | 0.4.0 | New | How it was counted |
|---|---|---|---|
| The limit on idle machines | 10 | 10 | `linger.ms` of 5, two round trips of 2 ms, and one sync |
| The limit with this load's delays | 99 | 91 | The same with the median round trips (44 and 38 to clients, 38 and 36 between brokers) and sync (12 and 13) |
| **Typical** | **450** | **476** | 4.5 and 5.2 times that limit |
| **Slowest 1%**, range of the six windows | **7,766 to 12,386** | **5,603 to 8,454** | |
| Longest stall | 93,094 | 49,682 | |

| Phase: each machine's mean, ms | 0.4.0: half of the machines | 90% | Last | New: half | 90% | Last |
|---|---|---|---|---|---|---|
| Read and append | 1.5 | 1.7 | 2.2 | 1.7 | 2.2 | 3.3 |
| Sync | 12 | 19 | 76 | 13 | 28 | 52 |
| Replicate | 147 | 293 | 1,062 | 135 | 241 | 2,071 |
| Commit, which includes the two above | 260 | 493 | 1,247 | 242 | 504 | 1,761 |
| Respond | 91 | 376 | 1,347 | 92 | 358 | 817 |
| Client machines: typical record | 425 | 567 | 1,673 | 447 | 615 | 3,099 |
| Client machines: slowest 1% | 7,881 | 16,799 | 42,260 | 4,784 | 8,279 | 39,169 |

| A broker's machine | 0.4.0: median | 90% | New: median | 90% |
|---|---|---|---|---|
| Computing: the broker, in cores | 0.95 | 1.09 | 0.95 | 1.09 |
| Sending: other processes, mostly the network's tunnel, in cores | 2.05 | 2.18 | 1.67 | 1.83 |
| The tunnel's busiest thread, in cores | 0.82 | 0.89 | 0.80 | 0.88 |
| Withheld by the hypervisor, in cores | 0.30 | 1.24 | 0.32 | 1.10 |
| Idle, in cores | 1.00 | 1.39 | 0.99 | 1.53 |
| Disk busy | 18% | 28% | 19% | 30% |
| State thread: running | 46% | 53% | 47% | 53% |
| State thread: waiting for a core | 25% | 33% | 25% | 32% |
| Batching delay, ms | 60 | 60 | 60 | 60 |

**Why the last were last.** Mostly a slower machine: a broker's commit and response time correlates with its withheld cores (0.79 and 0.73), and seven of the ten slowest lost over one in each run.
With four cores, 0.4.0's coordinators did not collapse, so these machines do not show the case that the changes were built for. The run on three cores was not made.

## Targets

| Target | 0.4.0 | New | Verdict, and what stands in the way |
|---|---|---|---|
| Typical record within 2 times the limit | 4.5 | 5.2 | **Missed.** Half of it is the commit. The tunnel's one thread is 80% busy at 56,000 packets a second, and 5 MB are unsent or unacknowledged between brokers. The batching delay is already at its maximum, so only fewer packets or bytes would help |
| p99 a third of 0.4.0's | 7.8 to 12.4 s | 5.6 to 8.5 s | **Missed**, and equal over the whole run. Shedding moves leaderships off a starved broker only in steps of 15 to 60%, while it remains a follower; 23 marks moved about 2,000 leaderships, and Metadata rose from 1.1 to 5.8 GB a minute |
| A coordinator's response stage within 1.5 times the median | 0.8, 1.5 and 4.6 | No Produce, and an empty queue | Met. They led 1 to 5 partitions, and the p99 of commits fell from 2.4 to 6.9 s to 1.0 to 1.6 s |
| No ISR change or failure on healthy machines | 19,892 changes in the minute; 2 failures in the run | 12,034; 4 | **Missed.** These machines were not healthy, and we did not separate the changes by machine. Two of the four failures were still "unable to append" |
| A coordinator killed and a broker frozen: stalls of 5 s | 51 and 38 s | 21 and 39 s; 56 s after the restart | **Missed.** The faults' own stalls are hidden by those of the minute without a fault |
| 4,500 producers with 20,000 open files | Not run | [Verified](fleet-runs-0.5.0/0.5.0-4500-producers.txt); at most 14,081 connections, and no refusal | Met, but with a median of 676 ms and a p99 of 25 s |
| 1,008 brokers with 440,000 partitions, one killed: verified, with a stall of 2 s | Not run | [Verified](fleet-runs-0.5.0/0.5.0-1008-brokers.txt); 0.9 s, and 1.4 s at its return | Met. Not calm, though: 19 false failures before the load, 48 slow marks and 129,000 ISR changes during it |

The last run had six brokers on each of 168 machines, with the C1 compiler and 20 messages a second each. A first attempt failed on our own invalid cache setting.

## The long stalls

Every client machine had a stall of at least 28 s in the new build's steady minute, and the longest ones were writes. **Their cause is not known.**

- **Half right: BBR.** The machines default to it, and 32 of 4,489 sampled sockets with the longest queues needed over 2 s to drain at its estimated rate. One had a window of four segments and 1.7 MB unsent.
  [The same build with CUBIC](fleet-runs-0.5.0/0.5.0-cubic.txt) had a p99 of 3.5 to 4.5 s in the steady minute, 4,577 ISR changes and no false failure. But its p99 over the whole run was 7.6 s, and its longest stall 91 s. One run cannot separate that from the hypervisors.
- No broker closed connections for memory, with either build.
- **Lead:** a broker whose inbound link or reading is slow reports no wait, and sheds nothing. Light producers do not yet report what they wait for, as consumers do; add that first.

## The rows on one machine

Three alternating runs each on 32 cores, with all records verified. The longest stall, in seconds:

| `bench/fleet/run-target` | 0.4.0 | New | Target | What stands in the way |
|---|---|---|---|---|
| `rack` | 14.2, 11.7, 10.9 | 11.3, 12.1, 40.6 | 5 | The machine is saturated; the host disturbed the last run |
| `coordinator` | 5.6, 26.3, 4.3 | 4.4, 3.9, 2.4 | 2 | Not traced. The host disturbed the old runs more, so this shows no gain |
| `rolling-restart` (`bc3f611d`) | 9.0, 10.2, 6.6 | 8.3, 5.8, 5.0 | 2 | Not traced. Ten JVMs start at a time on a machine that averages 22 busy cores, and the p99 of partitions away from one restarted broker is 3.5 to 4.9 s too |
