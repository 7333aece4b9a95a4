# Placement with a bounded peer set

A broker should share partitions with about 16 others: few enough for large replication batches, and enough to spread a
failed broker's leaderships. The first two options were rejected by reasoning, not measured.

- **Disjoint groups of 17.** Broker counts that are not multiples of the group size, and added brokers, need regrouping.
- **Greedy on the actual peer sets.** Once all sets are full, an added broker takes two peers and never a third, because
  each further one exceeds the bound. It also scans all brokers for each replica.
- **A ring, chosen.** Racks and hosts alternate along it, and a partition spans at most 8 steps. The span covers all
  pairs of replicas, not only the leader's, because followers replicate from each other after a failover.

Measured by `ReplicaPlacerTest`, with three replicas:

| Brokers | Racks | Topics x partitions | Preferred leaders | Replicas | Peers |
|---|---|---|---|---|---|
| 20 | 1 | 200 x 10 | 100 | 299 to 301 | 16 |
| 90 | 3 | 90 x 444 | 444 | 1,331 to 1,333 | 12 |
| 90 | 3 | 2,000 x 3 | 66 to 67 | 199 to 201 | 12 |
| 90 | 1 | 4 x 10,000 | 444 to 445 | 1,332 to 1,335 | 16 |
| 1,000 | 5 | 4 x 10,000 | 40 | 119 to 121 | 14 |

On 84 real brokers, the bound saved 9% of the CPU per message and 85% of a failover's lookup requests, and the busiest
successor took 39 partitions instead of 10. We expected more peers to rebuild a broker faster; they took 21 s against
10 s, for a quarter more data. That is one run on overloaded machines (`docs/reference/scale.md`).

Ties between followers are broken at random; a fixed order would repeat the same triples. The ring is computed from the
current brokers, so after the cluster grows, old and new partitions can have different neighbors.

## Four consecutive partitions per leader

Only the preferred leader is common to a block; followers are still chosen per partition, which keeps the counts above. A block of a
rebalance therefore brings its receiver up to eight new peers. Doubling 30 brokers that way reached the peer limit after 10 of the
30 new ones, so the planner falls back to single partitions when blocks leave more than 10% of imbalance. Intact blocks after a
rebalance (`RebalancePlannerTest`): at least 98% up to 12 brokers, 93% from 30 to 36, and 87% from 90 to 93. We had aimed at 98% for all.

With 27 consumers for 111 partitions, as in three of the main job's twelve topics, `range` does not align with the blocks.

Idle virtual machines of 8 cores, at 16,667 msg/s per broker. The first and last rows alternated on three machines; the middle row's kills ran on three others.

```sh
bench/run-target one-core --clients light --set warmup_s=40 --set duration_s=15    # and with --set faults=3:kill:0
```

| | CPU per message, µs | p99, ms | Longest stall after `kill -9`, ms |
|---|---|---|---|
| Leaders rotate singly | 55.3, 57.5, 52.9 | 180, 158, 152 | 1,010, 986, 1,164 |
| **Blocks, chosen** | 45.5, 52.2, 46.2 | 80, 137, 82 | 2,043, 1,744, 1,287 |
| Blocks with one successor each | the same runs | | 1,080, 1,077, 2,276 |

Blocks save 7 µs per message and add about 0.7 s to a kill, presumably because the failed broker's consumers have no connection to a survivor.
One successor per block may recover that, but three runs do not show it, and it spreads successors less evenly.
It was adopted later, and the comparison repeated on one machine, alternating, with the AOT cache. The second row is a build with `LEADER_BLOCK_SIZE = 1`.

```sh
bench/fleet/run-failover DIR 14-20:kill --recovery-seconds 1    # CPU: bench/fleet/sample-nodes, for 11 s before the kill
```

| | CPU per message, µs | Longest stall of stock clients, ms | Of all clients, ms |
|---|---|---|---|
| Blocks with one successor each | 43.3, 44.3, 43.9 | 875, 1,054, 1,276 | 1,904, 1,563, 1,602 |
| Leaders rotate singly | 47.7, 47.0, 47.2 | 1,184, 1,059, 1,222 | 1,411, 1,202, 1,426 |

Blocks save 3.5 µs. They cost the slowest of 963 light consumers about 0.35 s, and the 36 stock ones nothing measurable.
