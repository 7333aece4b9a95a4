package io.epochlog.cli.operator;

import io.epochlog.cli.CommandException;
import io.epochlog.cli.ConnectionOptions;
import io.epochlog.cli.OutputOptions;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands that act on the replicas of a partition. */
@Command(
        name = "partition",
        description = "Inspect replicas and recover offline partitions.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {PartitionCommand.DescribeCommand.class, PartitionCommand.ForceElectionCommand.class})
public final class PartitionCommand {
    private static final int DEFAULT_EPOCH_COUNT = 10;

    @Command(
            name = "describe",
            description = "Show each replica's epoch history, high watermark and log end side by side.")
    static final class DescribeCommand implements Runnable {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        @Parameters(index = "0", paramLabel = "TOPIC", description = "Topic name.")
        String topicName;

        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "PARTITION",
                description = "Partition index. Default: all.")
        @Nullable
        Integer partitionIndex;

        @Option(
                names = "--epochs",
                paramLabel = "COUNT",
                description = "Latest epochs to show as text. Default: ${DEFAULT-VALUE}.")
        int epochCount = DEFAULT_EPOCH_COUNT;

        @Override
        public void run() {
            List<PartitionReport> reports = ClusterView.queryCluster(connection, cluster -> {
                Topic topic = cluster.fetchTopic(topicName);
                return PartitionReport.fetchReports(
                        cluster, topic, ClusterView.selectPartitions(topic, partitionIndex));
            });
            output.print(
                    reports,
                    () -> reports.stream()
                            .map(report -> report.formatText(epochCount))
                            .collect(Collectors.joining("\n\n")));
        }
    }

    @Command(
            name = "force-election",
            description =
                    "Elect a leader for an offline partition. Acknowledged records that the new leader lacks are lost.")
    static final class ForceElectionCommand implements Runnable {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        @Parameters(index = "0", paramLabel = "TOPIC", description = "Topic name.")
        String topicName;

        @Parameters(index = "1", paramLabel = "PARTITION", description = "Partition index.")
        int partitionIndex;

        @Option(
                names = "--broker",
                paramLabel = "ID",
                description = "Broker to elect. Default: the live replica with the highest position.")
        @Nullable
        Integer brokerId;

        @Option(
                names = "--accept-data-loss",
                description = "Run the election. Without it, the replicas are shown and nothing changes.")
        boolean isDataLossAccepted;

        @Override
        public void run() {
            PartitionReport report = ClusterView.queryCluster(connection, cluster -> {
                Topic topic = cluster.fetchTopic(topicName);
                List<Integer> indexes = ClusterView.selectPartitions(topic, partitionIndex);
                if (isDataLossAccepted) {
                    int candidateId = brokerId == null
                            ? -1
                            : cluster.getBroker(brokerId).identity().brokerId();
                    cluster.executeRequest(new OperatorRequest.ForceElection(
                            new PartitionId(topic.id(), partitionIndex), candidateId));
                    topic = cluster.fetchTopic(topicName);
                }
                return PartitionReport.fetchReports(cluster, topic, indexes).getFirst();
            });
            output.print(report, () -> report.formatText(DEFAULT_EPOCH_COUNT));
            if (!isDataLossAccepted) {
                throw new CommandException(
                        "nothing was changed; a forced election can lose acknowledged records, so it needs --accept-data-loss");
            }
        }
    }
}
