package io.epochlog.cli.group;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.common.TopicQueries;
import io.epochlog.cli.operator.GapQueries;
import io.epochlog.launcher.Topics;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Consumer group administration through the stock admin client. */
@Command(
        name = "group",
        description = "List, describe and delete consumer groups, and reset their offsets.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            GroupCommand.ListCommand.class,
            GroupCommand.DescribeCommand.class,
            GroupCommand.DeleteCommand.class,
            GroupUndeleteCommand.class,
            GroupResetOffsetsCommand.class,
            GroupProtectionCommand.ProtectCommand.class,
            GroupProtectionCommand.UnprotectCommand.class,
            GroupProtectionCommand.ListCommand.class
        })
public final class GroupCommand {
    record GroupSummary(
            String groupId, @Nullable String type, @Nullable String state) {}

    record Member(String memberId, @Nullable String instanceId, String clientId, String host, int partitionCount) {}

    record PartitionProgress(
            String topic,
            int partition,
            @Nullable Long committedOffset,
            @Nullable Long endOffset,
            @Nullable Long lag,
            @Nullable Long expiredUnread,
            @Nullable String memberId) {}

    /** {@code totalLag} is null if the end offset of a partition with a committed offset is unavailable. */
    record GroupDetails(
            String groupId,
            String type,
            String state,
            int coordinator,
            @Nullable Long totalLag,
            List<Member> members,
            List<PartitionProgress> partitions) {
        String formatText() {
            Table partitionTable = new Table(
                    "TOPIC", "PARTITION", "COMMITTED-OFFSET", "END-OFFSET", "LAG", "EXPIRED-UNREAD", "MEMBER");
            partitions.forEach(row -> partitionTable.addRow(
                    row.topic(),
                    row.partition(),
                    row.committedOffset(),
                    row.endOffset(),
                    row.lag(),
                    row.expiredUnread(),
                    row.memberId()));
            Table memberTable = new Table("MEMBER", "INSTANCE", "CLIENT", "HOST", "PARTITIONS");
            members.forEach(row -> memberTable.addRow(
                    row.memberId(), row.instanceId(), row.clientId(), row.host(), row.partitionCount()));
            return "Group: %s%nType: %s%nState: %s%nCoordinator: broker %d%nTotal lag: %s%n%n%s%s"
                    .formatted(
                            Table.formatCell(groupId),
                            type,
                            state,
                            coordinator,
                            Objects.toString(totalLag, "unknown"),
                            partitionTable,
                            members.isEmpty() ? "" : "\n\n" + memberTable);
        }
    }

    static Optional<ConsumerGroupDescription> findGroup(Admin admin, String groupId)
            throws ExecutionException, InterruptedException {
        try {
            return admin.describeConsumerGroups(List.of(groupId)).all().get().values().stream()
                    .filter(group -> group.groupState() != GroupState.DEAD)
                    .findFirst();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof GroupIdNotFoundException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    static Map<TopicPartition, Long> fetchCommittedOffsets(Admin admin, String groupId)
            throws ExecutionException, InterruptedException {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        admin.listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .get()
                .forEach((partition, committed) -> {
                    if (committed != null) {
                        offsets.put(partition, committed.offset());
                    }
                });
        return offsets;
    }

    static CommandException createActiveGroupFailure(String groupId) {
        return new CommandException("group '" + groupId + "' has active members; stop its consumers first");
    }

    private static CommandException createUnknownGroupFailure(String groupId) {
        return new CommandException("group '" + groupId + "' does not exist; 'epochlog group list' shows the groups");
    }

    @Command(name = "list", description = "List the consumer groups.")
    static final class ListCommand extends AdminCommand {
        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            List<GroupSummary> groups = admin.listGroups().all().get().stream()
                    .sorted(Comparator.comparing(GroupListing::groupId))
                    .map(group -> new GroupSummary(
                            group.groupId(),
                            group.type().map(Object::toString).orElse(null),
                            group.groupState().map(Object::toString).orElse(null)))
                    .toList();
            Table table = new Table("GROUP", "TYPE", "STATE");
            groups.forEach(group -> table.addRow(group.groupId(), group.type(), group.state()));
            output.print(groups, () -> table);
        }
    }

    @Command(name = "describe", description = "Show a group's members, committed offsets and lag.")
    static final class DescribeCommand extends AdminCommand {
        @Parameters(paramLabel = "GROUP", description = "Group ID.")
        String groupId;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            ConsumerGroupDescription group =
                    findGroup(admin, groupId).orElseThrow(() -> createUnknownGroupFailure(groupId));
            List<Member> members = new ArrayList<>();
            Map<TopicPartition, String> owners = new HashMap<>();
            for (MemberDescription member : group.members()) {
                Set<TopicPartition> assignment = member.assignment().topicPartitions();
                members.add(new Member(
                        member.consumerId(),
                        member.groupInstanceId().orElse(null),
                        member.clientId(),
                        member.host(),
                        assignment.size()));
                assignment.forEach(partition -> owners.put(partition, member.consumerId()));
            }
            members.sort(Comparator.comparing(Member::memberId));
            List<PartitionProgress> partitions = fetchProgress(admin, owners);
            boolean isLagKnown =
                    partitions.stream().noneMatch(row -> row.committedOffset() != null && row.lag() == null);
            long totalLag = partitions.stream()
                    .mapToLong(row -> Objects.requireNonNullElse(row.lag(), 0L))
                    .sum();
            GroupDetails details = new GroupDetails(
                    groupId,
                    group.type().toString(),
                    group.groupState().toString(),
                    group.coordinator().id(),
                    isLagKnown ? totalLag : null,
                    members,
                    partitions);
            output.print(details, details::formatText);
        }

        private List<PartitionProgress> fetchProgress(Admin admin, Map<TopicPartition, String> owners)
                throws ExecutionException, InterruptedException {
            // Committed offsets are read before end offsets, so that a running consumer cannot show a negative lag.
            Map<TopicPartition, Long> committedOffsets = fetchCommittedOffsets(admin, groupId);
            Set<TopicPartition> partitions = new TreeSet<>(TopicQueries.PARTITION_ORDER);
            partitions.addAll(committedOffsets.keySet());
            partitions.addAll(owners.keySet());
            List<TopicPartition> ledPartitions = Topics.describeExistingTopics(
                            admin,
                            partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet()))
                    .stream()
                    .flatMap(topic -> TopicQueries.listLedPartitions(topic).stream())
                    .filter(partitions::contains)
                    .toList();
            Map<TopicPartition, Long> endOffsets =
                    TopicQueries.fetchAvailableOffsets(admin, ledPartitions, OffsetSpec.latest());
            GapQueries gaps = new GapQueries(connection, List.of(committedOffsets, endOffsets));
            Map<TopicPartition, Long> committedCounts = gaps.subtractGaps(committedOffsets);
            Map<TopicPartition, Long> endCounts = gaps.subtractGaps(endOffsets);
            Map<TopicPartition, Long> startCounts =
                    gaps.subtractGaps(TopicQueries.fetchAvailableOffsets(admin, ledPartitions, OffsetSpec.earliest()));
            List<PartitionProgress> rows = new ArrayList<>();
            for (TopicPartition partition : partitions) {
                Long committedOffset = committedOffsets.get(partition);
                Long endOffset = endOffsets.get(partition);
                Long committedCount = committedCounts.get(partition);
                Long endCount = endCounts.get(partition);
                Long startCount = startCounts.get(partition);
                Long expiredCount =
                        committedCount == null || startCount == null ? null : Math.max(0, startCount - committedCount);
                Long lag = committedCount == null || endCount == null
                        ? null
                        : Math.max(0, endCount - committedCount - Objects.requireNonNullElse(expiredCount, 0L));
                rows.add(new PartitionProgress(
                        partition.topic(),
                        partition.partition(),
                        committedOffset,
                        endOffset,
                        lag,
                        expiredCount,
                        owners.get(partition)));
            }
            return rows;
        }
    }

    @Command(name = "delete", description = "Delete a group that has no members, with its committed offsets.")
    static final class DeleteCommand extends AdminCommand {
        @Parameters(paramLabel = "GROUP", description = "Group ID.")
        String groupId;

        @Override
        protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
            try {
                admin.deleteConsumerGroups(List.of(groupId)).all().get();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof GroupIdNotFoundException) {
                    throw createUnknownGroupFailure(groupId);
                }
                if (e.getCause() instanceof PolicyViolationException) {
                    throw new CommandException(
                            "group '" + groupId + "' is protected; 'epochlog group unprotect' releases it");
                }
                if (e.getCause() instanceof GroupNotEmptyException) {
                    throw createActiveGroupFailure(groupId);
                }
                throw e;
            }
            output.print(Map.of("deleted", groupId), () -> "Deleted group " + Table.formatCell(groupId) + ".");
        }
    }
}
