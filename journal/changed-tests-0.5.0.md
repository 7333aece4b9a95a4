# Changed tests of 0.5.0

## A test that failed under load

`KafkaListenerTest.largeRequestOfLiveClientIsNotSuspendedWhileBuffersAreFilling` failed once in a full run on a loaded machine, without a change of that code. Its premise is that buffers hold more than a third of 2 MiB.
It sent 512 KiB and counted 200 round trips. But a request's buffer is between one and two times the received bytes, depending on how the reads divide them, so the premise did not always hold.
It now sends 768 KiB, and waits until the listener reports the premise. The assertions are unchanged.

## Upgrades from 0.4.0, and earlier commands

| Test | Change | Reason |
|---|---|---|
| `RollingUpgradeTest.finalizesUnderLoadOnceEveryNodeIsUpgraded` | `broker list` and `cluster verify` of releases before 0.4.0 must now be refused with the release to use; those of 0.4.0, and every release's `topic list`, must succeed | [Intended](bug-earlier-commands-misread-data.md). A broker cannot tell `broker list` from `cluster health`, which would misread |
| `RollingUpgradeTest.rollsBackBeforeFinalization` | The new case of 0.4.0 sets `undelete.retention.ms=0` | Its premise is that deleted records leave the disk |
| `DataCompatibilityTest` | The new archive of 0.4.0 starts with `broker declare-stopped` | Its brokers were killed, and restart at other addresses |

## An independent review

A reader who wrote none of the changes compared the tests of 0.4.0 (28a120c7) with those of commit **b412eae7**, the last one read. The review also covers later edits of tests that were added since 0.4.0.
Nothing was run. New tests were read only where they replace old ones.

| Test | Change | Verdict |
|---|---|---|
| `TransactionalProducer`; `TransactionCoordinatorTest.distrustsConnectionsOlderThanTransactionOrLoad` | EndTxn of protocol 1 is sent in version 2 instead of 1; the test is deleted | **WEAKER.** The same commit exempts an unnamed client's version 1 from the refusal after a failover, so the workload avoids a regression from 0.4.0, and no seed reaches the exemption. `LateRequestScenarioTest` shows it as an expected failure, and the known issues list it |
| `UnknownOutcomeOperator` | New: ends transactions that stay open after a forced election | **WEAKER.** The wait for an operator is intended, but it acts without the leader's report of an unknown outcome: also below restore gaps, and on every transaction once any offsets partition was forced. That hides stalls from the progress check |
| `TransactionalProducer.isRegistrationLost` | Accepts `INVALID_PRODUCER_ID_MAPPING` after a forced election of the offsets log | **WEAKER.** The product removes only earlier registrations of the forced partition; the client accepts the error for later ones and other partitions too |
| `CommitterActor`, `SimulatedClient.reconnectToCoordinator` | After the random faults, opens a new connection to a newly found coordinator | **WEAKER.** The client was changed, not the product, after seed 523 missed the 5 s limit. It models Java and librdkafka, but no test checks that limit for a shared connection |
| `StoreEvidenceTest.recoveryDuringMoveLosesNothing` | Waits 10 ms before the recovery | **WEAKER**, slightly. The assertions are unchanged, but the timing changed after a failure whose cause is known only by reading |
| Mutations `S19_MARKER_IS_NOT_SUPERSEDED`, `S19_CHECKS_TRUST_CACHED_INDEX` | Added since 0.4.0, then deleted | As strict. They were missing at first, and 9eee6ae2 restored both as scenarios |
| Reproduction `restore-discards-only-copy-of-lost-object` | Gives up the record from after the backup with `--ignore-uploads` | Follows an intended change. It accepted any count from 300 at first; since 9eee6ae2 it compares every value |
| `TransactionChecker`, `TransactionAttempt`, `ReadCommittedActor` | A dropped batch is exempt only after the operator's guess, not after every forced election; refused or deleted batches forbid the commit | Stricter |
| `TransactionalProducer`, `SimulatedClient` | Oversized batches, abandoned batches and offset commits, more stalls | Stricter |
| `CommitterActor` | Sends delayed copies; an earlier commit of unknown outcome is no longer a valid read | Stricter |
| `ConsumerActor`, `ReadCommittedActor`, `CommittedLog` | Offsets without records are accepted after a restore gap | Follows an intended change. No record is voided, and the check for missed records then applies. Only a scenario checks that a gap is not needless |
| `ProducerActor`, `TransactionScenario`, `RetryEvidenceTest`, `ProducerSequenceTest` | Modeled clients send their real Produce version or software name | Follows an intended change. The assertions are unchanged, and the refusal of the unnamed client has its own test |
| `CompactionChecker`, `DeletionChecker`, `InterruptedUndeletionCheck`, `SimulatedLoop` | Check the active segment, `retention.bytes=0` and hidden offsets; a contained exception fails the simulation | Stricter |
| `CompactionWorkload`, `DeletionFaults`, `ReplicaDamage`, `FaultInjector`, `SeedRun`, `StorageVariant`, `ControllerLayout`, `CampaignTest` | Further settings, faults and checks; feature versions 4 and 5 | Stricter |
| Mutations `R8_PROOF_FILE_IS_NOT_COMPARED`, `S7_DROP_WITHOUT_DURABLE_POINTER`, `DELAYED_OFFSET_COMMIT_IS_ACCEPTED` | A second patch disables a second protection | As strict. The seeds of the first exclude the fault that detects its second patch alone |
| Other mutations, `MutantCode` | Follow moved calls. `S17_REMOVED_MARKER_IS_ABORTED` has another scenario, and two mutations of restores moved from seeds to scenarios | As strict. No mutation of 0.4.0 is deleted |
| `DelayedDeletionTest`, `CoordinatorFixture` | Deleted; its three tests are in `LateGroupRequestTest` | As strict |
| `DelayedAdminRequestTest`, `ChangeOrderTest`: safety | Several expected failures now pass. Those of a late purge and of kafka-python's late setting passed in between, and are expected failures again | Stricter than in 0.4.0 |
| The same: acceptance | Some destructive changes over an older connection are no longer required to succeed | Follows an intended change; the refusals are asserted |
| `LateChangeCheck` | The abandoning client names itself Java | Follows an intended change: only Java's purges are compared with appends. The other clients' cases are expected failures, and the check is new since 0.4.0 |
| `LastCopyTest`, `LostObjectTest`, mutation `MOVED_LOG_IGNORES_A_FULL_DISK` | Wait for the ISR too; cases move; the mutation is replaced, since its call is gone | As strict |
| `RollingUpgradeTest`: earlier commands | Inspections by commands before 0.4.0 must be refused | Follows an intended change; the message is asserted |
| `ConsumerHazardsTest`, planned move | Uses the production controller, and is no longer expected to fail | Stricter: it requires an error or a disconnect |
| `TransactionForcedElectionTest`, `LostTransactionDecisionTest`, `TransactionCoordinatorTest`, `TransactionPartitionHazardsTest` | Assert the wait and an operator's marker; transaction numbers count identities | Follows an intended change |
| `DeletedBatchRetryTest` | One retriable error precedes `INVALID_RECORD` | Follows an intended change; both are asserted |
| `TransactionRefusalTest`, `LateRequestScenarioTest`, `RestoredHistoryTest`, `UnrecordedLogStartTest` | Later edits of new tests: further cases, changed answers, the restore gap | As strict, or follows an intended change |
| `LostForcedElectionTest`, `RecoveryWithoutCopyTest`, `BucketTest` | Expect the restore gap | Follows an intended change; the gaps are asserted |
| `SharedBucketTest.copyDoesNotAdoptOtherRecordsOfEqualEpoch` | Uploads resume instead of being refused | Follows an intended change; the copy's records must survive the drop |
| `TieredStorageFaultTest`, `TieredStorageTest` | Two expected failures pass, with `--ignore-uploads` or a named client; setups again reach their premise | Follows an intended change |
| `MetadataRollbackTest`, `DamageTest` | Restored brokers reboot | As strict. Their premise is an undetectable rollback, and `ProvenRollback` covers the detectable one |
| `RecoveryScenarioTest`, `CompactionScenarioTest.waitsForDirtyRatio` | A further record, since the last batch is kept | Follows an intended change |
| `RestorableOffsetsTest`, `UndeleteScenarioTest`, `OffsetStorageTest` | A hidden topic's offsets are returned; a repeated offset keeps its epoch | Follows an intended change |
| `UndeleteScenarioTest`, `KafkaListenerTest` | Wait for their premise | As strict. The assertions are unchanged, and 0.4.0 also refused requests during an unstable undeletion |
| `ShardDirectoriesTest`, `ShardedBrokerTest`, `QuarantineRunbookTest`, `AdminApiTest` | The marker of a replaced shard; narrower forced elections | Follows an intended change |
| `DataCompatibilityTest` | Declares the brokers of an archive of feature version 4 stopped | As strict. It is the documented procedure, and earlier archives start as before |
| `RollingUpgradeTest`, `WireFormatTest`, `ParserFuzzTest`, `ArchitectureTest`, `RecreationScenarioTest`, `RestorePlanTest`, `OperatorVersionTest`, and others that only gained cases | Further cases. CI sets the new variable that `RollingUpgradeTest` requires | Stricter |
| Other fixtures, `BlockingConnection`, `bench` | Signatures, helpers, the first correlation ID, the version | As strict |
| Reproductions of transactions, late requests and the proven rollback | A wait below the client's own timeout; the live producer retries; `broker declare-stopped` after the verdict | As strict |
| Reproduction of delayed requests | Accepts a disconnect for a delayed purge, and no records after a failed commit | Follows an intended change; a partial transaction still fails it |
| Other reproductions of restores | Resolve the conflict with the bucket; a log message tolerates the gap | Follows an intended change; their conditions are unchanged |

### After the review

- The deleted mutations and the script's condition were restored. The simulated operator now acts only on a reported unknown outcome, and the producer accepts a lost registration only after a later forced election. The reviewer did not read those last two changes.
- **Still weaker:** no seed sends EndTxn version 1; the simulated committer [reconnects](bug-refused-commit-delays-failover.md), so nothing tests the 5 s limit on a shared connection; and `StoreEvidenceTest` has a delay whose need was established only by reading.

## Slow followers and controller links

| Test | Change | Reason |
|---|---|---|
| `BackpressureTest.slowSyncOfLaggingFollower…` (two tests) | The follower's sync takes 1.3 s instead of 0.8, and the slow leader's 0.8 s instead of 0.3 | A sync below 1 s now [shrinks no ISR](bug-overloaded-slow-disks.md); a new test has the old timing |
| `BackpressureTest.syncOverASecondKeepsTheIsrIfTheLeadersSyncWasAlmostAsSlow` | No longer expected to fail | Fixed |
| `PartialFailureTest.leaderKeepsAFollowerThatAcknowledgesLate` | Expects no shrink, also without congestion towards clients | The same |
| `RestoredControllersTest.controllerOnItsOriginalFilesBecomesActiveSoonAfterAFailedTransfer` | Its set-up delays controller 102 | It needs a copy to win the first election, which depended on random timeouts. It still fails as expected |

## A second independent review

A reader who wrote none of the changes compared the tests of 791eaec7 with those of commit **584c39b5**, the last one read. The review also covers later edits of tests that were added in that range.
The changed tests of sockets and metrics were run, and the numbers below were measured with their fixtures. The other verdicts are by reading; no seed or mutation was run.

| Test | Change | Verdict |
|---|---|---|
| `InputBudgetTest` (3008e497) | Omits io_uring | **WEAKER.** The transport was removed after it failed, and no expected failure shows the open bug. With io_uring, 1 of 6 runs closed live clients, without added load. The deleted `largeRequestOfLiveClientIsNotSuspendedWhileBuffersAreFilling` covered that transport |
| `MemoryBudgetTest.admitsNoMoreIncompleteRequestsThanTheTransportHolds`; `KafkaListenerTest.largeRequestOfLiveClient…` | Deleted for `InputBudgetTest.answersAllRequestsThatArriveConcurrently` | **WEAKER.** The first kept requests incomplete for 10 s; the replacement does so for 100 round trips. Since 3008e497 its transfer timeout of 600 s also makes the silence timeout 20 s instead of 1 s. With the default, a pause of 3 s closed 2 of its 60 producers, and 5 s closed 12; with 600 s, none |
| `OfflinePartitionOperator` | Also forces an election while a forced one is pending and two logs are lost | **WEAKER.** The operator and the runbook were changed after seed 1100001092 stalled. The case is plausible, and the guard against lost records remains. But it also acts if an ISR member has an intact log, where R8 must elect by itself. No scenario pins the case. Since corrected: every ISR member must have lost its log |
| `UtilizationTargetTest` | 200 samples instead of 100, in all rows | **WEAKER.** The earlier rows still converge within 95; only the new row needs 160 |
| `PartialFailureTest.leaderKeepsAFollowerThatAcknowledgesLate` | No longer sets network congestion, and never expects a shrink | The new expectation is intended. **WEAKER** coverage: congestion still affects a leader's handover through `SyncTimeout.isLeaderOverloaded`, and no replication test sets it |
| `TopicMetadataCacheTest` | Over 512 partitions instead of 128, for blocks of 256 instead of 32 | Slightly **WEAKER**: it requires three blocks instead of five |
| `BackpressureTest.slowSyncOfLaggingFollower…` | Syncs of 1.3 s instead of 0.8 | Follows an intended timeout of 1 s instead of 0.5, which Z6 allows. Both sides of it are tested, and the tests of stopped followers keep their limits |
| `LoadSheddingTest`, `SlowDiskTest` (new, then edited) | Receivers may gain 20% instead of 15%, and the other brokers wait 20 ms instead of 100; 2 limited batches instead of 6 | Follow policy changes in the same commits, which add cases for the new policies |
| `CongestionDetectorTest` | Four rows replace "3,000/s, 100 ms: no delay" | As strict: the threshold changed on purpose, and both sides are tested |
| `KafkaListenerTest.closesTheLargestHolderWhenBuffersAreFull` | Transfer timeout of 30 s instead of 600 | As strict: it exceeds the test's wait of 20 s |
| `RestoredControllersTest` (11348f70) | The set-up delays one controller | As strict: the delay ends before the measured part, and a failed set-up is no expected failure |
| `MetadataResponseTest` | 800 partitions; skips the topic count | As strict: the same number of blocks, and the broker list must be shared too |
| `OpenCoordinatorLoadTest`, `OpenTransactionStallsTest`, `OpenBucketStallsTest`, `BackpressureTest.syncOverASecond…` | Moved, or no longer expected to fail | Stricter, with the same assertions |
| `PartialFailureCheck`, `Mutation` | A check and a mutation for congested controllers; one mutation follows a moved call | Stricter |
| `DeferredIsrShrinkTest` | Added and deleted | Withdrawn with its feature |
| `topic-deletions.patch` | The client that creates the groups reconnects | Only the set-up; the limit of 5 s is unchanged |
| Other tests, fixtures, simulated clients and scripts | Additions, and defaults that keep the behavior | As strict |

### New tests

- Each asserts something.
- `InputBudgetTest` and `KafkaListenerTest.replacesIdleConnectionAtTheLimit` use real time and threads. Without io_uring, 252 runs of them and of `closesTheLargestHolder…` passed beside eight busy threads on two cores.
  `awaitReads` still assumes that 100 round trips fill a third of the limit; that kind of premise has failed under load before. It should wait for the condition.
- `MonitoringServerTest.allocatesASmallMultipleOfItsOutput` also passes without the JIT compiler.
- Four expected failures lack `runSetUp`, so a failed assertion of their set-up would pass for the bug: `restoreBeginsAboveGapsOfAbandonedHistory`, `uploadedCommitIsKeptAfterFirstRecordWasDeleted`, `failedDeletionAllowsTheCommit` and `commitOfKafkaGoSucceedsOnPooledConnection…`. They have it now.
- `GroupListingTest.largeListingIsSerializedOffTheStateThread` only detects a worker named `listing`, and would not notice another fix.

**Afterwards,** and without a further review: `InputBudgetTest` went with its feature, and the two deleted tests are back. `OfflinePartitionOperator` acts only if every ISR member has lost its log, `UtilizationTargetTest`
has 100 samples in its earlier rows, `TopicMetadataCacheTest` spans five blocks, and the four expected failures use `runSetUp`. No replication test sets network congestion yet.

## A third independent review

A reader who wrote none of the changes compared the tests of d382861f with those of commit **9d73cf79**, the last one read. The verdicts are by reading, unless they name a run.

| Test | Change | Verdict |
|---|---|---|
| Promise check: `restore_old_disk` | Accepts the logged error of a restored disk | **WEAKER**: it did so for every node, which hid a false report of a healthy one. Now only for the restored node |
| `OffsetFetchForwardingTest.brokerWithoutPathToCoordinator…` | Passes with a limit of 2.2 s, where it was expected to fail with 1 s | **WEAKER.** The limit of 1 s prescribed the fix that was undone, but it was the only test of a client that abandons its request after the recommended 1.2 s. A new test requires two disconnects of that client within 3 s. The second fix was then undone too: the limit is 1 s again, and both tests are expected to fail |
| `TieredStorageFaultTest.followersKeepRecords…` | Loses the last of several objects instead of the first, and asserts more | **WEAKER** coverage: the case that had failed was gone. Both cases now run, and pass |
| Promise check: the limit of 5 s | Applies in every scenario, with exemptions | Stricter. Those for several brokers, deleted topics and default settings at a cut-off broker match the manual. **That of KafkaJS's consumers is wider**: the manual exempts only a failed coordinator. They are now limited until the first fault, but not in a fault of another node. `flood-java` is exempt also when a broker is killed; the other clients of its scenario are not |
| Promise check: `undelete` | A hidden topic has its offset | Follows an intended change; the exact value is asserted |
| `TransactionAttempt` | Accepts a retry after a later batch, if a forced election removed the lower offset and not the higher one | The old check was wrong, since the log has one copy. As strict as can be right: such a transaction must abort, and `TransactionCheckerTest` shows that every other combination fails |
| `RestoreCheck.checkBothTiers` | Starts after a gap that contains the local start | The old start was wrong: ListOffsets skips that gap too. A gap that hid a record would fail `checkRequiredRecords`, which fetches each by its offset |
| Mutations `R17_UNDELETION_COUNTS_AS_RECREATION`, `S17_REMOVED_MARKER_IS_ABORTED` | A second patch | As strict: it disables only the new branch, so each mutant equals its earlier one. Both were run and detected. Without the call of R17's first patch alone, two tests of `HiddenTopicOffsetsTest` fail |
| `RestoredHistoryTest.restoreBeginsAboveGapsOfAbandonedHistory` | Deleted, while it still failed | The old test was wrong: it asked for a gap that would let the position pass, which skips records of a newer backup. Tests assert the refusal above and below the gap's end, and the residual risks list it |
| `RestoredHistoryTest.consumerSkipsNoRecordOfNewerBackup` | Merges two tests | Stricter: a third history, and a Fetch without an epoch |
| `ProvenRollback` | Repeats a forced election until that partition starts an epoch, instead of twice | As strict. It acts only on partitions that the rollback left offline, no longer on those that lose a leader later, and an election that never succeeds still fails the progress check |
| `UndetectedRollbacks` | Usually only the brokers lose power | A further fault. A power loss of all nodes without restored controllers is a quarter as frequent |
| `HostResolverTest.repeatedAttemptsUseEachAddressOfAName` | Replaced in `TcpPeerNetworkTest` | Stricter: one attempt must pass a refusing and a silent address |
| `GroupListingTest` | Bounds each task's allocation, instead of detecting a worker | Stricter, with eight times the groups |
| `DeletedBatchMatchTest`, `TransactionRefusalTest`, `LateRequestScenarioTest`, `HiddenTopicOffsetsTest` | An expected failure passes | As strict: each keeps the unfixed part as an expected failure. `hideTopic` writes the field that the controller writes |
| `SecureClusterTest`, `SaslTest`, `SharedBucketTest`, `OffsetCommitStallsTest`, `ClientProfileTest` | A password change ends connections; a pointer has bounds that the bucket lacks; a start counts as a return | Follow intended changes, which are asserted |
| `PartialFailureTest`, `PostponedReviewTest`, `UserQuotaTest`, `S3CredentialsTest`, the other former `Open*Test` classes, `SimulatedDisk` | No longer expected to fail; further assertions and faults | Stricter |
| Scripts `billing-charges-twice-after-undelete-as`, `migration-check-passes-with-uncopied-records`, `transaction-commit-commits-aborted-transaction` | The operator follows the new refusal or step | As strict: their conditions are unchanged. The second also passes if the check never succeeds, which `MirrorMakerTest` excludes |
| `ForcedElectionScenarioTest.streamsCheckpoint…` (new, then edited) | The global consumer has a generated client ID | Follows a narrower fix. One with its own `client.id` is not told, which `checkpointOfUnknownApplication…` shows as an expected failure |
| `ReplacedRecordsTest` (new, then edited) | Its partition was restored | Follows a narrower fix; the other case has its own test |
| `DistributionTest.serverRefusesTheJvmOptionsOfAnotherRole` | Hides the role with an escape, instead of a continued line | As strict: the launcher now reads continued lines, and the assertion is unchanged |
| `SessionClockTest` (new, then edited) | A timeout waits for earlier holds and 2 s more, instead of every pause | Follows an intended change; both bounds are asserted |
| Other tests, fixtures, patches and models | Additions, signatures and extracted set-ups | As strict |

### The changes that had no second reader

| Change | Verdict |
|---|---|
| `UnknownOutcomeOperator`, `RegistrationLosses` | Corrected. The operator needs the leader's report, and a forced election of that producer's offsets partition or a gap after the transaction's start. A producer accepts a lost registration only after a later forced election of its own offsets partition |
| `OfflinePartitionOperator` | Corrected: a pending forced election also needs every ISR member to have lost its log |
| `UtilizationTargetTest`, `TopicMetadataCacheTest`, `MemoryBudgetTest`, `KafkaListenerTest`, `runSetUp` in four tests | Restored as described |
| `CongestedLinkTest`, `positionAfterGapsOfAbandonedHistory…` | Further cases; the divergence at offset 0 follows an intended change |

The three items under "Still weaker" are unchanged.

### Tests with real threads, sockets or processes

Each was read for timing dependence, and run on four cores that the other runs saturated. None failed.

| Tests | Runs |
|---|---|
| `KafkaListenerTest.principalLeaves…` and `endsConnectionWithReset…`, `FrozenConnectionsTest.omitsFin…`, the two new ones of `TcpPeerNetworkTest` | 100, with each transport |
| `BucketProbeTest`, `S3CredentialsTest`, `HostResolverTest`, the new ones of `S3ObjectStoreTest` and `TlsFilesTest` | 10 |
| The new or changed ones of `DeploymentTest`, `DistributionTest`, `SecureClusterTest`, `SecurePortsTest`, `TransactionTest`, `UndeleteCommandTest`, `BillingExampleTest` and `MirrorMakerTest` | 10; `MirrorMakerTest` only twice after the last change of its check |

- One of its author's ten runs of a new test of connections or certificates printed no result. No log of it remains, it did not repeat, and **its cause is unknown**.
- Two premises still use real time: `SecurePortsTest` needs four handshakes within a certificate's 8 s, and `TransactionTest.consumeCommand…` needs its command to connect within 5 s.
- The three tests that bound an allocation also pass without the optimizing compiler.

`SessionClockTest` asserted that a held request pauses all timeouts without a bound, which was the bug. A reader who did not write its replacement found that one as strict: it asserts exact times for one hold and for overlapping ones.

## The checks that were still weaker

| Check | Change | Result |
|---|---|---|
| `StoreEvidenceTest.recoveryDuringMoveLosesNothing` | The delay is removed, so the test is that of 0.4.0 | It passes, also with 55 delays from 0 to 108 ms in place of its seven |
| EndTxn version 1 | Seeds from 81,000,000 send it as KafkaJS does: once, at times delayed, and followed by a new epoch after a failure. Other seeds keep their schedules, and `CampaignTest` runs 16 of these | 200 seeds pass. An unnamed client that repeats it, as in the seeds of 0.4.0, stays an expected failure of `LateRequestScenarioTest` |
| The limit of 5 s on a shared connection | `SharedConnectionFailoverTest`; the committers of the seeds still reconnect | It holds after a kill. After a freeze it [does not](bug-refused-commit-delays-failover.md) |
| Promise check: KafkaJS's consumers | The history names each fault of a group's coordinator, and the exemption lasts only until the consumer has read the records of that time | `single-faults` passes. `test_checker.py` has four cases for it |

## A fourth independent review

A reader who wrote none of the changes compared the tests of bc3f611d with those of commit **137d7c7e**, the last one read. The verdicts are by reading, unless they name a run.

| Test | Change | Verdict |
|---|---|---|
| `ReadCommittedActor` | Restarts at offset 0 if its own random seek is refused far from every record | The old client was wrong, since that refusal is documented. But the replacement was **WEAKER**: it also accepted a refusal in a partition without a restore gap. The position must now be below the end of such a gap. With that, seed 930001600 takes the branch and passes on 04825288; its schedule has since changed |
| `OfflinePartitionOperator` | Also forces an election if the highest log is a partial copy and every valid member has lost its log | Follows an [intended wait](bug-half-copied-prefix-becomes-source.md), which two scenarios assert. Slightly **WEAKER**: it could also act beside a whole copy at the same position, which must lead by itself. Every log at that position must now be partial. On d5778c06, the 400 seeds of CI that can be compacted pass, and none reaches this case |
| `CompactionChecker` | Compares replicas only if no commit came between their reads | The old check was wrong. As strict: the comparison is unchanged, the reads are repeated, and a timeout fails the seed |
| `ReplacedRecordsTest` | A file's name selects the replaced records, instead of a restore gap and the topic's uploads | Follows an intended change, and both names are tested with and without a gap. **WEAKER** coverage: the test supplied the name, and none checked which files a broker names so. `RestoredHistoryTest.operatorChooses…` and `TieredStorageFaultTest.followerQuarantinesUnchecked…` now do |
| `TlsFilesTest.authorityOfClientExpires…` | The renewal keeps the key | The old test asserted the bug: another key renewed an authority. As strict, and a new test requires the opposite for that case |
| Promise check: KafkaJS's consumers | Exempt only from their coordinator's failure until they have caught up | Stricter: every exempt delay was exempt before. The four new cases of `test_checker.py` were run; no scenario was |
| `TransactionalProducer`, `CoordinatorClient`, `CommitterActor` | EndTxn version 1 in a range of seeds; shared connections in one test | Further cases, with the same checks. Seeds 81,000,000 to 81,999,999 no longer send version 2; all others do |
| `StoreEvidenceTest` | No delay before the recovery | Restored |
| Mutation `S19_RESTORE_REUSES_OFFSETS` | Overrides `isRecoveryPending` | The same mutant: both overrides make the same condition return early |
| `RestoredTailTest`, `LostLogRecoveryTest`, `NewReplicaRecoveryTest`, `RestoredHistoryTest` | Set-ups assert more; one expected failure passes; further cases | Stricter |
| `UploadedTransactionTest` (new, then edited) | Its topic hides no deleted records | As strict: the earlier case deletes none |
| Script `deleted-key-returns-after-forced-leader-restarts` | Two further options | As strict: the other runs are unchanged |
| Other tests and fixtures | Additions, signatures and extracted set-ups | As strict |

Each new expected failure was run. It fails in its last assertion, with the value that its bug predicts.
`KnownClientIssuesTest.librdkafkaSurvives…` would accept any exception of the producer, and needs its defect to show within 50 s; all its runs ended with the fatal error.

Each new test with real threads, sockets or processes was read for timing dependence, and run on two busy cores. None failed unexpectedly.

| Tests | Runs |
|---|---|
| The three new passing ones of `KafkaListenerTest`, with each transport; the new or changed ones of `FrozenConnectionsTest` and `TlsFilesTest` | 20 |
| `KafkaListenerTest.twoPrincipals…`, with each transport; `KnownClientIssuesTest.librdkafkaSurvives…` | 10 |
