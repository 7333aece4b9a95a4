package io.epochlog.cli.partition;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** R9: the only election that may lose acknowledged records. */
@Command(
        name = "force-election",
        description =
                "Elect leaders for offline partitions. Acknowledged records that a new leader lacks move to quarantine.")
public final class ForceElectionCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Parameters(index = "0", arity = "0..1", paramLabel = "TOPIC", description = "Topic name.")
    @Nullable
    String topicName;

    @Parameters(
            index = "1..*",
            paramLabel = "PARTITION",
            split = ",",
            description = "Partition indexes. Default: the topic's offline partitions.")
    List<Integer> partitionIndexes = new ArrayList<>();

    @Option(names = "--all", description = "Select the offline partitions of all topics but __consumer_offsets.")
    boolean includesAllTopics;

    @Option(
            names = "--broker",
            paramLabel = "ID",
            description = "Broker to elect. Default: the live replica with the highest position.")
    @Nullable
    Integer brokerId;

    @Option(
            names = "--accept-data-loss",
            description = "Run the elections. Without it, the replicas are shown and nothing changes.")
    boolean isDataLossAccepted;

    @Option(
            names = "--ignore-uploads",
            description =
                    "For topics with remote storage: keep the elected log, and give up the uploaded records that it lacks. Needs no bucket.")
    boolean ignoresUploads;

    private final List<String> failures = new ArrayList<>();
    private int skippedOffsetsPartitionCount;

    @Override
    public void run() {
        if (includesAllTopics == (topicName != null)) {
            throw new ParameterException(command.commandLine(), "specify either TOPIC or --all");
        }
        List<PartitionReport> reports = ClusterView.queryCluster(connection, this::electSelectedLeaders);
        output.print(
                partitionIndexes.size() == 1 ? reports.getFirst() : reports,
                () -> reports.isEmpty()
                        ? (skippedOffsetsPartitionCount == 0
                                ? "No partition is offline."
                                : "No partition of another topic is offline.")
                        : reports.stream()
                                .map(report -> report.formatText(PartitionCommand.DEFAULT_EPOCH_COUNT))
                                .collect(Collectors.joining("\n\n")));
        if (skippedOffsetsPartitionCount > 0) {
            command.commandLine()
                    .getErr()
                    .println(
                            skippedOffsetsPartitionCount + " partitions of " + Topic.OFFSETS_TOPIC_NAME
                                    + " stay offline. Their election returns groups to earlier commits, so name that topic to force it.");
        }
        if (!failures.isEmpty()) {
            throw new CommandException(
                    failures.size() + " of " + reports.size() + " elections failed:\n" + String.join("\n", failures));
        }
        if (!isDataLossAccepted && !reports.isEmpty()) {
            throw new CommandException(
                    "nothing was changed; a forced election can lose acknowledged records, so it needs --accept-data-loss");
        }
    }

    public List<PartitionReport> electSelectedLeaders(ClusterView cluster) {
        cluster.requireCurrentMetadata();
        if (ignoresUploads && cluster.fetchFeatureVersion() < FeatureVersion.V5) {
            throw new CommandException(
                    "--ignore-uploads needs feature version 5; run 'epochlog cluster finalize-upgrade'");
        }
        List<PartitionReport> results = new ArrayList<>();
        cluster.visitTopics(
                topicName == null ? List.of() : List.of(topicName),
                topic -> results.addAll(electLeaders(cluster, topic)));
        return results;
    }

    /** A partition whose election fails does not keep the others offline. */
    private List<PartitionReport> electLeaders(ClusterView cluster, Topic topic) {
        List<Integer> indexes = partitionIndexes.isEmpty()
                ? ClusterView.selectPartitions(topic, null).stream()
                        .filter(index -> topic.partitions().get(index).leader() == null || topic.mayAwaitBucket(index))
                        .toList()
                : partitionIndexes.stream()
                        .distinct()
                        .flatMap(index -> ClusterView.selectPartitions(topic, index).stream())
                        .toList();
        if (includesAllTopics && topic.isInternal()) {
            skippedOffsetsPartitionCount = indexes.size();
            return List.of();
        }
        if (!isDataLossAccepted || indexes.isEmpty()) {
            return PartitionReport.fetchReports(cluster, topic, indexes);
        }
        int candidateId =
                brokerId == null ? -1 : cluster.getBroker(brokerId).identity().brokerId();
        for (int index : indexes) {
            BrokerIncarnation leader = topic.partitions().get(index).leader();
            int electedId =
                    brokerId == null && leader != null && topic.mayAwaitBucket(index) ? leader.brokerId() : candidateId;
            try {
                PartitionId partitionId = new PartitionId(topic.id(), index);
                cluster.executeRequest(
                        ignoresUploads
                                ? new OperatorRequest.ForceElectionIgnoringUploads(partitionId, electedId)
                                : new OperatorRequest.ForceElection(partitionId, electedId));
            } catch (CommandException e) {
                if (cluster.isDeleted(topic)) {
                    throw e;
                }
                failures.add(topic.name() + "-" + index + ": " + e.getMessage());
            }
        }
        return PartitionReport.fetchReports(cluster, cluster.fetchTopic(topic.name()), indexes);
    }
}
