# Verdicts on the limits that 0.2.0 admitted

Models checked each on 0.3.1, and updated those that later fixes changed. *Run* means real processes; *read* means that nothing was run.

| ID | Verdict | Evidence |
|---|---|---|
| L1 | Fixed | A missing newest WAL file before a recovery: `MissingWalFileTest`. A run kept all 1,411 records |
| L2 | Fixed for conflicting changes and prompt disconnects; open for other requests of Java clients; no fix is possible for the rest | Late admin requests: `ChangeOrderTest`, `DelayedAdminRequestTest`, five runs. For a client that repeats nothing, a late request [equals a fresh one](bug-delayed-purge.md); both classes have expected failures |
| L3 | Fixed | librdkafka reported offset -1. `ProducerSequenceTest.acknowledgesNoBatchWhileItsPredecessorAwaitsRetry`. |
| L4 | Fixed for copied files; no fix is possible for disk snapshots | Restored controllers act: `RecoveryScenarioTest.restoredControllersElectNothingThatTwoSilentReplicasCouldContradict`; a run kept all 20 records. [The argument](bug-restored-controllers-act.md), with expected failures in `RestoredControllersTest` |
| L5 | Fixed | A rolled-back broker in a recovery: `RecoveryScenarioTest.brokerRestoredAfterRecoveryIsNotElectedWhileIntactReplicaIsSilent`. A run kept all 21 records |
| L6 | Fixed | A recovery from brokers that were declared lost: `RecoveryScenarioTest.brokersThatWereDeclaredLostCannotRecoverAlone`. A run kept the topic |
| L7 | Fixed for one or two empty brokers; no fix is possible for three | `ClusterCreationTest`, and a run. Empty controllers and three empty brokers have the disks and messages of a new installation; `threeEmptiedBrokersFormNoCluster` is expected to fail |
| L8 | Fixed | `DamageTest.emptiedMemberIsNoEvidenceThatADamagedBatchIsUncommitted`; passed on real processes |
| L9 | No fix is possible | Two disks drop their last synced writes while the third replica is down. They and the controller are then in the same state as if the batch had never been sent, where two intact disks must elect a leader. Only a third synchronous witness for each commit would differ. `LostFileTest.recordsSurviveIfTwoDisksDropThemWhileTheThirdReplicaIsDown`. |
| L10 | No fix is possible | Equal records under a reused sequence. [Fixed](bug-equal-records-under-reused-sequence.md) for recognized clients; that file argues the rest. `ProducerSequenceTest.appendsEqualRecordsUnderSequenceThatKafkaJsReuses`. |
| L11 | No fix is possible | A retry of sarama 1.45.2 with a new epoch and new timestamps has the bytes of a new, equal record. A broker also cannot know an order that the client has not numbered. `ProducerSequenceTest.storesRetryWithNewEpochAndTimestampOnce`. |
| L12 | Allowed by the brief | KafkaJS reports success for records that it never sent. No broker received or acknowledged them. |
| L13 | Fixed | A search that reaches its bound fails the batch. `RetryEvidenceTest.failsBatchWhoseSearchReachesItsBound` and `failsEachRenumberedBatchOfEqualRecords`. |
| L14 | Open | Lost producer snapshots. [Fixed](bug-retry-after-lost-producer-snapshots.md) if the manifest lists the producer IDs. `DeletedBatchMatchTest.firstBatchWithNewTimestampConflictsAfterEveryCopyOfItsSegmentIsLost`. |
| L15 | The operator's choice | Until `cluster finalize-upgrade`, nodes write the formats of 0.1.0 so that they can roll back |
| L16 | No fix is possible | Two of five old controller disks, with a third down, are the disks of an execution in which the entry was never committed and four controllers must restart. `FiveVotersTest.keepsEntriesOnTwoOldDisksWhileAThirdVoterIsDown` is expected to fail. `controller.lost.voters` is the operator's choice |
| L17, X15 | Fixed for a jump while the brokers run, also across a restart; no fix is possible for one while they are down | [Jump of all clocks](bug-jump-of-all-clocks.md). [Two clocks](bug-retention-after-clock-error.md) are fixed for epochs that last `retention.ms`. That nothing expires without a quorum is allowed by the brief, which asks for no expiry |
| L18, X8 | The operator's choice | A restore follows a forced election with `--accept-data-loss`, and needs `--execute`. `quarantine list` names the groups that would read records again |
| L19, X7 | Dropping what the forced leader lacks is the operator's explicit choice. Dropping what it holds is fixed, except for one case without a possible fix and one open case. The unassigned replica's uncommitted tail is fixed | [Lost lineage](bug-lost-lineage.md), [unassigned replica](bug-unassigned-tail-without-lineage.md) |
| L20 | Allowed by the brief | If every replica loses WAL sectors, none survives intact. The partition waits for an operator, and the files are in quarantine. |
| L21, X21 | The operator's choice | `acks=0` and `require.idempotence=false` are not the defaults |
| W1 | Allowed by the brief | A renumbered batch fails although it is stored once. An application's resend is a new record. |
| W2 | No longer occurs | A producer that skips sequences failed too often after a forced election. `CampaignTest` has such producers and elections, and passes. The original seed was not run, because schedules have changed. |
| W3 | Open | Valid batches fail in a new epoch after retention. Fixed for timestamps above the deleted ones (`RetryEvidenceTest.failsRenumberedRestOfDeletedBatchUntilTimestampsAdvance`); see the last lead. `DeletedBatchMatchTest.newEpochContinuesWithTheTimestampOfDeletedRecords`. |
| W4, S5 to S7, X40, X41 | Open | They need 90 brokers on many machines, and were not run on this version |
| W6 | Fixed | `LostLineageTest.divergenceStaysExact`; passed on real processes |
| W7, X19 | Fixed for elections with a gap. Forcing one before feature version 2 is the operator's explicit choice | `PrunedEpochScenarioTest.divergenceStaysExactAfterLineageAndHistoryArePruned`. The upper bound concerns only expired positions, which get `OFFSET_OUT_OF_RANGE` and have not diverged (`retainedPositionsStayExactAndExpiredOnesAreOutOfRange`). Elections at both versions were only read: the consumer gets an error or an offset below the log start |
| W8, X16: default consumers move on silently | Allowed by the brief | The broker reports the divergence or the range error, and the application's `auto.offset.reset` decides. The brief's promise needs an epoch, which KafkaJS lacks. In a run, librdkafka got UNKNOWN_LEADER_EPOCH for a committed epoch of 99 |
| W9, X29: commits and fetches of offsets across a recreation | No fix is possible for the remainder | Fixed for members (`RecreatedTopicTest`) and for stale coordinators (`CoordinatorFencingTest`). A consumer without membership or epochs [equals an operator's reset](bug-recreated-topic-inherits-commit.md) |
| W10 | No longer occurs | Three rounds of deleting a topic, killing all nodes and creating it again all succeeded. That was no power loss |
| W11 | Fixed | `MissedExpiryTest` |
| W12: an unknown topic has no partitions without a controller | Allowed by the brief | In a run it had the retriable LEADER_NOT_AVAILABLE, and a known topic was complete |
| W13, X39 | Allowed by the brief, which has no lookup by time | Such records need a raised `message.timestamp.after.max.ms` or an earlier release. The answer is never after the first valid match, so nothing valid is skipped (`OffsetLookupTest.boundsSearchThroughInvalidTimestamps`) |
| W14 | Allowed by the brief | Such a run of `cluster verify` says that it is incomplete, and exits with 3 (`ClusterVerifyCommandTest`) |
| C1, X18: Java's `seek` with too high an epoch waits | Open for KIP-848 | In a run, 4.4.0 and 3.9.1 got `LogTruncationException` with `assign` and in classic groups. 4.4.0 with `group.protocol=consumer` got nothing in 10 s (`ForeignEpochSeekTest`). No fix was attempted, since the client keeps the epoch and the result to itself |
| C2 | Fixed | `DamageTest.leaderThatMissedAnExpiryDeletesItsDamagedCopyOfAnExpiredBatch`; passed on real processes |
| C3 | No fix is possible | A starting controller cannot tell its disk from an older copy whose later entries only the dead one holds. `ControllerLimitsTest.controllerRestartsWhileAnotherIsDead` is expected to fail |
| C4 | The operator's choice | A forced election made one broker the majority, and `cluster recover` is the remedy for its loss. That command [dropped the election](bug-recovery-drops-forced-election.md), which is fixed |
| C5 | No fix is possible | A minority of brokers cannot show that restarted controllers are no backup, nor make a change survive a recovery without them. `ControllerLimitsTest.acceptsChangeWhileMostBrokersAreDown` is expected to fail |
| C6 | Open | A run still refused writes for 15 s. [No fix keeps R3](bug-quorum-loss-in-leader-move.md), and none without it was built. `PartialFailureTest.writesContinueIfTheQuorumIsLostDuringALeaderMove` is expected to fail |
| C7 | No fix is possible | As C5, by reading: until a majority has the deletion, a recovery can undo it, so the leader can neither apply nor ignore it. It has no test of its own |
| C8 | Allowed by the brief | A fault of the only recovered disk loses all controllers again. The brokers keep their copies and records, and the command can be repeated; the simulator does so |
| C9 | The operator's choice | A forced leader waits for space for its quarantine, and discards nothing. Read. |
| C10 | Allowed by the brief | After the loss of both manifest copies, one replica cannot rebuild until its quarantine is deleted. The others serve. Read. |
| C11 | Allowed by the brief | A full disk refuses writes until an operator frees space. In [four runs](leads-storage.md), all records stayed readable and writes then resumed. |
| C12 | Allowed by the brief | Two bad controller disks of three stop the quorum, and nothing wrong is committed: `ClusterIdGuardTest.electsNoForeignLogWhileAnotherDiskIsEmpty` |
| C13 | Allowed by the brief | With three cold controllers on one core, 10,000 partitions were created in 2.2 s, with at most one controller failover. Leaders serve through those |
| C14 | Allowed by the brief | A broker that fails loses no record. Each known trigger is fixed (`RequestFuzzTest`, `BadRequestTest`) |
| C15: a group above the member memory loses its members | The operator's choice | `group.members.max.bytes` sets the limit. Offsets stay, also when a replay throws (`MemoryLimitTest`) |
| S1, X30: a member that stops during a failover stalls its partitions | No fix is possible for one timeout | It [equals a member that still waits](bug-leave-lost-in-failover.md) for the old coordinator. Further failovers are fixed for KIP-848 and open for classic groups |
| S2, S3, W5 | Open | Single runs on earlier builds, which cannot be repeated exactly. A tester's soak of 21 minutes on 3b83173d had 266 faults and no gap. Its clients were not those of these runs |
| S4, X31 | No fix is possible | A machine that is off sends nothing, and a default client sends nothing to another broker until its own timeout. `SilentBrokerTest` shows 5 s with the files in `config/clients` |
| S8, X32 | Open | Stalls after several brokers fail together include their restart. Not measured on this version, and no attempt was made |
| S9 | Fixed | `DeletedBatchMatchTest.logAnswersWithinThreeSecondsAfterEverySnapshotIsLost`; on real processes the answer, a refusal, came after 1.3 s |
| S10 | Fixed for separate incidents; otherwise allowed by the brief, which asks for two copies | `SlowBrokerTest.separateIncidentOnlyDoublesTheMark` |
| S11, S12 | Open | Stalls under CPU starvation or an overloaded disk. No attempt was made beyond the [fixes of replication](leads-replication.md) |
| S13: 69 million offsets take 6.3 s to load | Allowed by the brief | Its 5 s bound concerns a partition's reads and writes. That count is 1,700 groups on all 40,000 partitions, on 3 of 90 brokers. Not run again |
| S14 | No fix is possible | The stall is a lock inside the clients' JVM |
| S15, X36 | Allowed by the brief, which bounds elections and not latency | A follower that stalls for 1 s still leaves the ISR (`BackpressureTest`). A leader whose one member is silent hands over (`PartialFailureTest`) |
| S16: an unreadable offsets log moves after 5 s; a departed static member delays a reassignment | Allowed by the brief | Both delays are bounded and lose nothing, and the second is what `group.instance.id` requests. Read |
| S17 | No fix is possible | An epoch must be durable at the controllers before it is used, so a failover takes several of their syncs. `ControllerLimitsTest.leaderIsReplacedWhileAllControllerDisksStall` is expected to fail |
| A1: colliding keys | Fixed | `KeyedCollectionTest`, `RequestLimitTest.answersRequestsWhoseNamesHaveEqualHashCodes` |
| A2, X38: peers are trusted | Allowed by the brief | It has no malicious nodes. An open peer port needs `allow.unauthenticated=true`. See also A4 and A5. Read |
| A3: small frames are not weighed | Fixed | `RequestLimitTest.weighsEntriesOfSmallFrames` |
| A4: no quotas | Allowed by the brief | It requires none. Read |
| A5: revocation gaps | Allowed by the brief | It requires no revocation. ACL changes and user deletions reach open connections (`AuthorizationFaultTest`, `SaslTest`) |
| A6: metrics and group descriptions show names | The operator's choice | They need `metrics.max.series`, or Describe on the group. Read |
| A7: a damaged handshake turns checksums off | Fixed | [`HandshakeTest`](bug-handshake-downgrade.md) |
| X1 | No fix is possible | As L9. |
| X2 | No fix is possible | As L16 |
| X3 | Fixed for copied files; no fix is possible for disk snapshots | As L4 |
| X4 | Fixed | As L1 and L5 |
| X5 | Fixed | As L6. A 127th recovery is still refused with an error |
| X6 | Fixed for one or two empty brokers; no fix is possible for three | As L7 |
| X9 | Allowed by the brief | Electing a replica without proof could replace acknowledged records, which the brief forbids. [Two cases](bug-two-lost-logs-after-recovery.md) in which proof could be kept are open |
| X10 | The operator's choice | As C9. |
| X11 | Allowed by the brief | No copy of the batch survives. Consumers get an error, and are not skipped ahead (`RangeRepairTest`). |
| X12 | Allowed by the brief | Damage to the last frame passes for a torn write (`WalSalvageTest.overwrittenValueInLastFrameIsTornWrite`). Another replica holds it; on two disks it is L9. |
| X13 | The operator's choice | As L15 |
| X14 | The operator's choice | Nothing expires by default |
| X17: a position without an epoch is not validated | Allowed by the brief | Its promise is for a fetch "with an offset and an epoch" |
| X20 | Allowed: the operator's explicit choice | The lag of 10^12 follows only a forced election. Reusing the offsets instead would skip records |
| X22 | Allowed by the brief | As W1. |
| X23 | No fix is possible | As L10 and L11. |
| X24 | Open | As L14. |
| X25 | Fixed | As L13. |
| X26 | Open | As W3. |
| X27 | Allowed by the brief | As L12. |
| X28: groups deliver at least once, and a timed-out commit may apply | Allowed by the brief | It promises only that consumers resume from saved offsets. The billing example charges once by storing its positions with its charges |
| X33 | No fix is possible | As C3 |
| X34 | Open | As C6 |
| X35 | No fix is possible | As C5 |
| X37 | Fixed for conflicting changes and prompt disconnects; open for other requests of Java clients; no fix is possible for the rest | As L2 |
| X42 | Open | [Seeds](unreleased-work.md#new-seeds) still fail |
| X43 | The operator's choice | The operator sets the throttle. A used-up reserve is C11. |
