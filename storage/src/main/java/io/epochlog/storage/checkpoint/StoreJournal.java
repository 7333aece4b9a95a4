package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.api.StorageListener;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.wal.WalEntry;
import io.epochlog.storage.wal.WalFileSet;
import io.epochlog.storage.wal.WalProof;
import io.epochlog.storage.wal.WalWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to change a running store: each change goes to the WAL and to the {@link StoreState} in one step, and later
 * into a checkpoint. It owns those stages and no other part of the store. Confined to the state thread.
 */
public final class StoreJournal {
    private static final Logger LOG = LoggerFactory.getLogger(StoreJournal.class);

    private final StoreContext context;
    private final StoreState state;
    private final TailCache cache;
    private final WalWriter wal;
    private final Checkpointer checkpointer;
    private final DiskSpaceMonitor diskSpace;
    private @Nullable StorageListener listener;
    private @Nullable BiConsumer<LogState, DamagedDataException> damageListener;
    private WalEntry.RecordMetadataIndex metadataEntry = new WalEntry.RecordMetadataIndex(0, null);
    private Consumer<LogState> checkpointListener = _ -> {};
    private Consumer<LogState> compactionObserver = _ -> {};

    public StoreJournal(
            StoreContext context,
            DirectoryIdentity identity,
            StoreLoader loader,
            WalProof proof,
            FileIdAllocator fileIds,
            DiskSpaceMonitor diskSpace)
            throws IOException {
        this.context = context;
        state = loader.getState();
        cache = loader.getCache();
        this.diskSpace = diskSpace;
        WalFileSet files = new WalFileSet(
                context.disk(),
                context.settings(),
                context.threads(),
                loader.getWalReader().getFiles(),
                cache.getCheckpointedAddress());
        files.rewriteTail(
                cache.getView(),
                loader.getWalReader().getLastFrameStart().address(),
                loader.getWalEnd().address(),
                loader.getWalReader().findLastAssignedAddress(loader.getWalEnd()));
        wal = new WalWriter(
                context, cache, files, proof, identity.getChecksumSalt(), loader.getWalEnd(), this::handleFrameDurable);
        checkpointer = new Checkpointer(
                context, loader, wal, this::reportDamage, fileIds, log -> checkpointListener.accept(log));
    }

    public StoreState getState() {
        return state;
    }

    public TailCache getCache() {
        return cache;
    }

    public WalWriter getWal() {
        return wal;
    }

    public Checkpointer getCheckpointer() {
        return checkpointer;
    }

    /** Release 0.1.0 neither answers a repair request nor reads the resulting segments. */
    public boolean isRangeRepairEnabled() {
        return state.getFeatureVersion() >= FeatureVersion.V2;
    }

    public void setListener(StorageListener listener) {
        this.listener = listener;
    }

    /** Sets what receives the damage that is to be repaired in place. Call it before the store is used. */
    public void setDamageListener(BiConsumer<LogState, DamagedDataException> listener) {
        damageListener = listener;
    }

    /** Sets what receives each log that a checkpoint has changed. Call it before the store is used. */
    public void setCheckpointListener(Consumer<LogState> listener) {
        checkpointListener = listener;
    }

    /** The index reaches the WAL only with the next change, so that an idle broker writes nothing. */
    public void recordMetadataIndex(long index, ActivationStamp activation) {
        if (index > metadataEntry.metadataIndex()) {
            metadataEntry = new WalEntry.RecordMetadataIndex(index, activation);
        }
    }

    public void applyEntry(WalEntry entry) {
        writeMetadataIndex();
        state.applyEntry(entry);
        wal.appendEntry(entry, state.getFeatureVersion());
    }

    /** Sets what runs inside each change of a log's compaction state. */
    public void setCompactionObserver(Consumer<LogState> observer) {
        compactionObserver = observer;
    }

    public void setCompaction(LogState log, CompactionState compaction) {
        if (log.isDeleted() || compaction.equals(log.getCompaction())) {
            return;
        }
        Invariants.checkState(
                compaction.isWellFormed(), "partition=%s cannot have compaction=%s", log.getPartitionId(), compaction);
        if (compaction.baseEpoch() != log.getCompaction().baseEpoch()) {
            // A restart takes baseEpoch only from a checkpoint. Losing it would repeat the prefix copy.
            checkpointer.requestCleanup();
        }
        applyEntry(new WalEntry.SetCompaction(log.getPartitionId(), compaction, log.getHighWatermark()));
        compactionObserver.accept(log);
        Runnable changeListener = log.findCompactionListener();
        if (changeListener != null) {
            context.loop().execute(() -> {
                if (changeListener.equals(log.findCompactionListener())) {
                    changeListener.run();
                }
            });
        }
    }

    public void appendBatches(LogState log, ByteBuffer batches, long appendTimeMs) {
        writeMetadataIndex();
        log.getClockJumps()
                .recordAppend(
                        log.getLogEndOffset(), appendTimeMs, context.loop().getMonotonicMs());
        long address = wal.appendBatches(log.getPartitionId(), log.getHighWatermark(), appendTimeMs, batches)
                - batches.position();
        checkpointer.handleAppend();
        CachedBatches cachedBatches = log.getCachedBatches();
        int previousCount = cachedBatches.getCount();
        boolean lastBatchLacksRecords = false;
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            cachedBatches.addBatch(batches, position, address + position, appendTimeMs);
            log.trackTransaction(batches, position);
            lastBatchLacksRecords = BatchHeader.lacksRecords(batches, position);
        }
        if (lastBatchLacksRecords && state.getFeatureVersion() >= FeatureVersion.V4) {
            wal.appendEntry(new WalEntry.EndAppend(log.getLogEndOffset()), state.getFeatureVersion());
        }
        checkpointer.getSchedule().recordBatches(cachedBatches.getCount() - previousCount);
        state.markDirty(log);
    }

    /**
     * Applies {@code replacement} atomically with the next checkpoint, and then runs {@code onComplete}. The log's content does
     * not change, so the WAL needs no entry. A log has one replacement in progress at a time.
     */
    public void replaceRanges(LogState log, LogReplacement replacement, Runnable onComplete) {
        log.requestReplacement(replacement);
        state.markDirty(log);
        checkpointer.requestCheckpoint(onComplete);
    }

    /** R14: has the damage repaired in place. Without range repair, the log must be cut before the damage instead. */
    public void reportDamage(LogState log, DamagedDataException damage) {
        if (isRangeRepairEnabled()) {
            Objects.requireNonNull(damageListener).accept(log, damage);
        } else {
            reportLostSuffix(log, String.valueOf(damage.getMessage()));
        }
    }

    /** R2: notes the loss durably and tells the listener. Nothing is discarded before the next incarnation. */
    public void reportLostSuffix(LogState log, String reason) {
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
        if (metadataEntry.metadataIndex() > state.getMetadataIndex()) {
            boolean writesActivation = state.getFeatureVersion() >= FeatureVersion.V4
                    && !Objects.equals(metadataEntry.activation(), state.findActivation());
            WalEntry entry = writesActivation
                    ? metadataEntry
                    : new WalEntry.RecordMetadataIndex(metadataEntry.metadataIndex(), null);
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
