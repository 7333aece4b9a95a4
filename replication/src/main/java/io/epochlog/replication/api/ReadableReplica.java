package io.epochlog.replication.api;

import io.epochlog.metadata.OffsetGaps;
import io.epochlog.storage.api.PartitionLog;
import org.jspecify.annotations.Nullable;

/** A replica from which consumers read, in one epoch. Confined to the state thread. */
public interface ReadableReplica {
    int getEpoch();

    /**
     * Returns the log, for reading only. Consumers may see it below the high watermark while {@link #isServing}, which
     * callers check again after an asynchronous read.
     */
    PartitionLog getLog();

    /** Returns null unless the topic has remote storage. */
    @Nullable
    RemoteLog getRemoteLog();

    /** Returns false once the role has ended, and while nobody confirms a leadership (R10). */
    boolean isServing();

    /**
     * R11: returns false while the log start may reflect an expiry that another ISR member lacks. No client may see it then, because
     * that member can lead next. Each member syncs the log start no later than the epoch's start entry.
     */
    boolean isLogStartCommitted();

    /** Returns how long the oldest batch of the latest commit had waited for it. */
    long getCommitLatencyMs();

    /** Returns the offsets that forced elections left unused. Their starts can change until the epoch has started. */
    OffsetGaps getGaps();

    /** Returns the high watermark for clients. It is never past the start of a gap that no committed record follows. */
    default long getLatestOffset() {
        return getGaps().skipBackward(getLog().getHighWatermark());
    }

    /** Returns the offset below which no transaction is open. Without transactions, that is the latest offset. */
    default long getLastStableOffset() {
        long stableOffset = getLog().getStableOffset();
        return stableOffset == getLog().getHighWatermark()
                ? getLatestOffset()
                : Math.max(getGaps().skipBackward(stableOffset), getEarliestOffset());
    }

    /** R17: returns the offset below which no client may read. The log can still hold deleted records there. */
    long getVisibleStartOffset();

    /** Returns the log start for clients: the offset of the first record, or the latest offset if there is none. */
    long getEarliestOffset();
}
