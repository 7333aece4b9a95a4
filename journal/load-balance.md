# Leadership by measured load

With equal partition counts, the busiest of 90 brokers led 29% more messages than the mean, and a coordinator of 10,000 members had a
full share besides. The slowest broker sets the cluster's p99. The alternatives below were rejected by reasoning, not measured.

| Question | Chosen | Rejected |
|---|---|---|
| What is load? | Counts with fixed costs: 40 µs per batch, 4 µs per KB, 20 µs per coordinator request. The last two are guesses | CPU time. The batching delay holds it near a target, and it differed from 0.61 to 0.94 cores between machines at one rate |
| Where is the result kept? | In the order of the replicas, so the return of leadership, readiness and elections need no change | The active controller's memory: lost in a failover, and the return of leadership would undo it |
| Who plans? | The controller, for one overloaded broker at a time, from that broker's partitions and the others' totals | `RebalancePlanner`, which reads all partitions and runs in the command line. It now omits a plan that would only reorder replicas |
| Windows | Aligned to the wall clock | Each broker's own: during a ramp, a later window looks like more load |

Followers are chosen per partition, so on a large cluster a block of four rarely has a common follower. The planner splits as few
blocks as it can, and empties a split one before the next.

## Runs

| Brokers, msg/s each | Plans | Busiest broker's load before and planned | Busiest broker's messages afterwards |
|---|---|---|---|
| 12, 10,000 | 1, of 16 partitions, then none for 120 s | 1.14 and 1.04 of the mean | 1.07 of the mean |
| 30, 6,000 | 4, of 65 partitions in all; none during four faults | 1.32 and 1.03 | 1.10 |
| 30, 16,667 | 7, of 102 partitions in 2 minutes, then none for 4 | 1.14 and 1.03 | 1.12 over 5 minutes |

Messages are less even than load, because coordinators lead fewer, and a congested broker gets more records per batch.
The latency gain was not measured alone.

- **A wrong first version** moved 160 nearly idle partitions off the coordinator of 10,000 members, for 0.8% of its load. A plan
  must now remove 3%, or end the overload.
- The simulator's seeds are too short for three windows. With a window of 300 ms and plans after one report, 400 seeds passed, 19 of
  them with moves.

## Off by default

`controller.leader.max.excess.percent` is 0; the runs above used 8. The alternative was to ship it enabled.

| | Enabled | Disabled (chosen) |
|---|---|---|
| Gain | Planned load of 1.03 to 1.04 of the mean, in a unit with two guessed constants. Measured messages stayed at 1.07 to 1.12 | None |
| Cost | 16 to 102 leader changes in a healthy cluster, each with a pause and metadata refreshes. It splits blocks of consecutive partitions, and overwrites an operator's replica order | The busiest broker keeps 1.14 to 1.32 of the mean load |

The default changes once alternating runs with uneven traffic show a lower p99, or a higher rate at the same p99.

## Not solved

- Reads are not counted, so a topic with many groups is underrated.
- Machines count as equal. A slow one is only handled once it is marked as slow.
- Hot partitions' followers are not balanced; that would copy data.
