package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.replica.RemoteRestore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.tiering.BucketClaims.Access;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * S19: the log of a serving leader prevails over the bucket. Of a commit marker that the metadata lacks, the leader adopts the whole objects that
 * agree with its log. Unless those are all, it then commits a root of its own, whose marker supersedes the other. Confined to the state thread.
 */
final class PointerAdoption {
    private final TieringContext context;
    private final PartitionLeader leader;
    private final PartitionLog log;
    private final ObjectChecks checks;
    private final PartitionObjects objects;
    private final PointerCommits commits;
    private final Uploader uploader;

    /** Spares a leader that waits for write access the repetition of a comparison. */
    private @Nullable Selection lastSelection;

    /** Uploads continue from {@code base} after {@code marker}. */
    private record Selection(ObjectNames.ParsedName marker, RemotePointer base) {}

    PointerAdoption(TieringContext context, PartitionLeader leader, ObjectChecks checks, Uploader uploader) {
        this.context = context;
        this.leader = leader;
        this.checks = checks;
        this.uploader = uploader;
        log = leader.getLog();
        objects = checks.objects();
        commits = new PointerCommits(context, objects);
    }

    /** Succeeds once this history may write, and the metadata's pointer is whole and not behind any marker. */
    CompletableFuture<Void> reconcileWithMarkers() {
        RemotePointer known = commits.getPointer();
        return commits.findLostMarker(known, leader.getEpoch()).thenCompose(lost -> {
            if (lost.isEmpty() && !known.isLimited()) {
                return context.claims.requireRecentAccess(Access.WRITE);
            }
            ObjectNames.ParsedName marker = lost.orElseGet(
                    () -> Objects.requireNonNull(ObjectNames.parseName(ObjectNames.formatMarkerName(known))));
            CompletableFuture<RemotePointer> base =
                    lastSelection != null && lastSelection.marker().equals(marker)
                            ? completedFuture(lastSelection.base())
                            : selectBase(marker, known);
            return base.thenCompose(selected -> applySelection(new Selection(marker, selected), known));
        });
    }

    private CompletableFuture<Void> applySelection(Selection selection, RemotePointer known) {
        lastSelection = selection;
        RemotePointer base = selection.base();
        CompletableFuture<Void> adoption = base.equals(known) || (base.isLimited() && !context.hasFeatureVersion5())
                ? Futures.createCompleted()
                : commits.adoptPointer(leader.getEpoch(), known, base);
        return adoption.thenCompose(_ -> context.claims.requireRecentAccess(Access.WRITE))
                .thenCompose(_ -> supersedeMarker(selection.marker().attempt().number(), base));
    }

    private CompletableFuture<Void> supersedeMarker(long markerAttemptId, RemotePointer base) {
        lastSelection = null;
        if (!base.isLimited() && base.attemptId() == markerAttemptId) {
            return Futures.createCompleted();
        }
        uploader.skipAttemptsUpTo(markerAttemptId);
        return uploader.rewriteRoot(commits.getPointer(), base);
    }

    private CompletableFuture<RemotePointer> selectBase(ObjectNames.ParsedName marker, RemotePointer known) {
        TieringException.checkCondition(log.getTransactions().isComplete(), "the open transactions are not known yet");
        // S17: a limited pointer shows no outcomes, and stays until this history may write. The known one lets the
        // leader end these transactions now.
        TieringException.checkCondition(
                known.isLimited()
                        || log.getTransactions().listOpenTransactions().stream()
                                .noneMatch(open -> known.containsOffset(open.firstOffset())),
                "a transaction with uploaded records waits for its marker");
        // The local part of a limited pointer may not have been compared.
        RemotePointer trusted = known.isLimited()
                ? uploader.limitPointer(known, Math.min(known.endOffset(), getRetainedStartOffset()))
                : known;
        ObjectRange range = Objects.requireNonNull(marker.root());
        return checks.checkRoot(range)
                .thenCompose(intact -> intact
                        ? objects.loadRoot(range)
                                .thenCompose(root -> checks.checkRoot(trusted)
                                        .thenCompose(trustedIntact -> choosePointer(
                                                root.createPointer(marker.attempt(), range),
                                                root,
                                                trusted,
                                                trustedIntact)))
                        : completedFuture(trusted));
    }

    /** A pointer's start deletes the records below it, so the result never starts above the local start. */
    private CompletableFuture<RemotePointer> choosePointer(
            RemotePointer lost, IndexRoot root, RemotePointer trusted, boolean trustedIntact) {
        long startOffset = getRetainedStartOffset();
        boolean isTrustedUsable = trustedIntact && (!hasDroppedRecords() || trusted.endOffset() >= startOffset);
        if (isTrustedUsable && lost.startOffset() > Math.max(leader.getDeletedOffset(), trusted.startOffset())) {
            return completedFuture(trusted);
        }
        RemotePointer fallback = !isTrustedUsable && lost.startOffset() >= startOffset
                ? uploader.limitPointer(lost, startOffset)
                : trusted;
        if (lost.isEmpty() || lost.startOffset() > startOffset || lost.endOffset() < startOffset) {
            return completedFuture(fallback);
        }
        return findCommonObjectsEnd(lost, root, startOffset).thenApply(endOffset -> {
            if (endOffset < startOffset
                    || endOffset <= lost.startOffset()
                    || (isTrustedUsable && endOffset < trusted.endOffset())) {
                return fallback;
            }
            return endOffset == lost.endOffset() ? lost : uploader.limitPointer(lost, endOffset);
        });
    }

    /** S17: the result precedes each transaction that is open in the log, unless records of that one are dropped. -1 if the dropped records differ. */
    private CompletableFuture<Long> findCommonObjectsEnd(RemotePointer lost, IndexRoot root, long startOffset) {
        if (lost.endOffset() == startOffset) {
            return completedFuture(RemoteRestore.lacksUploadedRecords(log, lost) ? -1 : startOffset);
        }
        return new LogComparison(checks, log, root, true)
                .findCommonEnd(startOffset, Math.clamp(log.getStableOffset(), startOffset, lost.endOffset()))
                .thenCompose(endOffset -> endOffset == lost.endOffset()
                        ? completedFuture(endOffset)
                        : checks.findObjectOrLostPage(root.entries(), endOffset).thenApply(IndexEntry::startOffset))
                .thenCompose(
                        endOffset -> endOffset == startOffset && startOffset > lost.startOffset() && hasDroppedRecords()
                                ? hasEpochOfLog(root, startOffset - 1).thenApply(equal -> equal ? endOffset : -1)
                                : completedFuture(endOffset));
    }

    /** The record at {@code offset} is dropped, so its object cannot be replaced if the bucket has lost it. */
    private CompletableFuture<Boolean> hasEpochOfLog(IndexRoot root, long offset) {
        return objects.findEntry(root.entries(), offset, IndexEntry.BLOCK_LEVEL)
                .thenCompose(block -> objects.readRange(block.range()))
                .thenApply(batches ->
                        BatchHeader.getLeaderEpoch(RemoteBlock.sliceBatches(batches, offset, offset + 1, 0), 0))
                .exceptionallyCompose(_ -> findEpochInState(root, offset))
                .thenApply(epoch -> offset < log.getEpochHistory().getStartOffset()
                        || epoch == log.getEpochHistory().findEpochAt(offset));
    }

    /** The result is -1 if the state of {@code root} is lost, or has pruned the epoch at {@code offset}. */
    private CompletableFuture<Integer> findEpochInState(IndexRoot root, long offset) {
        return checks.findStateHeader(root).thenApply(state -> {
            EpochHistory history = new EpochHistory();
            state.ifPresent(snapshot -> history.replaceEntries(snapshot.history()));
            return history.findEpochAt(offset);
        });
    }

    private long getRetainedStartOffset() {
        return Math.max(log.getLogStartOffset(), leader.getDeletedOffset());
    }

    private boolean hasDroppedRecords() {
        return log.getLogStartOffset() > leader.getDeletedOffset();
    }
}
