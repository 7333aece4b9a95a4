package io.epochlog.simulator.check;

import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Tells, by the true time, which records of one partition compaction has to spare. It uses none of the product's stamps or sizes. */
final class SparedRecords {
    private final Set<TopicConfig> configs = new HashSet<>();

    /** By end offset. If several epochs have such a batch, the first gives the time, and all count towards the size. */
    private final NavigableMap<Long, Append> appends = new TreeMap<>();

    private record Append(long timeMs, long sizeBytes) {}

    void recordSettings(TopicConfig config) {
        if (config.isCompacted()) {
            configs.add(config);
        }
    }

    void recordBatch(ByteBuffer batch, long nowMs) {
        appends.merge(
                BatchHeader.getEndOffset(batch, 0),
                new Append(nowMs, batch.limit()),
                (first, later) -> new Append(first.timeMs(), first.sizeBytes() + later.sizeBytes()));
    }

    /** Returns whether each of the topic's settings so far exempts the batch that ends at {@code point}. */
    boolean isSpared(long point, long nowMs) {
        Map.Entry<Long, Append> last = appends.floorEntry(point);
        if (last == null || configs.isEmpty()) {
            return false;
        }
        long ageMs = nowMs - last.getValue().timeMs();
        long laterBytes = appends.tailMap(point, false).values().stream()
                .mapToLong(Append::sizeBytes)
                .sum();
        return configs.stream()
                .allMatch(config -> laterBytes < config.getSegmentBytes()
                        && ageMs < Math.min(config.getSegmentMs(), config.getMaxCompactionLagMs() / 2));
    }
}
