# Changing a running cluster

## Stopping a broker

A killed broker stalls its partitions until the controller sees a refused connection. A planned stop should not.

| Option | Result |
|---|---|
| Drain, then exit | Not built. The broker stays in the ISRs of the partitions that it follows, so commits there stall from its exit until the failure is detected. |
| Drain, then leave the ISRs by a new follower message | Not built: two steps, and a new path through the ISR code. |
| The controller marks the running broker as failed (`StopBroker`) | Chosen. It is the failover path, which the simulator already covers, while the broker still replicates and answers with leader hints. |

The mark lives only in the active controller's failure detector. After a controller failover the broker can be live again
for the moment before it exits, which costs one ordinary failover. When all brokers stop together, no ISR can shrink, so
none waits for that.

## Deleting records

The first design acknowledged once every ISR member had synced its new log start. On paper that is not enough: a follower
outside the ISR can rejoin on its log end alone, before the log start reaches it, and a recovery election (R8) can pick a
replica outside the ISR. Either would expose deleted records again.

The offset is therefore committed in the partition's metadata, and every leader applies it before it serves. This needs no
replication message, but it needs a controller quorum. A leader raises its log start only up to its high watermark, so a
deletion never moves the high watermark. After a forced election the offset is lowered to the new epoch's start; otherwise
new records would be deleted.

The simulator's deletion check failed on its fourth seed: the image's compact encoding dropped the new field, and a
convenience constructor with a default hid that from the compiler. `PartitionState` now has only its full constructor.

## Throttle

Throttling all catch-up would keep a restarted broker out of the ISR whenever the throttle is below its write rate. Only
replicas that a reassignment adds are throttled. Brokers do not know the original assignment, but added replicas are
appended to it, so the first three are exempt. With four or more replicas, a restarted original can be throttled while its
partition moves.

Partitions are served one after another: in round robin, all moves would complete at the end and a cancellation would
discard everything. The limit is on the sender only. A limit on the receiver needs a third credit window in the protocol.

## Rebalancing

Placement's ring is no target for a rebalance: adding one broker shifts the interleaving of racks, and would move replicas
between brokers that are already balanced. The planner tracks actual peer sets instead. Without racks, placement gives
every broker 16 peers, so a strict limit would leave a new broker empty; hence the allowance of two. In
`RebalancePlannerTest`, every broker ends within 10% of the mean, and only added brokers receive replicas.

## Measurements

One run with stock clients: 300 partitions, 3,000 messages a second, `faults=4:stop:0;8:restart:0;22:stop:1;26:restart:1`,
then a drain and a rebalance onto a fourth broker. All 240,270 records were verified. The 14 cores were shared with builds
(load average 45 to 68), and seconds without any change had stalls of 40 to 400 ms, so these are upper bounds. They do not
show that the targets (a stall under 200 ms, p99 under 100 ms) are met.

| Event | Longest stall |
|---|---|
| SIGTERM, first and second | 817 ms, 290 ms |
| Drain | about 160 ms |
| Leadership returns to a restarted broker | 1,272 ms, 1,003 ms |
| Rebalance of 262 partitions and 168 MiB | 962 ms, with p99 of 600 to 815 ms for 3 s |

The three longest stalls coincide with a new JVM's first leaderships. Class loading and compilation of the request path are
the suspected cause; this was not profiled.
