package io.epochlog.cli.topic;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** R17: the commands for records that DeleteRecords or a lowered retention limit has hidden. */
abstract class HiddenRecordsCommand implements Runnable {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Parameters(paramLabel = "TOPIC", description = "Topic name.")
    String name;

    @Option(names = "--partition", paramLabel = "INDEX", description = "Only this partition.")
    @Nullable
    Integer partitionIndex;

    @Option(names = "--dry-run", description = "Only show the deleted records that are still stored.")
    boolean isDryRun;

    record OffsetRange(int partition, long startOffset, long endOffset) {}

    abstract OperatorRequest createRequest(Map<PartitionId, Long> startOffsets);

    abstract String describeResult();

    /** Throws if the request has not affected all of {@code ranges}. */
    void checkResult(ClusterView cluster, List<OffsetRange> ranges) {}

    @Override
    public final void run() {
        List<OffsetRange> ranges = ClusterView.queryCluster(connection, this::changeRanges);
        Table table = new Table("PARTITION", "START-OFFSET", "END-OFFSET");
        ranges.forEach(range -> table.addRow(range.partition(), range.startOffset(), range.endOffset()));
        output.print(ranges, () -> isDryRun ? table : table + "\n" + describeResult());
    }

    private List<OffsetRange> changeRanges(ClusterView cluster) {
        cluster.requireCurrentMetadata();
        Topic topic = cluster.fetchTopic(name);
        List<OffsetRange> ranges = new ArrayList<>();
        Map<PartitionId, Long> startOffsets = new TreeMap<>();
        List<Integer> indexes = ClusterView.selectPartitions(topic, partitionIndex);
        for (int index : indexes) {
            PartitionState state = topic.partitions().get(index);
            if (!state.hiddenRanges().isEmpty()) {
                long startOffset =
                        Math.max(state.minLogStartOffset(), state.getGaps().getFirstOffset());
                ranges.add(new OffsetRange(index, startOffset, state.getVisibleStartOffset()));
                startOffsets.put(new PartitionId(topic.id(), index), state.getVisibleStartOffset());
            }
        }
        if (!isDryRun) {
            if (ranges.isEmpty()) {
                // A repetition after a timeout reports whether the earlier undeletion is still incomplete.
                cluster.executeRequest(createRequest(Map.of(new PartitionId(topic.id(), indexes.getFirst()), 0L)));
                throw new CommandException("no deleted records of topic '" + name + "' are still stored");
            }
            cluster.executeRequest(createRequest(startOffsets));
            checkResult(cluster, ranges);
        }
        return ranges;
    }

    @Command(name = "undelete-records", description = "Restore a topic's deleted records at their offsets.")
    static final class UndeleteCommand extends HiddenRecordsCommand {
        @Override
        OperatorRequest createRequest(Map<PartitionId, Long> startOffsets) {
            return new OperatorRequest.UndeleteRecords(startOffsets);
        }

        /** The oldest records can have been purged since they were listed. */
        @Override
        void checkResult(ClusterView cluster, List<OffsetRange> ranges) {
            Topic topic = cluster.fetchTopic(name);
            for (OffsetRange range : ranges) {
                long startOffset = topic.partitions().get(range.partition()).getVisibleStartOffset();
                if (startOffset > range.startOffset()) {
                    throw new CommandException("the records were undeleted, but partition=" + range.partition()
                            + " starts at offset=" + startOffset + " instead of " + range.startOffset()
                            + ", because earlier ones were purged or have expired meanwhile");
                }
            }
        }

        @Override
        String describeResult() {
            return "Undeleted these records. Retention applies to them again. A group that has skipped them needs 'epochlog group reset-offsets'."
                    + " After a forced election, run 'epochlog quarantine restore' for those that it removed.";
        }
    }

    @Command(name = "purge-records", description = "Remove a topic's deleted records for good.")
    static final class PurgeCommand extends HiddenRecordsCommand {
        @Override
        OperatorRequest createRequest(Map<PartitionId, Long> startOffsets) {
            return new OperatorRequest.PurgeRecords(startOffsets);
        }

        @Override
        String describeResult() {
            return "Purged these records.";
        }
    }
}
