package io.epochlog.replication.replica;

import io.epochlog.metadata.Generations;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.api.PartitionLog;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds where the lineage of an epoch stops agreeing with a log. If the log lacks that epoch, the answer needs the
 * epoch's ancestors, which only the controller knows (H24).
 */
public final class DivergenceLookup {
    /** More consecutive elections than are expected to end before their epoch starts. */
    private static final int MAX_UNSTARTED_EPOCH_COUNT = 16;

    private final ReplicationContext context;
    private final PartitionLog log;
    private Consumer<@Nullable LogPosition> callback;
    /** Below this epoch, one without a lineage may have held records that a forced election removed. */
    private int lostLineageEpoch;

    private LogPosition lostLineageResult = LogPosition.EMPTY;
    private boolean forConsumer;
    private boolean forLeader;
    private boolean forced;
    private Runnable onMissingLineage = () -> {};

    /** {@code callback} gets the end of the common prefix, with epoch -1 if there is none, or null if no controller answers. */
    public DivergenceLookup(ReplicationContext context, PartitionLog log, Consumer<@Nullable LogPosition> callback) {
        this.context = context;
        this.log = log;
        this.callback = callback;
    }

    /**
     * R16: after a recovery, the controller knows only the epochs that some broker's log has reported. That matters only after an
     * election without an offset gap, whose leader may not have truncated its log to the lineage.
     */
    public void startForConsumer(int epoch) {
        forConsumer = true;
        Consumer<@Nullable LogPosition> onResult = callback;
        callback = end -> onResult.accept(end == null ? null : excludeUnsettledTail(epoch, end));
        PartitionState state = findState();
        lostLineageEpoch = state == null || state.getGaps().findRemovalOffset(epoch) < Long.MAX_VALUE
                ? 0
                : Math.min(state.lastForcedEpoch(), getFirstEpochOfGeneration());
        RemotePointer pointer = context.controller().getImage().getRemote().getPointer(log.getPartitionId());
        long startOffset =
                Math.min(log.getLogStartOffset(), pointer.isEmpty() ? Long.MAX_VALUE : pointer.startOffset());
        lostLineageResult =
                new LogPosition(epoch, Math.max(startOffset, state == null ? 0 : state.getVisibleStartOffset()));
        start(epoch);
    }

    /**
     * R16: if the lineage is lost, any record of a log that is about to be deleted may be a forced election's last copy.
     *
     * @param missingLineageListener runs before the callback if the lineage is pruned or lost, so that the result can be too high
     */
    void startForDeletion(int epoch, int lastForcedEpoch, Runnable missingLineageListener) {
        onMissingLineage = missingLineageListener;
        long startOffset = log.getLogStartOffset();
        lostLineageResult = new LogPosition(log.getEpochHistory().findEpochAt(startOffset), startOffset);
        lostLineageEpoch = lostLineageResult.epoch() < lastForcedEpoch ? getFirstEpochOfGeneration() : 0;
        start(epoch);
    }

    /** {@code epoch} and its ancestors have started, so a recovery has lost the lineage of one that has none (R16). */
    void startForLeader(int epoch, boolean isForced) {
        forLeader = true;
        forced = isForced;
        start(epoch);
    }

    private void start(int epoch) {
        LogPosition epochEnd = findEpochEnd(epoch);
        if (epochEnd.epoch() == epoch) {
            callback.accept(epochEnd);
        } else if (log.getEpochHistory().isEpochPruned(epoch)) {
            handlePrunedHistory(epoch, Long.MAX_VALUE);
        } else {
            context.metrics().lineageLookups.increment();
            requestLineage(epoch);
        }
    }

    private void requestLineage(int epoch) {
        context.controller()
                .sendRequest(new ControllerRequest.GetLineage(log.getPartitionId(), epoch), 1_000, reply -> {
                    if (reply instanceof ControllerReply.Lineage(List<LineageEntry> entries)) {
                        searchLineage(epoch, entries);
                    } else if (reply instanceof ControllerReply.PrunedLineage(int pinnedEpoch)) {
                        handlePrunedLineage(epoch, pinnedEpoch);
                    } else {
                        callback.accept(null);
                    }
                });
    }

    private void searchLineage(int epoch, List<LineageEntry> entries) {
        if (epoch >= 0 && entries.isEmpty() && (epoch < lostLineageEpoch || wasSkippedAfterRestore(epoch))) {
            callback.accept(lostLineageResult);
            return;
        }
        if (isLeaderLineageLost(epoch, entries)) {
            handlePrunedLineage(epoch, -1);
            return;
        }
        if (entries.isEmpty()) {
            onMissingLineage.run();
            // The epoch never started, so no record carries it: it only bounds the consumer's true epoch.
            completeWithEpochEnd(epoch);
            return;
        }
        for (LineageEntry entry : entries) {
            if (log.getEpochHistory().isEpochPruned(entry.parentEpoch())) {
                handlePrunedHistory(entry.parentEpoch(), entry.startOffset());
                return;
            }
            LogPosition parentEnd = findEpochEnd(entry.parentEpoch());
            if (parentEnd.epoch() == entry.parentEpoch()) {
                callback.accept(new LogPosition(parentEnd.epoch(), Math.min(parentEnd.offset(), entry.startOffset())));
                return;
            }
        }
        requestLineage(entries.getLast().parentEpoch());
    }

    /** R16: returns whether a consumer's {@code epoch}, which has no lineage, is from another restore, and this history has skipped it. */
    private boolean wasSkippedAfterRestore(int epoch) {
        int restoreEpoch = findLastRestoreEpoch();
        return forConsumer
                && restoreEpoch >= 0
                && epoch > restoreEpoch
                && epoch - Math.max(restoreEpoch, findEpochEnd(epoch).epoch()) > MAX_UNSTARTED_EPOCH_COUNT;
    }

    private boolean isLeaderLineageLost(int epoch, List<LineageEntry> entries) {
        return forLeader && epoch >= 0 && entries.isEmpty();
    }

    /**
     * What a consumer read of {@code epoch} has either expired below the history's start, or was removed at a later gap. The lower
     * of the two offsets is therefore below its position only if it has diverged, and is then exact. A log that leaves a lineage
     * below its own history has no record in that lineage.
     */
    private void handlePrunedHistory(int epoch, long endOffset) {
        context.metrics().prunedEpochLookups.increment();
        PartitionState state = findState();
        if (state == null) {
            callback.accept(null);
        } else if (forConsumer) {
            long limitOffset = Math.min(
                    log.getEpochHistory().getStartOffset(), state.getGaps().findRemovalOffset(epoch));
            callback.accept(new LogPosition(epoch, Math.min(endOffset, limitOffset)));
        } else {
            callback.accept(LogPosition.EMPTY);
        }
    }

    private void handlePrunedLineage(int epoch, int pinnedEpoch) {
        context.metrics().prunedEpochLookups.increment();
        onMissingLineage.run();
        PartitionState state = findState();
        if (state == null) {
            callback.accept(null);
        } else if (epoch < lostLineageEpoch) {
            callback.accept(lostLineageResult);
        } else if (forConsumer) {
            // Each leader that was forced since has truncated its log to the lineage, so the earlier epochs of this log
            // are the
            // consumer's too.
            completeWithEpochEnd(epoch);
        } else if (forced) {
            // An uncommitted tail can conflict with records that consumers have read, but only in a forced leader.
            requestRetainedAncestors(state, pinnedEpoch);
        } else {
            completeWithUnremovedEnd(PrunedEpochs.findUnremovedEnd(log, state, log.getLogEndOffset()), pinnedEpoch);
        }
    }

    private void requestRetainedAncestors(PartitionState state, int pinnedEpoch) {
        ControllerRequest request =
                new ControllerRequest.GetLineage(log.getPartitionId(), ControllerRequest.GetLineage.RETAINED_ANCESTORS);
        context.controller().sendRequest(request, 1_000, reply -> {
            if (reply instanceof ControllerReply.Lineage(List<LineageEntry> ancestors)) {
                completeWithUnremovedEnd(
                        PrunedEpochs.findUnremovedEnd(log, state, findProvenEndOffset(ancestors)), pinnedEpoch);
            } else {
                callback.accept(null);
            }
        });
    }

    /** Returns the end of the prefix that is below the high watermark, or that one of {@code ancestors} continues. */
    private long findProvenEndOffset(List<LineageEntry> ancestors) {
        long endOffset = log.getHighWatermark();
        for (LineageEntry entry : ancestors) {
            LogPosition parentEnd = findEpochEnd(entry.parentEpoch());
            if (parentEnd.epoch() == entry.parentEpoch()
                    && !log.getEpochHistory().isEpochPruned(entry.parentEpoch())) {
                endOffset = Math.max(endOffset, Math.min(parentEnd.offset(), entry.startOffset()));
            }
        }
        return endOffset;
    }

    /** The history can have been pruned while the request to the controller was in flight. */
    private void completeWithEpochEnd(int epoch) {
        if (log.getEpochHistory().isEpochPruned(epoch)) {
            handlePrunedHistory(epoch, Long.MAX_VALUE);
        } else {
            LogPosition epochEnd = findEpochEnd(epoch);
            callback.accept(
                    forConsumer && mayLackRestoredRecords(epoch, epochEnd.epoch()) ? lostLineageResult : epochEnd);
        }
    }

    /**
     * R16: returns whether a restore has abandoned {@code epoch}, and a forced election or another restore can lie between
     * {@code loggedEpoch} and it. No node knows which records of this log those have removed.
     */
    private boolean mayLackRestoredRecords(int epoch, int loggedEpoch) {
        return epoch < findLastRestoreEpoch() && epoch - loggedEpoch >= Generations.FORCED_EPOCH_INCREMENT;
    }

    /** R16: a restore aborts the backup's open transactions, and commits its uncommitted records. The abandoned history can have done neither. */
    private LogPosition excludeUnsettledTail(int consumerEpoch, LogPosition end) {
        PartitionState state = findState();
        if (state == null) {
            return end;
        }
        long unsettledOffset = state.getGaps().findUnsettledOffset(consumerEpoch);
        return new LogPosition(
                end.epoch(), Math.min(end.offset(), Math.max(unsettledOffset, state.getVisibleStartOffset())));
    }

    private int findLastRestoreEpoch() {
        PartitionState state = findState();
        return state == null ? -1 : state.getGaps().findLastRestoreEpoch();
    }

    /** An election that was forced before {@code pinnedEpoch} can have removed committed records without leaving a gap. */
    private void completeWithUnremovedEnd(LogPosition unremovedEnd, int pinnedEpoch) {
        if (unremovedEnd.epoch() >= pinnedEpoch) {
            callback.accept(unremovedEnd);
        } else {
            new DivergenceLookup(
                            context,
                            log,
                            end -> callback.accept(end == null || end.compareTo(unremovedEnd) < 0 ? end : unremovedEnd))
                    .start(pinnedEpoch);
        }
    }

    private @Nullable PartitionState findState() {
        return context.controller().getImage().findPartition(log.getPartitionId());
    }

    private LogPosition findEpochEnd(int epoch) {
        return log.getEpochHistory().findEpochEnd(epoch, log.getLogEndOffset());
    }

    private int getFirstEpochOfGeneration() {
        return Generations.getFirstEpoch(context.controller().getImage().getGeneration());
    }
}
