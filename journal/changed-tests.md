# Changed tests

An independent reader (a model) judged these changes from their diffs, up to b1c55695. No WEAKER check accepts a lost or duplicated
record, but the row for `appendsEqualRecordsUnderReusedSequence` leaves one such case untested.

| Test or checker | Verdict | Reason; for WEAKER, what passes now and what restores the check |
|---|---|---|
| `ConflictCheck`, `CommittedLog.computeMaxDeletedTimestampMs` | **WEAKER, restored** as suggested | The bound covers retained batches too. So `INVALID_RECORD` passes for a new batch of a higher epoch that is newer than all deleted ones; a retained predecessor used to forbid it. Use only batches below the log start. That failed seed 553 at 8f4f06bd, and passes seeds 1 to 600 at f8c50dca, possibly because 4d6f7568 lowered the broker's bound |
| `ProducerActor.mayRepeatLostBatch` | **WEAKER, restored** as suggested | Its counter is cluster-wide, so one partition's lost producer state excuses `INVALID_RECORD` in others. Count per partition, or delete it (*) |
| `SimulatedCluster.restoreControllers` (05f03ac2) | **WEAKER in coverage, restored** as suggested | No seed restores all controllers as files, so only scripted tests cover the wait for every broker after that. Choose between both kinds of restore (*) |
| `ProducerSequenceTest.appendsEqualRecordsUnderReusedSequence`, deleted in 931d2f92 | **WEAKER in coverage, restored** as suggested | Its successors wait for the first answer, or model KafkaJS. Dropping a recognized client's equal records while the original is in flight would pass. Restore it with `reconnectAsSoftware("platformatic-kafka")` |
| `ControllerGrowthTest` (ac95e98) | **WEAKER, open** | Writes may resume 15 s after the restart instead of about 5 s. The election keeps its 5 s, which is all that P5 promises. It was not restored: the old limit included the start-up of six JVMs until they register, which depends on the machine's load, and failed at 5.5 s. `FiveControllerRestartTest` requires the 5 s in simulated time |
| `RestoreOperator.isConfirmationOverdue` | **WEAKER, restored** in d82f95db | It recovered stuck controllers after any forced election. Now a broker's disk must also have lost data (*) |
| The rest of `ConflictCheck` and `ProducerActor` | Follows the changelog | Partly stored batches and retries without a digest fail, and a failing producer is replaced. Stricter on uncommitted records, `KAFKA_STORAGE_ERROR` and `DUPLICATE_SEQUENCE_NUMBER` |
| The rest of `CommittedLog` | As strict | A record may appear only as often as it was sent. 411c4f14 exempts only epochs that ended before the deletion was sent |
| `CommittedLogTest`, `ConflictCheckTest`, `ProducerBehavior` | As strict or stricter | The removed cases checked an answer that now always fails a seed |
| `ConsumerActor`, `SeedRun`, `PartialFailureCheck`, `LostBatchOperator`, disk replacement (1138bd9d) | Stricter | Exemptions and operator interventions are removed |
| The repeated `cluster recover`; P5's sample and client timeouts | As strict | Unchanged. The repetition needs a lost recovered log or an absent broker's refusal, and P5 covers one failure in a healthy cluster |
| The rest of `ProducerSequenceTest`; `RetryEvidenceTest`, `DeletedBatchMatchTest`, `CommittedOffsetsTest`, `RequestLimitTest`, `RecoveryScenarioTest` | Follow the changelog | Exact expectations replace exact ones. The divergence after a recovery is stricter |
| `KnownGroupIssuesTest`, `MedianClockTest`, `DelayedAdminRequestTest` | Follow the changelog | Passing tests replace or accompany expected failures |
| `SecurePortsTest` (f88dc60e) | Follows the changelog | The handshake refuses a corrupt highest version, so the test offers a valid one. Its assertions are unchanged |
| `Mutation` | As strict | Two mutations also disable a new guard, and must cause the same violations |
| `WriteFencingTest`, `LargeResponseTest`, `LostFileTest`, `LostLineageTest`, `PartialFailureTest`, `PrunedEpochScenarioTest`, `RestoredBackupTest`, `RetentionHazardsTest`, `DamagedFileTest` | Stricter | Expected failures must now pass |
| `ProducerErrorTest`, `ProduceTest`, `ParserFuzzTest`, `RebuildScenarioTest`, `RollingUpgradeTest`, `SelectedRelease` | Stricter | Offset -1 and a storage error no longer pass; more versions and sizes. The upgrade test is skipped without all three archives, which `.ci/run` builds |
| `ReassignmentThrottleTest` | Stricter on the rate | Each read is checked, with 40 bytes of burst. The total can reach 25 s of the rate instead of 23 s, but only through one last batch |
| `ForcedElectionResumeTest`, fewer forks (60f67e3) | As strict | kcat must still print exactly the new records. Each cluster's workload and limits are unchanged, though it competes less for CPU |
| `AuthorizationTest`, `BillingExampleTest`, `KafkaListenerTest`, `DistributionTest`, `ProducerScaleTest`, `PrunedEpochTest`, `TopFrameTest`, `SaslTest`, `FiveVotersTest`, `EpollSocketIoTest`, `ConsumerHazardsTest`, `DamageTest`, `SharedHostRetentionTest`, `SegmentDropMatchTest`; fixtures; simulated disk and network | As strict or stricter | Added cases and faults, extracted methods, new signatures |
| 30 new `@ExpectedToFail` tests | Fail as intended | Without the annotation, 29 failed on their own assertion or the intended P1 check. `ForeignEpochSeekTest` was only read; its control case throws another exception type |

(*) Seeds 554 to 7,000 passed at 8f4f06bd without `mayRepeatLostBatch`, with file restores only, and with the stricter operator.
Seeds 1 to 552 passed with the exact timestamp bound as well.

## In 0.3.3

| Test | Verdict | Reason |
|---|---|---|
| `CampaignTest`'s 2,000 seeds | **WEAKER, restored** | Fixes changed what each seed does, and seeds 553 and 1763 were then expected to fail. An independent reader judged that less strict. The test is again that of 0.3.2. The causes of [385](bug-restore-marker-delays-activation.md), [553](bug-digest-of-corrected-batch.md) and [1763](bug-intact-member-flagged-as-lost.md) are fixed, with tests of their own. Seed 553 already passed before its fix, because another had changed its schedule |
| `DamageTest`, `PrunedEpochScenarioTest` | **WEAKER, restored** in aec06dbc | Two fixes had dropped their original cases |
| `AdminApiTest`, `LeaderlessPartitionTest`, `DelayedAdminRequestTest` | Follow the changelog | Each asserted a behavior that was the cause of a bug, and now asserts the opposite |
| `ControllerGrowthTest` (6fffe176) | Accepted as isolation | The same limits and workload, with [less contention](test-suite.md#controllergrowthtest). It failed its reader's one run, on five loaded cores |
| `RegistrationTest` | Follows the changelog | Right after a power loss, a registration takes 800 to 1,050 ms instead of under 50, which is [a fix's cost](bug-replacement-registration.md) |
| `RecoveryElectionTest`, `DamageTest`, `EarliestOffsetTest` | As strict, or stricter | Every earlier assertion remains |
| `RecreatedTopicTest` (ad96b668) | As strict on safety | Two cases gained an earlier commit, so they no longer require that a correct member without one is accepted |
| The fault rule of F10 and F11 | As strict for its fault | The corrected copy no longer resets client connections that share a port number |
