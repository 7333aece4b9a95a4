package io.epochlog.replication.leader;

import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.storage.api.PartitionLog;

/** Which records of a log are too recent for compaction. Times are retention times. */
final class CompactionDelays {
    private CompactionDelays() {}

    /** R17: compaction is final, so it waits while the change that turned it on, or an undeletion, may still be taken back. */
    static boolean isChangeReversible(Topic topic, long nowMs) {
        long changeTimeMs = topic.getUndeleteState().limitLoweredTimeMs();
        return changeTimeMs > 0
                && Math.max(0, nowMs - changeTimeMs) < topic.config().getUndeleteRetentionMs();
    }

    /**
     * Returns the offset below which no record could be in Kafka's active segment, wherever that began. Kafka ends a segment only at
     * an append, so ages count up to the last one. Streams, Connect and MirrorMaker rely on superseded records in it.
     */
    static long findActiveSegmentStart(PartitionLog log, TopicConfig config, long nowMs) {
        return log.findRetentionOffset(
                Math.min(nowMs, log.findLastAppendTimeMs(nowMs)), config.getSegmentMs(), config.getSegmentBytes());
    }

    /**
     * Returns how far to compact once a record has reached {@code max.compaction.lag.ms}. The next is then half that time from reaching
     * it, so continuous writes cause no continuous passes.
     */
    static long findOverdueLimit(PartitionLog log, TopicConfig config, long nowMs) {
        return log.findRetentionOffset(
                nowMs, Math.min(config.getSegmentMs(), config.getMaxCompactionLagMs() / 2), config.getSegmentBytes());
    }
}
