package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.tiering.format.AttemptId;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** One leadership's attempts to commit a new root. Each stores its objects, has them verified, and commits. One runs at a time. Confined to the state thread. */
final class Uploader {
    private final TieringContext context;
    private final Shared shared;
    private final PartitionLeader leader;
    private final PartitionLog log;
    private final PartitionObjects objects;
    private final int nonce;
    private long lastAttemptNumber;

    /** What the uploaders of one shard share. {@code limiter} bounds the data objects in memory. */
    record Shared(TaskLimiter limiter, ArrayPool arrays, Verifier verifier, RepairSource localLogs) {}

    Uploader(TieringContext context, Shared shared, PartitionLeader leader, PartitionObjects objects) {
        this.context = context;
        this.shared = shared;
        this.leader = leader;
        this.objects = objects;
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

    /** Commits a root without the expired objects. */
    CompletableFuture<Void> removeExpired(RemotePointer parent) {
        return runAttempt(parent, (root, _) -> completedFuture(root));
    }

    /** Commits a root with one more object. */
    CompletableFuture<Void> appendObject(RemotePointer parent) {
        return runAttempt(parent, (root, editor) -> {
            DataObjectBuilder builder = new DataObjectBuilder(
                    context.settings,
                    shared.arrays(),
                    leader,
                    editor.writer(),
                    root.entries().isEmpty() ? null : root.entries().getLast());
            return shared.limiter()
                    .runTask(() -> {
                        long endOffset = getUploadLimit();
                        TieringException.checkCondition(
                                !leader.hasEnded() && root.endOffset() < endOffset,
                                "the leadership or the log start has changed");
                        return builder.uploadRange(root.endOffset(), endOffset, context.settings.objectBytes());
                    })
                    .thenCompose(object -> extendRoot(root, editor, object, builder.listAborts()));
        });
    }

    /** S12: commits a root in which a new copy replaces the data object of {@code lost}. */
    CompletableFuture<Void> replaceObject(RemotePointer parent, IndexEntry lost) {
        return runAttempt(parent, (root, editor) -> {
            long offset = Math.max(lost.startOffset(), root.startOffset());
            TieringException.checkCondition(offset < lost.endOffset(), "the lost object has expired");
            return shared.limiter()
                    .runTask(() -> new DataObjectBuilder(
                                    context.settings, shared.arrays(), leader, editor.writer(), null)
                            .uploadRange(offset, lost.endOffset(), Long.MAX_VALUE))
                    .thenCompose(object -> editor.replaceObject(root.entries(), object))
                    .thenApply(entries -> root.withEntries(root.startOffset(), entries));
        });
    }

    private CompletableFuture<Void> runAttempt(
            RemotePointer parent, BiFunction<IndexRoot, IndexEditor, CompletableFuture<IndexRoot>> change) {
        lastAttemptNumber = Math.max(lastAttemptNumber, parent.attemptId()) + 1;
        ObjectWriter writer = new ObjectWriter(objects, new AttemptId(lastAttemptNumber, nonce));
        IndexEditor editor = new IndexEditor(objects, writer, context.settings.pageEntryCount());
        return loadRetainedRoot(parent, editor)
                .thenCompose(root -> change.apply(root, editor))
                .thenCompose(writer::writeRoot)
                .thenCompose(pointer -> verifyAndCommit(writer, parent, pointer));
    }

    private CompletableFuture<Void> verifyAndCommit(ObjectWriter writer, RemotePointer parent, RemotePointer pointer) {
        return shared.verifier()
                .verifyObjects(leader, writer)
                .thenCompose(
                        _ -> new PointerCommits(context, objects).commitPointer(leader.getEpoch(), parent, pointer));
    }

    /**
     * S8. Deletion evidence: the leader's deleted offset. If the local start is above both that and the newest pointer, it is an expiry that the
     * metadata lacks, as one by a release before 0.4.0.
     */
    private CompletableFuture<IndexRoot> loadRetainedRoot(RemotePointer parent, IndexEditor editor) {
        long deletedOffset = leader.getDeletedOffset();
        long localStartOffset = log.getLogStartOffset();
        if (!parent.isEmpty() && parent.endOffset() > deletedOffset && parent.endOffset() >= localStartOffset) {
            long startOffset = Math.max(deletedOffset, parent.startOffset());
            return objects.loadRoot(parent)
                    .thenCompose(root -> editor.removeBelow(root.entries(), startOffset)
                            .thenApply(entries -> root.withEntries(startOffset, entries)));
        }
        Topic topic =
                context.controller.getImage().findTopic(leader.getPartitionId().topicId());
        TieringException.checkCondition(
                localStartOffset <= deletedOffset
                        || (topic != null && topic.config().mayHaveExpiredRecords()),
                "the records below localStartOffset=" + localStartOffset
                        + " were not deleted, and the bucket has no pointer to them");
        return completedFuture(IndexRoot.createEmpty(Math.max(deletedOffset, localStartOffset)));
    }

    private CompletableFuture<IndexRoot> extendRoot(
            IndexRoot root, IndexEditor editor, IndexEntry object, List<TransactionRange> aborts) {
        long endOffset = object.endOffset();
        int lastEpoch = log.getEpochHistory().findEpochAt(endOffset - 1);
        Map<Long, Long> markerOffsets = new TreeMap<>(root.abortMarkerOffsets());
        aborts.forEach(abort -> markerOffsets.put(abort.producerId(), abort.markerOffset()));
        markerOffsets.values().removeIf(markerOffset -> markerOffset < endOffset);
        return StateTransfer.uploadState(shared.localLogs(), leader.getPartitionId(), endOffset, editor.writer())
                .thenCombine(
                        editor.appendEntry(root.entries(), object),
                        (state, entries) ->
                                new IndexRoot(root.startOffset(), endOffset, lastEpoch, markerOffsets, entries, state));
    }
}
