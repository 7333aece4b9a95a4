package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.replication.retention.PartitionBounds;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the groups whose committed offsets are below a bound of their partitions, as of the start of a pause. The gauge names
 * no group, so it also exists while ACLs hide the names. Confined to the group thread.
 */
final class PositionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(PositionMonitor.class);
    private static final long STEP_INTERVAL_MS = 50;
    private static final int BLOCKS_PER_STEP = 200;
    private static final int MAX_REPORTED_COUNT = 1_000;

    private final EventLoop loop;
    private final Check check;
    private final Collection<CoordinatorPartition> coordinatorPartitions;
    private final Consumer<Consumer<PartitionBounds>> boundSource;
    private Map<Reader, Long> reportedCounts = Map.of();

    /** One comparison. {@code logMessage} takes the record count, the topic and the group. */
    record Check(long pauseMs, String metricName, String help, String logMessage) {
        /** A default consumer skips such records without an error. The pause excludes a commit that merely lags behind its consumer. */
        static final Check EXPIRED = new Check(
                10_000,
                "group_expired_unread_records",
                "Records between the committed offsets of the groups that this broker coordinates and the log starts.",
                "recordCount={} records of topic={} were deleted before group={} committed them");

        static final Check OVERDUE = new Check(
                300_000,
                "group_overdue_records",
                "Records over 5 minutes old that the groups which this broker coordinates have not committed.",
                "recordCount={} records of topic={} are over 5 minutes old, and group={} has not committed them");
    }

    private record Reader(String groupId, String topicName) {}

    PositionMonitor(
            EventLoop loop,
            Metrics metrics,
            Check check,
            Collection<CoordinatorPartition> coordinatorPartitions,
            Consumer<Consumer<PartitionBounds>> boundSource) {
        this.loop = loop;
        this.check = check;
        this.coordinatorPartitions = coordinatorPartitions;
        this.boundSource = boundSource;
        metrics.registerGaugeFamily(new GaugeFamily(
                check.metricName(),
                check.help(),
                List.of(),
                loop,
                sink -> sink.addSample(reportedCounts.values().stream()
                        .mapToLong(Long::longValue)
                        .sum())));
    }

    void requestBounds() {
        if (coordinatorPartitions.isEmpty()) {
            reportedCounts = Map.of();
            loop.scheduleMs(check.pauseMs(), this::requestBounds);
        } else {
            boundSource.accept(bounds -> loop.scheduleMs(check.pauseMs(), () -> new Pass(bounds).runStep()));
        }
    }

    private final class Pass {
        private final PartitionBounds bounds;
        private final Deque<CoordinatorPartition> remainingCoordinatorPartitions;
        private final Map<Reader, Long> counts = new LinkedHashMap<>();
        private OffsetStore.@Nullable Cursor cursor;

        Pass(PartitionBounds bounds) {
            this.bounds = bounds;
            remainingCoordinatorPartitions = new ArrayDeque<>(bounds.isEmpty() ? List.of() : coordinatorPartitions);
        }

        void runStep() {
            for (int count = 0; count < BLOCKS_PER_STEP && !remainingCoordinatorPartitions.isEmpty(); count++) {
                CoordinatorPartition coordinatorPartition = remainingCoordinatorPartitions.getFirst();
                if (cursor == null) {
                    cursor = coordinatorPartition.getOffsets().createCursor();
                } else if (cursor.hasNextBlock() && coordinatorPartitions.contains(coordinatorPartition)) {
                    addBlock(coordinatorPartition.getTopics(), cursor.readNextBlock());
                } else {
                    cursor = null;
                    remainingCoordinatorPartitions.removeFirst();
                }
            }
            if (remainingCoordinatorPartitions.isEmpty()) {
                reportCounts();
            } else {
                loop.scheduleMs(STEP_INTERVAL_MS, this::runStep);
            }
        }

        private void addBlock(TopicCatalog topics, OffsetChange block) {
            Reader reader = new Reader(block.groupId(), block.topicName());
            UUID topicId = topics.resolveId(block.topicId());
            for (CommittedOffset entry : block.offsets()) {
                long bound = bounds.getOffset(topicId, entry.partitionIndex());
                long recordCount = entry.offset() >= 0 && entry.offset() < bound
                        ? topics.getGaps(block.topicName(), entry.partitionIndex())
                                .countRecords(entry.offset(), bound)
                        : 0;
                if (recordCount > 0 && (counts.size() < MAX_REPORTED_COUNT || counts.containsKey(reader))) {
                    counts.merge(reader, recordCount, Long::sum);
                }
            }
        }

        /** An abandoned group's count grows in every pass, so it is logged only when its order of magnitude changes. */
        private void reportCounts() {
            counts.forEach((reader, count) -> {
                if (Long.highestOneBit(count) > Long.highestOneBit(reportedCounts.getOrDefault(reader, 0L))) {
                    LOG.warn(check.logMessage(), count, reader.topicName(), reader.groupId());
                }
            });
            reportedCounts = counts;
            requestBounds();
        }
    }
}
