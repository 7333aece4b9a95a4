package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.transaction.OpenTransactions;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.tiering.common.TaskLimiter;
import io.epochlog.tiering.common.UploadedTransactions;
import io.epochlog.tiering.format.AttemptId;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One leadership's attempts to commit a new root. Each stores its objects, has them verified, and commits. One runs at a time. Confined to the state thread. */
final class Uploader {
    private final TieringContext context;
    private final Shared shared;
    private final PartitionLeader leader;
    private final PartitionLog log;
    private final PartitionObjects objects;
    private final ObjectChecks checks;
    private final int nonce;
    private long lastAttemptNumber;

    /** The state that this leadership has stored last, and its open transactions, which spare the next upload a read. */
    private List<ObjectRange> lastState = List.of();

    private @Nullable OpenTransactions lastTransactions;

    /** What the uploaders of one shard share. {@code limiter} bounds the data objects in memory. */
    record Shared(
            TaskLimiter limiter, ArrayPool arrays, Verifier verifier, BlockReader reader, RepairSource localLogs) {}

    Uploader(TieringContext context, Shared shared, PartitionLeader leader, ObjectChecks checks) {
        this.context = context;
        this.shared = shared;
        this.leader = leader;
        this.checks = checks;
        objects = checks.objects();
        log = leader.getLog();
        nonce = context.runtime.random().nextInt();
        lastAttemptNumber = (long) leader.getEpoch() << Integer.SIZE;
    }

    /** S1: returns where the next object begins: at the end of {@code pointer}, or at a higher log start. */
    long getNextOffset(RemotePointer pointer) {
        return Math.max(
                pointer.isEmpty() ? 0 : pointer.endOffset(),
                Math.max(log.getLogStartOffset(), leader.getDeletedOffset()));
    }

    /** S17: only the batches below it are committed, and belong to no open transaction. */
    long getUploadLimit() {
        return log.getStableOffset();
    }

    /** Returns the part of {@code pointer} below {@code endOffset}, up to which it agrees with the log. */
    RemotePointer limitPointer(RemotePointer pointer, long endOffset) {
        return pointer.limitTo(endOffset, log.getEpochHistory().findEpochAt(endOffset - 1));
    }

    /** Makes the markers of later attempts supersede that of {@code attemptId}. */
    void skipAttemptsUpTo(long attemptId) {
        lastAttemptNumber = Math.max(lastAttemptNumber, attemptId);
    }

    /** S19: commits a root with the whole objects of {@code base} and a new state. The records after those are uploaded again later. */
    CompletableFuture<Void> rewriteRoot(RemotePointer parent, RemotePointer base) {
        return runAttempt(
                parent,
                editor -> loadRetainedRoot(base, editor, false)
                        .thenCompose(root -> root.entries().isEmpty()
                                ? completedFuture(root)
                                : replaceState(root, editor, base.isLimited())));
    }

    /** Commits a root without the expired objects. */
    CompletableFuture<Void> removeExpired(RemotePointer parent) {
        return editRoot(parent, (root, _) -> completedFuture(root));
    }

    /** Commits a root with one more object. */
    CompletableFuture<Void> appendObject(RemotePointer parent) {
        return editRoot(
                parent,
                (root, editor) ->
                        loadTransactions(root).thenCompose(transactions -> uploadObject(root, editor, transactions)));
    }

    private CompletableFuture<IndexRoot> uploadObject(
            IndexRoot root, IndexEditor editor, UploadedTransactions transactions) {
        DataObjectBuilder builder = new DataObjectBuilder(
                context.settings,
                shared.arrays(),
                leader,
                editor.writer(),
                root.entries().isEmpty() ? null : root.entries().getLast(),
                transactions::applyBatches);
        return shared.limiter()
                .runTask(() -> {
                    long endOffset = getUploadLimit();
                    TieringException.checkCondition(
                            !leader.hasEnded() && root.endOffset() < endOffset,
                            "the leadership or the log start has changed");
                    return builder.uploadRange(root.endOffset(), endOffset, context.settings.objectBytes());
                })
                .thenCompose(object -> extendRoot(root, editor, object, builder.listAborts(), transactions));
    }

    /** S12: commits a root in which a new copy replaces the data object of {@code lost}. */
    CompletableFuture<Void> replaceObject(RemotePointer parent, IndexEntry lost) {
        return editRoot(parent, (root, editor) -> {
            long offset = Math.max(lost.startOffset(), root.startOffset());
            TieringException.checkCondition(offset < lost.endOffset(), "the lost object has expired");
            return shared.limiter()
                    .runTask(() -> new DataObjectBuilder(
                                    context.settings, shared.arrays(), leader, editor.writer(), null, _ -> {})
                            .uploadRange(offset, lost.endOffset(), Long.MAX_VALUE))
                    .thenCompose(object -> editor.replaceObject(root.entries(), object))
                    .thenApply(entries -> root.withEntries(root.startOffset(), entries));
        });
    }

    private CompletableFuture<Void> editRoot(
            RemotePointer parent, BiFunction<IndexRoot, IndexEditor, CompletableFuture<IndexRoot>> change) {
        return runAttempt(
                parent,
                editor -> loadRetainedRoot(parent, editor, mayHaveMissedExpiry(parent))
                        .thenCompose(root -> change.apply(root, editor)));
    }

    private CompletableFuture<Void> runAttempt(
            RemotePointer parent, Function<IndexEditor, CompletableFuture<IndexRoot>> rootFactory) {
        lastAttemptNumber = Math.max(lastAttemptNumber, parent.attemptId()) + 1;
        ObjectWriter writer = new ObjectWriter(objects, new AttemptId(lastAttemptNumber, nonce));
        return rootFactory
                .apply(new IndexEditor(objects, writer, context.settings.pageEntryCount()))
                .thenCompose(root -> writer.writeRoot(root).thenCompose(pointer -> addTimestampBounds(pointer, root)))
                .thenCompose(pointer -> verifyAndCommit(writer, parent, pointer));
    }

    /** They take space in the metadata, and serve only a partition that drops records. */
    private CompletableFuture<RemotePointer> addTimestampBounds(RemotePointer pointer, IndexRoot root) {
        Topic topic =
                context.controller.getImage().findTopic(leader.getPartitionId().topicId());
        boolean dropsRecords = log.getLogStartOffset() > root.startOffset()
                || (topic != null && topic.config().hasLocalRetention());
        return dropsRecords && context.hasFeatureVersion5()
                ? new TimestampBounds(objects, log.getLogStartOffset())
                        .computeBounds(root.entries())
                        .thenApply(pointer::withTimestampBounds)
                : completedFuture(pointer);
    }

    private CompletableFuture<Void> verifyAndCommit(ObjectWriter writer, RemotePointer parent, RemotePointer pointer) {
        return shared.verifier()
                .verifyObjects(leader, writer)
                .thenCompose(
                        _ -> new PointerCommits(context, objects).commitPointer(leader.getEpoch(), parent, pointer));
    }

    /** Before the first upload, a local start above the deleted offset can be an expiry that the metadata lacks, as one by a release before 0.4.0. */
    private boolean mayHaveMissedExpiry(RemotePointer parent) {
        Topic topic =
                context.controller.getImage().findTopic(leader.getPartitionId().topicId());
        return parent.attemptId() == 0 && topic != null && topic.config().mayHaveExpiredRecords();
    }

    /**
     * S8: returns the whole objects of {@code base} that are not deleted. If their index is lost and no record is dropped, uploads restart from an
     * empty one. Deletion evidence: the leader's deleted offset, and with {@code trustsLocalStart} its local start.
     */
    private CompletableFuture<IndexRoot> loadRetainedRoot(
            RemotePointer base, IndexEditor editor, boolean trustsLocalStart) {
        long deletedOffset = leader.getDeletedOffset();
        long localStartOffset = log.getLogStartOffset();
        long startOffset = Math.max(deletedOffset, base.startOffset());
        CompletableFuture<IndexRoot> retained = base.endOffset() <= startOffset || base.endOffset() < localStartOffset
                ? completedFuture(IndexRoot.createEmpty(startOffset))
                : loadObjects(base, editor, startOffset)
                        .exceptionallyCompose(failure -> isIndexLost(base, startOffset)
                                .thenCompose(lost -> lost
                                        ? completedFuture(IndexRoot.createEmpty(startOffset))
                                        : failedFuture(failure)));
        return retained.thenApply(root -> {
            if (!root.entries().isEmpty() && root.endOffset() >= localStartOffset) {
                return root;
            }
            TieringException.checkCondition(
                    localStartOffset <= Math.max(deletedOffset, base.startOffset()) || trustsLocalStart,
                    "the bucket has lost the index of the dropped records below localStartOffset=" + localStartOffset
                            + "; restore its objects, or delete and purge the records below that offset");
            return IndexRoot.createEmpty(Math.max(deletedOffset, localStartOffset));
        });
    }

    private CompletableFuture<IndexRoot> loadObjects(RemotePointer base, IndexEditor editor, long startOffset) {
        return objects.loadRoot(base)
                .thenCompose(root -> editor.removeAbove(root.entries(), base.endOffset())
                        .thenCompose(entries -> editor.removeBelow(entries, startOffset))
                        .thenApply(entries -> entries.isEmpty()
                                ? IndexRoot.createEmpty(startOffset)
                                : root.withEntries(startOffset, entries)));
    }

    private CompletableFuture<Boolean> isIndexLost(RemotePointer base, long offset) {
        return checks.checkRoot(base)
                .thenCompose(intact -> intact
                        ? objects.loadRoot(base)
                                .thenCompose(root -> checks.findObjectOrLostPage(root.entries(), offset))
                                .thenApply(entry -> entry.level() > IndexEntry.OBJECT_LEVEL)
                        : completedFuture(true));
    }

    private CompletableFuture<IndexRoot> extendRoot(
            IndexRoot root,
            IndexEditor editor,
            IndexEntry object,
            List<TransactionRange> aborts,
            UploadedTransactions transactions) {
        Map<Long, Long> markerOffsets = mergeAborts(root.abortMarkerOffsets(), aborts, object.endOffset());
        return editor.appendEntry(root.entries(), object)
                .thenCompose(entries -> exportState(object.endOffset(), transactions)
                        .thenCompose(snapshot -> attachState(
                                root.withEntries(root.startOffset(), entries), editor, snapshot, markerOffsets)));
    }

    /** If {@code shortened}, the abort markers of {@code root} are those of another end. */
    private CompletableFuture<IndexRoot> replaceState(IndexRoot root, IndexEditor editor, boolean shortened) {
        return (shortened
                        ? collectAborts(root, root.startOffset(), Map.of())
                        : completedFuture(root.abortMarkerOffsets()))
                .thenCompose(markerOffsets -> loadTransactions(root)
                        .thenCompose(transactions -> exportState(root.endOffset(), transactions))
                        .thenCompose(snapshot -> attachState(root, editor, snapshot, markerOffsets)));
    }

    /** S17: adds the aborts of the objects from {@code offset} on to {@code markerOffsets}. */
    private CompletableFuture<Map<Long, Long>> collectAborts(
            IndexRoot root, long offset, Map<Long, Long> markerOffsets) {
        if (offset >= root.endOffset()) {
            return completedFuture(markerOffsets);
        }
        return checks.findObjectOrLostPage(root.entries(), offset)
                .thenCompose(entry -> checks.listBlocks(entry).thenCompose(blocks -> {
                    List<TransactionRange> aborts = blocks.stream()
                            .flatMap(block -> block.aborts().stream())
                            .toList();
                    return collectAborts(root, entry.endOffset(), mergeAborts(markerOffsets, aborts, root.endOffset()));
                }));
    }

    private static Map<Long, Long> mergeAborts(
            Map<Long, Long> earlierOffsets, List<TransactionRange> aborts, long endOffset) {
        Map<Long, Long> markerOffsets = new TreeMap<>(earlierOffsets);
        aborts.forEach(abort -> markerOffsets.put(abort.producerId(), abort.markerOffset()));
        markerOffsets.values().removeIf(markerOffset -> markerOffset < endOffset);
        return markerOffsets;
    }

    private CompletableFuture<LogSnapshot> exportState(long offset, UploadedTransactions transactions) {
        return StateTransfer.exportState(shared.localLogs(), leader.getPartitionId(), offset)
                .thenApply(transactions::addToSnapshot);
    }

    /** A lost state lists no transaction, so that it cannot stop the uploads. */
    private CompletableFuture<UploadedTransactions> loadTransactions(IndexRoot root) {
        if (root.entries().isEmpty()) {
            return completedFuture(new UploadedTransactions(null, root.endOffset()));
        }
        if (root.state().equals(lastState)) {
            return completedFuture(new UploadedTransactions(lastTransactions, root.endOffset()));
        }
        return checks.findStateHeader(root)
                .thenApply(state -> new UploadedTransactions(
                        state.map(LogSnapshot::openTransactions).orElse(null), root.endOffset()));
    }

    private CompletableFuture<IndexRoot> attachState(
            IndexRoot root, IndexEditor editor, LogSnapshot snapshot, Map<Long, Long> markerOffsets) {
        int lastEpoch = log.getEpochHistory().findEpochAt(root.endOffset() - 1);
        return StateTransfer.uploadState(shared.localLogs(), leader.getPartitionId(), snapshot, editor.writer())
                .thenApply(state -> {
                    lastState = state;
                    lastTransactions = snapshot.openTransactions();
                    return new IndexRoot(
                            root.startOffset(), root.endOffset(), lastEpoch, markerOffsets, root.entries(), state);
                });
    }
}
