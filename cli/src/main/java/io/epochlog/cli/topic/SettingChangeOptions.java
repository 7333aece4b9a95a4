package io.epochlog.cli.topic;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.Polling;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.setting.TopicSetting;
import java.io.Console;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that change a topic's settings or the cluster-wide defaults. A change that deletes existing records needs a confirmation. */
public final class SettingChangeOptions {
    private static final List<TopicSetting> DELETING_SETTINGS =
            List.of(TopicSetting.RETENTION_MS, TopicSetting.RETENTION_BYTES, TopicSetting.CLEANUP_POLICY);

    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    @Option(names = "--config", paramLabel = "KEY=VALUE", description = "Setting to change. Repeatable.")
    List<String> settingTexts = new ArrayList<>();

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(names = "--delete-config", paramLabel = "KEY", description = "Setting to reset to its default. Repeatable.")
    List<String> resetKeys = new ArrayList<>();

    @Option(names = "--yes", description = "Do not ask before a setting deletes existing records.")
    boolean confirmed;

    public boolean isEmpty() {
        return settingTexts.isEmpty() && resetKeys.isEmpty();
    }

    /** Changes the settings of a topic, or with null the cluster-wide defaults. */
    public void applyChange(Admin admin, ConnectionOptions connection, @Nullable String topicName)
            throws ExecutionException, InterruptedException {
        if (isEmpty()) {
            return;
        }
        List<AlterConfigOp> operations = new ArrayList<>();
        resetKeys.forEach(
                key -> operations.add(new AlterConfigOp(new ConfigEntry(key, null), AlterConfigOp.OpType.DELETE)));
        parseSettings()
                .forEach((key, value) ->
                        operations.add(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET)));
        ConfigResource resource = topicName == null
                ? new ConfigResource(ConfigResource.Type.BROKER, "")
                : new ConfigResource(ConfigResource.Type.TOPIC, topicName);
        if (!confirmed && namesDeletingSetting()) {
            admin.incrementalAlterConfigs(Map.of(resource, operations), new AlterConfigsOptions().validateOnly(true))
                    .all()
                    .get();
            String warning = describeDeletions(connection, topicName);
            if (warning != null) {
                askForConfirmation(warning);
            }
        }
        admin.incrementalAlterConfigs(Map.of(resource, operations)).all().get();
    }

    private Map<String, String> parseSettings() {
        return TopicSettings.parseSettings(command, settingTexts);
    }

    private boolean namesDeletingSetting() {
        return Stream.concat(parseSettings().keySet().stream(), resetKeys.stream())
                .anyMatch(key -> DELETING_SETTINGS.stream()
                        .anyMatch(setting -> key.strip().endsWith(setting.getKey())));
    }

    /** Returns null if every affected partition's leader has answered that nothing would be deleted. */
    private @Nullable String describeDeletions(ConnectionOptions connection, @Nullable String topicName) {
        OperatorRequest request = new OperatorRequest.PreviewSettings(topicName, parseSettings(), resetKeys);
        try {
            return ClusterView.queryCluster(
                            connection, cluster -> Optional.ofNullable(describeDeletions(cluster, request)))
                    .orElse(null);
        } catch (CommandException | ClusterAuthorizationException e) {
            return "cannot tell whether the change deletes records: " + e.getMessage();
        }
    }

    /** Throws unless all affected partitions were counted. */
    static @Nullable String describeDeletions(ClusterView cluster, OperatorRequest request) {
        cluster.requireCurrentMetadata();
        OperatorResponse.Deletions deletions = Polling.pollUntil(
                ELECTION_TIMEOUT,
                POLL_INTERVAL,
                () -> fetchDeletions(cluster, request),
                result -> listUncountedPartitions(result).isEmpty());
        List<String> uncountedNames = listUncountedPartitions(deletions);
        if (!uncountedNames.isEmpty()) {
            throw new CommandException("the leader or the bucket of " + uncountedNames.size()
                    + " partitions is unavailable, such as " + uncountedNames.getFirst());
        }
        return deletions.recordCounts().isEmpty()
                ? null
                : "the change deletes up to "
                        + deletions.recordCounts().entrySet().stream()
                                .map(entry -> entry.getValue() + " records of " + entry.getKey())
                                .collect(Collectors.joining(", "));
    }

    private static OperatorResponse.Deletions fetchDeletions(ClusterView cluster, OperatorRequest request) {
        List<OperatorResponse.Deletions> parts = new ArrayList<>();
        for (BrokerState broker : cluster.getBrokers()) {
            int brokerId = broker.identity().brokerId();
            if (cluster.askBroker(brokerId, request) instanceof OperatorResponse.Deletions deletions) {
                parts.add(deletions);
            } else if (broker.live()) {
                throw new CommandException("broker " + brokerId + " did not answer");
            }
        }
        return OperatorResponse.Deletions.mergeParts(parts);
    }

    private static List<String> listUncountedPartitions(OperatorResponse.Deletions deletions) {
        List<String> names = new ArrayList<>();
        deletions.partitionCounts().forEach((name, partitionCount) -> {
            Set<Integer> countedIndexes = Set.copyOf(deletions.countedIndexes().getOrDefault(name, List.of()));
            IntStream.range(0, partitionCount)
                    .filter(index -> !countedIndexes.contains(index))
                    .forEach(index -> names.add(name + "-" + index));
        });
        return names;
    }

    /** Unlike JDK 22 to 24, JDK 25 has no console without a terminal. */
    @SuppressWarnings("SystemConsoleNull")
    private static void askForConfirmation(String warning) {
        Console console = System.console();
        if (console == null) {
            throw new CommandException(warning + "; add --yes to apply it");
        }
        String answer = console.readLine("Warning: %s. Continue? [y/N] ", warning);
        if (answer == null || !answer.strip().matches("(?i)y|yes")) {
            throw new CommandException("nothing was changed");
        }
    }
}
