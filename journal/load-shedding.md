# Shedding leaderships

At full size, the three coordinators of 10,000 members were among the seven slowest brokers, one collapsed from 50 to 4 MB/s without being marked slow,
and one refused clients for four minutes. No election considered groups, connections or the wait of responses.

One report and one mark now serve all three cases ([controller.md](../docs/internals/controller.md#load-shedding)). The rejected options below were not built, unless a measurement is given.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the decision kept? | One flag in `BrokerState`, which suspends the return of leaderships. It survives a controller failover, and ends with a restart | The order of the replicas, as in the [balance by load](load-balance.md): nothing would return when the group leaves, and `colocated` would reassign partitions. The controller's memory: each failover would return and shed everything |
| What is a large group? | 4,000 members in an offsets partition | The request rate, our first design. A changing KIP-848 group of 400 members sends 4,000 heartbeats a second, and a collapsed coordinator serves few |
| What is slow? | The age of the oldest connection in `ResponseQueue`, sampled ten times a second, against the median broker's | The slow mark, which also removes the broker from its ISRs and moves its group. A fixed threshold, which a uniform overload passes everywhere |
| Who receives? | The least loaded follower, by the existing load reports, up to 20% above the mean | A drain, which counts partitions, and so adds to brokers that already lead 36% more records |
| How often is the report sent? | Every second, unless the load is negligible | In each heartbeat, which would grow for 1,000 idle brokers |

## One move per failure

The successor of a failed coordinator became the first replica in a log entry of its own, 250 ms after the election. Every change of an assignment begins an epoch, so by the code it
loaded the group a second time. A test that compared epochs showed the second one. The election now reorders the replicas itself, also in a drain or after a slow mark, from which the group used to return.

Adjacent offsets partitions now share no replica: 3 consecutive ones on 9 brokers, and 10 on 90 (`ReplicaPlacerTest`). An existing offsets topic keeps its assignment.

## What the first version got wrong

It ran on 24 saturated machines with three groups of 10,000.

| Observation | Change |
|---|---|
| Five brokers exited in the [eviction](bug-full-broker-refuses-clients.md) | Fixed |
| Three coordinators, one slow mark and four marks for overload left the others with 500 to 690 partitions instead of 444. The median wait rose from 84 to 350 ms | Each plan's mean had included the load that earlier ones had shed. It now excludes that. From a median of 50 ms on, a slow broker sheds only to the faster half, and from 250 ms on not at all |
| A slow mark of 10 s was followed by plans of 57, 20 and 44 moves for the coordinators. We read these as second moves between receivers; the log did not say | None while a leadership is still to return. The log now counts them |
| A successor waited 5 s before it shed, so that the members would reconnect first. Its responses waited 2 to 5 s meanwhile | It sheds at once. On one machine the plan followed the failure after 0.2 s |

The gains of these three changes were not measured on those machines when this was written.

## Measurements on one machine

`experiments/load-shedding`: nine brokers and all clients on three cores of a busy machine. **Latencies show that machine's saturation**, not the product.

| Case | Before | After |
|---|---|---|
| 4,000 members, 1,800 producers, 6,000 connections | [Failed in three of three runs](bug-full-broker-refuses-clients.md) | Verified in all |
| Leaderships of the coordinator and of its busiest peer, of 450 | 450, 450 | 5 or 6, and 533 to 541 |
| The coordinator is killed and restarted; two runs, one on the first version | Not run | The group moved once. Its successor kept 36 and 9 of 106 leaderships, and the restarted broker got 104 back. Stalls of 3.0 and 2.8 s. `inject-faults` selected the coordinator |
| The coordinator shares a core with one busy process; one run, first version | p99 6.5 s | **p99 17.3 s** |
| It has 3,000 members and shares a core with eight; one run | Not run | No mark, and a p99 of 1.3 s |
| 10,000 members and 4,500 producers | Not run | **Not verified:** one client shard failed to create the topic, and the others were starved. The coordinator's connections peaked at 14,156, and none was refused |

**The fourth row is worse, and does not answer the question.** The eight other brokers and the clients shared two cores, and sent records up to 3 s late, so the coordinator was the least starved process, and shedding
moved load to the bottleneck. A coordinator's response stage against the median broker's needs separate machines.

300 seeds with `eager-shedding.patch` broke no safety promise. Two missed the exclusion of a slow follower. In the one that was read, a shedding broker of three led nothing, and
[one leader cannot mark a follower](../docs/internals/partial-failures.md#a-slow-broker).

## Not solved

- Time that requests spend unread in the kernel is not in the report, so a broker that is slow only to read does not shed.
- A coordinator still follows its full share of replicas, and a slow mark still moves its group.
- Peers are few (six of nine brokers in three racks), so a hot partition can stay on the coordinator.
- The seeds do not reach the thresholds. `LoadSheddingTest` and `ClientLoadTest` script the cases.
