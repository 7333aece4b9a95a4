package io.epochlog.cli.topic;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.HiddenTopic;
import io.epochlog.runtime.FeatureVersion;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** R17: the commands that hide, undelete and purge a topic. */
final class TopicDeletionCommands {
    private TopicDeletionCommands() {}

    /** The arguments that name a topic, of whose name several can have been deleted. */
    static final class Selection {
        @Parameters(paramLabel = "TOPIC", description = "Topic name.")
        String name;

        @Option(
                names = "--id",
                paramLabel = "ID",
                description = "One deleted topic of that name, by its ID in 'topic list --deleted'.")
        @Nullable
        UUID topicId;

        /** Returns at least one, the oldest deletion first. */
        List<HiddenTopic> fetchHiddenTopics(ClusterView cluster) {
            List<HiddenTopic> topics = cluster.fetchHiddenTopics().stream()
                    .filter(topic -> topic.name().equals(name)
                            && (topicId == null || topic.topicId().equals(topicId)))
                    .toList();
            if (topics.isEmpty()) {
                throw new CommandException(
                        "no deleted topic '" + name + "'" + (topicId == null ? "" : " with ID " + topicId)
                                + " is still stored; 'epochlog topic list --deleted' shows those that are");
            }
            return topics;
        }
    }

    @Command(
            name = "delete",
            description = "Delete a topic. It can be undeleted for its undelete.retention.ms, by default 24 hours.")
    static final class DeleteCommand extends AdminCommand {
        @Mixin
        Selection selection;

        @Option(
                names = "--purge",
                description =
                        "Delete the topic for good. With --id, or if the name has no topic, purge its deleted topics instead.")
        boolean purges;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            String name = selection.name;
            if (purges) {
                int remainingCount = ClusterView.queryCluster(connection, this::purgeTopics);
                output.print(
                        Map.of("purged", name),
                        () -> "Purged topic " + name + "."
                                + (remainingCount == 0
                                        ? ""
                                        : " 'epochlog topic list --deleted' shows " + remainingCount
                                                + " more of that name."));
            } else if (selection.topicId != null) {
                throw new CommandException("--id names a topic that is already deleted, so it needs --purge");
            } else {
                TopicQueries.describeTopic(admin, name);
                requireUndeleteSupport(admin);
                admin.deleteTopics(List.of(name)).all().get();
                output.print(
                        Map.of("deleted", name),
                        () -> "Deleted topic " + name
                                + ". Until its undelete.retention.ms has passed, 'epochlog topic undelete' restores it.");
            }
        }

        /**
         * A controller before release 0.4.0 deletes for good. From feature version 4, brokers state it as the epoch of their features,
         * which needs no permission.
         */
        private static void requireUndeleteSupport(Admin admin) throws ExecutionException, InterruptedException {
            if (admin.describeFeatures()
                            .featureMetadata()
                            .get()
                            .finalizedFeaturesEpoch()
                            .orElse(0L)
                    < FeatureVersion.V4) {
                throw new CommandException(
                        "nothing was deleted, because a deletion needs featureVersion=4; upgrade every node, and run `epochlog cluster finalize-upgrade`");
            }
        }

        /** Returns how many deleted topics of the name remain. */
        private int purgeTopics(ClusterView cluster) {
            cluster.requireCurrentMetadata();
            Topic visible = selection.topicId == null ? cluster.findTopic(selection.name) : null;
            if (visible != null
                    && cluster.fetchHiddenTopics().stream()
                            .anyMatch(topic -> topic.name().equals(selection.name))) {
                throw new CommandException(
                        "nothing was changed, because '" + selection.name
                                + "' names both a topic and a deleted one. Name the deleted one with --id, from 'epochlog topic list --deleted'. To purge both, first delete the topic without --purge");
            }
            List<UUID> topicIds = visible != null
                    ? List.of(visible.id())
                    : selection.fetchHiddenTopics(cluster).stream()
                            .map(HiddenTopic::topicId)
                            .toList();
            topicIds.forEach(topicId -> cluster.executeRequest(new OperatorRequest.PurgeTopic(topicId)));
            return (int) cluster.fetchHiddenTopics().stream()
                    .filter(topic -> topic.name().equals(selection.name))
                    .count();
        }
    }

    @Command(
            name = "undelete",
            description = "Restore the topic that was last deleted under a name, with its records and group offsets.")
    static final class UndeleteCommand implements Runnable {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        @Mixin
        Selection selection;

        @Option(
                names = "--as",
                paramLabel = "NAME",
                description = "A name that was never used. Required once the topic's name has had a successor.")
        @Nullable
        String newName;

        @Override
        public void run() {
            String name = Objects.requireNonNullElse(newName, selection.name);
            HiddenTopic topic = ClusterView.queryCluster(connection, cluster -> {
                HiddenTopic latest = selection.fetchHiddenTopics(cluster).getLast();
                cluster.executeRequest(new OperatorRequest.UndeleteTopic(latest.topicId(), name));
                return latest;
            });
            output.print(
                    Map.of("undeleted", name),
                    () -> "Undeleted topic %s, which was deleted %s ago%s."
                            .formatted(
                                    topic.name(),
                                    formatDuration(topic.ageMs()),
                                    name.equals(topic.name()) ? "" : ", as " + name));
        }
    }

    static void printHiddenTopics(ConnectionOptions connection, OutputOptions output) {
        List<HiddenTopic> topics = ClusterView.queryCluster(connection, ClusterView::fetchHiddenTopics);
        Table table = new Table("TOPIC", "ID", "PARTITIONS", "DELETED-AGO", "PURGED-IN", "NEEDS-NEW-NAME");
        topics.forEach(topic -> table.addRow(
                topic.name(),
                topic.topicId(),
                topic.partitionCount(),
                formatDuration(topic.ageMs()),
                formatDuration(topic.remainingMs()),
                topic.needsNewName()));
        output.print(topics, () -> table);
    }

    private static String formatDuration(long durationMs) {
        Duration duration = Duration.ofMillis(durationMs);
        return "%dh%02dm%02ds".formatted(duration.toHours(), duration.toMinutesPart(), duration.toSecondsPart());
    }
}
