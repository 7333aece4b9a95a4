package io.epochlog.cli.cluster;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.IntFunction;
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
            "3:incomplete: no difference, but a replica could not be read, lacks committed records or is being compacted, or no controller answered",
            "4:different"
        })
public final class ClusterVerifyCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Option(names = "--topic", paramLabel = "NAME", description = "Topic to verify; repeatable. Default: all topics.")
    List<String> topicNames = new ArrayList<>();

    public enum Status {
        IDENTICAL,
        INCOMPLETE,
        DIFFERENT
    }

    public record PartitionDifference(
            String topic, int partition, long firstOffset, long lastOffset, List<List<Integer>> brokerGroups) {}

    /** {@code skippedReplicas} counts partitions by the reason why one of their replicas was not compared. */
    public record Report(
            Status status,
            int partitionCount,
            long comparedRecordCount,
            long comparedBytes,
            List<PartitionDifference> differences,
            Map<String, Integer> skippedReplicas) {
        public String formatText() {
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
        Report report = ClusterView.queryCluster(connection, cluster -> verifyTopics(cluster, topicNames));
        output.print(report, report::formatText);
        return switch (report.status()) {
            case IDENTICAL -> 0;
            case INCOMPLETE -> 3;
            case DIFFERENT -> 4;
        };
    }

    /** Verifies all topics if {@code names} is empty. */
    public static Report verifyTopics(ClusterView cluster, List<String> names) {
        Map<String, List<PartitionVerifier.Result>> resultsByTopic = new LinkedHashMap<>();
        Consumer<Topic> verifier = topic -> resultsByTopic.put(topic.name(), verifyPartitions(cluster, topic));
        cluster.visitTopics(names, verifier);
        if (names.isEmpty()) {
            cluster.visitHiddenTopics(verifier);
        }
        List<PartitionDifference> differences = new ArrayList<>();
        Map<String, Integer> skippedReplicas = new TreeMap<>();
        int partitionCount = 0;
        long recordCount = 0;
        long sizeBytes = 0;
        for (var entry : resultsByTopic.entrySet()) {
            for (int index = 0; index < entry.getValue().size(); index++) {
                PartitionVerifier.Result result = entry.getValue().get(index);
                partitionCount++;
                recordCount += result.comparedRecordCount();
                sizeBytes += result.comparedBytes();
                result.skippedReplicas().forEach(reason -> skippedReplicas.merge(reason, 1, Integer::sum));
                PartitionVerifier.Difference difference = result.difference();
                if (difference != null) {
                    differences.add(new PartitionDifference(
                            entry.getKey(),
                            index,
                            difference.firstOffset(),
                            difference.lastOffset(),
                            difference.brokerGroups()));
                }
            }
        }
        if (!cluster.isMetadataCurrent()) {
            skippedReplicas.put("added replicas and topics; " + ClusterView.STALE_METADATA_MESSAGE, partitionCount);
        }
        Status status = !differences.isEmpty()
                ? Status.DIFFERENT
                : skippedReplicas.isEmpty() ? Status.IDENTICAL : Status.INCOMPLETE;
        return new Report(status, partitionCount, recordCount, sizeBytes, differences, skippedReplicas);
    }

    /** Returns the results by partition index. Fails if the deletion of {@code topic} left them incomplete and without a difference. */
    private static List<PartitionVerifier.Result> verifyPartitions(ClusterView cluster, Topic topic) {
        var replicasByPartition = cluster.fetchReplicas(topic, ClusterView.selectPartitions(topic, null));
        // Brokers before 0.4.0 omit the gaps from a topic's state, and those of 0.1.0 do not know DescribeGaps.
        boolean mayFollowOmittedGap = replicasByPartition.values().stream()
                .flatMap(replicas -> replicas.values().stream())
                .anyMatch(replica -> replica.highWatermark() >= Integer.MAX_VALUE);
        IntFunction<OffsetGaps> gaps = mayFollowOmittedGap
                ? cluster.fetchGaps(topic.name())
                : index -> topic.partitions().get(index).getGaps();
        List<PartitionVerifier.Result> results = new ArrayList<>();
        replicasByPartition.forEach((index, replicas) -> results.add(new PartitionVerifier(
                        cluster,
                        new PartitionId(topic.id(), index),
                        gaps.apply(index),
                        topic.partitions().get(index),
                        replicas)
                .compareReplicas()));
        if (results.stream().allMatch(result -> result.difference() == null)
                && results.stream().anyMatch(result -> !result.skippedReplicas().isEmpty())
                && cluster.isDeleted(topic)) {
            throw new CommandException("topic=" + topic.name() + " was deleted during the verification");
        }
        return results;
    }
}
