# Ninety brokers on separate machines

**Questions.** The runs of 90 brokers on one 32-core machine carry 1,350 messages a second, and every row's result there is [explained](fleet-profile.md).
Two questions are left that one machine cannot answer.

1. Do 90 brokers carry 1.5 million messages a second for five minutes, with one broker killed, one frozen and one cut off, without a wrong record?
   The clients alone need 156 cores. If the network cannot carry that rate, at which rate do the stalls stay below 5 s?
2. Are the stalls of a rack's failure, a rolling restart and a cold start (12, 6 and 58 s on one machine) the product's, or that machine's lack of CPU time?

**The smallest cluster that answers them.** Each broker needs its own machine, because the test network carries about 80,000 packets a second per machine, and
three cores, because its tunnel takes one. The clients need about as many packets, so they get 90 such machines. The stock clients and the
controllers get one machine of eight cores each. `fleet-floor` runs first, to find the rate that the network sustains.

## Machines

All runs used `d3599c28`, default node settings and no AOT cache. Later commits changed only which clients are redirected to followers, and relayed transaction calls.
The hosts were overcommitted: in the first `fleet-floor` runs, hypervisors withheld up to 2.2 times the CPU time that a machine got. We dropped the worst 14 of the 180
small machines and gave the brokers the best 90. Before the last run we dropped six more. The brokers still lost 0.25 cores each at the lower rate, and 0.5 at the full one.

| `fleet-floor`, messages/s per broker | Machines | p50, ms: median client | p99, ms: median and worst client |
|---|---|---|---|
| 2,500 | All | 46 | 3,500; undelivered |
| 4,000 | All | 73 | 6,120; undelivered |
| 6,000 | All | 105 | Over 1% undelivered |
| 16,667 | All | 3,279 | Over 1% undelivered |
| 2,500 | Without the worst 14 | 48 | 458; 3,397 |
| 4,000 | Without the worst 14 | 62 | 480; 4,976 |

No rate that we tried gave `fleet-floor` a p99 of 100 ms, so the target of 1.5 times its p99 at that rate has no result. It has 4,500 producers, and never batches.

## An invalid run

With 4,500 producers, each of the three coordinators of 10,000 members reached the 16,500 connections that a limit of 20,000 open files allows, and refused about 390 a second.
We had estimated 10,000 + 4,500 and forgot the consumers that fetch there, over 2,000. We ended that run after its first fault, and used 2,250 producers from then on.
Fewer producers have larger batches, which makes the load easier. No broker refused a connection in the run at 4,000 or in the second at the full rate; the first was not checked.

## 360,000 messages a second

[Scale](../docs/reference/scale.md#ninety-brokers-on-separate-machines) has the stalls. 158,412,915 records verified. A broker used 0.52 cores and 8.4 packets per message.

- Without a fault, two brokers were marked slow in 40 s, which made 5,338 ISR changes; the target is none. Most marks hit the same few brokers. We presume starved machines.
- The cut-off broker stalled clients for their request timeout of 30 s. `config/clients` was not tried here: its timeout of 1.2 s is below this network's ordinary delays.
- After the rack's failure, the p99 of records sent 6 s later was 2.1 s, and 0.7 s three seconds after that. The longest stall of one partition was still 21 s, and was not traced.
- Restarting a rack sent 11 to 23 GB of Metadata. The third rack's period includes the records that the next fault found in flight, so it has no figure of its own.
- After the kill of all nodes, a controller was active 4 s after the restart, and the sampled brokers had registered after 7 s. Clients then fetched 26 GB of Metadata, and needed 48 s.

**Wrong guess:** that these three stalls were the one machine's lack of CPU time. They are as long or longer here, with brokers at under one core on average in the first two. The network
is slow, but the Metadata volume is the product's and the clients'.

## 1.5 million messages a second

| Run | Retention | Acknowledged | Violations | Acknowledgements' p99 by window, s | End-to-end p99 by window, s | Longest stall, s |
|---|---|---|---|---|---|---|
| 1 | 200 s | 517,552,591 | **154 gaps** | 8 to 33 | 26 to 165 | 278 |
| 2 | 900 s | 495,037,477 | 0 | 10 to 17 | 61 to 203 | 335 |

Both had 180 s without a fault, to which the windows refer, and then a kill, a freeze and a cut-off in 120 s. A broker used 0.8 cores and 2.4 to 2.5 packets per message.
About 3.5 million segments were retransmitted in those 180 s.

The gaps of run 1 are records that expired before consumers, up to 298 s behind, had read them. The brokers refused 171 such positions, and the consumers reset to the log start.
Of six gaps that we compared with the brokers' log lines, five match in their record counts; the sixth line's gap was not among the report's examples. Run 2 repeats run 1 without any expiry.

In run 2, one client process ran out of open files, so its report says that the run failed, although every record reached all three groups once.
The load generator's own send delay had a p99 of 24 and 14 s. The stalls were as long before the faults as during them, so these runs say nothing about failover times.
The brokers' client listeners logged 237 warnings in run 2, which we did not read. We did not find out how much of the consumers' lag a faster network would remove.

## Not run

The run of 1,000 brokers, and a search for the highest rate between 4,000 and 16,667 at which one broker's failure stays below 5 s. The machines cost 402 core-hours.
