package io.epochlog.storage.recovery;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.CompactionState;
import io.epochlog.storage.DigestRequest;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.RangeDigest;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreContext;
import io.epochlog.storage.log.StoreJournal;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one {@link DigestRequest}, in reads of bounded size. Confined to the state thread. */
public final class RangeDigester {
    private static final int READ_BYTES = 1 << 20;

    private final StoreContext context;
    private final StoreJournal journal;
    private final LogState log;
    private final DigestRequest request;
    private final Consumer<@Nullable RangeDigest> callback;
    private final long generation;
    private final HeaderDigest digest = new HeaderDigest();
    private final List<EpochEntry> epochs = new ArrayList<>();

    public RangeDigester(
            StoreContext context,
            StoreJournal journal,
            LogState log,
            DigestRequest request,
            Consumer<@Nullable RangeDigest> callback) {
        this.context = context;
        this.journal = journal;
        this.log = log;
        this.request = request;
        this.callback = result -> context.loop().execute(() -> callback.accept(result));
        generation = log.getGeneration();
    }

    public void computeDigest() {
        LogPosition position = request.position();
        LogPosition epochEnd = log.getHistory().findEpochEnd(position.epoch(), log.getLogEndOffset());
        if (epochEnd.epoch() != position.epoch()
                || position.offset() > epochEnd.offset()
                || request.endOffset() > log.getHighWatermark()) {
            callback.accept(null);
            return;
        }
        for (EpochEntry entry = log.getHistory().findNextEntry(position.epoch());
                entry != null && entry.startOffset() < request.endOffset();
                entry = log.getHistory().findNextEntry(entry.epoch())) {
            epochs.add(entry);
        }
        readFrom(position.offset());
    }

    private void readFrom(long offset) {
        StoredLog storedLog = log.getStoredLog();
        if (generation != log.getGeneration() || offset < storedLog.start().offset() || !isCompactionCompatible()) {
            callback.accept(null);
        } else if (offset >= request.endOffset()) {
            callback.accept(new RangeDigest(digest.takeDigest(), epochs));
        } else if (offset >= storedLog.getEndOffset()) {
            long endOffset = addBatches(Objects.requireNonNull(
                    log.readCached(journal.getCache().getView(), offset, request.endOffset(), READ_BYTES)));
            context.loop().execute(() -> readFrom(endOffset));
        } else {
            context.readInBackground(
                    request.partitionId(),
                    ReadPriority.REBUILD,
                    reader -> addBatches(reader.readBatches(
                            request.partitionId(), storedLog, offset, request.endOffset(), READ_BYTES)),
                    this::readFrom,
                    damage -> {
                        if (generation == log.getGeneration()) {
                            journal.reportDamage(log, damage);
                        }
                        callback.accept(null);
                    },
                    () -> callback.accept(null));
        }
    }

    /** A confirmed segment counts as fetched from this log, without the state message that precedes a fetch. */
    private boolean isCompactionCompatible() {
        long offset = request.position().offset();
        CompactionState own = log.getCompaction();
        return !request.compaction().isBehindHorizonOf(own, offset)
                && request.compaction().cleanedOffset() <= Math.max(offset, own.cleanedOffset());
    }

    private long addBatches(ByteBuffer batches) {
        digest.addHeaders(new ChunkContent(batches.slice(), false, List.of()), 0);
        return BatchHeader.findEndOffset(batches);
    }
}
