package io.epochlog.cli.group;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.HiddenTopic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** R17: commits deleted offsets again, as an administrator's client does, so the group must have no members. */
@Command(name = "undelete", description = "Restore the committed offsets that were deleted from a group, or with it.")
final class GroupUndeleteCommand extends AdminCommand {
    @Spec
    CommandSpec command;

    @Parameters(paramLabel = "GROUP", description = "Group ID.")
    String groupId;

    @Option(names = "--topic", paramLabel = "TOPIC", description = "Only this topic. Repeatable.")
    List<String> topicNames = new ArrayList<>();

    @Option(names = "--overwrite", description = "Also replace the offsets that were committed since the deletion.")
    boolean overwrites;

    @Option(names = "--dry-run", description = "Only show the deleted offsets.")
    boolean isDryRun;

    record OffsetRow(
            String topic,
            int partition,
            long deletedOffset,
            @Nullable Long currentOffset) {}

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        // This request also waits for the coordinator to load.
        Map<TopicPartition, OffsetAndMetadata> currentOffsets = admin.listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get();
        Map<TopicPartition, OffsetAndMetadata> commits = new HashMap<>();
        List<OffsetRow> rows = new ArrayList<>();
        for (DeletedOffset deleted : ClusterView.queryCluster(connection, this::fetchDeletedOffsets)) {
            if (topicNames.isEmpty() || topicNames.contains(deleted.topicName())) {
                TopicPartition partition = new TopicPartition(deleted.topicName(), deleted.partitionIndex());
                OffsetAndMetadata current = currentOffsets.get(partition);
                rows.add(new OffsetRow(
                        partition.topic(),
                        partition.partition(),
                        deleted.offset(),
                        current == null ? null : current.offset()));
                if (deleted.offset() >= 0) {
                    commits.put(
                            partition,
                            new OffsetAndMetadata(
                                    deleted.offset(),
                                    Optional.of(deleted.leaderEpoch()).filter(epoch -> epoch >= 0),
                                    deleted.metadata()));
                }
            }
        }
        if (!isDryRun) {
            checkRows(rows);
            commitOffsets(admin, commits);
        }
        Table table = new Table("TOPIC", "PARTITION", "DELETED-OFFSET", "CURRENT-OFFSET");
        rows.forEach(row -> table.addRow(row.topic(), row.partition(), row.deletedOffset(), row.currentOffset()));
        output.print(rows, () -> isDryRun ? table : table + "\nRestored the deleted offsets of group " + groupId + ".");
    }

    private void checkRows(List<OffsetRow> rows) {
        if (rows.isEmpty()) {
            throw new CommandException(
                    "no deleted offsets of group '" + groupId + "' are still stored for an existing topic");
        }
        if (!overwrites
                && rows.stream()
                        .anyMatch(row -> row.currentOffset() != null && row.currentOffset() != row.deletedOffset())) {
            throw new CommandException(
                    "group '" + groupId + "' has committed other offsets since the deletion; --dry-run shows them,"
                            + " and --overwrite replaces them, after which the group reads the records in between again");
        }
    }

    private void commitOffsets(Admin admin, Map<TopicPartition, OffsetAndMetadata> commits)
            throws ExecutionException, InterruptedException {
        try {
            admin.alterConsumerGroupOffsets(groupId, commits).all().get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof UnknownMemberIdException) {
                throw new CommandException("group '" + groupId + "' has members; stop them first", e);
            }
            throw e;
        }
    }

    /** The coordinator omits the offsets of hidden topics, and does not tell whether the group has any. */
    private void warnOfHiddenTopics(List<HiddenTopic> hiddenTopics) {
        List<String> selectedNames = hiddenTopics.stream()
                .map(HiddenTopic::name)
                .filter(name -> topicNames.isEmpty() || topicNames.contains(name))
                .distinct()
                .toList();
        if (!selectedNames.isEmpty()) {
            command.commandLine()
                    .getErr()
                    .println("warning: any offsets of the group in deleted topics are omitted; after `topic undelete`,"
                            + " repeat this command with --topic before the group starts"
                            + ClusterHealth.formatProblem("deleted topics", selectedNames));
        }
    }

    private List<DeletedOffset> fetchDeletedOffsets(ClusterView cluster) {
        warnOfHiddenTopics(cluster.fetchHiddenTopics());
        Set<String> failures = new LinkedHashSet<>();
        for (BrokerState broker : cluster.getBrokers()) {
            int brokerId = broker.identity().brokerId();
            OperatorResponse response = cluster.askBroker(brokerId, new OperatorRequest.ListDeletedOffsets(groupId));
            if (response instanceof OperatorResponse.DeletedOffsets deleted) {
                return deleted.offsets();
            }
            failures.add(
                    response instanceof OperatorResponse.Failure failure
                            ? failure.message()
                            : cluster.getFailure(brokerId));
        }
        throw new CommandException("no broker answered for group '" + groupId + "': " + String.join("; ", failures));
    }
}
