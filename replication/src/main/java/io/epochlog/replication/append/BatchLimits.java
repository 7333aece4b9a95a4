package io.epochlog.replication.append;

import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.AppendResult.Status;
import io.epochlog.replication.api.RecordSummary;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A topic's rules for new batches. They are checked after deduplication (P4): the settings and the leader's time can have
 * changed since a retry's original was appended.
 */
public record BatchLimits(
        int maxBatchBytes,
        int maxDecompressedRecordBytes,
        long maxTimestampAheadMs,
        long maxTimestampBehindMs,
        boolean requiresKeys) {
    public static final BatchLimits NONE =
            new BatchLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, false);

    /** Shared by most leaders, so that it stays in the CPU cache. */
    private static final BatchLimits DEFAULTS = new BatchLimits(TopicConfig.DEFAULTS);

    private BatchLimits(TopicConfig config) {
        this(
                config.getMaxMessageBytes(),
                config.getMaxDecompressedRecordBytes(),
                config.getMaxTimestampAheadMs(),
                config.getMaxTimestampBehindMs(),
                config.isCompacted());
    }

    /** The group coordinator builds the batches of the internal topic itself. */
    public static BatchLimits createFor(Topic topic) {
        BatchLimits limits = topic.isInternal() ? NONE : new BatchLimits(topic.config());
        return limits.equals(DEFAULTS) ? DEFAULTS : limits;
    }

    public long getMaxTimestampMs(long nowMs) {
        return nowMs > Long.MAX_VALUE - maxTimestampAheadMs ? Long.MAX_VALUE : nowMs + maxTimestampAheadMs;
    }

    public @Nullable Status findViolation(ByteBuffer batch, @Nullable RecordSummary records, long nowMs) {
        if (batch.remaining() > maxBatchBytes) {
            return Status.TOO_LARGE;
        }
        if (BatchHeader.getMaxTimestampMs(batch, batch.position()) > getMaxTimestampMs(nowMs)) {
            return Status.TIMESTAMP_AHEAD;
        }
        if (records == null) {
            return null;
        }
        if (maxTimestampBehindMs != Long.MAX_VALUE && records.getMinTimestampMs() < nowMs - maxTimestampBehindMs) {
            return Status.TIMESTAMP_BEHIND;
        }
        if (records.getMaxContentBytes() > maxDecompressedRecordBytes && RecordCursor.isCompressed(batch)) {
            return Status.RECORD_TOO_LARGE;
        }
        return requiresKeys && records.hasKeylessRecord() ? Status.MISSING_KEY : null;
    }
}
