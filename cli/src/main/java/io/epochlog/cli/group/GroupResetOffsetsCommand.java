package io.epochlog.cli.group;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.LogRange;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.cli.operator.GapQueries;
import io.epochlog.metadata.OffsetGaps;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Computes new committed offsets for an inactive group, and commits them only with --execute. */
@Command(
        name = "reset-offsets",
        description = "Preview new committed offsets for a group without members; apply them with --execute.")
final class GroupResetOffsetsCommand extends AdminCommand {
    static final class Target {
        @Option(names = "--to-earliest", description = "The log start offset.")
        boolean isEarliest;

        @Option(names = "--to-latest", description = "The end offset.")
        boolean isLatest;

        @Option(
                names = "--to-offset",
                paramLabel = "OFFSET",
                description = "This offset, which must be within each log.")
        @Nullable
        Long offset;

        @Option(
                names = "--to-datetime",
                paramLabel = "TIME",
                description =
                        "The first record at or after a time such as 2027-01-31T08:00:00Z, or else the end offset.")
        @Nullable
        OffsetDateTime time;

        @Option(
                names = "--shift-by",
                paramLabel = "COUNT",
                description = "The committed offset plus COUNT, limited to the log's range.")
        @Nullable
        Long shift;
    }

    record OffsetChange(
            String topic, int partition, @Nullable Long currentOffset, long newOffset) {}

    record ResetResult(String groupId, boolean executed, List<OffsetChange> partitions) {
        String formatText() {
            Table table = new Table("TOPIC", "PARTITION", "CURRENT-OFFSET", "NEW-OFFSET");
            partitions.forEach(row -> table.addRow(row.topic(), row.partition(), row.currentOffset(), row.newOffset()));
            return table
                    + (executed
                            ? "\n\nCommitted the new offsets."
                            : "\n\nPreview only. Add --execute to commit these offsets.");
        }
    }

    @Parameters(paramLabel = "GROUP", description = "Group ID.")
    String groupId;

    @Option(
            names = "--topic",
            paramLabel = "TOPIC[:0,1,...]",
            description = "Topic or partitions to reset. Repeatable. Default: every partition with a committed offset.")
    List<String> topicSelections = new ArrayList<>();

    @ArgGroup(multiplicity = "1")
    Target target = new Target();

    @Option(names = "--execute", description = "Commit the new offsets.")
    boolean isExecuted;

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        if (GroupCommand.findGroup(admin, groupId)
                .filter(group -> !group.members().isEmpty())
                .isPresent()) {
            throw GroupCommand.createActiveGroupFailure(groupId);
        }
        Map<TopicPartition, Long> committedOffsets = GroupCommand.fetchCommittedOffsets(admin, groupId);
        Set<TopicPartition> partitions = selectPartitions(admin, committedOffsets.keySet());
        Map<TopicPartition, Long> startOffsets = TopicQueries.fetchOffsets(admin, partitions, OffsetSpec.earliest());
        // End offsets come first: a record appended between the two requests is then found by its time, not skipped.
        Map<TopicPartition, Long> endOffsets = TopicQueries.fetchOffsets(admin, partitions, OffsetSpec.latest());
        Map<TopicPartition, Long> timeOffsets = target.time == null
                ? Map.of()
                : TopicQueries.fetchOffsets(
                        admin,
                        partitions,
                        OffsetSpec.forTimestamp(
                                Math.max(0, target.time.toInstant().toEpochMilli())));

        GapQueries gaps = new GapQueries(connection, List.of(committedOffsets, endOffsets));
        List<OffsetChange> changes = new ArrayList<>();
        Map<TopicPartition, OffsetAndMetadata> newOffsets = new HashMap<>();
        for (TopicPartition partition : partitions) {
            LogRange range = new LogRange(
                    partition,
                    Objects.requireNonNull(startOffsets.get(partition)),
                    Objects.requireNonNull(endOffsets.get(partition)));
            long newOffset = computeOffset(
                    gaps, range, committedOffsets.get(partition), timeOffsets.getOrDefault(partition, -1L));
            changes.add(new OffsetChange(
                    partition.topic(), partition.partition(), committedOffsets.get(partition), newOffset));
            newOffsets.put(partition, new OffsetAndMetadata(newOffset));
        }
        if (isExecuted) {
            admin.alterConsumerGroupOffsets(groupId, newOffsets).all().get();
        }
        ResetResult result = new ResetResult(groupId, isExecuted, changes);
        output.print(result, result::formatText);
    }

    private long computeOffset(GapQueries gapQueries, LogRange range, @Nullable Long committedOffset, long timeOffset) {
        if (target.offset != null) {
            return range.checkOffset(target.offset);
        }
        if (target.shift != null) {
            if (committedOffset == null) {
                throw new CommandException(
                        "group '%s' has no committed offset to shift in %s".formatted(groupId, range.partition()));
            }
            OffsetGaps gaps = gapQueries.fetchGaps(range.partition());
            long shift = Math.clamp(
                    target.shift,
                    gaps.countRecords(committedOffset, range.startOffset()),
                    gaps.countRecords(committedOffset, range.endOffset()));
            return Math.min(range.endOffset(), gaps.findRecordOffset(gaps.countRecordsBelow(committedOffset) + shift));
        }
        if (target.isEarliest) {
            return range.startOffset();
        }
        return target.isLatest || timeOffset < 0 ? range.endOffset() : timeOffset;
    }

    private Set<TopicPartition> selectPartitions(Admin admin, Set<TopicPartition> committedPartitions)
            throws ExecutionException, InterruptedException {
        Set<TopicPartition> partitions = new TreeSet<>(TopicQueries.PARTITION_ORDER);
        for (String selection : topicSelections) {
            if (!selection.matches("[^:]+(:\\d{1,9}(,\\d{1,9})*)?")) {
                throw new CommandException("--topic '" + selection + "' is not TOPIC or TOPIC:0,1,...");
            }
            List<String> fields = List.of(selection.split(":", -1));
            List<Integer> indexes = fields.stream()
                    .skip(1)
                    .flatMap(list -> Stream.of(list.split(",", -1)))
                    .map(Integer::valueOf)
                    .toList();
            partitions.addAll(TopicQueries.selectPartitions(admin, fields.getFirst(), indexes));
        }
        if (topicSelections.isEmpty()) {
            partitions.addAll(committedPartitions);
        }
        if (partitions.isEmpty()) {
            throw new CommandException(
                    "group '" + groupId + "' has no committed offsets; name the partitions with --topic");
        }
        return partitions;
    }
}
