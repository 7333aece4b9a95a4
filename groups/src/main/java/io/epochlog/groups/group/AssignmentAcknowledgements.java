package io.epochlog.groups.group;

import io.epochlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.server.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the partitions that were assigned to a KIP-848 member, and that it has not yet reported as owned.
 *
 * <p>A client reports the last assignment that it has finished reconciling, while it may be reconciling a later one. Kafka
 * releases every revoked partition that a report omits, so it could get a second owner. Here an unacknowledged partition
 * counts as owned, and stays in the member's responses until the member reports it. Its absence from a later report then
 * proves the revocation.
 *
 * <p>A client may never report a topic that it no longer subscribes to, or a hidden one, so such partitions are <i>withdrawn</i> from the
 * responses. They count as owned until the member finishes a reconciliation afterwards. Confined to the group thread.
 */
final class AssignmentAcknowledgements {
    /** After a lost message, a member may have no reconciliation left to report. */
    private static final long WITHDRAWAL_TIMEOUT_MS = 30_000;

    private final GroupMachine machine;
    private final EventLoop loop;
    /** Acknowledgements are not logged, so a loaded member has no entry until its first report. */
    private final Map<String, MemberProgress> progressByMemberId = new HashMap<>();

    private static final class MemberProgress {
        private Set<TopicIdPartition> unacknowledged = Set.of();
        /** The unacknowledged partitions that the last response omitted. */
        private Set<TopicIdPartition> withdrawn = Set.of();

        private long withdrawalDeadlineMs;
        /** Null once Kafka has received it without additions. */
        private @Nullable Set<TopicIdPartition> lastReport;
    }

    AssignmentAcknowledgements(GroupMachine machine, EventLoop loop) {
        this.machine = machine;
        this.loop = loop;
    }

    /** Corrects {@code request}, runs it through {@code heartbeat}, and corrects the response. */
    ConsumerGroupHeartbeatResponseData runHeartbeat(
            ConsumerGroupHeartbeatRequestData request, Supplier<ConsumerGroupHeartbeatResponseData> heartbeat) {
        boolean joining = request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        ConsumerGroupMember previous = joining ? null : machine.findConsumerMember(request.memberId());
        MemberProgress progress = joining ? new MemberProgress() : findProgress(previous, request);
        if (progress == null) {
            return heartbeat.get();
        }
        Set<TopicIdPartition> previousUnacknowledged = progress.unacknowledged;
        Set<TopicIdPartition> previousWithdrawn = progress.withdrawn;
        boolean awaitedReport = !previousUnacknowledged.isEmpty();
        if (previous != null && awaitedReport) {
            correctReport(previous, request, progress);
        }
        ConsumerGroupHeartbeatResponseData response = heartbeat.get();
        ConsumerGroupMember member = Objects.requireNonNull(machine.findConsumerMember(request.memberId()));
        if (response.assignment() != null
                || (awaitedReport && !member.partitionsPendingRevocation().isEmpty())) {
            response.setAssignment(createAssignment(previous, member, progress));
        }
        if (!progress.unacknowledged.containsAll(previousUnacknowledged)
                || !previousWithdrawn.containsAll(progress.withdrawn)) {
            // Kafka's timeout covers one revocation, but a deferred one only starts now. A repeated report changes
            // neither set,
            // so a member that makes no progress is still fenced.
            machine.restartRebalanceTimeout(member, computeWithdrawalTimeoutMs(member, progress.withdrawn));
        }
        progressByMemberId.put(request.memberId(), progress);
        return response;
    }

    void removeMember(String memberId) {
        progressByMemberId.remove(memberId);
    }

    private @Nullable MemberProgress findProgress(
            @Nullable ConsumerGroupMember member, ConsumerGroupHeartbeatRequestData request) {
        if (member == null || request.memberEpoch() < 0) {
            return null;
        }
        MemberProgress progress = progressByMemberId.get(member.memberId());
        if (progress == null
                && (request.topicPartitions() != null
                        || !member.partitionsPendingRevocation().isEmpty())) {
            progress = new MemberProgress();
            progress.unacknowledged = listUnreleasedPartitions(member);
            if (request.topicPartitions() == null) {
                // The member may have sent its last report before the load. This error makes clients repeat it.
                progressByMemberId.put(member.memberId(), progress);
                throw Errors.NOT_COORDINATOR.exception();
            }
        }
        return progress;
    }

    /** Applies the report of {@code request} to {@code progress}, and adds the partitions that stay unacknowledged to it. */
    private void correctReport(
            ConsumerGroupMember member, ConsumerGroupHeartbeatRequestData request, MemberProgress progress) {
        boolean hasReport = request.topicPartitions() != null;
        Set<TopicIdPartition> report = hasReport ? parseReport(member, request) : progress.lastReport;
        if (report == null) {
            return;
        }
        boolean withdrawalComplete = (hasReport && !ConsumerHeartbeat.isFullRequest(request))
                || loop.getMonotonicMs() >= progress.withdrawalDeadlineMs;
        progress.unacknowledged = filterPartitions(
                progress.unacknowledged,
                partition -> !report.contains(partition)
                        && !(withdrawalComplete && progress.withdrawn.contains(partition))
                        && !isDeletedPermanently(partition.topicId()));
        progress.lastReport = progress.unacknowledged.isEmpty() ? null : report;
        List<TopicPartitions> owned = convertToRequestTopics(progress.unacknowledged);
        owned.addAll(hasReport ? request.topicPartitions() : convertToRequestTopics(report));
        request.setTopicPartitions(owned);
    }

    /** R17: a hidden topic can return with its ID, while the member still holds its partitions. */
    private boolean isDeletedPermanently(Uuid topicId) {
        return machine.getTopics().isTopicDeleted(topicId)
                && !machine.getTopics().isHidden(topicId);
    }

    /** A member that has unsubscribed is not in a callback. A topic is hidden regardless of that, so the longest callback applies. */
    private long computeWithdrawalTimeoutMs(ConsumerGroupMember member, Set<TopicIdPartition> withdrawn) {
        if (withdrawn.isEmpty()) {
            return 0;
        }
        return withdrawn.stream().anyMatch(partition -> machine.getTopics().isHidden(partition.topicId()))
                ? Math.max(WITHDRAWAL_TIMEOUT_MS, member.rebalanceTimeoutMs())
                : WITHDRAWAL_TIMEOUT_MS;
    }

    /** Omits partitions that are not the member's, so that a request cannot enlarge the retained state. */
    private static Set<TopicIdPartition> parseReport(
            ConsumerGroupMember member, ConsumerGroupHeartbeatRequestData request) {
        return request.topicPartitions().stream()
                .flatMap(
                        topic -> topic.partitions().stream().map(index -> new TopicIdPartition(topic.topicId(), index)))
                .filter(listUnreleasedPartitions(member)::contains)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Also updates {@code progress} for the change from {@code previous} to {@code member}. */
    private ConsumerGroupHeartbeatResponseData.Assignment createAssignment(
            @Nullable ConsumerGroupMember previous, ConsumerGroupMember member, MemberProgress progress) {
        Set<TopicIdPartition> previousPartitions =
                previous == null ? Set.of() : listPartitions(previous.assignedPartitions());
        Set<TopicIdPartition> assigned = listPartitions(member.assignedPartitions());
        Set<TopicIdPartition> unreleased = listUnreleasedPartitions(member);
        progress.unacknowledged = filterPartitions(
                unreleased,
                partition -> progress.unacknowledged.contains(partition)
                        || (assigned.contains(partition) && !previousPartitions.contains(partition)));
        Set<TopicIdPartition> withdrawn = filterPartitions(
                progress.unacknowledged,
                partition -> !assigned.contains(partition) && !isSubscribed(member, partition.topicId()));
        if (!progress.withdrawn.containsAll(withdrawn)) {
            progress.withdrawalDeadlineMs = loop.getMonotonicMs() + computeWithdrawalTimeoutMs(member, withdrawn);
        }
        progress.withdrawn = withdrawn;
        Set<TopicIdPartition> partitions = filterPartitions(
                unreleased,
                partition -> assigned.contains(partition)
                        || (progress.unacknowledged.contains(partition) && !withdrawn.contains(partition)));
        return new ConsumerGroupHeartbeatResponseData.Assignment()
                .setTopicPartitions(groupByTopic(
                        partitions,
                        (topicId, indexes) -> new ConsumerGroupHeartbeatResponseData.TopicPartitions()
                                .setTopicId(topicId)
                                .setPartitions(indexes)));
    }

    private boolean isSubscribed(ConsumerGroupMember member, Uuid topicId) {
        ConsumerGroup group = (ConsumerGroup) Objects.requireNonNull(machine.findGroup());
        return machine.getTopics()
                .topicMetadata(topicId)
                .filter(topic -> member.subscribedTopicNames().contains(topic.name())
                        || group.resolvedRegularExpression(member.subscribedTopicRegex())
                                .filter(regex -> regex.topics().contains(topic.name()))
                                .isPresent())
                .isPresent();
    }

    private static Set<TopicIdPartition> listUnreleasedPartitions(ConsumerGroupMember member) {
        Set<TopicIdPartition> partitions = listPartitions(member.assignedPartitions());
        partitions.addAll(listPartitions(member.partitionsPendingRevocation()));
        return partitions;
    }

    private static Set<TopicIdPartition> listPartitions(Map<Uuid, Map<Integer, Integer>> assignment) {
        Set<TopicIdPartition> partitions = new LinkedHashSet<>();
        assignment.forEach((topicId, epochsByIndex) ->
                epochsByIndex.keySet().forEach(index -> partitions.add(new TopicIdPartition(topicId, index))));
        return partitions;
    }

    /** An empty result takes no memory, since most members retain only those. */
    private static Set<TopicIdPartition> filterPartitions(
            Set<TopicIdPartition> partitions, Predicate<TopicIdPartition> filter) {
        Set<TopicIdPartition> result =
                partitions.stream().filter(filter).collect(Collectors.toCollection(LinkedHashSet::new));
        return result.isEmpty() ? Set.of() : result;
    }

    private static List<TopicPartitions> convertToRequestTopics(Set<TopicIdPartition> partitions) {
        return groupByTopic(
                partitions,
                (topicId, indexes) -> new TopicPartitions().setTopicId(topicId).setPartitions(indexes));
    }

    private static <T> List<T> groupByTopic(
            Set<TopicIdPartition> partitions, BiFunction<Uuid, List<Integer>, T> topicFactory) {
        Map<Uuid, List<Integer>> indexesByTopic = new LinkedHashMap<>();
        partitions.forEach(partition -> indexesByTopic
                .computeIfAbsent(partition.topicId(), _ -> new ArrayList<>())
                .add(partition.partitionId()));
        List<T> topics = new ArrayList<>();
        indexesByTopic.forEach((topicId, indexes) -> topics.add(topicFactory.apply(topicId, indexes)));
        return topics;
    }
}
