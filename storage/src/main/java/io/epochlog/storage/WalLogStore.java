package io.epochlog.storage;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.QuarantineDirectory;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.checkpoint.CheckpointSchedule;
import io.epochlog.storage.checkpoint.Checkpointer;
import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.FileIdAllocator;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.checkpoint.ProducerMerger;
import io.epochlog.storage.checkpoint.SegmentExpiry;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.StorageMetrics;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.compaction.Compactor;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.PendingRead;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.ActiveFiles;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.partition.PartitionContext;
import io.epochlog.storage.partition.WalPartitionLog;
import io.epochlog.storage.quarantine.LocalQuarantineDirectory;
import io.epochlog.storage.repair.LocalRepairSource;
import io.epochlog.storage.repair.RepairScheduler;
import io.epochlog.storage.repair.SnapshotExports;
import io.epochlog.storage.scrub.DirectoryMonitor;
import io.epochlog.storage.scrub.LostSegmentMonitor;
import io.epochlog.storage.scrub.Scrubber;
import io.epochlog.storage.scrub.StartupVerifier;
import io.epochlog.storage.scrub.VerificationMarker;
import io.epochlog.storage.scrub.VerificationQueue;
import io.epochlog.storage.scrub.WalVerifier;
import io.epochlog.storage.transaction.OutcomeCache;
import io.epochlog.storage.wal.AppendStallTracker;
import io.epochlog.storage.wal.RollbackEvidence;
import io.epochlog.storage.wal.WalEntry;
import io.epochlog.storage.wal.WalProof;
import io.epochlog.storage.wal.WalWriter;
import java.io.IOException;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link LogStore} of a shard. Every change goes to one WAL through the tail cache; checkpoints move batches to
 * per-partition segments. Confined to the state thread once it is open. See docs/internals/storage-format.md.
 */
public final class WalLogStore implements LogStore {
    private static final Logger LOG = LoggerFactory.getLogger(WalLogStore.class);

    private final StoreContext context;
    private final StoreJournal journal;
    private final RepairScheduler repairs;
    private final StoreState state;
    private final WalWriter wal;
    private final DiskSpaceMonitor diskSpace;
    private final SegmentExpiry expiry;
    private final RepairSource repairSource;
    private final PartitionContext partitionContext;
    private final VerificationQueue verificationQueue;
    private final Compactor compactor;
    private final Map<PartitionId, WalPartitionLog> logs = new LinkedHashMap<>();
    private final AppendStallTracker stallTracker = new AppendStallTracker();
    private final StartupVerifier verifier;
    private final DirectoryMonitor directoryMonitor;
    private final RollbackEvidence rollbackEvidence;
    private DirectoryIdentity identity;

    private WalLogStore(
            StoreContext context,
            DirectoryIdentity identity,
            StoreRecovery.Result recovery,
            WalProof proof,
            RollbackEvidence rollbackEvidence,
            VerificationMarker.VerifiedTimes verifiedTimes)
            throws IOException {
        this.context = context;
        this.identity = identity;
        this.rollbackEvidence = rollbackEvidence;
        StoreLoader loader = recovery.loader();
        state = loader.getState();
        diskSpace = new DiskSpaceMonitor(
                context, state, loader.getCache(), loader.getWalEnd().address());
        QuarantineSpace quarantineSpace = new QuarantineSpace(context.disk(), diskSpace.getReserveBytes());
        FileIdAllocator fileIds = new FileIdAllocator(loader, context.loop().getWallClockMs());
        journal = new StoreJournal(context, identity, loader, proof, fileIds, diskSpace);
        wal = journal.getWal();

        ProducerFiles producerFiles = new ProducerFiles(context, journal, fileIds);
        ProducerMerger merger = new ProducerMerger(context, journal, producerFiles, diskSpace);
        expiry = new SegmentExpiry(context, journal, producerFiles, diskSpace);
        journal.setCheckpointListener(log -> {
            merger.reviewLog(log);
            expiry.reviewLog(log);
        });
        state.getLogs().forEach(expiry::reviewLog);

        repairs = new RepairScheduler(context, journal, producerFiles, diskSpace, expiry);
        journal.setDamageListener(repairs::recordDamage);
        recovery.damage().forEach(repairs::restoreMarks);
        SnapshotExports exports = new SnapshotExports(context, journal, producerFiles, diskSpace);
        repairSource = new LocalRepairSource(context, journal, repairs, exports);

        verificationQueue = new VerificationQueue(context, journal);
        verifier = new StartupVerifier(context, journal, verificationQueue, verifiedTimes);
        directoryMonitor = new DirectoryMonitor(context, journal, () -> this.identity);

        partitionContext = new PartitionContext(
                context,
                journal,
                repairs,
                producerFiles,
                diskSpace,
                quarantineSpace,
                exports,
                expiry,
                new WalVerifier(context, journal));
        state.getLogs().forEach(log -> logs.put(log.getPartitionId(), new WalPartitionLog(partitionContext, log)));
        compactor = new Compactor(
                context, journal, fileIds, diskSpace, quarantineSpace, repairs, verifier, this::getOrCreateLog);
        journal.setCompactionObserver(compactor::reviewLog);
        state.getLogs().forEach(compactor::reviewLog);
    }

    /**
     * Recovers the store in {@code runtime.disk()}, or creates one if the directory is empty. Blocks; call it on the state
     * thread. The caller holds the directory's lock.
     *
     * @throws OperatorException if the directory belongs to another node, or holds foreign files or a newer format
     */
    public static WalLogStore open(NodeRuntime runtime, StorageSettings settings) throws IOException {
        long startMs = runtime.loop().getMonotonicMs();

        DirectoryIdentity identity =
                DirectoryOpener.openDirectory(runtime.disk(), runtime.nodeId(), runtime.shardIndex(), runtime.random());
        StorageMetrics metrics = new StorageMetrics(runtime.metrics());
        StoreContext context = new StoreContext(
                runtime.loop(),
                runtime.batchingDelay(),
                runtime.cpuSaturation(),
                runtime.disk(),
                settings,
                new DiskThreads(runtime, settings, metrics),
                metrics,
                new ActiveFiles(runtime.disk()),
                new OutcomeCache(OutcomeCache.DEFAULT_CAPACITY));
        VerificationMarker.VerifiedTimes verifiedTimes = VerificationMarker.createMarker(runtime.disk());
        StoreRecovery.Result recovery = StoreRecovery.recoverStore(context, identity);
        ProofFile proofFile = runtime.proofDirectory().openFile(WalProof.STORE_NAME);
        RollbackEvidence rollbackEvidence = new RollbackEvidence(
                runtime, identity.directoryId(), proofFile, recovery.loader().getWalEnd());
        WalProof proof = new WalProof(
                proofFile,
                runtime.processId(),
                recovery.loader().getWalReader(),
                recovery.loader().getWalEnd());
        WalLogStore store = new WalLogStore(context, identity, recovery, proof, rollbackEvidence, verifiedTimes);
        Checkpointer checkpointer = store.journal.getCheckpointer();
        LOG.info(
                "Opened the log store: logCount={}, proven={}, replayedBytes={}, durationMs={}",
                store.logs.size(),
                proof.getProcessIds().size() > 1,
                checkpointer.getSchedule().getUncheckpointedBytes(),
                runtime.loop().getMonotonicMs() - startMs);
        if (store.wal.getEndAddress() > 0) {
            // The first checkpoint frees what the replayed entries deleted and what a crash left, and renews the
            // manifest.

            checkpointer.requestCleanup();
            store.verifier.scheduleMissingFileChecks();
        }
        runtime.loop().execute(checkpointer::startCheckpointIfDue);
        store.registerGauges(runtime.metrics());
        return store;
    }

    /** R14: returns this store as a source for the repairs of other replicas. */
    public RepairSource getRepairSource() {
        return repairSource;
    }

    /** R14: starts the scrub and the repair of damage. Blocks; call it once, after {@link #open}. */
    public void startRepairs(RepairPeers peers, ScrubSettings settings, Metrics metrics) {
        Scrubber scrubber = new Scrubber(context, journal, repairs, verificationQueue, settings, metrics);
        scrubber.start();
        verifier.setScrubber(scrubber);
        repairs.startRepairs(repairSource, peers, scrubber::requestSave);
        metrics.registerGauge(
                "storage_damaged_ranges",
                "Damaged ranges and producer snapshots that are not repaired yet",
                repairs::countDamagedRanges);
    }

    @Override
    public void setListener(StorageListener listener) {
        journal.setListener(listener);
    }

    @Override
    public DiskReport getDiskReport() {
        return state.createDiskReport(
                identity, wal.getDurableCursor(), wal.getProvenProcessIds(), rollbackEvidence.isBehindProof());
    }

    @Override
    public void beginIncarnation(UUID clusterId, long incarnation, DiskReport report, Runnable onDurable) {

        WalEntry entry =
                new WalEntry.BeginIncarnation(incarnation, report.allPartitionsDamaged(), report.damagedPartitions());
        Runnable discardDamage =
                () -> discardDamagedData(report.damagedPartitions().iterator(), () -> {
                    journal.applyEntry(entry);
                    wal.awaitDurable(() -> {
                        rollbackEvidence.recordRegistration();
                        onDurable.run();
                    });
                });
        if (identity.clusterId() != null) {
            if (!clusterId.equals(identity.clusterId())) {
                throw new OperatorException("the data directory belongs to clusterId=" + identity.clusterId()
                        + ", not to clusterId=" + clusterId);
            }
            wal.awaitDurable(discardDamage);
            return;
        }
        DirectoryIdentity registered = identity.withClusterId(clusterId);
        context.writeWithRetry(
                context.threads().getMaintenanceThread(),
                () -> {
                    IdentityFiles.writeIdentity(context.disk(), registered);
                    return registered;
                },
                result -> {
                    identity = result;
                    wal.awaitDurable(discardDamage);
                });
    }

    @Override
    public void recordMetadataIndex(long metadataIndex, ActivationStamp activation) {
        journal.recordMetadataIndex(metadataIndex, activation);
    }

    @Override
    public int getFeatureVersion() {
        return state.getFeatureVersion();
    }

    @Override
    public void raiseFeatureVersion(int featureVersion) {
        if (featureVersion > state.getFeatureVersion()) {
            journal.applyEntry(new WalEntry.RaiseFeatureVersion(featureVersion));
            // An empty store has nothing to migrate, so its first ordinary checkpoint creates the manifest.
            if (state.getLogCount() > 0) {
                journal.getCheckpointer().requestMigration();
            }
        }
    }

    @Override
    public WalPosition getDurableWalPosition() {
        return wal.getDurableCursor().toPosition();
    }

    @Override
    public PartitionLog getOrCreateLog(PartitionId partitionId) {
        return logs.computeIfAbsent(
                partitionId, id -> new WalPartitionLog(partitionContext, state.getLogForUpdate(id)));
    }

    @Override
    public @Nullable PartitionLog findLog(PartitionId partitionId) {
        return logs.get(partitionId);
    }

    @Override
    public List<PartitionId> listPartitions() {
        return logs.keySet().stream().sorted().toList();
    }

    @Override
    public void deleteLog(PartitionId partitionId) {
        PartitionLog log = logs.remove(partitionId);
        if (log != null) {
            long sizeBytes = log.getSizeBytes();
            journal.applyEntry(new WalEntry.DeleteLog(partitionId));
            diskSpace.recordLogDeletion(sizeBytes, journal.getCheckpointer());
            if (isSpaceLow()) {
                // R17: the controller purges further hidden topics until this store reports space.
                journal.getCheckpointer().requestCheckpoint(() -> {});
            }
        }
    }

    @Override
    public void reclaimSpace(Runnable callback) {
        journal.getCheckpointer().awaitCleanup(callback);
        journal.getCheckpointer().requestCheckpoint(() -> {});
    }

    @Override
    public void awaitVerifiedLog(
            PartitionId partitionId,
            boolean readsAllRecords,
            int sourceId,
            BooleanSupplier required,
            Runnable callback) {
        LogState log = Objects.requireNonNull(state.findLog(partitionId));
        if (readsAllRecords && log.getLogEndOffset() == 0) {
            verifier.awaitAllChecks(callback);
            return;
        }
        if (readsAllRecords) {
            verifier.requestFullCheck(log);
        }
        verifier.awaitChecks(log, required, () -> repairs.awaitRepair(log, sourceId, callback));
    }

    @Override
    public QuarantineDirectory getQuarantine() {
        return new LocalQuarantineDirectory(context);
    }

    @Override
    public void awaitDurable(Runnable callback) {
        wal.awaitDurable(callback);
    }

    @Override
    public boolean isBacklogged() {
        return getUnsyncedBytes() > getBacklogLimitBytes()
                || journal.getCheckpointer().isBehind(CheckpointSchedule.Allowance.LIVE);
    }

    @Override
    public long getBacklogLimitBytes() {
        return wal.getBacklogLimitBytes();
    }

    @Override
    public boolean isBusy() {
        return getUnsyncedBytes() > getBacklogLimitBytes() / 2
                || journal.getCheckpointer().isBehind(CheckpointSchedule.Allowance.BACKGROUND);
    }

    @Override
    public boolean isReserveExhausted() {
        return diskSpace.isReserveExhausted();
    }

    @Override
    public long getBacklogSpaceBytes() {
        return diskSpace.getBacklogSpaceBytes();
    }

    @Override
    public long getUsableDiskBytes() {
        return diskSpace.getUsableBytes();
    }

    @Override
    public boolean isSpaceLow() {
        return diskSpace.isSpaceLow();
    }

    @Override
    public long getSpaceShortageBytes() {
        return diskSpace.getShortageBytes();
    }

    @Override
    public boolean isDiskFull() {
        return diskSpace.isDiskFull();
    }

    @Override
    public long getWalStallMs() {
        return wal.getStallMs();
    }

    @Override
    public long getAppendStallMs() {
        // A full disk is reported separately, because its broker must stay live to serve reads and apply retention.
        boolean backlogged = isBacklogged() && !isDiskFull();
        long nowMs = context.loop().getMonotonicMs();
        long backlogMs = stallTracker.measureStallMs(
                nowMs,
                backlogged,
                new AppendStallTracker.Progress(
                        wal.getAppendCount(), journal.getCheckpointer().getCompletedFraction()));
        long writeStallMs = isDiskFull()
                ? Math.min(wal.getProgress().getStallMs(), diskSpace.getCheckDelayMs())
                : Math.max(wal.getProgress().getStallMs(), repairs.getReplacementStallMs());
        long readStallMs = Math.max(
                directoryMonitor.getFailureDurationMs(),
                context.disk().getReadStallMs() - PendingRead.STALL_TIMEOUT_MS);
        long stallMs = Math.max(Math.max(backlogMs, writeStallMs), readStallMs);
        if (stallTracker.pollWarning(stallMs)) {
            LOG.warn(
                    "Unable to append: writeStallMs={}, checkpointStallMs={}, readStallMs={}, unsyncedBytes={}, uncheckpointedBytes={}",
                    writeStallMs,
                    backlogMs,
                    readStallMs,
                    getUnsyncedBytes(),
                    journal.getCheckpointer().getSchedule().getUncheckpointedBytes());
        }
        return stallMs;
    }

    /** Starts to verify the logs' files, to measure the free space, and to restore deleted files. Call it once. */
    public void startFileMonitors() {
        verifier.startDueChecks();

        LostSegmentMonitor segmentMonitor = new LostSegmentMonitor(journal, repairs, verificationQueue);
        context.loop().repeatEveryMs(DirectoryMonitor.CHECK_INTERVAL_MS, () -> {
            directoryMonitor.startCheck();
            segmentMonitor.startCheck();
            diskSpace.requestCheck();
            if (diskSpace.isCheckpointUseful()) {
                journal.getCheckpointer().requestCleanup();
            }
        });
    }

    private long getUnsyncedBytes() {
        return wal.getEndAddress() - wal.getDurableCursor().address();
    }

    private void discardDamagedData(Iterator<PartitionId> partitionIds, Runnable onComplete) {
        while (partitionIds.hasNext()) {
            WalPartitionLog log = logs.get(partitionIds.next());
            if (log != null) {
                log.discardDamagedSuffix(() -> discardDamagedData(partitionIds, onComplete));
                return;
            }
        }
        onComplete.run();
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge(
                "storage_compaction_pending_logs",
                "Logs whose compaction pass is due or running",
                compactor::countPendingLogs);
        metrics.registerGauge(
                "storage_expiry_pending_logs",
                "Logs with expired segments that are not dropped yet",
                expiry::countPendingLogs);
        metrics.registerGauge(
                "storage_disk_usable_bytes", "Free space after the last write", diskSpace::getUsableBytes);
        metrics.registerGauge(
                "storage_disk_full", "1 while writes are refused for lack of space", () -> isDiskFull() ? 1 : 0);
        metrics.registerGauge(
                "storage_wal_backlog_limit_bytes",
                "Unsynced bytes above which appends wait; lower while the disk is slow",
                this::getBacklogLimitBytes);
        metrics.registerGauge(
                "storage_uncheckpointed_bytes",
                "WAL bytes that a restart replays",
                journal.getCheckpointer().getSchedule()::getUncheckpointedBytes);
    }
}
