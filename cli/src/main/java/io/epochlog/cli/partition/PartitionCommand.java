package io.epochlog.cli.partition;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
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
        subcommands = {PartitionCommand.DescribeCommand.class, ForceElectionCommand.class})
public final class PartitionCommand {
    static final int DEFAULT_EPOCH_COUNT = 10;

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
}
