# Changed fault tests of 0.4.0

A model that wrote none of the changes read each hunk that removes a line from a test, checker, mutation or workload, from `152311e9` to `502b0e28`,
and the adapted reproduction scripts. The question was whether each is as strict as at `60c2d18`, given the new designs. A verdict is a reading unless it says "run".
[The merge's own changes](feature-merge.md#tests-that-the-merge-changed) had another reader. The changes to fencing and lineages were read before they reached main.
The reader wrote `c05ca372` and `6a262340`; [another](#later-changes) read those.

## Weaker

| Change | Verdict |
|---|---|
| `RecreatedTopicTest.storesLogStartOffset*` deleted | **A regression of the product.** After a DeleteRecords in a recreated topic, 0.3.3 stored the log start offset. The first offset is out of range, so `latest` skips records. `6a262340` stores it again, and `RecreatedTopicStartTest` passes (run). A consumer that keeps its position or never commits still skips: a known issue |
| `LostLineageTest.forcedLeaderKeepsCommittedRecords...`, an expected failure, now passes | **The assertion was reversed; the case is not fixed.** Five committed records still leave the log, and the test requires them in quarantine, as the design prescribes |
| `nothingExpiresUntilAControllerConfirms...` waits one `retention.ms` longer at version 4 | Weaker for promptness, by design: the retention time stops without a controller |
| `R11_EXPIRY_WITHOUT_CONFIRMATION` breaks the controller's check | The check moved there. The broker's confirmation remains for protected topics, without a mutation |
| `BlockedLeaderOperator` empties a damaged leader's disk; `DamageTest` forces an election after a restart at version 1 | Weaker for progress, by design: only a proven member shows that a batch is uncommitted. The safety checks are unchanged |
| `2466bc08` accepts a refused start | Narrow and justified: only after two flips in `wal/identity`, on the one faulty disk. Seed 729 on `7578e543` also had EIO on `identity`, and passes with the change (run). The guard does not check that a fault hit that first file |
| `R8_LOST_DISK_STAYS_CREDIBLE` breaks two rules | The simulator no longer shows that credibility alone is needed. With that defect alone, 12 cases of `RecoveryElectionTest` fail (run) |

## As strict

| Change | Verdict |
|---|---|
| The merge's `needsCompactedRecords`, and the refusal in `CompactionTest` | Restored |
| The merge's `checkNoRecordIsMissed` and `RemovedRecords` | Restored for each record that no pass may remove, which the checker derives from the appended batches |
| The merge's `checkTruncation` | Restored, except for a log below the horizon that is emptied outside the ISR or after it was reported as lost |
| The merge's automatic commits in the history recorder | Restored, and a third group added |
| The merge's `dependsOnCoordinator` | Restored: the 5 s limit covers every client. But the transactional clients became more favorable: metadata refreshes, fewer backoffs and voluntary aborts, and the watchdog's resets of a paused broker. Their author measured 3 of 400 seeds above 5 s without the last two |
| The other tests of the old recreation rules | Each requires the first offset instead of a refusal, also before any commit. The coordinator restarts after the history instead of within it |
| `replacesNegativeOffsetWithZero` deleted | Two successors added to `RecreatedTopicStartTest` (run) |
| A transactional commit's member epoch had no test | Added to `ProtocolUpgradeTest`; it fails without `translateGeneration` (run) |
| Election tests that add `declare-lost`, a reboot or a proven member | The premise changed; each still checks the records or the leader |
| Expected failures of `FiveVotersTest`, `RestoredControllersTest`, `LostForcedElectionTest`, `GroupHandlerTest` replaced | The successors check the outcome: no wrong leader, or a complete listing. Raft alone still loses an entry on two old disks of five |
| `ClusterCreationTest`, `MetadataHazardsTest`, `RestoreOperator`, `ReadCommittedActor`, `TOPIC_CHANGE` | Stricter |
| Tests of `LogAppendTime`, and of topic deletions below version 4 | Both are refused now, and the refusals are tested |
| `LargeStoreTest` | The same assertions as at `60c2d18` |
| Reproductions: one `cluster init`, two repaired set-ups, `InheritedOffset` | The same verdicts; the last also accepts exactly the first offset |
| `MissedExpiryTest`, `EarliestOffsetTest`, `DamageTest` inject an uncommitted expiry | Only an old leader produces one now; the assertions are the same |
| `RetentionHazardsTest` split; clock jumps on all nodes; forced elections beside running replicas | Every case remains, and the faults are stricter |
| All others | New arguments, names and exact offsets |

## Later changes

Another model, which wrote none of these, read them up to `15996f72`.

| Change | Verdict |
|---|---|
| `ProposalTest` expects 240,000,000 | As strict: still one exact block, 160,000,000 plus five blocks for each of four brokers |
| `RecreationScenarioTest` stores a position in the deleted topic as the log start | As strict. It checks the stored offset, which releases no further record, and still requires the refusal in the successor |
| `DamageTest` expects three batches with restored members | As strict as at `60c2d18`, and it also excludes a forced election |
| `ReplicaDamageTest` reads before it samples the epoch starts | As strict. The read precedes the bit flips, so only the scrub can find them |
| `LateRequestTest` raises `client.transfer.timeout.ms` | Stricter: only the connection expiry can now close the late connections. The paused consumer still outlasts the outage |
| `c05ca372`, `ConsumerGroupTest` | As strict: the same condition, read from the coordinator's replica, and the committed epoch is still compared |
| `6a262340` | Right. It stores only a log start that the controller has committed, so it skips no readable record. A position at exactly the first offset also counts as the deleted topic's, so such a consumer gets no `OFFSET_OUT_OF_RANGE` for deleted records |
| `ExpiryDelay` | Safe, because it only delays. **One defect:** a repair deadline that had passed stayed in force until an expiry without damage was due, so the next damaged batch did not wait. [A repair](evidence-repair.md) has replaced the class |

It then read the changes that followed, some before they reached main.

| Change | Verdict |
|---|---|
| `PrunedEpochScenarioTest`: the elected leader no longer meets a pruned lineage | **Weakened.** This guarded a P1 fix, and earlier releases have left such lineages. With every leader cutting at its high watermark, all 60 tests of lineages and forced elections passed. A new case of `ElectionHazardsTest` fails then (run) |
| Its forced leaders | As strict: a case with an old disk keeps the pruned path and its exact quarantine |
| `jumpOfAllClocksBeforeARestartDeletesNothingEarly` waits 2 s longer at version 3; two tests of stamps first finalize the upgrade | Weaker for promptness before a finalization, by design: ages then count from the election. The earliest bounds are unchanged |
| `DeletionChecker`, `FirstVersionRetentionTest` | Stricter: two wrong clocks excuse nothing before the retention time |
| `R11_AGE_BY_OWN_CLOCK` also trusts stamps | It replaces a patch of deleted code, and still needs two defects |
| `ClockJump` left the released formats | Justified: only a file had it, which this release neither reads nor writes |
| `OfflinePartitionOperator` forces an election | Weaker for progress, in one documented case. It requires a log with every committed record, so no safety check is relaxed |
| `RecoveryWithoutCopyTest` accepts a later `lastForcedEpoch` | As strict: the exact gap and quarantine replace the equality |
| Every 16th seed forces elections, in an open transaction | Stricter for transactions. Those seeds have no groups that commit without one |
| `MetadataRollbackTest`: two expected failures pass | Stricter: disjoint blocks of IDs; the refusal, no leader meanwhile, and all records afterwards |
| A successor starts one offset higher; `FirstOffsetsTest` expects a refusal before the finalization | As strict: exact values, and the deleted topic's end remains a tested position |
| `PartialFailureCheck` finalizes a recovered cluster before it creates a topic | The same limits. Slow links and brokers below version 4 now run only without a recovery |
| Listings expect an error where they expected an omission, and `NOT_COORDINATOR` | Stricter, and exact |
| `DamageTest` accepts two or three batches after the leader's cut | **Wider, and justified.** The third was never acknowledged, and a race decides it. Both committed batches, identical replicas, the quarantine and the absence of a forced election are still required |
| `LostForcedElectionTest` unblocks a link after the election | As strict: it now asserts the premise that the new leader lacks the batch |
| `ProposalTest` adds the random skip; `HealthQueryTest` has a shorter label | Exact values |
| Reproductions: `InheritedOffset` accepts the first offset; a reset fault matches both ports; one script restarts a broker instead of expecting an election | As strict: all 300 new records must follow the offset, and the commit must survive. The fault no longer hits client connections by chance |
| `DataCompatibilityTest` repeats `cluster verify` | As strict: only after an incomplete comparison during a pass, and it still requires success |

A third model, which wrote none of them, read the following. It agrees with the verdicts above on `FirstOffsetsTest`, `PartialFailureCheck`, the successor's
offsets, the listings, `LostForcedElectionTest`, `ProposalTest` and `DamageTest`.

| Change | Verdict |
|---|---|
| Two expected failures of `SegmentDropMatchTest` moved to `EvidenceRepairTest` | As strict for replicated partitions: the same damage and results, now after a restart, and a different batch must not match. **The premise is narrower:** a partition with one replica, or without an intact peer, still fails such a retry, which `segmentIsDroppedIfNoReplicaOffersTheDigest` now requires |
| `ExpiryDelayTest` deleted with its class | Its repair wait has successors in `EvidenceRepairTest`. The delay of a leadership's first expiry is gone from the product |
| `RecreatedTopicStartTest` treats the first offset as a position in the new topic | Stricter: one below it is still tested as the deleted topic's end, and an expected failure passes |
| `DamageTest` takes its batch count from the new epoch's start | Wider, as stated above. Neither caller now guarantees the case with three batches |
| `MetadataRollbackTest.diskOfAnAbandonedHistoryWinsNoElectionAfterARecovery`, an expected failure, became `abandonedDiskTakesNoPartInARecovery` and `abandonedDiskIsRefusedAfterTwoRecoveries` | The assertions are stricter: the refusal, and all ten records. **The set-up is narrower:** its abandoned history has no elections, because the checker cannot follow epochs that went back. An abandoned disk with higher epochs is now tested only without a recovery |
| Its expected failure with a clock that was ahead became `diskOfAHistoryWithItsOwnActivationsIsRefused` | Stricter: the refusal and the rebuild instead of an active controller, in four variants. The set-up gained an election, so a disk whose WAL lacks the last activation is not among them |

A fourth model, which wrote none of them, read the last changes, some before they reached main. It ran none.

| Change | Verdict |
|---|---|
| `MutationTest` runs the first 1,000 seeds that draw a mutation's faults | The same budget and checks. It now shows that a checker detects the defect, and no longer that 1,000 arbitrary seeds do |
| `ForcedElectionFault` checks fencing; `RecreationFault` sends three records per batch | Stricter, and `UNREACHABLE_ISR_COUNTS_AS_FENCED` must fail that exact check |
| `changeRetention` removes a size limit in half of its cases | A further fault. The one with a time limit is half as frequent |
| `DiscardedPositionTest` commits in another topic | As strict: the same assertion for a group without a position. `EmptyGroupRecreationTest` requires the exact first offset for the former history |
| `GroupListingTest.otherClientsGetEachGroupOnlyFromItsCoordinator` asks concurrently | Stricter after a move, and true to librdkafka and sarama. **Weakened for kafka-python 3,** which asks in sequence: the test no longer required that such a listing succeeds without a move. `sequentialListingSucceedsWithoutAMove` restores that |
| `lateRequest...` requires a refusal or all groups for 660 s | Stricter for completeness. Weaker for progress, by design: a partial listing succeeds after 12 minutes instead of 2 |
| `CoordinatorDisruptionTest` expects `NOT_COORDINATOR` instead of the moved groups | As strict for completeness, and exact. Weaker for progress while the next coordinator is unreachable |
| `completesOrRefusesListingMinutesAfterMove`, an expected failure, passes | Stricter in time. **The premise is narrower:** it finalizes first. The case before the finalization is not fixed, and is now a limit in the guarantees |
| Two listing tests of `GroupHandlerTest` deleted with their mechanisms | As strict: the disconnect, the withheld error of version 0 and the refusal each have a successor |
| `GroupHandlerTest` expects a disconnect after an OffsetFetch without partitions | Stricter: the former response crashed the client, and an expected failure passes |
| `RetryTimestampsTest` became `ClientProfileTest` | The same three cases, and a fourth |
| `ControllerLimitsTest`: a process restart passes; `ControllerGrowthTest` deletes two proof files | As strict: a reboot remains an expected failure, and the assertions are unchanged |
| `FaultScenario` of `raft` has three layouts with proofs | Stricter. The other layouts draw the same faults as before |
| `MetadataDistributionTest` expects only local partitions; `MetadataReplicaTest` waits for the decoder | As strict: exact records, and all 20 partitions marked as changed |
| `PrunedEpochScenarioTest` unblocks the links after the election | As strict: it now asserts the premise that the new leader lacks the tail |
| `DiskReserveTest`: four expected failures pass | Stricter, with unchanged assertions |
| `StoreFixture.forceCheckpoint` repeats while segments expire | Weaker for promptness, by design: a drop can take several checkpoints. The results are the same |
| `ProducerStateTest` lists the segments before the restart instead of after it | **Weakened,** and restored by `2e6206e0`: it also waits after the power loss until no segment exists |
| `ProducerSnapshotTest` asserts `isLogStartInUse` | As strict for the store. The decision to wait moved to `RetentionTask` |
| `OfflinePartitionOperator` also forces an election for ambiguous logs | Weaker for progress, in a second documented case. The highest log must still have every committed record, so no safety check is relaxed |
| `ModelChecker` repeats a refused snapshot once expired segments are dropped | As strict for results: the second must succeed unless there is damage. It accepts the delay for any pending expiry, whereas the store refuses only above two segments |
| `MetadataThrottleTest` lost its congested mode | The mode is deleted. Two tests with sockets require the buffer limit that it protected |
| `MetadataResponseTest`, `AuthorizationFaultTest` send 20 times the requests | As strict: the same backlog in time, 250 clients still decode their responses, and both still require refusals |
| `TopicMetadataCacheTest` has its own `describePartition`; `BenchCommandTest` names its subscriptions | Stricter: the reference is independent of the encoder, and both have more cases |
| `PrunedEpochTest` waits until no expired segment is pending, since the first checkpoint no longer drops it | The assertions are unchanged. No second reader |

## The last changes before the release

Model-reviewed. A fifth model, which wrote none of them, read every change to an existing test, checker, simulator actor, light client and workload since `978d1746`,
and five earlier commits. It wrote the two repairs in the first table, which had no further reader.

| Weaker | Verdict |
|---|---|
| `318740b7`: the simulated operator ran `cluster claim-bucket` in every tiered seed | **Weakened for progress, and restored.** A plain failover whose claims never expired would have passed. The operator now acts only in seeds with a copy, a restore of the controllers or undetected rollbacks. Seeds 85000000 to 85000299, of which 143 upload, pass (run) |
| `34cad19d` refuses an ambiguous purge | It changed no test, and had none. `UndeleteCommandTest` now requires the refusal (run) |
| `8299f001`: `RestoreOperator` also recovers when the Raft leader asks for it | Weaker for progress, and justified: only after a restore of all controllers, and on the product's own message. The checks after a recovery are unchanged |
| `11b6d02b`: `S5_COMMIT_IGNORES_EPOCH_AND_PARENT` moved to a scenario | The same patch is detected, for epoch and parent separately. Nothing shows any more that a campaign detects it |
| `74670e34`: `R17_HIDDEN_TOPIC_KEEPS_ITS_EPOCH` moved to a scenario | Likewise: the same patch, and a scenario that requires the refusal of a write |
| `f218e043`: `RackAwareConsumerTest` requires reads within the rack only of the Java consumer | It follows the product, which no longer redirects librdkafka. Both consumers must still get each record once |
| `88f57868` doubles `retention.bytes` of `highest-rate` and `backlog` | **An easier benchmark,** as its commit says: expiry takes a smaller share. Kafka runs the same workload. Earlier figures are not comparable |
| `e4d7d882`: `backlog` has its burst after the warm-up, on tmpfs, and relative to the highest rate | A different benchmark, which the manual describes. The burst no longer meets cold JVMs, but the rate after it is half the highest instead of a tenth. The stall limit is unchanged |

| As strict | Verdict |
|---|---|
| `e4d7d882`: the light producer obeys `throttle_time_ms`, and blocks only for a new batch | Closer to the Java client, which also appends to an open batch without memory, and skips linger only while a sender waits. A synchronous light producer skips linger as the stock one's `flush()` does |
| `b593f54d`: a Metadata request takes one permit for each of its topics | Closer to stock clients, which have no limit. The documented 64 MB remain. Brokers get the requests in a shorter time, and consumers wait less for the driver, so stalls before and after it are not comparable |
| `7eb8f11b`: a finished shard's consumers stay in their groups | It acts only at the close, for stock and light consumers alike. The merge still requires every record |
| `90dd2157` | Stricter: half of the producers with arbitrary timestamps are unnamed again |
| `2b28564b`, and its test's move to `DeletedBatchRetryTest` in `261a1cc6` | Stricter: the original offset instead of a refusal, with the same log end. The refusal is still required for an untracked batch |
| The test of `--exclusive-bucket` is deleted; bucket checks omit claims | `SharedBucketTest` requires that a recovered copy deletes nothing, and the checker bounds the claims |
| `MutationTest` searches concurrently; `S18_OTHER_CLAIMS_ARE_IGNORED` was removed and restored | The same budget, expected texts and run without the mutation. Patches that follow renamed methods break the same rules |
| `PartialFailureCheck` repeats a refused finalization | Only its set-up, within the same limit |
| Consumers with a rack | Additional actors; the others keep their checks. `ClientRackTest` requires both a follower and a leader |
| `c373a718`: `TransactionRelayTest` silences either hop | Stricter: the former case, and a second |
| `ProducerPacingTest` turns pacing on | The same assertions, and a new one for the default |
| `UndeleteScenarioTest` has five brokers; the shared `TestClient`; `DocumentationLinksTest`; `DevCommandTest` | The same assertions, or stricter ones |

The same model read the product changes of that range for lost, duplicated or skipped records, and found none. The formats of feature versions 1 to 3 are unchanged:
each new field and message between nodes has `@Since(4)` or is part of a structure that only version 4 has, and no fixture changed.
It found one stall in reads from followers: franz-go stays at a follower that refuses it, for up to 30 minutes. Since `f218e043`, leaders redirect only the Java client.

A further model reader confirmed `2f1d6f02` and the adaptations of three reproductions in `5b83b44a`: two restore a trigger that undelete had removed, and the third adds a condition.
