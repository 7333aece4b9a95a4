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

These are the limits that 0.2.0 admitted.

| ID | Verdict | Evidence |
|---|---|---|
| L1 | Fixed | A missing newest WAL file before a recovery: `MissingWalFileTest`. A run kept all 1,411 records |
| L2 | Fixed for conflicting changes and prompt disconnects; open for other requests of Java clients; no fix is possible for the rest | Late admin requests: `ChangeOrderTest`, `DelayedAdminRequestTest`, five runs. For a client that repeats nothing, a late request [equals a fresh one](bug-delayed-purge.md); both classes have expected failures |
| L4 | Fixed for copied files; no fix is possible for disk snapshots | Restored controllers act: `RecoveryScenarioTest.restoredControllersElectNothingThatTwoSilentReplicasCouldContradict`; a run kept all 20 records. [The argument](bug-restored-controllers-act.md), with expected failures in `RestoredControllersTest` |
| L5 | Fixed | A rolled-back broker in a recovery: `RecoveryScenarioTest.brokerRestoredAfterRecoveryIsNotElectedWhileIntactReplicaIsSilent`. A run kept all 21 records |
| L6 | Fixed | A recovery from brokers that were declared lost: `RecoveryScenarioTest.brokersThatWereDeclaredLostCannotRecoverAlone`. A run kept the topic |
| L7 | Fixed for one or two empty brokers; no fix is possible for three | `ClusterCreationTest`, and a run. Empty controllers and three empty brokers have the disks and messages of a new installation; `threeEmptiedBrokersFormNoCluster` is expected to fail |
| L15 | The operator's choice | Until `cluster finalize-upgrade`, nodes write the formats of 0.1.0 so that they can roll back |
| L16 | No fix is possible | Two of five old controller disks, with a third down, are the disks of an execution in which the entry was never committed and four controllers must restart. `FiveVotersTest.keepsEntriesOnTwoOldDisksWhileAThirdVoterIsDown` is expected to fail. `controller.lost.voters` is the operator's choice |
| W10 | No longer occurs | Three rounds of deleting a topic, killing all nodes and creating it again all succeeded. That was no power loss |
| C3 | No fix is possible | A starting controller cannot tell its disk from an older copy whose later entries only the dead one holds. `ControllerLimitsTest.controllerRestartsWhileAnotherIsDead` is expected to fail |
| C4 | The operator's choice | A forced election made one broker the majority, and `cluster recover` is the remedy for its loss. That command [dropped the election](bug-recovery-drops-forced-election.md), which is fixed |
| C5 | No fix is possible | A minority of brokers cannot show that restarted controllers are no backup, nor make a change survive a recovery without them. `ControllerLimitsTest.acceptsChangeWhileMostBrokersAreDown` is expected to fail |
| C6 | Open | A run still refused writes for 15 s. [No fix keeps R3](bug-quorum-loss-in-leader-move.md), and none without it was built. `PartialFailureTest.writesContinueIfTheQuorumIsLostDuringALeaderMove` is expected to fail |
| C7 | No fix is possible | As C5, by reading: until a majority has the deletion, a recovery can undo it, so the leader can neither apply nor ignore it. It has no test of its own |
| C8 | Allowed by the brief | A fault of the only recovered disk loses all controllers again. The brokers keep their copies and records, and the command can be repeated; the simulator does so |
| C12 | Allowed by the brief | Two bad controller disks of three stop the quorum, and nothing wrong is committed: `ClusterIdGuardTest.electsNoForeignLogWhileAnotherDiskIsEmpty` |
| C13 | Allowed by the brief | With three cold controllers on one core, 10,000 partitions were created in 2.2 s, with at most one controller failover. Leaders serve through those |
| S17 | No fix is possible | An epoch must be durable at the controllers before it is used, so a failover takes several of their syncs. `ControllerLimitsTest.leaderIsReplacedWhileAllControllerDisksStall` is expected to fail |
| X2 | No fix is possible | As L16 |
| X3 | Fixed for copied files; no fix is possible for disk snapshots | As L4 |
| X4 | Fixed | As L1 and L5 |
| X5 | Fixed | As L6. A 127th recovery is still refused with an error |
| X6 | Fixed for one or two empty brokers; no fix is possible for three | As L7 |
| X9 | Allowed by the brief | Electing a replica without proof could replace acknowledged records, which the brief forbids. [Two cases](bug-two-lost-logs-after-recovery.md) in which proof could be kept are open |
| X13 | The operator's choice | As L15 |
| X33 | No fix is possible | As C3 |
| X34 | Open | As C6 |
| X35 | No fix is possible | As C5 |
| X37 | Fixed for conflicting changes and prompt disconnects; open for other requests of Java clients; no fix is possible for the rest | As L2 |
