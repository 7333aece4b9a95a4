package io.epochlog.simulator.mutation;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.SeedProfile;
import io.epochlog.simulator.SeedRun;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.testkit.mutation.Patch;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.stream.IntStream;

/** One broken rule each. */
@SuppressWarnings("ImmutableEnumChecker")
enum Mutation {
    /** Damaged messages break much else too, so only a deletion counts. */
    R1_DAMAGED_LOG_START_IS_APPLIED(
            "deleted the records below",
            Patch.replaceCall(
                    "replication.follower.Follower#getLogStartLimit -> getLogStartLimit",
                    (code, _) -> code.pop2().loadConstant(Long.MAX_VALUE)),
            Patch.overrideResult("runtime.network.MessageFraming#readMessage -> isIntact", true)),
    R2_RESTARTED_BROKER_STAYS_MEMBER(Patch.redirectCall(
            "controller.election.LeaderElections#reconcilePartition -> listCleanCandidates",
            "listCandidatesByBrokerId")),
    R3_POSITION_OMITS_EMPTY_EPOCHS(Patch.redirectCall(
            "replication.replica.RecoveryCandidate#reportPosition -> getEndPosition", "getLastRecordPosition")),
    R3_COMMIT_WITHOUT_EPOCH_START(Patch.redirectCall(
            "replication.leader.InSyncSet#computeCommitOffset -> getOffsetInEpoch", "getOffsetInAnyEpoch")),
    R5_COMMIT_SKIPS_STALLED_MEMBER(
            Patch.renameCall("replication.leader.InSyncSet#computeCommitOffset -> isRequired", "isHealthyMember")),
    R5_FOLLOWER_REPORTS_UNSYNCED_END(Patch.replaceCall(
            "replication.follower.FollowerSession$Link#acknowledgeWhenDurable -> awaitDurable",
            (code, _) -> code.swap()
                    .pop()
                    .invokeinterface(ClassDesc.of("java.lang.Runnable"), "run", ConstantDescs.MTD_void))),
    /** The leader refuses the diverging fetch that follows, so the effect is a follower that never catches up. */
    R6_SINGLE_LOOKUP_ROUND(Patch.replaceCall(
            "replication.follower.TruncationSearch#applyAnswers -> applyRound",
            (code, call) -> code.with(call)
                    .aload(0)
                    .iconst_1()
                    .putfield(call.owner().asSymbol(), "complete", ConstantDescs.CD_boolean))),
    R6_TRUNCATION_TO_HIGH_WATERMARK(Patch.replaceCall(
            "replication.follower.Follower#handleAnswer -> getResult", (code, call) -> {
                code.with(call)
                        .aload(0)
                        .getfield(
                                ClassDesc.of("io.epochlog.replication.follower.Follower"),
                                "log",
                                ClassDesc.of(PartitionLog.class.getName()));
                Patch.invokeMutantCode(code, "limitToHighWatermark");
            })),
    R8_FIRST_REPORT_WINS(
            Patch.overrideResult("controller.election.RecoveryElections#handleReport -> isDecidable", true)),
    R8_LONGEST_LOG_WINS(
            Patch.redirectCall("controller.election.RecoveryElections#selectHighest -> max", "selectLongest")),
    R8_UNPROVEN_MEMBER_DECIDES(Patch.overrideResult("controller.election.Credibility#isProven -> isProvenSince", true)),
    R8_PROOF_FILE_IS_NOT_COMPARED(
            Patch.overrideResult("storage.wal.WalProof#<init> -> equals", true),
            Patch.overrideResult("storage.wal.RollbackEvidence#<init> -> isAheadOf", false)),
    R8_STORE_BEHIND_ITS_PROOF_STAYS_CREDIBLE(
            Patch.overrideResult("storage.wal.RollbackEvidence#<init> -> isAheadOf", false)),
    R8_PROVEN_RESTART_HIDES_AN_UNPROVEN_ONE(Patch.replaceCall(
            "controller.election.Credibility#findFirstProvenIncarnation -> firstProvenIncarnation",
            (code, _) -> code.pop().lconst_1())),
    /** Each of the two rules alone keeps an emptied disk from deciding an election. */
    R8_LOST_DISK_STAYS_CREDIBLE(
            "logEndOffset=0 lacks",
            Patch.overrideResult("controller.election.Credibility#isCredible -> hasLossAfter", false),
            Patch.overrideResult("controller.election.Credibility#isProven -> isProvenSince", true)),
    /** The WAL position and the proof of an intact store hide that another store of the broker was restored. */
    R8_FIRST_STORE_IS_EVIDENCE_FOR_ALL(Patch.replaceCall(
            "controller.election.Credibility#findStore -> getShardIndex",
            (code, _) -> code.pop2().iconst_0())),
    R11_EXPIRY_WITHOUT_CONFIRMATION(
            "deleted the records below",
            Patch.overrideResult("controller.admin.RecordDeletions#hasCurrentLimits -> hasLimitsOf", true)),
    R11_RETENTION_TIME_FOLLOWS_WALL_CLOCK(
            "deleted the records below",
            Patch.renameCall("controller.RetentionTimeSource#getTimeMs -> getMonotonicMs", "getWallClockMs"),
            Patch.renameCall("controller.RetentionTimeSource#startClock -> getMonotonicMs", "getWallClockMs")),
    R11_STAMPS_ARE_NOT_EXTRAPOLATED(
            "deleted the records below",
            Patch.replaceCall(
                    "replication.clock.RetentionClock#getUpperBoundMs -> getUpperBoundMs",
                    (code, call) -> code.invokevirtual(
                                    call.owner().asSymbol(),
                                    "findLatestTimeMs",
                                    MethodTypeDesc.of(ClassDesc.of("java.util.OptionalLong")))
                            .invokevirtual(
                                    ClassDesc.of("java.util.OptionalLong"),
                                    "orElseThrow",
                                    MethodTypeDesc.of(ConstantDescs.CD_long)))),
    R11_AGE_BY_OWN_CLOCK(
            "deleted the records below",
            Patch.overrideResult("replication.clock.RetentionClock#areStampsTrusted -> usesRetentionTime", true),
            Patch.replaceCall("replication.clock.MedianClock#updateMedian -> forEach", (code, _) -> code.pop2())),
    R11_SIZE_LIMIT_OF_ZERO_KEEPS_NOTHING(Patch.replaceCall(
            "replication.leader.RetentionTask#computeRetainedBytes -> clamp",
            (code, _) -> code.pop2().pop2())),
    R12_MOVED_LOG_IS_DELETED_AT_ONCE(
            Patch.overrideResult("replication.ReplicaSet#deleteLogIfUnused -> requestDeletion", true)),
    R12_SUCCESSOR_STARTS_AT_REPORTED_HIGH_WATERMARK(
            "reuses an offset",
            Patch.renameCall("replication.ReplicaSet#reportDeletedEnd -> getLogEndOffset", "getHighWatermark")),
    R17_TOPIC_RETURNS_AFTER_SUCCESSOR(
            "reuses an offset",
            Patch.overrideResult("controller.admin.TopicDeletions#undeleteTopic -> hasHadSuccessor", false)),
    R17_RENAMED_TOPIC_KEEPS_ITS_ID(
            "was acknowledged",
            Patch.replaceCall("controller.admin.TopicDeletions#undeleteTopic -> withAlias", (code, _) -> code.pop())),
    R17_HIDDEN_TOPIC_IS_PURGED_EARLY(
            "purged early",
            Patch.replaceCall(
                    "controller.admin.HiddenDataRelease#reviewTopic -> getUndeleteRetentionMs",
                    (code, _) -> code.pop().lconst_0())),
    R17_LEADER_SERVES_HIDDEN_RECORDS(
            "below deletedOffset",
            Patch.replaceCall(
                    "replication.leader.Leader#handleMetadata -> hideDeletedRecords", (code, _) -> code.pop2())),
    R17_UNDELETION_OF_RECORDS_KEEPS_THE_EPOCH(
            "reported earliestOffset",
            Patch.replaceCall("controller.admin.RecordDeletions#undeleteBelow -> endEpoch", (_, _) -> {})),
    R17_UNDELETION_RETURNS_WHILE_UNSTABLE(
            ": UNDELETE_", Patch.overrideResult("controller.recovery.BarrierTracker#scheduleReply -> isStable", true)),
    R17_UNDELETION_IS_SERVED_WHILE_UNSTABLE(
            "was undone", Patch.overrideResult("kafka.common.LeaderResolver#isVisible -> isUndeletionUnstable", false)),
    R17_UNDELETION_MOVES_OFFSETS_WHILE_UNSTABLE(
            "in an undeleted topic",
            Patch.overrideResult("groups.common.TopicCatalog#<init> -> isUndeletionUnstable", false),
            Patch.overrideResult("groups.partition.RestorableOffsets#isUndeleted -> isUndeletionUnstable", false)),
    R17_UNDELETION_LACKS_OFFSETS_AFTER_UNSTABLE_PURGE(
            "in an undeleted topic",
            Patch.overrideResult("groups.common.TopicCatalog#isPurgeStable -> isStable", true)),
    R17_UNDELETION_FOLLOWS_ANSWER_WITHOUT_OFFSETS(
            "in a hidden topic",
            Patch.overrideResult("groups.partition.AbsentTopicOffsets#findOffsets -> hasMarker", false)),
    R17_UNDELETION_COUNTS_AS_RECREATION(
            "without a commit",
            Patch.overrideResult("groups.partition.SuccessorOffsets#handleUndeletion -> hasMarker", false),
            Patch.overrideResult(
                    "groups.partition.SuccessorOffsets#isUndeletedWithoutPredecessor -> mayHaveUnrecordedDeletions",
                    true)),
    R17_UNDELETION_IS_MISSED_BY_OFFSET_FETCH(
            "in an undeleted topic",
            Patch.overrideResult("groups.OffsetFetchApi#mayOmitOffsets -> hasHiddenOffsets", false)),
    R16_RESTORED_CONTROLLERS_ACT(
            Patch.overrideResult("controller.protocol.MetadataReport#refusesImage -> equals", false),
            Patch.replaceCall(
                    "controller.BrokerSession#checkCompatibility -> getIndex",
                    (code, _) -> code.pop().loadConstant(Long.MAX_VALUE))),
    R16_ROLLBACK_IS_NOT_MARKED(
            Patch.overrideResult("raft.RollbackDetector#markOutbound -> isSupportProven", true),
            Patch.overrideResult("raft.RollbackDetector#createOpeningOperation -> isSupportProven", true)),
    R16_ISR_SURVIVES_A_ROLLBACK(Patch.replaceCall(
            "controller.election.RollbackGuard#invalidateIfUnconfirmed -> invalidateIsr",
            (code, _) -> code.pop2().pop())),
    R16_REPLY_BEFORE_BROKERS_PERSIST(
            Patch.overrideResult("controller.recovery.BarrierTracker#executeRequest -> needsBarrier", false)),
    R16_PRODUCER_IDS_WITHOUT_GENERATION(Patch.replaceCall(
            "controller.recovery.RecoverySnapshot#encodeSnapshot -> firstProducerId",
            (code, _) -> code.pop().lconst_0())),
    R14_DAMAGE_CUTS_LOG(
            Patch.overrideResult("storage.checkpoint.StoreJournal#reportDamage -> isRangeRepairEnabled", false),
            Patch.overrideResult("storage.partition.LogRewriter#discardDamagedSuffix -> isRangeRepairEnabled", false)),
    DELETED_FILES_ARE_NOT_RESTORED(
            Patch.replaceCall("broker.BrokerShard#startMonitors -> startFileMonitors", (code, _) -> code.pop())),
    UNREADABLE_RAFT_LOG_STOPS_THE_START(
            Patch.overrideResult("runtime.disk.RecordFile#readRecords -> isMediaError", false)),
    ACKNOWLEDGEMENT_WITHOUT_FSYNC(
            Patch.replaceCall("storage.wal.WalFileSet#writeDurably -> syncFile", (code, _) -> code.pop2())),
    DEDUPLICATION_BY_SEQUENCE_ALONE(
            Patch.overrideResult("storage.producer.RecordComparison#compareRecords -> compareContent", true)),
    RENUMBERED_BATCH_APPENDED_UNREAD(
            Patch.overrideResult("replication.leader.SequencePolicy#decideBatch -> startsHigherEpoch", false)),
    SEQUENCE_GAP_NEVER_SKIPPED(
            Patch.overrideResult("replication.leader.SequencePolicy#decideBatch -> isRepeated", false)),
    DEDUPLICATION_IGNORES_UNCOMMITTED_BATCHES(Patch.redirectCall(
            "replication.leader.AppendQueue#checkSequence -> checkSequence", "checkCommittedSequence")),
    FORCED_ELECTION_REUSES_OFFSETS(
            "reuses offset",
            Patch.redirectCall("controller.election.PartitionTransitions#beginEpoch -> addGap", "addNoGap")),
    FORCED_LEADER_KEEPS_DIVERGED_TAIL(
            "reuses offset", Patch.overrideResult("replication.ReplicaSet#beginRole -> isRequiredToLead", false)),
    DIVERGED_POSITION_IS_NOT_WITHHELD(
            "AFTER_EPOCH_INCREASE",
            Patch.overrideResult("kafka.fetch.FetchCursor#withholdIfDiverged -> isDiverged", false)),
    UNREACHABLE_ISR_COUNTS_AS_FENCED(
            "when a forced election succeeded",
            Patch.overrideResult("controller.admin.WriteFencing#requireLiveMembers -> noneMatch", false)),
    R9_UNASSIGNED_REPLICA_IS_NOT_QUARANTINED(
            "no disk has", Patch.overrideResult("replication.ReplicaSet#assignRole -> isRequiredToDelete", false)),
    /** With the truncation to the lineage, a second forced election cannot restore the deleted records. */
    FORCED_ELECTION_FORGETS_DELETION(
            "below deletedOffset",
            Patch.overrideResult("replication.ReplicaSet#beginRole -> isRequiredToLead", false),
            Patch.replaceCall(
                    "controller.election.PartitionTransitions#startEpoch -> getMinRecordOffset",
                    (code, _) -> code.pop().lconst_0())),
    CONTROLLER_WITHOUT_BROKERS_STAYS_ACTIVE(
            "P5", Patch.overrideResult("controller.quorum.ReachabilityCheck#runTick -> isMissingBrokers", false)),
    CONGESTED_LINK_FAILS_BROKERS(
            "a congested link failed",
            Patch.replaceCall(
                    "controller.health.FailureDetector#findChange -> getCongestionGraceMs",
                    (code, _) -> code.pop().lconst_0())),
    ADDED_REPLICA_PREVENTS_HANDOVER(
            "hands over",
            Patch.replaceCall(
                    "replication.leader.InSyncSet#isCutOff -> size",
                    (code, _) -> code.pop().iconst_0()),
            Patch.replaceCall("replication.leader.InSyncSet#isCutOff -> or", (code, _) -> code.pop())),
    ARRIVING_BYTES_ARE_NO_PROGRESS(
            "a large batch commits",
            Patch.overrideResult("replication.leader.Subscription#sendCachedRun -> isLarge", false),
            Patch.overrideResult("replication.leader.Subscription#sendBatches -> isLarge", false),
            Patch.replaceCall(
                    "replication.follower.FollowerSession$Link#handlePartialMessage -> getActiveMs",
                    (code, _) -> code.pop().lconst_0())),
    SUPERSEDED_PROCESS_REPLACES_SESSION(
            "joins every ISR",
            Patch.overrideResult("replication.leader.LeaderSession$Handshake#openSession -> isSuperseded", false)),
    SLOW_BROKER_IS_NOT_MARKED(
            "leaves every ISR",
            Patch.overrideResult("controller.health.SlowBrokerPolicy#runRound -> justifiesMark", false)),
    SLOW_BROKER_NEVER_REJOINS(
            "P5", Patch.overrideResult("replication.leader.InSyncSet#reviewMembers -> hasEnoughFastMembers", true)),
    CACHED_ABORTS_ARE_OMITTED(
            "transaction",
            Patch.replaceCall(
                    "kafka.fetch.FetchCursor#selectCachedRecords -> listCachedAborts",
                    (code, _) -> code.pop()
                            .pop2()
                            .pop()
                            .invokestatic(
                                    ConstantDescs.CD_List, "of", MethodTypeDesc.of(ConstantDescs.CD_List), true))),
    STORED_ABORTS_ARE_OMITTED(
            "transaction", Patch.overrideResult("storage.partition.AbortSearch#applyOutcome -> aborted", false)),
    FETCH_PASSES_STABLE_OFFSET(
            "transaction",
            Patch.renameCall("kafka.fetch.FetchCursor#getEndOffset -> getStableOffset", "getHighWatermark")),
    LATE_CHANGE_DELETES_NEWER_RECORDS(
            "late DeleteRecords",
            Patch.overrideResult("kafka.admin.DeletionBounds#selectShardOffsets -> hasNewerRecords", false)),
    LATE_CHANGE_UNDOES_UNDELETION(
            "late DeleteRecords",
            Patch.replaceCall(
                    "controller.admin.ChangeOrder#checkNotUndeleted -> checkUnchanged", (code, _) -> code.pop2())),
    LATE_CHANGE_ALTERS_NEWER_TOPIC(
            "late setting",
            Patch.overrideResult("controller.admin.ChangeOrder#addTopicSettings -> isDestructive", false)),
    LATE_CHANGE_ENTERS_STALLED_LOG(
            "after its timeout",
            Patch.replaceCall("controller.ActiveController#executeRequest -> requireCommit", (code, _) -> code.pop())),
    LATE_COMMIT_IS_ACCEPTED(
            "was acknowledged",
            Patch.overrideResult("groups.partition.CoordinatorOrder#checkOffsets -> mayBeLate", false)),
    LATE_BATCH_IS_ACCEPTED(
            "transaction",
            Patch.overrideResult("replication.transaction.ParticipantOrder#admitBatch -> mayBeLate", false)),
    DELAYED_END_IS_ACCEPTED(
            "transaction",
            Patch.overrideResult("groups.partition.CoordinatorOrder#checkAndRecordEnd -> mayBeLate", false)),
    DELAYED_OFFSET_COMMIT_IS_ACCEPTED(
            "stable offset",
            Patch.overrideResult("groups.partition.CoordinatorOrder#checkPendingCommits -> mayBeLate", false),
            Patch.overrideResult("groups.partition.CoordinatorOrder#checkPendingCommits -> mayPrecedeChange", false)),
    PENDING_OFFSET_COUNTS_AS_STABLE(
            "stable offset", Patch.overrideResult("groups.transaction.PendingOffsets#isPending -> anyMatch", false)),
    ABORTED_OFFSET_TAKES_EFFECT(
            "stable offset",
            Patch.replaceCall(
                    "groups.partition.CoordinatorPartitionTransactions#endPendingOffsets -> endTransaction",
                    (code, call) -> code.pop().iconst_1().with(call))),
    OLD_INSTANCE_IS_NOT_FENCED(
            "was fenced",
            Patch.overrideResult("groups.transaction.TransactionCoordinator#getCheckedRegistration -> equals", true)),
    ABORTED_BATCH_STANDS_FOR_ITS_REPETITION(
            "belongs to attemptId",
            Patch.overrideResult("replication.leader.SequencePolicy#decideBatch -> isOutsideTransaction", false)),
    REFUSED_BATCH_ALLOWS_COMMIT(
            "one of its batches was refused",
            Patch.replaceCall(
                    "groups.transaction.TransactionCoordinator#markRollbackOnly -> withRollbackOnly", (_, _) -> {})),
    GAP_OUTLASTS_ITS_TRANSACTION(
            "INVALID_RECORD",
            Patch.overrideResult(
                    "replication.leader.SequencePolicy#isGapInsideTransaction -> hasEpochPerTransaction", true)),
    FORCED_ELECTION_GUESSES_OUTCOME(
            "a consumer dropped",
            Patch.replaceCall(
                    "replication.transaction.Participant#handleUnknownOutcome -> confirmLeadership",
                    (code, _) -> code.pop2()
                            .aload(0)
                            .aload(1)
                            .iconst_0()
                            .aload(2)
                            .invokevirtual(
                                    ClassDesc.of("io.epochlog.replication.transaction.Participant"),
                                    "declareOutcome",
                                    MethodTypeDesc.ofDescriptor(
                                            "(Lio/epochlog/storage/transaction/TransactionRange;ZLjava/util/function/Consumer;)V")))),
    DELETED_BATCH_ALLOWS_COMMIT(
            "deleted while it was open",
            Patch.overrideResult(
                    "groups.transaction.TransactionCoordinator#resolveTransaction -> isDeletionReport", false)),
    FAILOVER_ABANDONS_MARKERS(
            "progress",
            Patch.overrideResult("groups.transaction.TransactionCoordinator#resumeTransactions -> isEnding", false)),
    COMPACTION_EXPIRES_TOMBSTONES_AT_ONCE(
            "compaction", Patch.overrideResult("storage.compaction.BatchFilter#selectRecords -> isExpired", true)),
    COMPACTION_PASSES_ACTIVE_SEGMENT(
            "active segment",
            Patch.replaceCall(
                    "replication.leader.CompactionDelays#findOverdueLimit -> getSegmentMs",
                    (code, _) -> code.pop().lconst_0())),
    COMPACTION_APPLIES_ABORTED_RECORDS(
            "lacks the live records",
            Patch.overrideResult("storage.compaction.BatchFilter#indexBatch -> isAborted", false)),
    COMPACTION_DROPS_PRODUCER_HEADERS(
            "P4", Patch.overrideResult("storage.compaction.BatchFilter#filterBatch -> containsBatch", false)),
    COMPACTION_STATE_IS_IGNORED_BY_REPAIRS(
            "compaction", Patch.overrideResult("storage.repair.RepairAdmission#admitCopy -> isEmpty", true)),
    /** Each of the two rules alone protects a replica that was only away. */
    COMPACTION_HORIZON_PASSES_ABSENT_REPLICA(
            "superseded, deleted or aborted",
            Patch.replaceCall(
                    "replication.leader.LeaderCompaction#advanceHorizon -> findLowestCleanedOffset",
                    (code, _) -> code.swap()
                            .pop()
                            .invokevirtual(
                                    ClassDesc.of(CompactionState.class.getName()),
                                    "cleanedOffset",
                                    MethodTypeDesc.of(ConstantDescs.CD_long))),
            Patch.overrideResult(
                    "replication.follower.FollowerCompaction#handleLeaderState -> isBehindHorizonOf", false)),
    S1_UPLOAD_PASSES_STABLE_OFFSET(
            Patch.renameCall("tiering.Uploader#getUploadLimit -> getStableOffset", "getLogEndOffset"),
            Patch.renameCall("tiering.DataObjectBuilder#addBlock -> getStableOffset", "getLogEndOffset")),
    S2_ATTEMPTS_SHARE_KEYS(
            Patch.redirectCall("tiering.ObjectWriter#formatName -> formatName", "formatNameWithoutAttempt")),
    S4_COMMIT_WITHOUT_VERIFICATION(
            "damaged object", Patch.redirectCall("tiering.Uploader#verifyAndCommit -> verifyObjects", "skipCall")),
    S7_DROP_WITHOUT_DURABLE_POINTER(
            "deleted the records below",
            Patch.redirectCall("tiering.LogMaintenance#makeLatestDurable -> makeDurable", "skipDurability"),
            Patch.redirectCall("tiering.LocalDrops#checkMarkerAndRoot -> hasObject", "reportPresent")),
    S7_LOCAL_START_IS_LOG_START(Patch.replaceCall(
            "replication.api.PartitionLeader#getLogStartOffset -> getRemoteLog",
            (code, _) -> code.pop().aconst_null())),
    S8_LOCAL_START_EXPIRES(
            "deleted the records below",
            Patch.replaceCall(
                    "replication.leader.RetentionTask#findDueOffset -> getRemoteLog",
                    (code, _) -> code.pop().aconst_null())),
    S9_LATER_ATTEMPTS_ARE_DELETED(
            "missing or short object",
            Patch.overrideResult("tiering.GarbageCollector$Sweep#isGarbage -> precedesRoot", true)),
    S9_NO_GARBAGE_IS_DELETED(
            "unusedKeys", Patch.overrideResult("tiering.GarbageCollector$Sweep#isGarbage -> precedesRoot", false)),
    S11_FORCED_LEADER_IGNORES_BUCKET(
            "removed the uploaded records",
            Patch.overrideResult("replication.ReplicaSet#restoreUploadedRecords -> isRequired", false)),
    S12_READS_ARE_NOT_VERIFIED(Patch.overrideResult("tiering.PartitionObjects#checkContent -> matchesBytes", true)),
    S18_OTHER_CLAIMS_ARE_IGNORED(
            "missing or short object",
            Patch.redirectCall("tiering.BucketClaims#deleteObjects -> confirmAccess", "skipAccessCheck")),
    S19_RECOVERY_REPEATS_EPOCHS(
            "used epoch",
            Patch.replaceCall(
                    "controller.recovery.ClusterRecovery#installImage -> getWallClockMs",
                    (code, _) -> code.pop().lconst_0())),
    S19_RECOVERY_REPEATS_PRODUCER_IDS(
            "used producerId",
            Patch.replaceCall(
                    "controller.recovery.ClusterRecovery#installImage -> nextInt",
                    (code, _) -> code.pop().iconst_0())),
    S19_RESTORE_REUSES_OFFSETS(
            "used offset",
            Patch.overrideResult("controller.election.RestoreGaps#addGapIfRequired -> isRecoveryPending", false)),
    S19_BUCKET_REPLACES_LOG(
            "P1", Patch.overrideResult("tiering.LeaderPreparation#resolveConflict -> isForcedElectionPending", true)),
    S17_REMOTE_ABORTS_ARE_OMITTED(Patch.replaceCall(
            "kafka.fetch.RemoteReader#readRecords -> listAborts",
            (code, _) -> code.pop2()
                    .invokestatic(ConstantDescs.CD_List, "of", MethodTypeDesc.of(ConstantDescs.CD_List), true))),
    LINEAGE_IGNORED(
            "was told to continue",
            Patch.overrideResult("replication.replica.DivergenceLookup#searchLineage -> isEmpty", true));

    final List<Patch> patches;

    /** Text that the violation must contain. */
    final String expectedText;

    Mutation(Patch... patches) {
        this("", patches);
    }

    Mutation(String expectedText, Patch... patches) {
        this.expectedText = expectedText;
        this.patches = List.of(patches);
    }

    /**
     * Returns the campaign's seeds that draw what reaches the broken rule. Few of the first seeds have both a compacted topic
     * and transactions; most from 75,000,000 do.
     */
    IntStream streamSeeds() {
        if (name().startsWith("S19_")) {
            return IntStream.iterate(91_000_001, seed -> seed + 1);
        }
        int firstSeed = name().startsWith("COMPACTION_") ? 75_000_001 : 1;
        return IntStream.iterate(name().matches("S\\d+_.*") ? 83_000_001 : firstSeed, seed -> seed + 1)
                .filter(seed -> isReachableIn(SeedRun.drawProfile(seed)));
    }

    private boolean isReachableIn(SeedProfile profile) {
        boolean latestVersion = profile.initialFeatureVersion() >= FeatureVersion.V4;
        // Each kind is then injected more often.
        boolean hasFewKinds = profile.kinds().size() <= 10;
        if (name().matches("S\\d+_.*") && !profile.withTiering()) {
            return false;
        }
        if (name().startsWith("LATE_CHANGE_")) {
            return profile.withLateChanges();
        }
        if (name().startsWith("R17_UNDELETION_")) {
            return profile.withUndeletion();
        }
        return switch (this) {
            case S11_FORCED_LEADER_IGNORES_BUCKET -> profile.hasFaults(FaultKind.FORCED_ELECTION);
            case R1_DAMAGED_LOG_START_IS_APPLIED -> hasFewKinds && profile.hasFaults(FaultKind.MESSAGE_CORRUPTION);
            case R8_LONGEST_LOG_WINS -> profile.hasFaults(FaultKind.DIVERGING_TAILS);
            case R8_FIRST_STORE_IS_EVIDENCE_FOR_ALL,
                    R8_UNPROVEN_MEMBER_DECIDES,
                    R8_PROOF_FILE_IS_NOT_COMPARED,
                    R8_PROVEN_RESTART_HIDES_AN_UNPROVEN_ONE,
                    R16_ROLLBACK_IS_NOT_MARKED,
                    R16_ISR_SURVIVES_A_ROLLBACK ->
                latestVersion
                        && (this != R8_FIRST_STORE_IS_EVIDENCE_FOR_ALL || profile.withShards())
                        && profile.hasFaults(FaultKind.UNDETECTED_ROLLBACKS)
                        && profile.lacksFaults(
                                FaultKind.DAMAGE_ON_ALL_BROKERS,
                                FaultKind.CONTROLLER_RESTORE,
                                FaultKind.FORCED_ELECTION,
                                FaultKind.DIVERGING_TAILS,
                                FaultKind.MASS_POWER_LOSS);
            case R8_STORE_BEHIND_ITS_PROOF_STAYS_CREDIBLE ->
                latestVersion
                        && profile.hasFaults(
                                FaultKind.FORCED_ELECTION, FaultKind.UNDETECTED_ROLLBACKS, FaultKind.MASS_KILL)
                        && profile.lacksFaults(FaultKind.CONTROLLER_RESTORE);
            case R12_MOVED_LOG_IS_DELETED_AT_ONCE ->
                latestVersion && profile.withShards() && profile.hasFaults(FaultKind.DAMAGE_ON_ALL_BROKERS);
            case R11_SIZE_LIMIT_OF_ZERO_KEEPS_NOTHING,
                    R11_EXPIRY_WITHOUT_CONFIRMATION,
                    R11_STAMPS_ARE_NOT_EXTRAPOLATED -> latestVersion && profile.hasFaults(FaultKind.RETENTION_CHANGE);
            case R11_RETENTION_TIME_FOLLOWS_WALL_CLOCK ->
                latestVersion && profile.hasFaults(FaultKind.CLOCK_JUMP, FaultKind.RETENTION_CHANGE);
            case R11_AGE_BY_OWN_CLOCK ->
                !latestVersion && profile.hasFaults(FaultKind.TEMPORARY_CLOCK_JUMP, FaultKind.RETENTION_CHANGE);
            case R17_LEADER_SERVES_HIDDEN_RECORDS -> latestVersion && profile.hasFaults(FaultKind.RECORD_DELETION);
            case R12_SUCCESSOR_STARTS_AT_REPORTED_HIGH_WATERMARK,
                    R17_TOPIC_RETURNS_AFTER_SUCCESSOR,
                    R17_RENAMED_TOPIC_KEEPS_ITS_ID,
                    R17_HIDDEN_TOPIC_IS_PURGED_EARLY ->
                latestVersion && hasFewKinds && profile.hasFaults(FaultKind.TOPIC_CHANGE);
            case DELETED_FILES_ARE_NOT_RESTORED -> profile.hasFaults(FaultKind.DELETED_FILE);
            case FORCED_ELECTION_REUSES_OFFSETS,
                    FORCED_LEADER_KEEPS_DIVERGED_TAIL,
                    DIVERGED_POSITION_IS_NOT_WITHHELD,
                    UNREACHABLE_ISR_COUNTS_AS_FENCED,
                    R9_UNASSIGNED_REPLICA_IS_NOT_QUARANTINED,
                    FORCED_ELECTION_FORGETS_DELETION,
                    LINEAGE_IGNORED -> profile.hasFaults(FaultKind.FORCED_ELECTION);
            case FORCED_ELECTION_GUESSES_OUTCOME ->
                hasFewKinds && profile.withTransactions() && profile.hasFaults(FaultKind.FORCED_ELECTION);
            case DELETED_BATCH_ALLOWS_COMMIT ->
                hasFewKinds && profile.withTransactions() && profile.hasFaults(FaultKind.RECORD_DELETION);
            case CACHED_ABORTS_ARE_OMITTED,
                    STORED_ABORTS_ARE_OMITTED,
                    FETCH_PASSES_STABLE_OFFSET,
                    DELAYED_END_IS_ACCEPTED,
                    DELAYED_OFFSET_COMMIT_IS_ACCEPTED,
                    LATE_BATCH_IS_ACCEPTED,
                    PENDING_OFFSET_COUNTS_AS_STABLE,
                    ABORTED_OFFSET_TAKES_EFFECT,
                    OLD_INSTANCE_IS_NOT_FENCED,
                    ABORTED_BATCH_STANDS_FOR_ITS_REPETITION,
                    REFUSED_BATCH_ALLOWS_COMMIT,
                    GAP_OUTLASTS_ITS_TRANSACTION,
                    FAILOVER_ABANDONS_MARKERS -> profile.withTransactions();
            default -> true;
        };
    }
}
