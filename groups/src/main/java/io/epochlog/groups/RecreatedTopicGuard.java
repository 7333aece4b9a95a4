package io.epochlog.groups;

import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.jspecify.annotations.Nullable;

/**
 * R12: refuses the positions of a member whose assignment precedes a topic's recreation, unless their leader epochs show that
 * they are in the new topic. Confined to the group thread.
 */
record RecreatedTopicGuard(
        GroupMachine machine, OffsetStore offsets, String memberId, OffsetCommitResponseData response) {
    /** Kafka Streams uses {@code stream}. */
    private static final Set<String> COOPERATIVE_ASSIGNOR_NAMES =
            Set.of(CooperativeStickyAssignor.COOPERATIVE_STICKY_ASSIGNOR_NAME, "stream");

    /** Corrects {@code commit}, whose member has been validated, and its part of the response. */
    void checkCommit(OffsetChange commit) {
        ConsumerGroupMember member = machine.findConsumerMember(memberId);
        if (member != null
                && findPredecessorId(machine.getTopics(), member, commit.topicName())
                        .isPresent()) {
            boolean mayHaveSkipped = commit.offsets().stream()
                    .anyMatch(entry -> entry.leaderEpoch() >= 0 && !followsVerifiableOffset(commit, entry));
            refuseUnprovenPositions(
                    commit,
                    _ -> true,
                    member.useClassicProtocol() ? Errors.REBALANCE_IN_PROGRESS : Errors.OFFSET_OUT_OF_RANGE);
            if (mayHaveSkipped) {
                addStartOffsets(machine.getTopics(), offsets, commit);
            }
        } else if (member != null) {
            checkMigratingCommit(commit);
        } else if (machine.findGroup() instanceof ClassicGroup group && group.hasMember(memberId)) {
            checkClassicCommit(group, commit);
        }
    }

    private void checkMigratingCommit(OffsetChange commit) {
        Set<TopicPartition> partitions = machine.getMigratingPositions().getPartitions(memberId);
        if (!partitions.isEmpty()
                && refuseUnprovenPositions(
                        commit,
                        entry -> partitions.contains(new TopicPartition(commit.topicName(), entry.partitionIndex())),
                        Errors.ILLEGAL_GENERATION)) {
            addStartOffsets(machine.getTopics(), offsets, commit);
            machine.getRetainedPartitions().fenceMember(memberId);
        }
    }

    private void checkClassicCommit(ClassicGroup group, OffsetChange commit) {
        boolean isRecreated =
                machine.getGenerationTopicIds().isRecreated(memberId, commit.topicName(), commit.topicId());
        RetainedPartitions retained = machine.getRetainedPartitions();
        Predicate<CommittedOffset> isRetained =
                entry -> retained.containsPartition(commit.topicName(), entry.partitionIndex());
        Errors error = commit.offsets().stream().anyMatch(isRetained) ? Errors.ILLEGAL_GENERATION : selectError(group);
        if (refuseUnprovenPositions(commit, entry -> isRecreated || isRetained.test(entry), error)) {
            addStartOffsets(machine.getTopics(), offsets, commit);
            if (error == Errors.ILLEGAL_GENERATION) {
                retained.fenceMember(memberId);
            }
            if (group.isInState(ClassicGroupState.STABLE)) {
                machine.startRebalance(group, "an assigned topic was recreated");
            }
        }
    }

    /** A cooperative member keeps its positions through a rebalance, unless it loses its generation. */
    private static Errors selectError(ClassicGroup group) {
        return COOPERATIVE_ASSIGNOR_NAMES.contains(group.protocolName().orElse(""))
                ? Errors.ILLEGAL_GENERATION
                : Errors.REBALANCE_IN_PROGRESS;
    }

    /** Returns a deleted topic of the member that may have had {@code topicName}. The metadata keeps no deleted names. */
    static Optional<Uuid> findPredecessorId(TopicCatalog topics, ConsumerGroupMember member, String topicName) {
        Uuid topicId = topics.topicMetadata(topicName).map(topic -> topic.id()).orElse(Uuid.ZERO_UUID);
        if (member.assignedPartitions().containsKey(topicId)
                || member.partitionsPendingRevocation().containsKey(topicId)) {
            return Optional.empty();
        }
        return Stream.of(member.assignedPartitions(), member.partitionsPendingRevocation())
                .flatMap(partitions -> partitions.keySet().stream())
                .filter(topics::isTopicDeleted)
                .findFirst();
    }

    /**
     * Returns whether any was refused. A stored epoch shows that the partition's consumer has noticed the recreation. A topic
     * that was recreated below feature version 3 has no first epoch to compare with.
     */
    private boolean refuseUnprovenPositions(OffsetChange commit, Predicate<CommittedOffset> mayBeStale, Errors error) {
        List<CommittedOffset> candidates =
                commit.offsets().stream().filter(mayBeStale).toList();
        if (candidates.isEmpty()) {
            return false;
        }
        TopicCatalog topics = machine.getTopics();
        boolean hasFirstEpoch =
                topics.getFirstEpoch(topics.topicMetadata(commit.topicId()).orElseThrow()) > 0;
        Map<Integer, CommittedOffset> stored = findStoredOffsets(
                offsets,
                commit,
                commit.offsets().stream().map(CommittedOffset::partitionIndex).toList());
        Set<Integer> refusedIndexes = candidates.stream()
                .filter(entry -> entry.offset() > 0)
                .filter(entry -> !hasFirstEpoch || !isPositionProven(commit, entry, stored.get(entry.partitionIndex())))
                .map(CommittedOffset::partitionIndex)
                .collect(Collectors.toSet());
        response.topics().stream()
                .filter(topic -> topic.name().equals(commit.topicName()))
                .flatMap(topic -> topic.partitions().stream())
                .filter(partition -> refusedIndexes.contains(partition.partitionIndex()))
                .forEach(partition -> partition.setErrorCode(error.code()));
        return commit.offsets().removeIf(entry -> refusedIndexes.contains(entry.partitionIndex()));
    }

    /**
     * The epoch of {@code entry} is proof only if the member could validate its position in the deleted topic. In a KIP-848
     * group, {@code stored} can be the commit of the new partition's owner, so its epoch does not replace that evidence.
     */
    private boolean isPositionProven(OffsetChange commit, CommittedOffset entry, @Nullable CommittedOffset stored) {
        boolean hasStoredEpoch = stored != null && stored.leaderEpoch() >= 0;
        if (followsVerifiableOffset(commit, entry)) {
            return entry.leaderEpoch() >= 0 || hasStoredEpoch;
        }
        return hasStoredEpoch
                && machine.findGroup() instanceof ClassicGroup
                && !machine.getDeletedOffsets().lacksEpoch(commit.topicName(), entry.partitionIndex());
    }

    /**
     * With retention, the log start is unknown, so a refusal could send a correct member to {@code auto.offset.reset}. So could
     * one that discards a position without an offset. An unknown offset in the deleted topic then counts as verifiable.
     */
    private boolean followsVerifiableOffset(OffsetChange commit, CommittedOffset entry) {
        DeletedOffsets deletedOffsets = machine.getDeletedOffsets();
        return deletedOffsets.isOffsetVerifiable(commit.topicName(), entry.partitionIndex())
                || (!deletedOffsets.lacksEpoch(commit.topicName(), entry.partitionIndex())
                        && (machine.getTopics().mayHaveExpiredRecords(commit.topicId()) || mayResetOtherTopic(commit)));
    }

    /** A refusal discards a classic member's positions in every topic, also in partitions without a stored offset. */
    private boolean mayResetOtherTopic(OffsetChange commit) {
        ConsumerGroupMember member = machine.findConsumerMember(memberId);
        Set<String> topicNames = Set.of();
        if (machine.findGroup() instanceof ClassicGroup group) {
            topicNames = group.subscribedTopics().orElse(Set.of());
        } else if (member != null && member.useClassicProtocol()) {
            topicNames = member.subscribedTopicNames();
        }
        return topicNames.stream()
                .filter(name -> !name.equals(commit.topicName()))
                .flatMap(name -> machine.getTopics().topicMetadata(name).stream())
                .anyMatch(topic -> !hasAllOffsets(commit.groupId(), topic));
    }

    private boolean hasAllOffsets(String groupId, TopicMetadata topic) {
        List<Integer> indexes =
                IntStream.range(0, topic.partitionCount()).boxed().toList();
        long offsetCount = offsets.findOffsets(groupId, topic.name(), topic.id(), indexes).values().stream()
                .filter(entry -> entry.offset() >= 0)
                .count();
        return offsetCount == indexes.size();
    }

    /**
     * The rebalance discards every member's positions, and {@code auto.offset.reset=latest} would then skip records. KafkaJS
     * commits a negative offset for none.
     */
    static void addStartOffsets(TopicCatalog topics, OffsetStore offsets, OffsetChange commit) {
        List<Integer> indexes = IntStream.range(0, topics.getPartitionCount(commit.topicName()))
                .boxed()
                .toList();
        Map<Integer, CommittedOffset> latest = new HashMap<>(findStoredOffsets(offsets, commit, indexes));
        commit.offsets().forEach(entry -> latest.put(entry.partitionIndex(), entry));
        latest.values().removeIf(entry -> entry.offset() < 0);
        indexes.stream()
                .filter(index -> !latest.containsKey(index))
                .forEach(index -> commit.offsets()
                        .add(new CommittedOffset(index, topics.getMinLogStartOffset(commit.topicId(), index), -1, "")));
    }

    private static Map<Integer, CommittedOffset> findStoredOffsets(
            OffsetStore offsets, OffsetChange commit, List<Integer> partitionIndexes) {
        return offsets.findOffsets(commit.groupId(), commit.topicName(), commit.topicId(), partitionIndexes);
    }
}
