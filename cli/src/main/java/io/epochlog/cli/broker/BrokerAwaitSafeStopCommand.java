package io.epochlog.cli.broker;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.health.ControllerHealth;
import io.epochlog.cli.health.WritablePartitions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.launcher.Polling;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Waits until every partition would stay writable without the given brokers. It reserves nothing. */
@Command(
        name = "await-safe-stop",
        description =
                "Wait until stopping the brokers would leave every partition writable. Exits with 1 after --wait.")
public final class BrokerAwaitSafeStopCommand implements Runnable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Parameters(paramLabel = "ID", description = "Brokers that are to stop together.")
    List<Integer> brokerIds = new ArrayList<>();

    @Option(names = "--rack", paramLabel = "RACK", description = "Add all brokers of this rack.")
    @Nullable
    String rack;

    @Option(names = "--wait", paramLabel = "DURATION", description = "How long to wait; 0 checks once. Default: 10m.")
    Duration maxWait = Duration.ofMinutes(10);

    @Override
    public void run() {
        if (brokerIds.isEmpty() && rack == null) {
            throw new ParameterException(command.commandLine(), "give a broker ID or --rack");
        }
        Set<Integer> stoppingIds = ClusterView.queryCluster(connection, this::selectBrokers);
        Optional<String> problem =
                Polling.pollUntil(maxWait, POLL_INTERVAL, () -> queryProblem(stoppingIds), Optional::isEmpty);
        if (problem.isPresent()) {
            throw new CommandException("brokers " + stoppingIds + " are not safe to stop: " + problem.get());
        }
        output.print(Map.of("ids", stoppingIds), () -> "Brokers " + stoppingIds + " are safe to stop.");
    }

    private Set<Integer> selectBrokers(ClusterView cluster) {
        Set<Integer> selectedIds = new TreeSet<>();
        if (rack != null) {
            cluster.getBrokers().stream()
                    .filter(broker -> broker.profile().rack().equals(rack))
                    .forEach(broker -> selectedIds.add(broker.identity().brokerId()));
            if (selectedIds.isEmpty()) {
                throw new CommandException("no broker has rack '" + rack + "'");
            }
        }
        brokerIds.forEach(brokerId ->
                selectedIds.add(cluster.getBroker(brokerId).identity().brokerId()));
        return selectedIds;
    }

    /** A bootstrap server can be restarting, so a failed query is repeated too. */
    private Optional<String> queryProblem(Set<Integer> stoppingIds) {
        try {
            return ClusterView.queryCluster(
                    connection, cluster -> findProblem(cluster, stoppingIds, connection.getTimeout()));
        } catch (CommandException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    public static Optional<String> findProblem(ClusterView cluster, Set<Integer> stoppingIds, Duration timeout) {
        ControllerHealth controllers = ControllerHealth.fetchHealth(cluster, timeout);
        if (!cluster.isMetadataCurrent() || controllers.activeId() == null) {
            return Optional.of("no controller is active, so leadership cannot move");
        }
        List<String> problems = new ArrayList<>();
        WritablePartitions writable = new WritablePartitions(cluster, cluster.fetchAllTopics());
        List<Topic> topics = new ArrayList<>(writable.getRemainingTopics());
        topics.addAll(cluster.fetchHiddenTopicsExcept(topics));
        for (Topic topic : topics) {
            int requiredCount = topic.config().getMinInSyncReplicas();
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionState partition = topic.partitions().get(index);
                long remainingCount = partition.isr().stream()
                        .filter(member -> !stoppingIds.contains(member.brokerId()) && writable.isReachable(member))
                        .filter(member -> !controllers.isDiskFull(partition, member.brokerId()))
                        .count();
                if (Collections.disjoint(partition.replicas(), stoppingIds)) {
                    continue;
                }
                if (remainingCount < requiredCount) {
                    problems.add(topic.name() + "-" + index + " with " + remainingCount + " of min.insync.replicas="
                            + requiredCount);
                } else if (writable.isRefusing(topic, index)) {
                    problems.add(topic.name() + "-" + index + ", whose leader cannot commit");
                }
            }
        }
        return problems.stream()
                .findFirst()
                .map(first -> problems.size() + " partitions would have too few in-sync replicas, such as " + first);
    }
}
