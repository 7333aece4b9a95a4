package io.epochlog.groups.group;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;

/**
 * The restart of a static member in a stable classic group, in constant time. Kafka's {@code
 * updateStaticMemberThenRebalanceOrCompleteJoin} gives the same responses, but polls every member for a protocol and builds the
 * whole group's record. Confined to the group thread.
 */
public record StaticReplacement(GroupMachine machine, ClassicGroup group) {
    /** The group must support a protocol of {@code request}, whose instance ID belongs to {@code previousId}. */
    public void replaceMember(
            RequestContext context,
            JoinGroupRequestData request,
            String previousId,
            CompletableFuture<JoinGroupResponseData> reply) {
        String instanceId = Objects.requireNonNull(request.groupInstanceId());
        String previousLeaderId = group.leaderOrNull();
        ClassicGroupMember member = group.replaceStaticMember(
                instanceId, previousId, group.generateMemberId(context.clientId(), Optional.of(instanceId)));
        JoinGroupRequestProtocolCollection previousProtocols = member.supportedProtocols();
        group.updateMember(
                member, request.protocols(), request.rebalanceTimeoutMs(), request.sessionTimeoutMs(), reply);
        machine.restartSessionTimeout(group, member);
        if (!keepsSelectedProtocol(previousProtocols, request)) {
            machine.startRebalance(group, "a static member has changed the selected protocol");
            return;
        }
        machine.getClassicMembership().recordReplacement(group, previousId, member);
        // An older client would run its assignor if it were told that it leads.
        boolean canSkipAssignment = JoinGroupRequest.supportsSkippingAssignment(context.requestVersion());
        boolean skipsAssignment = canSkipAssignment && group.isLeader(member.memberId());
        group.completeJoinFuture(
                member,
                new JoinGroupResponseData()
                        .setMembers(skipsAssignment ? group.currentClassicGroupMembers() : List.of())
                        .setMemberId(member.memberId())
                        .setGenerationId(group.generationId())
                        .setProtocolName(group.protocolName().orElseThrow())
                        .setProtocolType(group.protocolType().orElseThrow())
                        .setLeader(canSkipAssignment ? group.leaderOrNull() : previousLeaderId)
                        .setSkipAssignment(skipsAssignment));
        new ClassicOwnership(machine, group).handleStaticReplacement(previousProtocols, request.protocols());
    }

    /** The members are polled only if the votes can have changed, and another protocol is common to all. */
    private boolean keepsSelectedProtocol(
            JoinGroupRequestProtocolCollection previousProtocols, JoinGroupRequestData request) {
        String selectedName = group.protocolName().orElseThrow();
        List<String> names = listNames(request.protocols());
        return names.equals(listNames(previousProtocols))
                || names.stream()
                        .filter(name -> group.supportsProtocols(request.protocolType(), Set.of(name)))
                        .allMatch(selectedName::equals)
                || selectedName.equals(group.selectProtocol());
    }

    private static List<String> listNames(JoinGroupRequestProtocolCollection protocols) {
        return protocols.stream().map(JoinGroupRequestProtocol::name).toList();
    }
}
