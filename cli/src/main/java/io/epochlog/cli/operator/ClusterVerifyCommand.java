package io.epochlog.cli.operator;

import io.epochlog.cli.ConnectionOptions;
import io.epochlog.cli.OutputOptions;
import io.epochlog.cli.Table;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Checks P2 on a live cluster. */
@Command(
        name = "verify",
        description =
                "Compare the committed records of all replicas by checksum, and name the first offset that differs.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:identical",
            "1:unreachable",
            "2:invalid arguments",
            "3:incomplete: no difference, but a replica could not be read or is being compacted",
            "4:different"
        })
public final class ClusterVerifyCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Option(names = "--topic", paramLabel = "NAME", description = "Topic to verify; repeatable. Default: all topics.")
    List<String> topicNames = new ArrayList<>();

    enum Status {
        IDENTICAL,
        INCOMPLETE,
        DIFFERENT
    }

    record PartitionDifference(
            String topic, int partition, long firstOffset, long lastOffset, List<List<Integer>> brokerGroups) {}

    /** {@code skippedReplicas} counts partitions by the reason why one of their replicas was not compared. */
    record Report(
            Status status,
            int partitionCount,
            long comparedRecordCount,
            long comparedBytes,
            List<PartitionDifference> differences,
            Map<String, Integer> skippedReplicas) {
        String formatText() {
            StringJoiner lines = new StringJoiner("\n");
            for (PartitionDifference difference : differences) {
                lines.add("%s-%d differs at offset %s: brokers %s"
                        .formatted(
                                difference.topic(),
                                difference.partition(),
                                difference.firstOffset() == difference.lastOffset()
                                        ? Long.toString(difference.firstOffset())
                                        : "between " + difference.firstOffset() + " and " + difference.lastOffset(),
                                difference.brokerGroups().stream()
                                        .map(Table::formatCell)
                                        .collect(Collectors.joining(" against "))));
            }
            skippedReplicas.forEach(
                    (reason, count) -> lines.add("Not compared in " + count + " partitions: " + reason));
            String verdict = switch (status) {
                case IDENTICAL -> "All replicas are identical";
                case INCOMPLETE -> "No difference found, but the check is incomplete";
                case DIFFERENT -> "Replicas differ in " + differences.size() + " partitions";
            };
            return lines.add("%s: %d partitions, %d records and %d bytes compared."
                            .formatted(verdict, partitionCount, comparedRecordCount, comparedBytes))
                    .toString();
        }
    }

    @Override
    public Integer call() {
        Report report = ClusterView.queryCluster(
                connection,
                cluster -> verifyTopics(cluster, topicNames.isEmpty() ? cluster.getTopicNames() : topicNames));
        output.print(report, report::formatText);
        return switch (report.status()) {
            case IDENTICAL -> 0;
            case INCOMPLETE -> 3;
            case DIFFERENT -> 4;
        };
    }

    static Report verifyTopics(ClusterView cluster, List<String> names) {
        List<PartitionDifference> differences = new ArrayList<>();
        Map<String, Integer> skippedReplicas = new TreeMap<>();
        int partitionCount = 0;
        long recordCount = 0;
        long sizeBytes = 0;
        for (String name : new LinkedHashSet<>(names)) {
            Topic topic = cluster.fetchTopic(name);
            var replicasByPartition = cluster.fetchReplicas(topic, ClusterView.selectPartitions(topic, null));
            for (var entry : replicasByPartition.entrySet()) {
                int index = entry.getKey();
                PartitionVerifier.Result result = new PartitionVerifier(
                                cluster,
                                new PartitionId(topic.id(), index),
                                topic.partitions().get(index).getGaps(),
                                topic.partitions().get(index).replicas(),
                                entry.getValue())
                        .compareReplicas();
                partitionCount++;
                recordCount += result.comparedRecordCount();
                sizeBytes += result.comparedBytes();
                result.skippedReplicas().forEach(reason -> skippedReplicas.merge(reason, 1, Integer::sum));
                PartitionVerifier.Difference difference = result.difference();
                if (difference != null) {
                    differences.add(new PartitionDifference(
                            name, index, difference.firstOffset(), difference.lastOffset(), difference.brokerGroups()));
                }
            }
        }
        Status status = !differences.isEmpty()
                ? Status.DIFFERENT
                : skippedReplicas.isEmpty() ? Status.IDENTICAL : Status.INCOMPLETE;
        return new Report(status, partitionCount, recordCount, sizeBytes, differences, skippedReplicas);
    }
}
