package io.epochlog.cli.quarantine;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows what forced elections removed, and which groups that concerns. */
@Command(
        name = "list",
        description = "List the removed offset ranges, their quarantined copies and the affected groups.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:complete",
            "1:failed",
            "2:invalid arguments",
            "3:incomplete: a broker, shard, file or partition was unavailable"
        })
final class QuarantineListCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Mixin
    QuarantineCatalog.Selection selection;

    /** A committed offset's relation to the partition's gaps. */
    enum GroupPosition {
        /** The group has committed no removed record. */
        BEFORE_GAP,
        /** The group either stopped at the first removed record, or was sent back there after it had read further. */
        AT_GAP,
        /** The group has committed the removed records below its offset. */
        DIVERGED,
        /** The group has resumed, so its offset no longer shows which removed records it read. */
        AFTER_GAP,
        /** The election left no gap, so offsets were reused and show nothing. */
        UNKNOWN
    }

    record AffectedGroup(String groupId, long committedOffset, GroupPosition position) {}

    record PartitionEntry(
            String topic,
            int partition,
            List<OffsetGap> gaps,
            List<PartitionQuarantine.RemovedRange> removedRanges,
            List<PartitionQuarantine.RemovedRange> replacedRanges,
            List<String> files,
            List<AffectedGroup> groups) {
        String formatText() {
            StringJoiner lines = new StringJoiner("\n  ").add(topic + "-" + partition);
            listElectionGaps()
                    .forEach(gap -> lines.add(
                            "the forced election of epoch %d ended the log at offset %d; new records start at %d"
                                    .formatted(gap.epoch(), gap.startOffset(), gap.endOffset())));
            removedRanges.forEach(range -> lines.add("removed: " + formatRange(range)));
            replacedRanges.forEach(range -> lines.add("replaced by the uploads: " + formatRange(range)));
            if (!replacedRanges.isEmpty()) {
                lines.add(
                        "after the restore of a backup, `quarantine restore --include-uncertain` appends those below the earliest offset; otherwise `log dump` reads them");
            } else if (removedRanges.isEmpty()) {
                lines.add("no quarantined record was found");
            }
            files.forEach(file -> lines.add("copy: " + file));
            groups.forEach(group -> lines.add("group %s: committed offset %d, %s"
                    .formatted(
                            Table.formatCell(group.groupId()),
                            group.committedOffset(),
                            group.position().name().toLowerCase(Locale.ROOT).replace('_', ' '))));
            return lines.toString();
        }

        private static String formatRange(PartitionQuarantine.RemovedRange range) {
            return "%d:[%d,%d), %d records"
                    .formatted(
                            range.epoch(),
                            range.startOffset(),
                            range.endOffset(),
                            range.endOffset() - range.startOffset());
        }

        private List<OffsetGap> listElectionGaps() {
            return gaps.stream().filter(gap -> !gap.isInitial()).toList();
        }

        void addGroup(String groupId, long committedOffset) {
            OffsetGaps allGaps = new OffsetGaps(gaps);
            GroupPosition position;
            if (listElectionGaps().isEmpty()) {
                position = GroupPosition.UNKNOWN;
            } else if (allGaps.isDiverged(committedOffset)) {
                position = GroupPosition.DIVERGED;
            } else if (allGaps.skipForward(committedOffset) > committedOffset) {
                position = GroupPosition.AT_GAP;
            } else {
                position = committedOffset < listElectionGaps().getFirst().endOffset()
                        ? GroupPosition.BEFORE_GAP
                        : GroupPosition.AFTER_GAP;
            }
            groups.add(new AffectedGroup(groupId, committedOffset, position));
        }
    }

    record UndecidableEntry(String topic, int partition, List<PartitionQuarantine.PrunedRange> ranges) {
        String formatText() {
            StringJoiner lines = new StringJoiner("\n  ").add(topic + "-" + partition);
            ranges.forEach(range -> lines.add(
                    "undecidable: [%d,%d) in %s".formatted(range.startOffset(), range.endOffset(), range.file())));
            return lines.add(
                            "the leader has pruned their epochs: these records were either deleted or removed by an election")
                    .add("`quarantine restore` skips them; `log dump --records --quarantine FILE` prints them")
                    .toString();
        }
    }

    record Report(List<PartitionEntry> partitions, List<UndecidableEntry> undecidable, List<String> problems) {
        String formatText() {
            StringJoiner sections = new StringJoiner("\n\n").setEmptyValue("No records were removed.");
            partitions.forEach(entry -> sections.add(entry.formatText()));
            undecidable.forEach(entry -> sections.add(entry.formatText()));
            return sections + QuarantineCommand.formatProblems(problems);
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        Set<TopicPartition> forcedPartitions = new HashSet<>();
        Report report = ClusterView.queryCluster(connection, cluster -> {
            QuarantineCatalog catalog = new QuarantineCatalog(cluster, selection);
            List<PartitionEntry> entries = new ArrayList<>();
            List<UndecidableEntry> undecidableEntries = new ArrayList<>();
            catalog.visitPartitions((topic, index, quarantine) -> {
                if (!quarantine.getPrunedRanges().isEmpty()) {
                    undecidableEntries.add(new UndecidableEntry(topic.name(), index, quarantine.getPrunedRanges()));
                }
                if (topic.partitions().get(index).lastForcedEpoch() >= 0) {
                    forcedPartitions.add(new TopicPartition(topic.name(), index));
                }
                entries.add(new PartitionEntry(
                        topic.name(),
                        index,
                        quarantine.getGaps().listWithoutRestores(),
                        quarantine.listRanges(),
                        quarantine.listReplacedRanges(),
                        quarantine.getFileLocations(),
                        new ArrayList<>()));
            });
            entries.removeIf(
                    entry -> entry.gaps().isEmpty() && entry.removedRanges().isEmpty());
            return new Report(entries, undecidableEntries, catalog.getProblems());
        });
        try (Admin admin = connection.createAdmin()) {
            addGroups(
                    admin,
                    report.partitions().stream()
                            .filter(entry ->
                                    forcedPartitions.contains(new TopicPartition(entry.topic(), entry.partition())))
                            .collect(Collectors.toMap(
                                    entry -> new TopicPartition(entry.topic(), entry.partition()), entry -> entry)));
        } catch (ExecutionException e) {
            report.problems().add("cannot read the committed offsets: " + e.getMessage());
        }
        output.print(report, report::formatText);
        return QuarantineCommand.getExitCode(report.problems());
    }

    private static void addGroups(Admin admin, Map<TopicPartition, PartitionEntry> entries)
            throws ExecutionException, InterruptedException {
        Map<String, ListConsumerGroupOffsetsSpec> requests = new HashMap<>();
        if (!entries.isEmpty()) {
            // OffsetFetch silently omits the topics that the caller may not describe.
            admin.describeTopics(entries.keySet().stream()
                            .map(TopicPartition::topic)
                            .distinct()
                            .toList())
                    .allTopicNames()
                    .get();
            admin.listGroups()
                    .all()
                    .get()
                    .forEach(group -> requests.put(group.groupId(), new ListConsumerGroupOffsetsSpec()));
        }
        if (requests.isEmpty()) {
            return;
        }
        new TreeMap<>(admin.listConsumerGroupOffsets(requests).all().get())
                .forEach((groupId, offsets) -> offsets.forEach((partition, committed) -> {
                    PartitionEntry entry = entries.get(partition);
                    if (entry != null && committed != null) {
                        entry.addGroup(groupId, committed.offset());
                    }
                }));
    }
}
