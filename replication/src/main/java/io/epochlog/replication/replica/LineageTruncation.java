package io.epochlog.replication.replica;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.snapshot.LogSnapshot;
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
public final class LineageTruncation implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(LineageTruncation.class);
    private static final long RETRY_INTERVAL_MS = 100;

    /** A recovery election removes committed batches only if two disks dropped them, which goes undetected for about 1 s. */
    private static final long UNCERTAIN_TAIL_MS = 60_000;

    private final ReplicationContext context;
    private final Replica replica;
    private final PartitionLog log;
    private final PartitionState state;
    private final Runnable onDurable;
    private boolean tailUncertain;
    private boolean closed;

    /** {@code onDurable} never runs inside {@link #start}, nor after {@link #close}. */
    public LineageTruncation(ReplicationContext context, Replica replica, PartitionState state, Runnable onDurable) {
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
    public static boolean isRequiredToLead(PartitionLog log, PartitionState state) {
        int lastEpoch = log.getEpochHistory().getLastEpoch();
        // R16: a recovered image can predate the log's last epoch, which is then the last one known to have started.
        return state.lastStart() != null
                && lastEpoch < state.lastForcedEpoch()
                && lastEpoch <= state.lastStart().epoch();
    }

    /** Returns whether this broker leads by an operator's decision, and not because it holds every committed record. */
    static boolean isForcedLeader(ReplicationContext context, PartitionState state) {
        int lastStartedEpoch =
                state.lastStart() == null ? -1 : state.lastStart().epoch();
        return state.lastForcedEpoch() > Math.max(lastStartedEpoch, state.lastRecoveryEpoch())
                && !state.isr().contains(context.identity());
    }

    /**
     * Returns whether the log keeps the records that a forced leader lacked, because that leader failed before it committed
     * anything. They may be the only copy of earlier commits, and no consumer has a position in an offsets log.
     */
    public static boolean isElectedOffsetsLog(ReplicationContext context, PartitionLog log, PartitionState state) {
        return context.isOffsetsLog(log.getPartitionId()) && !isForcedLeader(context, state);
    }

    /** Returns whether {@code log} can hold the only copy of records that an election removed. */
    public static boolean isRequiredToDelete(PartitionLog log, PartitionState state) {
        return state.lastStart() != null
                && log.getLogStartOffset() < log.getLogEndOffset()
                && state.requiresQuarantine(log.getEpochHistory().findEpochAt(log.getLogStartOffset()));
    }

    @Override
    public int getEpoch() {
        return state.epoch();
    }

    @Override
    public void close(int knownEpoch) {
        closed = true;
    }

    public void start() {
        if (!closed) {
            DivergenceLookup lookup = new DivergenceLookup(context, log, this::handleDivergence);
            int epoch = Objects.requireNonNull(state.lastStart()).epoch();
            if (context.isAssignedHere(state)) {
                lookup.startForLeader(epoch, isForcedLeader(context, state));
            } else {
                lookup.startForDeletion(epoch, state.lastForcedEpoch(), this::handleMissingLineage);
            }
        }
    }

    /** A recovery election leaves no offset gap, so only the lineage shows what it removed from a log that missed it. */
    private void handleMissingLineage() {
        tailUncertain = log.getEpochHistory().getLastEpoch() < state.lastRecoveryEpoch();
    }

    private void handleDivergence(@Nullable LogPosition divergence) {
        if (closed) {
            return;
        }
        if (divergence == null) {
            context.getLoop().scheduleMs(RETRY_INTERVAL_MS, this::start);
        } else if (divergence.equals(log.getEndPosition()) || isCopyRequired(divergence)) {
            quarantineUncertainTail();
        } else if (divergence.offset() < log.getLogStartOffset() && context.isAssignedHere(state)) {
            // P4: this log is about to lead, and must still recognize retries of deleted batches.
            log.createSnapshotBelowStart(divergence.offset(), () -> closed, snapshot -> {
                if (snapshot == null) {
                    handleDivergence(null);
                } else {
                    truncateLog(divergence, snapshot);
                }
            });
        } else {
            truncateLog(divergence, createEmptyLog(divergence.offset()));
        }
    }

    /** The leader of an offsets log would lose every commit below its log start together with the compaction's copy. */
    private boolean isCopyRequired(LogPosition divergence) {
        return context.identity().equals(state.leader())
                && OffsetsLogRebuild.mayTruncateCopy(context, log, divergence.offset());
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
        // DeleteRecords can put the log start inside a batch, where no truncation can end.
        boolean unassignedAtStart = divergence.offset() > 0
                && divergence.offset() == log.getLogStartOffset()
                && !context.isAssignedHere(state);
        if (divergence.offset() < log.getLogStartOffset() || unassignedAtStart) {
            replica.replaceLog(divergence, state, replacement, this::quarantineUncertainTail);
        } else {
            replica.truncateLog(divergence, state, this::quarantineUncertainTail);
        }
    }

    /** Replaces only a log that is about to be deleted, and so needs no producer state. */
    private LogSnapshot createEmptyLog(long offset) {
        return new LogSnapshot(
                offset, log.getEpochHistory().listEntriesBelow(offset), LogSnapshot.EMPTY.producerState());
    }

    /** The tail stays in the log until its deletion, because it may be committed, and the unassignment may not be stable. */
    private void quarantineUncertainTail() {
        if (closed || !tailUncertain) {
            completeWhenDurable();
            return;
        }
        long offset = log.findRetentionOffset(log.findLastAppendTimeMs(Long.MAX_VALUE), UNCERTAIN_TAIL_MS, -1);
        log.quarantineSuffix(offset, replica.beginRewrite(this::completeWhenDurable));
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
