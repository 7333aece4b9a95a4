package io.epochlog.replication.api;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.order.RequestOrder;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This broker's leadership of one partition in one epoch (R1). Confined to the state thread. Every callback runs
 * exactly once, possibly inside the call, and within a few seconds.
 */
public interface PartitionLeader extends ReadableReplica {
    long NO_CONNECTION_ID = -1;

    PartitionId getPartitionId();

    /** Returns the offset below which the metadata has deleted the records. */
    long getDeletedOffset();

    /** Returns where the records begin, in the local log or in the bucket. */
    default long getLogStartOffset() {
        long localStartOffset = getLog().getLogStartOffset();
        return getRemoteLog() == null ? localStartOffset : Math.min(localStartOffset, getDeletedOffset());
    }

    /** Returns the leadership's start for a {@link RequestOrder}. A call after that start errs on the safe side. */
    default long computeTakeoverNanos(long nowNanos) {
        return getLog().getLogEndOffset() == 0 ? RequestOrder.NO_PREDECESSOR : nowNanos;
    }

    /** Returns a lower bound of the age of the last batch. */
    long getIdleMs();

    /** Returns whether the leadership is over for good. */
    boolean hasEnded();

    /** Deletes the records below {@code offset}, which must be in stable metadata. */
    void raiseMinLogStart(long offset);

    /** Returns whether the epoch's start entry is committed; until then the high watermark can be stale (H23). */
    boolean isEpochCommitted();

    /** Returns whether the high watermark is at least that of every earlier leader. Only then may a client see it. */
    boolean isHighWatermarkCurrent();

    /** Returns false if a member has disconnected, this broker is draining, or the controller has been silent for long enough to have elected a successor. */
    boolean isRecentlyConfirmed();

    /** Returns whether a batch that is appended now would commit, with no change of the ISR but the removal of full members. */
    boolean canCommit();

    /** Returns the highest record timestamp that the topic accepts now. */
    long getMaxValidTimestampMs();

    /** R11: returns an upper bound of the time by which the log's batches age. */
    long getRetentionTimeMs();

    /** Counts a request that this broker serves because it leads this offsets partition. */
    void recordCoordinatorRequest();

    void addListener(LeaderListener listener);

    void removeListener(LeaderListener listener);

    /**
     * Appends one validated batch, whose buffer the leader takes over and stamps with offset and epoch. Batches are
     * appended in call order, and wait while the epoch starts or the disk is behind. A batch without a producer ID is not
     * deduplicated; after a result other than {@code COMMITTED}, later batches may still be appended.
     *
     * @param connectionId identifies the client's connection, which tells its retries from delayed copies
     */
    void appendFromClient(ByteBuffer batch, long connectionId, Consumer<AppendResult> callback);

    /**
     * Like {@link #appendFromClient}, for the batch between the position and the limit of a heap buffer that the caller
     * reuses after the call. The leader may stamp the batch there, and copies it if it has to wait.
     */
    void appendInPlace(ByteBuffer batch, long connectionId, AppendCallback callback);

    /** Like {@link #appendFromClient}, for the broker's own batches. */
    default void append(ByteBuffer batch, Consumer<AppendResult> callback) {
        appendFromClient(batch, NO_CONNECTION_ID, callback);
    }

    /**
     * Like {@link #appendFromClient}, for a transactional batch. It gets a retriable refusal unless {@code admission} is true when
     * its turn comes, since a marker can overtake it.
     */
    void appendIfAdmitted(ByteBuffer batch, long connectionId, BooleanSupplier admission, AppendCallback callback);

    /** Appends a transaction marker inside the call, ahead of waiting batches and also on a nearly full disk, or refuses it. */
    void appendMarker(long producerId, int producerEpoch, boolean committed, AppendCallback callback);

    /** R10: reports true if, at some time after this call, no later leader had committed anything. */
    void confirmLeadership(Consumer<Boolean> callback);

    /**
     * Section 4 of the design: finds how far a consumer whose last record has {@code consumerEpoch} agrees with this
     * log. The result is a common epoch and the offset where agreement ends, or null if it cannot be determined now and
     * the consumer must retry.
     */
    void findDivergence(int consumerEpoch, Consumer<@Nullable LogPosition> callback);

    /**
     * Raises the log start to {@code offset}, at most the high watermark. A follower does the same only once it holds
     * everything that is committed now.
     */
    void advanceLogStart(long offset);

    @Override
    default long getEarliestOffset() {
        return Math.min(getGaps().skipForward(getVisibleStartOffset()), getLatestOffset());
    }

    /** Asks the controller for a new epoch with the same leader, at most once a second. Requires a gap. */
    void requestNextEpoch();

    /**
     * Asks for another leader if such reports continue for longer than a repair takes. No replica can repair batches below
     * its own log start, which this one may have missed, but it needs none of them to lead.
     */
    void reportUnreadableLog();
}
