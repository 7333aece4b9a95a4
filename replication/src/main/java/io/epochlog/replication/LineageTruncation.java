package io.epochlog.replication;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionState;
import io.epochlog.storage.LogSnapshot;
import io.epochlog.storage.PartitionLog;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the records of a log that are outside the lineage of the partition's last started epoch, where no leader can
 * tell it what to remove: before the log leads after a forced election, and before it is deleted because it has left the
 * assignment. Records that may have been committed go to quarantine (R9). Confined to the state thread.
 *
 * <p>The evidence for the removal is the controller's committed lineage.
 */
final class LineageTruncation implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(LineageTruncation.class);
    private static final long RETRY_INTERVAL_MS = 100;

    private final ReplicationContext context;
    private final Replica replica;
    private final PartitionLog log;
    private final PartitionState state;
    private final Runnable onDurable;
    private boolean closed;

    /** {@code onDurable} never runs inside {@link #start}, nor after {@link #close}. */
    LineageTruncation(ReplicationContext context, Replica replica, PartitionState state, Runnable onDurable) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.onDurable = onDurable;
        log = replica.getLog();
    }

    /**
     * Returns whether {@code log} has not joined an epoch since the last forced election. It can then hold an uncommitted
     * tail at offsets where consumers have read other records.
     */
    static boolean isRequiredToLead(PartitionLog log, PartitionState state) {
        int lastEpoch = log.getEpochHistory().getLastEpoch();
        // R16: a recovered image can predate the log's last epoch, which is then the last one known to have started.
        return state.lastStart() != null
                && lastEpoch < state.lastForcedEpoch()
                && lastEpoch <= state.lastStart().epoch();
    }

    /** Returns whether {@code log} can hold the only copy of records that an election removed. */
    static boolean isRequiredToDelete(PartitionLog log, PartitionState state) {
        return state.lastStart() != null
                && log.getLogStartOffset() < log.getLogEndOffset()
                && state.requiresQuarantine(log.getEpochHistory().findMinEpochAt(log.getLogStartOffset()));
    }

    @Override
    public int getEpoch() {
        return state.epoch();
    }

    @Override
    public void close(int knownEpoch) {
        closed = true;
    }

    void start() {
        if (!closed) {
            DivergenceLookup lookup = new DivergenceLookup(
                    context,
                    log,
                    divergence ->
                            log.runWithEpochHistory(() -> handleDivergence(divergence), () -> handleDivergence(null)));
            int epoch = Objects.requireNonNull(state.lastStart()).epoch();
            if (state.replicas().contains(context.identity().brokerId())) {
                lookup.startForLeader(epoch);
            } else {
                lookup.startForDeletion(epoch, state.lastForcedEpoch());
            }
        }
    }

    private void handleDivergence(@Nullable LogPosition divergence) {
        if (closed) {
            return;
        }
        if (divergence == null) {
            context.getLoop().scheduleMs(RETRY_INTERVAL_MS, this::start);
        } else if (divergence.equals(log.getEndPosition())) {
            completeWhenDurable();
        } else if (divergence.offset() < log.getLogStartOffset()
                && state.replicas().contains(context.identity().brokerId())) {
            // P4: this log is about to lead, and must still recognize retries of deleted batches.
            log.createSnapshotBelowStart(divergence.offset(), () -> closed, snapshot -> {
                if (snapshot == null) {
                    handleDivergence(null);
                } else {
                    // The archive of old epochs can have been unloaded during the read.
                    log.runWithEpochHistory(
                            () -> {
                                if (!closed) {
                                    truncateLog(divergence, snapshot);
                                }
                            },
                            () -> handleDivergence(null));
                }
            });
        } else {
            truncateLog(divergence, createEmptyLog(divergence.offset()));
        }
    }

    private void truncateLog(LogPosition divergence, LogSnapshot replacement) {
        LOG.info(
                "Truncating partition={} from {} to {}, where it leaves the lineage of {}",
                log.getPartitionId(),
                log.getEndPosition(),
                divergence,
                state.lastStart());
        context.metrics().truncations.increment();
        context.metrics().committedTruncations.add(divergence.offset() < log.getHighWatermark() ? 1 : 0);
        if (divergence.offset() > 0
                && divergence.offset() == log.getLogStartOffset()
                && !state.replicas().contains(context.identity().brokerId())) {
            // DeleteRecords can put the log start inside a batch, where no truncation can end.
            replica.replaceLog(divergence, state, replacement, this::completeWhenDurable);
        } else {
            replica.truncateLog(divergence, state, replacement, this::completeWhenDurable);
        }
    }

    /** Replaces only a log that is about to be deleted, and so needs no producer state. */
    private LogSnapshot createEmptyLog(long offset) {
        return new LogSnapshot(
                offset, log.getEpochHistory().listEntriesBelow(offset), LogSnapshot.EMPTY.producerState());
    }

    /** Otherwise a power loss could restore the removed tail after the controller has recorded a start below it. */
    private void completeWhenDurable() {
        context.store().awaitDurable(() -> {
            if (!closed) {
                onDurable.run();
            }
        });
    }
}
