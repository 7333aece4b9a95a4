package io.epochlog.storage.log;

import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.Prefetch;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.ProducerTable;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.snapshot.ProducerRunPolicy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers sequence checks for one log. Confined to the state thread.
 *
 * <p>The producer state is a function of the log: the stored state, overlaid with the batches that are only in the tail
 * cache. The table caches each producer's last sequence at the log end, which decides everything except a retry. A
 * truncation therefore has nothing to undo; it only invalidates table entries.
 */
public final class ProducerTracker {
    private static final SequenceCheck NOT_LOADED = new SequenceCheck.NotLoaded();
    private static final int MAX_TABLE_SIZE = 1 << 16;

    /** A table grows to this size only while damage or a slow disk prevents its rebuild. It is then discarded. */
    private static final int OVERFLOW_TABLE_SIZE = 3 << 19;

    private final StoreContext context;
    private final LogState log;
    private final StoreState store;
    private final Consumer<DamagedDataException> damageHandler;
    private final ProducerTable table = ProducerTable.createEmpty(true);
    private boolean loadingTable;

    /** The stored end offset at the last attempt to build the table; a repeat at the same offset gains nothing. */
    private long tableOffset = -1;

    /** Set only while a callback of {@link #loadProducer} runs. */
    private @Nullable LoadResult loadResult;

    /** The entry as of {@code offset}, or null if it is unreadable. */
    private record LoadResult(long producerId, @Nullable ProducerEntry entry, long offset) {}

    public ProducerTracker(
            StoreContext context, StoreState store, LogState log, Consumer<DamagedDataException> damageHandler) {
        this.context = context;
        this.store = store;
        this.log = log;
        this.damageHandler = damageHandler;
        resetTable();
    }

    public SequenceCheck checkSequence(long producerId, short epoch, int firstSequence, int recordCount) {
        SequenceCheck result = checkAgainstEntry(producerId, epoch, firstSequence, recordCount);
        return result instanceof SequenceCheck.Next
                        && log.hasLostProducers()
                        && log.getStoredLog().findProducerLoss(context.loop()) != null
                ? new SequenceCheck.Next(true)
                : result;
    }

    private SequenceCheck checkAgainstEntry(long producerId, short epoch, int firstSequence, int recordCount) {
        long state = table.getState(producerId);
        if (state == ProducerTable.NO_BATCHES) {
            return ProducerEntry.checkFirstBatch(firstSequence);
        }
        SequenceCheck result = state == ProducerTable.NOT_RESIDENT
                ? null
                : ProducerEntry.checkAgainstLastSequence(state, epoch, firstSequence, recordCount);
        return result != null ? result : checkAgainstBatches(producerId, epoch, firstSequence, recordCount);
    }

    public void loadProducer(long producerId, Runnable onLoaded) {
        context.metrics().producerLoads.increment();
        loadTableIfNeeded();
        StoredLog storedLog = log.getStoredLog();
        long generation = log.getGeneration();
        Consumer<LoadResult> completion = result -> {
            if (!log.isDeleted() && !canOverlay(generation, result.offset())) {
                loadProducer(producerId, onLoaded);
                return;
            }
            loadResult = result;
            onLoaded.run();
            loadResult = null;
        };
        LoadResult failure = new LoadResult(producerId, null, storedLog.getEndOffset());
        if (log.isDeleted()) {
            context.loop().execute(() -> completion.accept(failure));
            return;
        }
        context.readInBackground(
                log.getPartitionId(),
                reader -> openStoredProducers(reader, storedLog, generation).findEntry(producerId),
                entry -> completion.accept(new LoadResult(producerId, entry, storedLog.getEndOffset())),
                damage -> {
                    reportDamage(generation, damage);
                    completion.accept(failure);
                });
    }

    /** Adds the cached batches from {@code firstIndex} on to the table. */
    public void handleAppend(int firstIndex) {
        if (table.getSize() >= OVERFLOW_TABLE_SIZE) {
            table.replaceContent(ProducerTable.createEmpty(true));
        }
        addBatches(firstIndex);
        loadTableIfNeeded();
    }

    /** Returns the same instance each time, for {@link Prefetch}. */
    public ProducerTable getTable() {
        return table;
    }

    /** Call before the log is truncated to {@code offset}. */
    public void prepareTruncation(long offset) {
        loadResult = null;
        tableOffset = -1;
        CachedBatches batches = log.getCachedBatches();
        if (offset < batches.getBaseOffset(0)) {
            table.replaceContent(ProducerTable.createEmpty(true));
            return;
        }
        for (int index = batches.findIndex(offset); index < batches.getCount(); index++) {
            if (batches.getProducerId(index) >= 0) {
                table.putState(batches.getProducerId(index), ProducerTable.NOT_RESIDENT);
            }
        }
    }

    /** Forgets everything that was derived from the log's previous content. */
    public void resetTable() {
        loadResult = null;
        tableOffset = -1;
        table.replaceContent(ProducerTable.createEmpty(log.getStoredLog().hasProducerState()));
        addBatches(0);
    }

    private SequenceCheck checkAgainstBatches(long producerId, short epoch, int firstSequence, int recordCount) {
        ProducerEntry entry = new ProducerEntry(producerId);
        boolean complete = !log.getStoredLog().hasProducerState();
        long overlayOffset = 0;
        // An append inside the callback of loadProducer can evict batches that the loaded entry does not include.
        if (loadResult != null
                && loadResult.producerId() == producerId
                && canOverlay(log.getGeneration(), loadResult.offset())) {
            ProducerEntry storedEntry = loadResult.entry();
            if (storedEntry == null) {
                // A retriable answer: without the entry, any other could duplicate or lose the batch.
                return ProducerEntry.GAP;
            }
            entry.addEntry(storedEntry);
            overlayOffset = loadResult.offset();
            complete = true;
        }
        log.getCachedBatches().addProducerBatches(entry, overlayOffset);
        if (complete || !entry.isEmpty()) {
            table.putState(producerId, entry.isEmpty() ? ProducerTable.NO_BATCHES : entry.getState());
            SequenceCheck result = entry.checkSequence(epoch, firstSequence, recordCount);
            if (complete
                    || result instanceof SequenceCheck.Duplicate
                    || ProducerEntry.checkAgainstLastSequence(entry.getState(), epoch, firstSequence, recordCount)
                            != null) {
                return result;
            }
        }
        return NOT_LOADED;
    }

    private void addBatches(int firstIndex) {
        CachedBatches batches = log.getCachedBatches();
        for (int index = firstIndex; index < batches.getCount(); index++) {
            if (batches.getProducerId(index) >= 0) {
                table.putState(batches.getProducerId(index), batches.getProducerState(index));
            }
        }
    }

    /** Builds the table on a reader thread: after a restart, and to spill idle entries if it has more than an equal share of an exhausted limit. */
    private void loadTableIfNeeded() {
        if (log.isDeleted()) {
            return;
        }
        int maxTotal = context.settings().maxResidentProducers();
        long freeCount = maxTotal - store.updateResidentProducers(log, table.getSize());
        long equalShare = maxTotal / Math.max(1, store.getLogCount());
        int maxSize = Math.clamp(
                table.isLoaded() ? Math.max(equalShare, table.getSize() + freeCount) : equalShare, 1, MAX_TABLE_SIZE);
        if (loadingTable || (table.isLoaded() && table.getSize() <= maxSize)) {
            return;
        }
        StoredLog storedLog = log.getStoredLog();
        if (storedLog.getEndOffset() == tableOffset) {
            return;
        }
        loadingTable = true;
        tableOffset = storedLog.getEndOffset();
        long generation = log.getGeneration();
        int retainedSize = table.isLoaded() ? maxSize * 3 / 4 : maxSize;
        ProducerRunPolicy policy = new ProducerRunPolicy(context.settings(), store.getFeatureVersion());
        context.metrics().producerTableLoads.increment();
        context.readInBackground(
                log.getPartitionId(),
                reader -> openStoredProducers(reader, storedLog, generation).buildTable(retainedSize, policy),
                loadedTable -> {
                    loadingTable = false;
                    if (canOverlay(generation, storedLog.getEndOffset())) {
                        table.replaceContent(loadedTable);
                        addBatches(log.getCachedBatches().findIndex(storedLog.getEndOffset()));
                        store.updateResidentProducers(log, table.getSize());
                    }
                },
                damage -> {
                    loadingTable = false;
                    reportDamage(generation, damage);
                });
    }

    /** Runs on the thread of {@code reader}. */
    private StoredProducers openStoredProducers(SegmentReader reader, StoredLog storedLog, long generation) {
        return new StoredProducers(
                reader,
                log.getPartitionId(),
                storedLog,
                damage -> context.loop().execute(() -> reportDamage(generation, damage)),
                _ -> {});
    }

    /** Returns whether state that was read as of {@code offset} is still valid and all later batches are cached. */
    private boolean canOverlay(long generation, long offset) {
        return generation == log.getGeneration() && log.getCachedBatches().getBaseOffset(0) <= offset;
    }

    private void reportDamage(long generation, DamagedDataException damage) {
        if (generation == log.getGeneration()) {
            damageHandler.accept(damage);
        }
    }
}
