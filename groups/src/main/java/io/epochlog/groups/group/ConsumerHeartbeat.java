package io.epochlog.groups.group;

import io.epochlog.groups.api.TopicFilter;
import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.kafka.KafkaInternals;
import io.epochlog.groups.kafka.KafkaShardFactory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.jspecify.annotations.Nullable;

/** Runs one valid ConsumerGroupHeartbeat on the group thread, with the guards that Kafka 4.4.0 lacks. */
public record ConsumerHeartbeat(
        GroupMachine machine, RequestContext context, ConsumerGroupHeartbeatRequestData request, TopicFilter filter) {
    public ConsumerGroupHeartbeatResponseData runHeartbeat() {
        machine.getSilentMembers().recordHeartbeat(request.memberId());
        boolean joining = request.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
        ConsumerGroupMember member = machine.findConsumerMember(request.memberId());
        if (request.memberEpoch() > 0 && !(machine.findGroup() instanceof ConsumerGroup)) {
            // Kafka's GROUP_ID_NOT_FOUND would be fatal to a member that only needs to rejoin.
            throw Errors.UNKNOWN_MEMBER_ID.exception();
        }
        if (joining && member != null) {
            checkRepeatedJoin(member);
        }
        if (joining || isFullRequest(request)) {
            completeSubscription();
        }
        if (joining || (request.memberEpoch() > 0 && member != null)) {
            admitSubscription(member != null ? member : findReplacedMember());
        }
        ConsumerGroupHeartbeatResponseData response =
                machine.getAcknowledgements().runHeartbeat(request, () -> joining ? runJoin() : callKafka());
        return response.setHeartbeatIntervalMs(machine.getHeartbeatIntervalMs());
    }

    /** A client repeats all of its fields after a failed heartbeat. */
    static boolean isFullRequest(ConsumerGroupHeartbeatRequestData request) {
        return request.rebalanceTimeoutMs() >= 0
                && request.subscribedTopicNames() != null
                && request.topicPartitions() != null;
    }

    /** In a full request, clients omit the kind of subscription that they do not use. Kafka would keep its previous value. */
    private void completeSubscription() {
        request.setSubscribedTopicNames(Objects.requireNonNullElse(request.subscribedTopicNames(), List.of()))
                .setSubscribedTopicRegex(Objects.requireNonNullElse(request.subscribedTopicRegex(), ""));
    }

    private ConsumerGroupHeartbeatResponseData runJoin() {
        ConsumerGroupHeartbeatResponseData response = machine.findGroup() instanceof ClassicGroup group
                        && !group.isEmpty()
                        && group.usesConsumerGroupProtocol()
                ? new ProtocolUpgrade(machine, group).runUpgrade(context, request.instanceId(), this::callKafka)
                : callKafka();
        removeInheritedSettings();
        return response;
    }

    /** Kafka copies a replaced static member's assignor and rack to a successor that has none. */
    private void removeInheritedSettings() {
        ConsumerGroup group = (ConsumerGroup) Objects.requireNonNull(machine.findGroup());
        ConsumerGroupMember member = Objects.requireNonNull(machine.findConsumerMember(request.memberId()));
        boolean assignorInherited =
                request.serverAssignor() == null && member.serverAssignorName().isPresent();
        if (assignorInherited || (request.rackId() == null && member.rackId() != null)) {
            ConsumerGroupMember corrected = new ConsumerGroupMember.Builder(member)
                    .setServerAssignorName(request.serverAssignor())
                    .setRackId(request.rackId())
                    .build();
            machine.applyResult(new CoordinatorResult<Void, CoordinatorRecord>(
                    List.of(GroupCoordinatorRecordHelpers.newConsumerGroupMemberSubscriptionRecord(
                            group.groupId(), corrected))));
        }
        if (assignorInherited) {
            machine.incrementGroupEpoch(group);
        }
    }

    /**
     * KAFKA-21566: Kafka resolves a tie between assignors in two different ways, and so starts a rebalance on every heartbeat.
     * An additional vote for the duration of the heartbeat breaks the tie.
     */
    private ConsumerGroupHeartbeatResponseData callKafka() {
        Map<String, Integer> votes = machine.findGroup() instanceof ConsumerGroup group && !changesVote()
                ? KafkaInternals.getAssignorVotes(group)
                : Map.of();
        Optional<String> winner = KafkaShardFactory.ASSIGNOR_NAMES.stream()
                .filter(votes::containsKey)
                .max(Comparator.comparing(votes::get));
        winner.ifPresent(name -> votes.merge(name, 1, Integer::sum));
        try {
            return machine.applyResult(machine.getStateMachine().consumerGroupHeartbeat(context, request));
        } finally {
            winner.ifPresent(name -> votes.computeIfPresent(name, (_, count) -> count == 1 ? null : count - 1));
        }
    }

    private boolean changesVote() {
        ConsumerGroupMember member = machine.findConsumerMember(request.memberId());
        return request.serverAssignor() != null
                && (member == null || !member.serverAssignorName().equals(Optional.of(request.serverAssignor())));
    }

    /**
     * A member joins again after a lost response or FENCED_MEMBER_EPOCH. Kafka would refuse a static one with the fatal
     * UNRELEASED_INSTANCE_ID, whereas a request without the instance ID keeps the member's.
     */
    private void checkRepeatedJoin(ConsumerGroupMember member) {
        if (!Objects.equals(request.instanceId(), member.instanceId())) {
            throw Errors.INVALID_REQUEST.exception("An existing member cannot change its InstanceId");
        }
        if (member.memberEpoch() != ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH) {
            request.setInstanceId(null);
        }
    }

    private @Nullable ConsumerGroupMember findReplacedMember() {
        return request.instanceId() != null && machine.findGroup() instanceof ConsumerGroup group
                ? group.staticMember(request.instanceId())
                : null;
    }

    private void admitSubscription(@Nullable ConsumerGroupMember member) {
        List<String> names = request.subscribedTopicNames();
        if (member == null) {
            machine.checkAdmission(
                    context.principal(),
                    MemberMemory.estimateIdentityBytes(request.memberId(), context.clientId())
                            + MemberMemory.estimateNameBytes(names == null ? List.of() : names));
        } else if (names != null) {
            machine.checkAdmission(
                    context.principal(),
                    MemberMemory.estimateNameBytes(names)
                            - MemberMemory.estimateNameBytes(member.subscribedTopicNames()));
        }
        String regex = request.subscribedTopicRegex() == null && member != null
                ? member.subscribedTopicRegex()
                : request.subscribedTopicRegex();
        if (regex != null && !regex.isEmpty()) {
            machine.getRegexes().registerMember(request.memberId(), regex, filter);
        }
    }
}
