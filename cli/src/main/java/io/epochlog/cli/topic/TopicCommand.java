package io.epochlog.cli.topic;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.launcher.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Topic administration through the stock admin client. */
@Command(
        name = "topic",
        description = "Create, list, describe, alter, delete and undelete topics.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TopicCommand.CreateCommand.class,
            TopicCommand.ListCommand.class,
            TopicCommand.DescribeCommand.class,
            TopicAlterCommand.class,
            TopicDeletionCommands.DeleteCommand.class,
            TopicDeletionCommands.UndeleteCommand.class,
            HiddenRecordsCommand.UndeleteCommand.class,
            HiddenRecordsCommand.PurgeCommand.class
        })
public final class TopicCommand {
    record TopicSummary(String name, String id, int partitionCount, int replicationFactor, boolean internal) {
        static TopicSummary summarizeTopic(TopicDescription topic) {
            return new TopicSummary(
                    topic.name(),
                    topic.topicId().toString(),
                    topic.partitions().size(),
                    topic.partitions().getFirst().replicas().size(),
                    topic.isInternal());
        }
    }

    record PartitionDetails(
            int partition,
            @Nullable Integer leader,
            List<Integer> replicas,
            List<Integer> isr,
            @Nullable Long startOffset,
            @Nullable Long endOffset) {}

    /** {@code uuid} is {@code id} in the notation of file names and broker logs. */
    record TopicDetails(
            String name, String id, String uuid, Map<String, String> settings, List<PartitionDetails> partitions) {
        String formatText() {
            Table table = new Table("PARTITION", "LEADER", "REPLICAS", "ISR", "START-OFFSET", "END-OFFSET");
            partitions.forEach(row -> table.addRow(
                    row.partition(), row.leader(), row.replicas(), row.isr(), row.startOffset(), row.endOffset()));
            return "Topic: %s%nID: %s (%s)%nSettings: %s%n%n%s"
                    .formatted(name, id, uuid, Table.formatCell(settings.entrySet()), table);
        }
    }

    @Command(name = "create", description = "Create a topic.")
    static final class CreateCommand extends AdminCommand {
        @Spec
        CommandSpec command;

        @Parameters(paramLabel = "TOPIC", description = "Topic name.")
        String name;

        @Option(
                names = "--partitions",
                paramLabel = "COUNT",
                description = "Number of partitions. Default: the cluster's num.partitions.")
        @Nullable
        Integer partitionCount;

        @Option(
                names = "--replication-factor",
                paramLabel = "COUNT",
                description =
                        "Replicas of each partition, at least 3. Default: the cluster's default.replication.factor.")
        @Nullable
        Short replicationFactor;

        @Option(
                names = "--config",
                paramLabel = "KEY=VALUE",
                description = "Topic setting, such as retention.ms=86400000. Repeatable.")
        List<String> settingTexts = new ArrayList<>();

        @Option(names = "--if-not-exists", description = "Succeed without a change if the topic exists.")
        boolean ignoresExistingTopic;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            // The protocol reads -1 as "use the default".
            if ((partitionCount != null && partitionCount < 1)
                    || (replicationFactor != null && replicationFactor < 1)) {
                throw new CommandException("--partitions and --replication-factor must be positive");
            }
            CreateTopicsResult result = admin.createTopics(List.of(
                    new NewTopic(name, Optional.ofNullable(partitionCount), Optional.ofNullable(replicationFactor))
                            .configs(TopicSettings.parseSettings(command, settingTexts))));
            try {
                int createdCount = result.numPartitions(name).get();
                output.print(
                        new TreeMap<>(Map.of("name", name, "created", true)),
                        () -> "Created topic %s with %d partitions.".formatted(name, createdCount));
            } catch (ExecutionException e) {
                if (!(ignoresExistingTopic && e.getCause() instanceof TopicExistsException)) {
                    throw e;
                }
                output.print(
                        new TreeMap<>(Map.of("name", name, "created", false)),
                        () -> "Topic " + name + " already exists.");
            }
        }
    }

    @Command(name = "list", description = "List the topics.")
    static final class ListCommand extends AdminCommand {
        @Option(names = "--internal", description = "Include internal topics.")
        boolean includesInternalTopics;

        @Option(names = "--deleted", description = "List the deleted topics that can be undeleted instead.")
        boolean listsDeletedTopics;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            if (listsDeletedTopics) {
                TopicDeletionCommands.printHiddenTopics(connection, output);
                return;
            }
            List<TopicSummary> topics =
                    Topics.describeAllTopics(admin, new ListTopicsOptions().listInternal(includesInternalTopics))
                            .stream()
                            .map(TopicSummary::summarizeTopic)
                            .toList();
            Table table = new Table("TOPIC", "PARTITIONS", "REPLICATION-FACTOR");
            topics.forEach(topic -> table.addRow(topic.name(), topic.partitionCount(), topic.replicationFactor()));
            output.print(topics, () -> table);
        }
    }

    @Command(
            name = "describe",
            description = "Show a topic's settings and each partition's leader, replicas and offsets.")
    static final class DescribeCommand extends AdminCommand {
        @Parameters(paramLabel = "TOPIC", description = "Topic name.")
        String name;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            TopicDescription topic = TopicQueries.describeTopic(admin, name);
            List<TopicPartition> ledPartitions = TopicQueries.listLedPartitions(topic);
            Map<TopicPartition, Long> startOffsets =
                    TopicQueries.fetchAvailableOffsets(admin, ledPartitions, OffsetSpec.earliest());
            Map<TopicPartition, Long> endOffsets =
                    TopicQueries.fetchAvailableOffsets(admin, ledPartitions, OffsetSpec.latest());
            List<PartitionDetails> partitions = new ArrayList<>();
            for (TopicPartitionInfo info : topic.partitions()) {
                TopicPartition partition = new TopicPartition(name, info.partition());
                partitions.add(new PartitionDetails(
                        info.partition(),
                        TopicQueries.hasLeader(info) ? info.leader().id() : null,
                        listIds(info.replicas()),
                        listIds(info.isr()),
                        startOffsets.get(partition),
                        endOffsets.get(partition)));
            }
            TopicDetails details = new TopicDetails(
                    name,
                    topic.topicId().toString(),
                    TopicQueries.convertToUuid(topic.topicId()).toString(),
                    fetchSettings(admin),
                    partitions);
            output.print(details, details::formatText);
        }

        private Map<String, String> fetchSettings(Admin admin) throws ExecutionException, InterruptedException {
            ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
            Map<String, String> settings = new TreeMap<>();
            for (ConfigEntry entry : admin.describeConfigs(List.of(resource))
                    .all()
                    .get()
                    .values()
                    .iterator()
                    .next()
                    .entries()) {
                settings.put(entry.name(), entry.value());
            }
            return settings;
        }

        private static List<Integer> listIds(List<Node> nodes) {
            return nodes.stream().map(Node::id).toList();
        }
    }
}
