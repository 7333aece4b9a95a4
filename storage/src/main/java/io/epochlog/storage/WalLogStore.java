package io.epochlog.storage;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.QuarantineDirectory;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.checkpoint.CheckpointSchedule;
import io.epochlog.storage.checkpoint.Checkpointer;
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
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.partition.WalPartitionLog;
import io.epochlog.storage.quarantine.LocalQuarantineDirectory;
import io.epochlog.storage.repair.LocalRepairSource;
import io.epochlog.storage.repair.RepairScheduler;
import io.epochlog.storage.scrub.DirectoryMonitor;
import io.epochlog.storage.scrub.LostSegmentMonitor;
import io.epochlog.storage.scrub.MissingSegmentSearch;
import io.epochlog.storage.scrub.Scrubber;
import io.epochlog.storage.scrub.StartupVerifier;
import io.epochlog.storage.scrub.VerificationMarker;
import io.epochlog.storage.wal.AppendStallTracker;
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
 * The {@link LogStore} of a broker. Every change goes to one WAL through the tail cache; checkpoints move batches to
 * per-partition segments. Confined to the state thread once it is open. See docs/storage-format.md.
 */
public final class WalLogStore implements LogStore {
    private static final Logger LOG = LoggerFactory.getLogger(WalLogStore.class);

    private final StoreContext context;
    private final StoreJournal journal;
    private final RepairScheduler repairs;
    private final StoreState state;
    private final WalWriter wal;
    private final Compactor compactor;
    private final Map<PartitionId, WalPartitionLog> logs = new LinkedHashMap<>();
    private final AppendStallTracker stallTracker = new AppendStallTracker();
    private final StartupVerifier verifier;
    private final DirectoryMonitor directoryMonitor;
    private DirectoryIdentity identity;

    private WalLogStore(
            StoreContext context,
            DirectoryIdentity identity,
            StoreJournal journal,
            RepairScheduler repairs,
            VerificationMarker.VerifiedTimes verifiedTimes)
            throws IOException {
        this.context = context;
        this.identity = identity;
        this.journal = journal;
        this.repairs = repairs;
        state = journal.getState();
        wal = journal.getWal();
        verifier = new StartupVerifier(context, journal, verifiedTimes);
        directoryMonitor = new DirectoryMonitor(context, journal, () -> this.identity);
        state.getLogs()
                .forEach(log -> logs.put(log.getPartitionId(), new WalPartitionLog(context, journal, repairs, log)));
        compactor = new Compactor(context, journal, repairs, verifier, this::getOrCreateLog);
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

        DirectoryIdentity identity = DirectoryOpener.openDirectory(runtime.disk(), runtime.nodeId(), runtime.random());
        StorageMetrics metrics = new StorageMetrics(runtime.metrics());
        StoreContext context = new StoreContext(
                runtime.loop(),
                runtime.batchingDelay(),
                runtime.cpuSaturation(),
                runtime.disk(),
                settings,
                new DiskThreads(runtime, settings, metrics),
                metrics,
                new ActiveFiles(runtime.disk()));
        VerificationMarker.VerifiedTimes verifiedTimes = VerificationMarker.createMarker(runtime.disk());
        StoreRecovery.Result recovery = StoreRecovery.recoverStore(context, identity);
        WalProof proof = new WalProof(
                runtime.proofDirectory().openFile(WalProof.STORE_NAME),
                runtime.processId(),
                recovery.loader().getWalReader(),
                recovery.loader().getWalEnd());
        StoreJournal journal = new StoreJournal(context, identity, recovery.loader(), proof);
        RepairScheduler repairs = new RepairScheduler(context, journal);
        journal.setDamageListener(repairs::recordDamage);
        recovery.damage().forEach(repairs::restoreMarks);
        WalLogStore store = new WalLogStore(context, identity, journal, repairs, verifiedTimes);
        Checkpointer checkpointer = journal.getCheckpointer();
        LOG.info(
                "Opened the log store: logCount={}, proven={}, replayedBytes={}, durationMs={}",
                store.logs.size(),
                proof.getProcessIds().size() > 1,
                checkpointer.getSchedule().getUncheckpointedBytes(),
                runtime.loop().getMonotonicMs() - startMs);
        if (journal.getWal().getEndAddress() > 0) {
            // The first checkpoint frees what the replayed entries deleted and what a crash left, and renews the
            // manifest.

            checkpointer.requestCleanup();
            MissingSegmentSearch search = new MissingSegmentSearch(
                    context, List.copyOf(store.state.getLogs()).iterator(), journal::reportDamage, store.verifier);
            runtime.loop().scheduleMs(settings.checkpointDelayMs(), search::checkNextLog);
        }
        runtime.loop().execute(checkpointer::startCheckpointIfDue);
        store.registerGauges(runtime.metrics());
        return store;
    }

    /** R14: returns this store as a source for the repairs of other replicas. */
    public RepairSource getRepairSource() {
        return new LocalRepairSource(context, journal, repairs);
    }

    /** R14: starts the scrub and the repair of damage. Blocks; call it once, after {@link #open}. */
    public void startRepairs(RepairPeers peers, ScrubSettings settings, Metrics metrics) {
        Scrubber scrubber = new Scrubber(context, journal, repairs, settings, metrics);
        scrubber.start();
        verifier.setFindingsSavedCondition(scrubber::isStateSaved);
        repairs.startRepairs(peers, scrubber::requestSave);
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
        return state.createDiskReport(identity, wal.getDurableCursor(), wal.getProvenProcessIds());
    }

    @Override
    public void beginIncarnation(UUID clusterId, long incarnation, DiskReport report, Runnable onDurable) {

        WalEntry entry =
                new WalEntry.BeginIncarnation(incarnation, report.allPartitionsDamaged(), report.damagedPartitions());
        Runnable discardDamage =
                () -> discardDamagedData(report.damagedPartitions().iterator(), () -> {
                    journal.applyEntry(entry);
                    wal.awaitDurable(onDurable);
                });
        if (identity.clusterId() != null) {
            if (!clusterId.equals(identity.clusterId())) {
                throw new OperatorException("the data directory belongs to clusterId=" + identity.clusterId()
                        + ", not to clusterId=" + clusterId);
            }
            wal.awaitDurable(discardDamage);
            return;
        }
        DirectoryIdentity registered = new DirectoryIdentity(identity.nodeId(), identity.directoryId(), clusterId);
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
            journal.applyEntry(new WalEntry.RaiseFeatureVersion(
                    featureVersion)); // An empty store has nothing to migrate, so its first ordinary checkpoint creates
            // the manifest.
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
                partitionId, id -> new WalPartitionLog(context, journal, repairs, state.getLogForUpdate(id)));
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
        if (logs.remove(partitionId) != null) {
            journal.applyEntry(new WalEntry.DeleteLog(partitionId));
            journal.getCheckpointer().requestCleanup();
        }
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
        return getUnsyncedBytes() > context.settings().walBacklogBytes()
                || journal.getCheckpointer().isBehind(CheckpointSchedule.Allowance.LIVE);
    }

    @Override
    public boolean isBusy() {
        return getUnsyncedBytes() > context.settings().walBacklogBytes() / 2
                || journal.getCheckpointer().isBehind(CheckpointSchedule.Allowance.BACKGROUND);
    }

    @Override
    public boolean isReserveExhausted() {
        return journal.getDiskSpace().isReserveExhausted();
    }

    @Override
    public long getBacklogSpaceBytes() {
        return journal.getDiskSpace().getBacklogSpaceBytes();
    }

    @Override
    public long getUsableDiskBytes() {
        return journal.getDiskSpace().getUsableBytes();
    }

    @Override
    public boolean isDiskFull() {
        return journal.getDiskSpace().isDiskFull();
    }

    @Override
    public long getWalStallMs() {
        return wal.getStallMs();
    }

    @Override
    public long getAppendStallMs() {
        // A full disk is reported separately, because its broker must stay live to serve reads and apply retention.
        boolean backlogged = isBacklogged() && !isDiskFull();
        long backlogMs = stallTracker.measureStallMs(context.loop().getMonotonicMs(), backlogged, wal.getAppendCount());
        long writeStallMs = isDiskFull()
                ? Math.min(getWalStallMs(), journal.getDiskSpace().getCheckDelayMs())
                : Math.max(getWalStallMs(), repairs.getReplacementStallMs());
        long readStallMs = Math.max(
                directoryMonitor.getFailureDurationMs(),
                context.disk().getReadStallMs() - PendingRead.STALL_TIMEOUT_MS);
        return Math.max(Math.max(backlogMs, writeStallMs), readStallMs);
    }

    /** Starts to verify the logs' files, to measure the free space, and to restore deleted files. Call it once. */
    public void startFileMonitors() {
        verifier.startDueChecks();

        LostSegmentMonitor segmentMonitor = new LostSegmentMonitor(context, journal, repairs);
        context.loop().repeatEveryMs(DirectoryMonitor.CHECK_INTERVAL_MS, () -> {
            directoryMonitor.startCheck();
            segmentMonitor.startCheck();
            journal.getDiskSpace().requestCheck();
            if (journal.getDiskSpace().isCheckpointUseful()) {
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
                journal.getExpiry()::countPendingLogs);
        metrics.registerGauge(
                "storage_disk_usable_bytes", "Free space after the last write", journal.getDiskSpace()::getUsableBytes);
        metrics.registerGauge(
                "storage_disk_full", "1 while writes are refused for lack of space", () -> isDiskFull() ? 1 : 0);
        metrics.registerGauge(
                "storage_uncheckpointed_bytes",
                "WAL bytes that a restart replays",
                journal.getCheckpointer().getSchedule()::getUncheckpointedBytes);
    }
}
