package io.epochlog.replication;

import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicConfig;
import io.epochlog.replication.AppendResult.Status;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.RecordCursor;
import io.epochlog.storage.RecordFormatException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A topic's rules for new batches. They are checked after deduplication (P4): the settings and the leader's time can have
 * changed since a retry's original was appended.
 */
record BatchLimits(
        int maxBatchBytes,
        int maxDecompressedRecordBytes,
        long maxTimestampAheadMs,
        long maxTimestampBehindMs,
        boolean requiresKeys) {
    static final BatchLimits NONE =
            new BatchLimits(Integer.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, false);

    /** Shared by most leaders, so that it stays in the CPU cache. */
    private static final BatchLimits DEFAULTS = new BatchLimits(TopicConfig.DEFAULTS);

    private static final long NO_TIMESTAMP = -1;

    private BatchLimits(TopicConfig config) {
        this(
                config.getMaxMessageBytes(),
                config.getMaxDecompressedRecordBytes(),
                config.getMaxTimestampAheadMs(),
                config.getMaxTimestampBehindMs(),
                config.isCompacted());
    }

    /** The group coordinator builds the batches of the internal topic itself. */
    static BatchLimits createFor(Topic topic) {
        BatchLimits limits = topic.isInternal() ? NONE : new BatchLimits(topic.config());
        return limits.equals(DEFAULTS) ? DEFAULTS : limits;
    }

    long getMaxTimestampMs(long nowMs) {
        return nowMs > Long.MAX_VALUE - maxTimestampAheadMs ? Long.MAX_VALUE : nowMs + maxTimestampAheadMs;
    }

    @Nullable
    Status findViolation(ByteBuffer batch, long nowMs) {
        if (batch.remaining() > maxBatchBytes) {
            return Status.TOO_LARGE;
        }
        if (BatchHeader.getMaxTimestampMs(batch, batch.position()) > getMaxTimestampMs(nowMs)) {
            return Status.TIMESTAMP_AHEAD;
        }
        return !requiresKeys
                        && maxTimestampBehindMs == Long.MAX_VALUE
                        && maxDecompressedRecordBytes >= DEFAULTS.maxDecompressedRecordBytes
                ? null
                : findRecordViolation(batch.slice(), nowMs);
    }

    /** The header shows none of these violations, so a topic with such a rule pays for decoding its records a second time. */
    private @Nullable Status findRecordViolation(ByteBuffer batch, long nowMs) {
        try (RecordCursor cursor = new RecordCursor(batch)) {
            while (cursor.hasRemaining()) {
                cursor.beginRecord();
                if (cursor.getTimestampMs() != NO_TIMESTAMP && cursor.getTimestampMs() < nowMs - maxTimestampBehindMs) {
                    return Status.TIMESTAMP_BEHIND;
                }
                if (cursor.getContentBytes() > maxDecompressedRecordBytes && RecordCursor.isCompressed(batch)) {
                    return Status.RECORD_TOO_LARGE;
                }
                if (requiresKeys && !cursor.skipNullableField()) {
                    return Status.MISSING_KEY;
                }
                cursor.skipContent();
            }
            return null;
        } catch (RecordFormatException _) {
            // The batch has passed validation, so only a limit of the decoder remains as the cause.
            return Status.RECORD_TOO_LARGE;
        }
    }
}
