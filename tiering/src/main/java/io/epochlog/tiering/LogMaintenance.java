package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.Search;
import io.epochlog.tiering.BucketClaims.Access;
import io.epochlog.tiering.common.Futures;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One leadership's work in the bucket, in rounds of sequential steps: restore a lost pointer, make the latest one durable, upload, drop local copies and
 * collect garbage. Confined to the state thread.
 */
final class LogMaintenance {
    private static final long MAX_AGE_SECONDS = Integer.MAX_VALUE;

    private final TieringContext context;
    private final PartitionLeader leader;
    private final PartitionLog log;
    private final RemoteLog remoteLog;
    private final ObjectChecks checks;
    private final PointerCommits commits;
    private final Uploader uploader;
    private final PointerAdoption adoption;
    private final LocalDrops drops;
    private final GarbageCollector collector;
    private final Job uploadJob;
    private final Job collectionJob;
    private RemotePointer durable = RemotePointer.NONE;
    private boolean markersChecked;

    /** The attempt of a durable pointer whose root the bucket has lost, or -1. */
    private long lostRootAttemptId = -1;

    /** When this leadership first saw the oldest record that is not uploaded, or -1. */
    private long pendingSinceMs = -1;

    private long nextTrimMs;
    private long nextCollectionMs;

    LogMaintenance(
            TieringContext context,
            Uploader.Shared shared,
            PartitionLeader leader,
            RemoteLog remoteLog,
            PartitionObjects objects) {
        this.context = context;
        this.leader = leader;
        this.remoteLog = remoteLog;
        checks = new ObjectChecks(context, objects, shared.reader());
        log = leader.getLog();
        commits = new PointerCommits(context, objects);
        uploader = new Uploader(context, shared, leader, checks);
        adoption = new PointerAdoption(context, leader, checks, uploader);
        drops = new LocalDrops(context, leader, checks, uploader);
        collector = new GarbageCollector(objects);
        uploadJob = new Job(context, "upload partition=" + leader.getPartitionId(), this::runUploadRound);
        collectionJob = new Job(
                context, "delete the unused objects of partition=" + leader.getPartitionId(), this::collectGarbage);
        nextCollectionMs = context.loop.getMonotonicMs()
                + context.runtime.random().nextLong(context.settings.collectionIntervalMs());
    }

    boolean hasEnded() {
        return leader.hasEnded();
    }

    void handleTick() {
        uploadJob.startIfIdle();
        if (context.loop.getMonotonicMs() >= nextCollectionMs && durable.attemptId() > 0) {
            collectionJob.startIfIdle();
        }
    }

    /** Returns why uploads keep failing, or null. */
    @Nullable
    String findProblem() {
        return uploadJob.findProblem();
    }

    /** Returns the age of the oldest committed batch that is not uploaded, or 0. */
    long computeUploadAgeSeconds() {
        long nextOffset = uploader.getNextOffset(remoteLog.getPointer());
        long nowMs = leader.getRetentionTimeMs();
        return Search.countPrefix(
                (int) MAX_AGE_SECONDS,
                seconds -> log.findRetentionOffset(nowMs, 1_000L * seconds + 1_000, -1) > nextOffset);
    }

    /** The result says whether an object was uploaded or dropped, so that another can be due. */
    private CompletableFuture<Boolean> runUploadRound() {
        if (!leader.isServing() || !leader.isEpochCommitted()) {
            return completedFuture(false);
        }
        return adoptLostPointer()
                .thenCompose(_ -> makeLatestDurable())
                .thenCompose(_ -> drops.dropNextObject(durable))
                .thenCompose(dropped -> commitIfDue().thenApply(uploaded -> dropped || uploaded))
                // The cause can be a marker that another history has stored since.
                .whenComplete((_, failure) -> markersChecked &= failure == null);
    }

    /** S6: a rollback of all disks can undo a durable pointer without a recovery. Until this step, the leader commits and deletes nothing. */
    private CompletableFuture<Void> adoptLostPointer() {
        return markersChecked
                ? Futures.createCompleted()
                : adoption.reconcileWithMarkers().thenRun(() -> markersChecked = true);
    }

    private CompletableFuture<Void> makeLatestDurable() {
        RemotePointer latest = remoteLog.getPointer();
        return latest.attemptId() <= durable.attemptId()
                ? Futures.createCompleted()
                : commits.makeDurable(latest).thenRun(() -> durable = latest);
    }

    private CompletableFuture<Boolean> commitIfDue() {
        RemotePointer parent = remoteLog.getPointer();
        long nowMs = context.loop.getMonotonicMs();
        if (leader.hasEnded()) {
            return completedFuture(false);
        }
        if (parent.attemptId() == lostRootAttemptId) {
            return uploader.rewriteRoot(parent, parent).thenApply(_ -> true);
        }
        if (isUploadDue(uploader.getNextOffset(parent), nowMs)) {
            return uploader.appendObject(parent).thenApply(_ -> {
                pendingSinceMs = -1;
                return true;
            });
        }
        boolean hasExpiredObjects =
                !parent.isEmpty() && leader.getDeletedOffset() > parent.startOffset() && nowMs >= nextTrimMs;
        if (hasExpiredObjects || log.getLogStartOffset() > Math.max(leader.getDeletedOffset(), parent.endOffset())) {
            return uploader.removeExpired(parent).thenApply(_ -> {
                nextTrimMs = nowMs + context.settings.collectionIntervalMs();
                return false;
            });
        }
        return completedFuture(false);
    }

    /** Stamps prove ages only in retention time, which begins seconds after an upgrade. */
    private boolean isUploadDue(long nextOffset, long nowMs) {
        if (nextOffset >= uploader.getUploadLimit()
                || !context.controller.getImage().getRetentionCheckpoint().inUse()) {
            pendingSinceMs = -1;
            return false;
        }
        pendingSinceMs = pendingSinceMs < 0 ? nowMs : pendingSinceMs;
        TieringSettings settings = context.settings;
        return nowMs - pendingSinceMs >= settings.uploadDelayMs()
                || log.findRetentionOffset(
                                leader.getRetentionTimeMs(), settings.uploadDelayMs(), settings.objectBytes())
                        > nextOffset;
    }

    private CompletableFuture<Boolean> collectGarbage() {
        RemotePointer pointer = durable;
        return context.claims
                .requireRecentAccess(Access.DELETE)
                .thenCompose(_ -> checks.checkRoot(pointer))
                .thenCompose(intact -> {
                    lostRootAttemptId = intact ? -1 : pointer.attemptId();
                    return intact
                            ? collector.runRound(pointer, uploader.getNextOffset(pointer) < uploader.getUploadLimit())
                            : Futures.createCompleted();
                })
                .thenApply(_ -> {
                    nextCollectionMs = context.loop.getMonotonicMs() + context.settings.collectionIntervalMs();
                    return false;
                });
    }
}
