# Leads and limits of the controllers

Independent testers (models) left these leads on 0.2.0. A model checked each on 0.3.1. *Run* means real processes, once; *read* means that only the code was read.

## Leads

| Lead | Method | Result |
|---|---|---|
| A controller whose disk hangs keeps sending statuses | Run | It counted as healthy. [Fixed](bug-hung-controller-disk.md) |
| An ISR that is cut off from the controllers acknowledges writes after a forced election | Run | Refused with dropped packets, but not with rejected ones. [Fixed](bug-writes-to-unfenced-isr.md), except behind a proxy |
| A resent setting change overwrites a later one | Run | It did. [Fixed](bug-replayed-change.md), for every kind of request |
| DeleteRecords takes effect after its client has left | Simulated, and run with the fix | It did. [Fixed](bug-delayed-purge.md) for prompt disconnects |
| ACL and user changes, reassignments and forced elections never check the session | Read | All pass through `ChangeForwarder`, which does |
| A broker without controllers omits added partitions | Run | It listed 1 of 3 for the 10 s observed. No fix: it cannot tell this from the loss of all controllers, in which it must answer. `ControllerLimitsTest.brokerWithoutControllersKnowsOfAcknowledgedPartitions` is expected to fail |
| A deposed leader serves deleted records | Run, after a pause | Did not show: Fetch got `NOT_LEADER_OR_FOLLOWER`. By reading, the earliest offset is confirmed first |
| A deposed leader reports a false divergence without a pause, or in Fetch | Run with a pause; else read | Did not show. Both forms use the [fixed](bug-deposed-leader-divergence.md) lookup |
| Brokers that start once on unmounted directories stay without a leader | Run | Did not show, except [together with a recovery](bug-two-lost-logs-after-recovery.md) |
| An election after a recovery does not wait for a live replica | Read | It waits for every replica that is not declared lost |
| A recovery forgets that a broker was declared lost | Read | It does. Elections then wait for a new declaration, so nothing is lost |
| A broker that the recovered image lacks registers without end | Run with a new ID | Did not show. A removed broker takes the same path |
| A producer ID block outlives a recovery | Run | No ID was repeated |
| Controllers of 0.1.0 skip a finalization after a rollback | Run without the second restart | The command warns against a rollback. The log file is [marked at the append](bug-rollback-after-failed-finalization.md) |
| Slow handshakes let a new cluster form while all brokers run | Read | Only if three empty brokers connect first, which is L7 |
| A damaged batch above the high watermark cuts committed records | Run | Did not show; the partition waits for an operator |
| A second process starts on a live directory whose `.lock` was deleted | Run | With the same ports it stops before it opens the store. With other ports it opens the store, and stops at its registration. An idle broker kept all 20 records; one under load was not tried. Not changed |
| WAL files are deleted once each, oldest first; stale or absent extents after a restore | Run in their original forms only | Did not show. The variants, and feature version 1, were not run |
| `quarantine/` is emptied during a save | Read | The file is written again |
| Error texts are translated in another locale | Read | `bin/epochlog` sets `LC_ALL=C.UTF-8` |
| The duplicate search assumes the default timestamp limit | Read | The leader gives its log the limit of the topic |
| A full leader stays while the third replica is marked slow | Not run | [Fixed earlier](bug-full-leader-slow-follower.md) |
| `quarantine restore` after a forced election on 0.1.0 | Not run | A known issue (`RestorePlanTest`) |
| A follower refuses its leader's log start after an upgrade | Not run | [Superseded](bug-expired-damaged-batch.md) at feature version 3 |
| A broker that cannot write its metadata is elected; a leader's reads hang; replicas after the third are throttled | Not run | By their descriptions they stall, and neither lose data nor answer wrongly |

## Open in 0.3.2

A model examined these designs by reading. None was built.

| Issue | Designs, and why they were rejected | Expected failure |
|---|---|---|
| A broker without controllers omits added partitions | The broker receives the same if it is cut off and if all controllers are dead, when it must answer. The controller receives the same if that broker is cut off and if it is powered off. Only making each addition wait for every broker helps, and one machine that is off would then block all additions | `ControllerLimitsTest` |
| Three emptied brokers and empty controllers form a cluster | A first installation, and an emptied cluster whose intact brokers are down, have the same settings, disks and messages. Only an explicit initialization step distinguishes them, and installations that follow a released manual have none | `ClusterCreationTest` |
| KafkaJS depends on the live broker with the lowest ID | A broker cannot see whether a client reaches another one. Naming the answering broker spreads one client's changes over connections, where a delayed setting can override a later one. Doing so only without a controller's confirmation sends changes to a broker that is cut off | `MetadataResponseTest` |
| A Java client reconnects to several brokers to change a setting again | A fresh request on an older connection equals a delayed one. Accepting it after 2 s would give Java clients the data loss that the others have with a late disconnect | `DelayedAdminRequestTest` |
| Only a name's first address is used | Alternating addresses is unsafe, because a refusal at an unused one, such as `::1`, fails a running broker at once. Left to try: all addresses within one attempt | `HostResolverTest` |
| `cluster recover` forgets `broker declare-lost` | The brokers' image lacks the flag. Absence from `BrokerQuorum` is no substitute, because dead brokers also leave it without a declaration, and an election would then not wait for their records | `RestoredControllersTest` |

## Limits

The [verdicts](known-limits.md) are in one table.
