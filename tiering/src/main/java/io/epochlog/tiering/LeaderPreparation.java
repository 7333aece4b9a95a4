package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.RemoteStorage.Preparation;
import io.epochlog.replication.replica.RemoteRestore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * S11 and S19: decides whether an elected leader keeps its log, continues after the uploaded records, or waits for an operator. The bucket may
 * extend a log, but only a forced election lets it replace records. Confined to the state thread.
 */
final class LeaderPreparation {
    private final TieringContext context;
    private final ObjectChecks checks;
    private final PartitionObjects objects;
    private final PointerCommits commits;
    private final PartitionLog log;
    private final PartitionState state;
    private final BooleanSupplier canceled;
    private final RemotePointer known;

    LeaderPreparation(ObjectChecks checks, PartitionLog log, PartitionState state, BooleanSupplier canceled) {
        this.checks = checks;
        this.log = log;
        this.state = state;
        this.canceled = canceled;
        context = checks.context();
        objects = checks.objects();
        commits = new PointerCommits(context, objects);
        known = commits.getPointer();
    }

    CompletableFuture<Preparation> prepareLog(boolean readsMarkers) {
        if (state.areUploadsIgnored()) {
            return keepLog();
        }
        return readsMarkers
                ? commits.findLostMarker(known, state.epoch())
                        .thenCompose(marker -> marker.map(this::examineMarker).orElseGet(this::examineKnownPointer))
                : examineKnownPointer();
    }

    private CompletableFuture<Preparation> examineKnownPointer() {
        if (!RemoteRestore.lacksUploadedRecords(log, known)) {
            return completedFuture(new Preparation.KeepLog());
        }
        TieringException.checkCondition(
                !known.isLimited(),
                "the bucket has no state at endOffset=" + known.endOffset() + ", and the log is shorter");
        return examineUploads(known);
    }

    /** A history whose last upload precedes this log's last epoch was abandoned. A serving leader adopts what it can of a marker. */
    private CompletableFuture<Preparation> examineMarker(ObjectNames.ParsedName marker) {
        if (precedesLastEpoch(marker.attempt().number())) {
            return examineKnownPointer();
        }
        ObjectRange range = Objects.requireNonNull(marker.root());
        return objects.loadRoot(range).thenCompose(root -> {
            RemotePointer lost = root.createPointer(marker.attempt(), range);
            if (RemoteRestore.lacksUploadedRecords(log, lost)) {
                return examineUploads(lost);
            }
            // The marker's history may have deleted the objects of the known pointer.
            return context.hasFeatureVersion5() ? keepLog() : examineKnownPointer();
        });
    }

    /** Needs no bucket. */
    private CompletableFuture<Preparation> keepLog() {
        if (!RemoteRestore.lacksUploadedRecords(log, known)) {
            return completedFuture(new Preparation.KeepLog());
        }
        EpochHistory history = log.getEpochHistory();
        long endOffset = Math.min(
                known.endOffset(),
                history.findEpochEnd(known.lastEpoch(), log.getLogEndOffset()).offset());
        return commits.commitPointer(state.epoch(), known, known.limitTo(endOffset, history.findEpochAt(endOffset - 1)))
                .thenApply(_ -> new Preparation.KeepLog());
    }

    /** The log lacks records of {@code pointer}. */
    private CompletableFuture<Preparation> examineUploads(RemotePointer pointer) {
        commits.requireEpochAbove(pointer.lastEpoch(), state.epoch());
        return objects.readRange(ObjectNames.locateRoot(pointer))
                .thenApply(IndexRoot.FORMAT::decodeValue)
                .thenCompose(root -> StateTransfer.readHeader(objects, root)
                        .thenCompose(snapshot -> examineState(pointer, root, snapshot)));
    }

    private CompletableFuture<Preparation> examineState(RemotePointer pointer, IndexRoot root, LogSnapshot snapshot) {
        EpochHistory uploadedHistory = new EpochHistory();
        uploadedHistory.replaceEntries(snapshot.history());
        if (!uploadedHistory.containsPosition(log.getEndPosition(), snapshot.offset())) {
            // The metadata's pointer is in the committed lineage, so a tail of an earlier epoch was not committed.
            return pointer.equals(known) && !precedesLastEpoch(known.attemptId())
                    ? installState(pointer, root, true)
                    : resolveConflict(pointer, root, "the log has records or epochs that the uploads lack");
        }
        return findCutTransaction(pointer, root)
                .thenCompose(problem -> problem.isPresent() ? completedFuture(problem) : findUniqueRecords(root))
                .thenCompose(problem -> problem.map(conflict -> resolveConflict(pointer, root, conflict))
                        .orElseGet(() -> installState(pointer, root, false)));
    }

    /** S17: a restored coordinator does not know what the history of a lost {@code pointer} has decided. */
    private CompletableFuture<Optional<String>> findCutTransaction(RemotePointer pointer, IndexRoot root) {
        if (pointer.equals(known) || state.isForcedElectionPending() || lacksLocalRecords(root)) {
            return completedFuture(Optional.empty());
        }
        TieringException.checkCondition(log.getTransactions().isComplete(), "the open transactions are not known yet");
        return log.getTransactions().listOpenTransactions().isEmpty()
                ? new TransactionScan(checks, root, _ -> true)
                        .findProblem(Math.max(root.startOffset(), log.getLogEndOffset()))
                : completedFuture(Optional.of(
                        "the log ends inside a transaction, which the uploads may have decided differently"));
    }

    /** The log is a prefix of {@code root} by its epochs. Describes the local records of which the bucket has no intact copy. */
    private CompletableFuture<Optional<String>> findUniqueRecords(IndexRoot root) {
        if (lacksLocalRecords(root)) {
            return completedFuture(
                    Optional.of("the uploads lack the log's records below offset=" + root.startOffset()));
        }
        long endOffset = log.getLogEndOffset();
        CompletableFuture<Long> comparison =
                new LogComparison(checks, log, root, false).findCommonEnd(getRetainedStartOffset(), endOffset);
        // A damaged local batch must not stop a forced leader.
        return (state.isForcedElectionPending() ? comparison.exceptionally(_ -> -1L) : comparison)
                .thenApply(commonEndOffset -> commonEndOffset == endOffset
                        ? Optional.empty()
                        : Optional.of("the uploaded batches from offset=" + commonEndOffset
                                + " are lost, or differ from the local ones"));
    }

    private boolean lacksLocalRecords(IndexRoot root) {
        return getRetainedStartOffset() < Math.min(root.startOffset(), log.getLogEndOffset());
    }

    /** A conflict lasts until an operator acts, and finding it can take many reads, so it is examined again seldom. */
    private CompletableFuture<Preparation> resolveConflict(RemotePointer pointer, IndexRoot root, String conflict) {
        return state.isForcedElectionPending()
                ? downloadState(pointer, root).thenApply(Preparation.ReplaceLog::new)
                : completedFuture(new Preparation.Conflict(
                        "its log ends at offset=" + log.getLogEndOffset() + " and its uploads at offset="
                                + pointer.endOffset() + ", but " + conflict,
                        context.settings.collectionIntervalMs()));
    }

    private CompletableFuture<Preparation> installState(RemotePointer pointer, IndexRoot root, boolean quarantine) {
        return downloadState(pointer, root).thenApply(snapshot -> new Preparation.InstallState(snapshot, quarantine));
    }

    private CompletableFuture<LogSnapshot> downloadState(RemotePointer pointer, IndexRoot root) {
        return (pointer.equals(known) ? Futures.createCompleted() : commits.adoptPointer(state.epoch(), known, pointer))
                .thenCompose(_ -> commits.ensureDurable(pointer))
                .thenCompose(_ -> StateTransfer.downloadState(context, log, root, canceled))
                .thenApply(snapshot -> {
                    context.metrics.stateDownloads.increment();
                    return snapshot;
                });
    }

    private boolean precedesLastEpoch(long attemptId) {
        return RemotePointer.extractEpoch(attemptId) < log.getEpochHistory().getLastEpoch();
    }

    private long getRetainedStartOffset() {
        return Math.max(log.getLogStartOffset(), state.minLogStartOffset());
    }
}
