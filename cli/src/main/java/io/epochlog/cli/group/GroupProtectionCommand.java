package io.epochlog.cli.group;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.launcher.Polling;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** R11: the commands that keep retention from deleting a group's unread records. */
public abstract class GroupProtectionCommand implements Runnable {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    record Protection(String groupId, String topic) {}

    /** The arguments that name protections. */
    static final class Selection {
        @Parameters(paramLabel = "GROUP", description = "Group ID.")
        String groupId;

        @Option(
                names = "--topic",
                paramLabel = "TOPIC",
                required = true,
                description = "Topic that the group reads. Repeatable.")
        List<String> topicNames = new ArrayList<>();

        List<Protection> setProtections(ClusterView cluster, boolean enabled) {
            topicNames.stream()
                    .map(cluster::fetchTopic)
                    .toList()
                    .forEach(topic ->
                            cluster.executeRequest(new OperatorRequest.SetProtection(topic.id(), groupId, enabled)));
            return topicNames.stream()
                    .map(name -> new Protection(groupId, name))
                    .toList();
        }
    }

    /** Returns once no replica can delete an unread record any more. */
    @Command(name = "protect", description = "Keep a topic's records until the group has committed them.")
    public static final class ProtectCommand extends GroupProtectionCommand {
        @Mixin
        Selection selection;

        @Override
        public void run() {
            List<Protection> protections =
                    ClusterView.queryCluster(connection, cluster -> selection.setProtections(cluster, true));
            for (String topicName : selection.topicNames) {
                Polling.pollUntil(
                                connection.getTimeout(),
                                RETRY_INTERVAL,
                                () -> ClusterView.queryCluster(
                                        connection, cluster -> releaseLogStarts(cluster, topicName)),
                                Optional::isEmpty)
                        .ifPresent(problem -> {
                            throw new CommandException("the protection of " + topicName
                                    + " is set but not confirmed, because " + problem + "; run the command again");
                        });
            }
            output.print(protections, () -> "Protected group " + Table.formatCell(selection.groupId) + ".");
        }

        /** Makes the replicas' highest log starts the first released offsets. Returns a problem that can be transient. */
        private Optional<String> releaseLogStarts(ClusterView cluster, String topicName) {
            Topic topic = cluster.fetchTopic(topicName);
            for (int brokerId : topic.partitions().stream()
                    .flatMap(state -> state.replicas().stream())
                    .distinct()
                    .toList()) {
                if (!(cluster.askBroker(brokerId, new OperatorRequest.DescribeTopic(topicName))
                                instanceof OperatorResponse.TopicState state
                        && state.topic().config().protectedGroupIds().contains(selection.groupId))) {
                    return Optional.of("broker " + brokerId + " has not applied it");
                }
            }
            Map<Integer, Long> logStarts = new TreeMap<>();
            for (var replicas : cluster.fetchReplicas(topic, ClusterView.selectPartitions(topic, null))
                    .entrySet()) {
                PartitionState state = topic.partitions().get(replicas.getKey());
                if (replicas.getValue().size() < state.replicas().size()) {
                    return Optional.of("a replica of partition " + replicas.getKey() + " did not report its log start");
                }
                logStarts.put(
                        replicas.getKey(),
                        replicas.getValue().values().stream()
                                // With remote storage, a replica reports only its local start.
                                .filter(_ -> !topic.config().isRemoteStorageEnabled())
                                .map(ReplicaState::logStartOffset)
                                .reduce(state.getVisibleStartOffset(), Math::max));
            }
            logStarts.values().removeIf(offset -> offset == 0);
            return logStarts.isEmpty() ? Optional.empty() : requestRelease(cluster, topic, logStarts);
        }

        private Optional<String> requestRelease(ClusterView cluster, Topic topic, Map<Integer, Long> logStarts) {
            OperatorResponse response = cluster.askBroker(
                    topic.partitions().getFirst().replicas().getFirst(),
                    new OperatorRequest.ReleaseOffsets(topic.id(), selection.groupId, logStarts));
            if (!(response instanceof OperatorResponse.ReleasedOffsets released)
                    || released.offsets().isEmpty()) {
                return Optional.of("the group has no offsets, or its coordinator did not answer");
            }
            released.offsets().forEach((partitionId, offset) -> {
                long logStart = logStarts.getOrDefault(partitionId.index(), 0L);
                if (offset < logStart) {
                    throw new CommandException("no further record of " + topic.name()
                            + " expires, but the group has committed no offset of partition " + partitionId.index()
                            + " at or above logStartOffset=" + logStart
                            + "; run 'epochlog group reset-offsets' for it, and then this command again");
                }
            });
            return Optional.empty();
        }
    }

    /** Ends protections. */
    @Command(
            name = "unprotect",
            description = "Let retention delete a topic's records, whether or not the group has read them.")
    public static final class UnprotectCommand extends GroupProtectionCommand {
        @Mixin
        Selection selection;

        @Override
        public void run() {
            output.print(
                    ClusterView.queryCluster(connection, cluster -> selection.setProtections(cluster, false)),
                    () -> "Released group " + Table.formatCell(selection.groupId) + ".");
        }
    }

    /** Lists all protections. */
    @Command(name = "protections", description = "List the protected groups and their topics.")
    public static final class ListCommand extends GroupProtectionCommand {
        @Override
        public void run() {
            List<Protection> protections = ClusterView.queryCluster(connection, cluster -> {
                        cluster.requireCurrentMetadata();
                        return cluster.fetchAllTopics();
                    })
                    .stream()
                    .flatMap(topic -> topic.config().protectedGroupIds().stream()
                            .map(groupId -> new Protection(groupId, topic.name())))
                    .toList();
            Table table = new Table("GROUP", "TOPIC");
            protections.forEach(protection -> table.addRow(protection.groupId(), protection.topic()));
            output.print(protections, () -> table);
        }
    }
}
