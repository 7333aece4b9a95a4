package io.epochlog.storage;

import io.epochlog.runtime.FeatureVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to change a running store: each change goes to the WAL and to the {@link StoreState} in one step. Confined to
 * the state thread.
 */
final class StoreJournal {
    private static final Logger LOG = LoggerFactory.getLogger(StoreJournal.class);

    private final StoreContext context;
    private final StoreState state;
    private final TailCache cache;
    private final WalWriter wal;
    private final Checkpointer checkpointer;
    private final DiskSpaceMonitor diskSpace;
    private final QuarantineSpace quarantineSpace;
    private final RepairScheduler repairs;
    private final ProducerFiles producerFiles;
    private final SnapshotExports exports;
    private final WalVerifier walVerifier;
    private @Nullable StorageListener listener;
    private long metadataIndex;

    StoreJournal(StoreContext context, DirectoryIdentity identity, StoreLoader loader) throws IOException {
        this.context = context;
        state = loader.getState();
        cache = loader.getCache();
        diskSpace = new DiskSpaceMonitor(context, cache, loader.getWalEnd().address());
        quarantineSpace = new QuarantineSpace(context.disk(), diskSpace.getReserveBytes());
        repairs = new RepairScheduler(context, this);
        producerFiles = new ProducerFiles(context, this, loader);
        walVerifier = new WalVerifier(context, this);
        exports = new SnapshotExports(context, this);
        WalFileSet files = new WalFileSet(
                context.disk(),
                context.settings(),
                context.threads(),
                loader.getWalReader().getFiles(),
                cache.getCheckpointedAddress());
        files.rewriteTail(
                cache.getView(),
                loader.getWalReader().getLastFrameAddress(),
                loader.getWalEnd().address(),
                loader.getWalReader().findLastAssignedAddress(loader.getWalEnd()));
        wal = new WalWriter(
                context, cache, files, identity.getChecksumSalt(), loader.getWalEnd(), this::handleFrameDurable);
        checkpointer = new Checkpointer(
                context, loader, wal, this::reportDamage, producerFiles, new ProducerMerger(context, this));
    }

    StoreState getState() {
        return state;
    }

    TailCache getCache() {
        return cache;
    }

    WalWriter getWal() {
        return wal;
    }

    WalVerifier getWalVerifier() {
        return walVerifier;
    }

    Checkpointer getCheckpointer() {
        return checkpointer;
    }

    DiskSpaceMonitor getDiskSpace() {
        return diskSpace;
    }

    QuarantineSpace getQuarantineSpace() {
        return quarantineSpace;
    }

    ProducerFiles getProducerFiles() {
        return producerFiles;
    }

    SnapshotExports getExports() {
        return exports;
    }

    RepairScheduler getRepairs() {
        return repairs;
    }

    /** Release 0.1.0 neither answers a repair request nor reads the resulting segments. */
    boolean isRangeRepairEnabled() {
        return state.getFeatureVersion() >= FeatureVersion.V2;
    }

    void setListener(StorageListener listener) {
        this.listener = listener;
    }

    /** The index reaches the WAL only with the next change, so that an idle broker writes nothing. */
    void recordMetadataIndex(long index) {
        metadataIndex = Math.max(metadataIndex, index);
    }

    void applyEntry(WalEntry entry) {
        writeMetadataIndex();
        state.applyEntry(entry);
        wal.appendEntry(entry, state.getFeatureVersion());
    }

    void appendBatches(LogState log, ByteBuffer batches, long appendTimeMs) {
        writeMetadataIndex();
        log.getClockJumps()
                .recordAppend(
                        log.getLogEndOffset(), appendTimeMs, context.loop().getMonotonicMs());
        long address = wal.appendBatches(log.getPartitionId(), log.getHighWatermark(), appendTimeMs, batches)
                - batches.position();
        CachedBatches cachedBatches = log.getCachedBatches();
        int previousCount = cachedBatches.getCount();
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            cachedBatches.addBatch(batches, position, address + position, appendTimeMs);
        }
        checkpointer.getSchedule().recordBatches(cachedBatches.getCount() - previousCount);
        state.markDirty(log);
    }

    /**
     * Applies {@code replacement} atomically with the next checkpoint, and then runs {@code onComplete}. The log's content does
     * not change, so the WAL needs no entry. A log has one replacement in progress at a time.
     */
    void replaceRanges(LogState log, LogReplacement replacement, Runnable onComplete) {
        log.requestReplacement(replacement);
        state.markDirty(log);
        checkpointer.requestCheckpoint(onComplete);
    }

    /** R14: has the damage repaired in place. Without range repair, the log must be cut before the damage instead. */
    void reportDamage(LogState log, DamagedDataException damage) {
        if (isRangeRepairEnabled()) {
            repairs.recordDamage(log, damage);
        } else {
            reportLostSuffix(log, String.valueOf(damage.getMessage()));
        }
    }

    /** R2: notes the loss durably and tells the listener. Nothing is discarded before the next incarnation. */
    void reportLostSuffix(LogState log, String reason) {
        if (log.isDeleted() || state.isDamaged(log.getPartitionId())) {
            return;
        }
        LOG.error("Damaged data in partition={}: {}", log.getPartitionId(), reason);
        context.metrics().damageDetections.increment();
        applyEntry(new WalEntry.MarkDamaged(log.getPartitionId()));
        wal.awaitDurable(() -> {
            if (listener != null) {
                listener.handleDamage();
            }
        });
    }

    private void writeMetadataIndex() {
        if (metadataIndex > state.getMetadataIndex()) {
            WalEntry entry = new WalEntry.RecordMetadataIndex(metadataIndex);
            state.applyEntry(entry);
            wal.appendEntry(entry, state.getFeatureVersion());
        }
    }

    private void handleFrameDurable() {
        checkpointer.startCheckpointIfDue();
        diskSpace.handleWalProgress(wal.getEndAddress());
        cache.prepareSpareBlock(context.threads().getMaintenanceThread(), context.loop());
    }
}
