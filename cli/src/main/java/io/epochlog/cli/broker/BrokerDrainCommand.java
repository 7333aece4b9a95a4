package io.epochlog.cli.broker;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.launcher.Polling;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves a broker's leaderships to other brokers. It keeps its replicas in sync. */
@Command(name = "drain", description = "Move all leaderships off a broker, until it restarts or --cancel is given.")
final class BrokerDrainCommand implements Runnable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Parameters(paramLabel = "ID", description = "Broker ID.")
    int brokerId;

    @Option(names = "--cancel", description = "Let the broker lead again.")
    boolean shouldCancel;

    @Override
    public void run() {
        long ledCount = ClusterView.queryCluster(connection, cluster -> {
            cluster.executeRequest(new OperatorRequest.SetDraining(brokerId, !shouldCancel));
            return shouldCancel
                    ? 0L
                    : Polling.pollUntil(
                            connection.getTimeout(),
                            POLL_INTERVAL,
                            () -> countLeaderships(cluster),
                            count -> count == 0);
        });
        if (ledCount > 0) {
            throw new CommandException(
                    "broker %d still leads %d partitions, because no other replica of theirs is in sync and may lead, or --timeout is too short; it remains draining"
                            .formatted(brokerId, ledCount));
        }
        output.print(
                new TreeMap<>(Map.of("id", brokerId, "draining", !shouldCancel)),
                () -> "Broker " + brokerId + (shouldCancel ? " may lead again." : " leads no partition."));
    }

    private long countLeaderships(ClusterView cluster) {
        return cluster.fetchStoredTopics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(state -> state.leader() != null && state.leader().brokerId() == brokerId)
                .count();
    }
}
