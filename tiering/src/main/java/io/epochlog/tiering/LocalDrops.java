package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S7: drops a leader's local copies, one whole object at a time, and repairs what the bucket has lost of them. Followers then raise their log
 * starts as they do for retention. Confined to the state thread.
 */
record LocalDrops(TieringContext context, PartitionLeader leader, ObjectChecks checks, Uploader uploader) {
    private static final Logger LOG = LoggerFactory.getLogger(LocalDrops.class);

    /** The result says whether an object was dropped, so that another can be due. */
    CompletableFuture<Boolean> dropNextObject(RemotePointer durable) {
        long offset = leader.getLog().getLogStartOffset();
        if (!durable.containsOffset(offset) || findDropLimit() <= offset) {
            return completedFuture(false);
        }
        PartitionObjects objects = checks.objects();
        return objects.loadRoot(durable)
                .thenCompose(root -> objects.findEntry(root.entries(), offset, IndexEntry.OBJECT_LEVEL))
                .thenApply(object -> object.endOffset() <= findDropLimit())
                // The checks find the cause.
                .exceptionally(_ -> true)
                .thenCompose(due -> due ? checkMarkerAndRoot(durable, offset) : completedFuture(false));
    }

    private CompletableFuture<Boolean> checkMarkerAndRoot(RemotePointer durable, long offset) {
        PartitionObjects objects = checks.objects();
        return objects.hasObject(ObjectNames.formatMarkerName(durable))
                .thenCompose(present ->
                        present ? Futures.createCompleted() : new PointerCommits(context, objects).makeDurable(durable))
                .thenCompose(_ -> checks.checkRoot(durable))
                .thenCompose(intact -> intact
                        ? objects.loadRoot(durable).thenCompose(root -> checkStateAndData(durable, root, offset))
                        : rewriteRoot(durable, durable));
    }

    private CompletableFuture<Boolean> checkStateAndData(RemotePointer durable, IndexRoot root, long offset) {
        return checks.checkState(root)
                .thenCompose(intact -> intact
                        ? checks.checkObjectAt(root, offset, (_, _) -> Futures.createCompleted())
                                .thenCompose(result -> applyCheck(durable, result))
                        : rewriteRoot(durable, durable));
    }

    private CompletableFuture<Boolean> applyCheck(RemotePointer durable, ObjectChecks.Result result) {
        return result.intact() ? completedFuture(dropObject(result.entry())) : replaceEntry(durable, result.entry());
    }

    /**
     * Deletion evidence: a durable pointer names the object, a follower has compared it with its log, and it has just passed its checksums, as
     * has the index above it.
     */
    private boolean dropObject(IndexEntry object) {
        if (object.endOffset() > findDropLimit()) {
            return false;
        }
        leader.advanceLogStart(object.endOffset());
        context.metrics.localDrops.increment();
        return true;
    }

    private CompletableFuture<Boolean> replaceEntry(RemotePointer durable, IndexEntry lost) {
        if (lost.level() > IndexEntry.OBJECT_LEVEL) {
            return rewriteRoot(durable, uploader.limitPointer(durable, lost.startOffset()));
        }
        LOG.warn(
                "The bucket has lost object={} of partition={}; uploading it again",
                lost.range().name(),
                leader.getPartitionId());
        return uploader.replaceObject(durable, lost).thenApply(_ -> countReplacement());
    }

    private CompletableFuture<Boolean> rewriteRoot(RemotePointer durable, RemotePointer base) {
        return uploader.rewriteRoot(durable, base).thenApply(_ -> {
            LOG.warn("The bucket had lost a root, page or state of partition={}; replaced it", leader.getPartitionId());
            return countReplacement();
        });
    }

    private boolean countReplacement() {
        context.metrics.replacedObjects.increment();
        return false;
    }

    /** Returns the local start that the topic's local retention calls for. A replica that has just copied the state there needs it to stay. */
    private long findDropLimit() {
        PartitionLog log = leader.getLog();
        Topic topic =
                context.controller.getImage().findTopic(leader.getPartitionId().topicId());
        if (topic == null || !topic.config().hasLocalRetention() || !leader.isServing() || log.isLogStartInUse()) {
            return 0;
        }
        return log.findRetentionOffset(
                leader.getRetentionTimeMs(),
                topic.config().getLocalRetentionMs(),
                topic.config().getLocalRetentionBytes());
    }
}
