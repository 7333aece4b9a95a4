package io.epochlog.groups.partition;

import io.epochlog.groups.group.GroupMachine;
import io.epochlog.groups.log.LiveRecords;
import io.epochlog.runtime.StepQueue;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;

/**
 * Summarizes the groups of one coordinator partition in steps. A scan includes every group that exists from its start to its end.
 * One runs at a time, and answers all requests that preceded its start. Confined to the group thread.
 */
final class GroupSummaries {
    private static final int GROUPS_PER_STEP = 16;

    private final CoordinatorPartition coordinatorPartition;
    private final ActiveGroups activeGroups;
    private final StepQueue steps;
    private List<Consumer<EncodedGroups>> waitingCallbacks = new ArrayList<>();
    private boolean scanning;

    GroupSummaries(CoordinatorPartition coordinatorPartition, ActiveGroups activeGroups) {
        this.coordinatorPartition = coordinatorPartition;
        this.activeGroups = activeGroups;
        steps = coordinatorPartition.getThread().getListingSteps();
    }

    void listGroups(Consumer<EncodedGroups> callback) {
        waitingCallbacks.add(callback);
        scheduleScan();
    }

    private void scheduleScan() {
        if (!scanning && !waitingCallbacks.isEmpty()) {
            scanning = true;
            steps.submitStep(StepQueue.createStep(this::startScan));
        }
    }

    private void startScan() {
        List<Consumer<EncodedGroups>> callbacks = waitingCallbacks;
        waitingCallbacks = new ArrayList<>();
        continueScan(listGroupIds().iterator(), new EncodedGroups.Builder(), callbacks);
    }

    private void continueScan(
            Iterator<String> groupIds, EncodedGroups.Builder builder, List<Consumer<EncodedGroups>> callbacks) {
        for (int count = 0; count < GROUPS_PER_STEP && groupIds.hasNext(); count++) {
            builder.addGroup(summarizeGroup(groupIds.next()));
        }
        if (groupIds.hasNext()) {
            steps.submitStep(StepQueue.createStep(() -> continueScan(groupIds, builder, callbacks)));
            return;
        }
        EncodedGroups groups = builder.buildGroups();
        callbacks.forEach(callback -> callback.accept(groups));
        coordinatorPartition.releaseReplies();
        scanning = false;
        scheduleScan();
    }

    /** Copies only references, since the sets change between the steps. */
    private List<String> listGroupIds() {
        List<Set<String>> sources = new ArrayList<>(List.of(
                activeGroups.getGroupIds(),
                coordinatorPartition.getLiveRecords().getGroupIds(),
                coordinatorPartition.getOffsets().getGroupIds(),
                coordinatorPartition
                        .getRestorableOffsets()
                        .listReturningGroupIds(coordinatorPartition.getThread().getTopics())));
        if (coordinatorPartition.getOffsetMemory().refusesNewGroups()) {
            // Only DeleteGroups releases the markers of an expired group, so an operator needs its ID.
            sources.add(coordinatorPartition.getSuccessorOffsets().getGroupIds());
        }
        List<String> groupIds = new ArrayList<>();
        for (int index = 0; index < sources.size(); index++) {
            for (String groupId : sources.get(index)) {
                if (!containsGroup(sources, index, groupId)) {
                    groupIds.add(groupId);
                }
            }
        }
        return groupIds;
    }

    private static boolean containsGroup(List<Set<String>> sources, int sourceCount, String groupId) {
        for (int index = 0; index < sourceCount; index++) {
            if (sources.get(index).contains(groupId)) {
                return true;
            }
        }
        return false;
    }

    private ListedGroup summarizeGroup(String groupId) {
        Group group = activeGroups.findGroup(groupId);
        if (group != null) {
            return group.asListedGroup(GroupMachine.LATEST_STATE);
        }
        LiveRecords liveRecords = coordinatorPartition.getLiveRecords();
        ListedGroup summary = new ListedGroup().setGroupId(groupId).setGroupState(ClassicGroupState.EMPTY.toString());
        if (liveRecords.isConsumerGroup(groupId)) {
            return summary.setGroupType(Group.GroupType.CONSUMER.toString())
                    .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
        }
        GroupMetadataValue stored = liveRecords.findClassicGroup(groupId);
        return summary.setGroupType(Group.GroupType.CLASSIC.toString())
                .setProtocolType(stored == null ? "" : stored.protocolType());
    }
}
