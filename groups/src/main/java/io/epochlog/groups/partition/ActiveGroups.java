package io.epochlog.groups.partition;

import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.group.GroupMachine;
import io.epochlog.groups.log.LiveRecords;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.group.Group;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machines of one coordinator partition's groups that have members. Any other group gets one for the duration
 * of a request, so that a request which writes no record leaves no state. A failure affects only its own group, and
 * never its offsets. Confined to the group thread.
 */
final class ActiveGroups {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveGroups.class);

    private final GroupThread thread;
    private final CoordinatorPartition coordinatorPartition;
    private final Map<String, GroupMachine> machines = new LinkedHashMap<>();

    ActiveGroups(GroupThread thread, CoordinatorPartition coordinatorPartition) {
        this.thread = thread;
        this.coordinatorPartition = coordinatorPartition;
    }

    /** Starts the smallest first, so that the memory limit resets the fewest groups. */
    void startGroups() {
        LiveRecords records = coordinatorPartition.getLiveRecords();
        records.getGroupIds().stream()
                .filter(records::hasMembers)
                .sorted(Comparator.comparingLong(records::getHeapBytes))
                .toList()
                .forEach(groupId -> finishOperation(startMachine(groupId)));
    }

    void stopGroups() {
        List.copyOf(machines.values()).forEach(this::stopMachine);
    }

    int countMembers() {
        return machines.values().stream().mapToInt(GroupMachine::countMembers).sum();
    }

    Set<String> getGroupIds() {
        return machines.keySet();
    }

    @Nullable
    Group findGroup(String groupId) {
        GroupMachine machine = machines.get(groupId);
        return machine == null ? null : machine.findGroup();
    }

    <T> T callGroup(String groupId, Function<GroupMachine, T> operation) {
        GroupMachine machine = machines.get(groupId);
        if (machine == null) {
            machine = startMachine(groupId);
        }
        T result;
        try {
            result = operation.apply(machine);
        } catch (RuntimeException exception) {
            if (!(exception instanceof ApiException)) {
                // The state can be partly changed, whereas the records are not.
                stopMachine(machine);
                machine = startMachine(groupId);
            }
            finishOperation(machine);
            throw exception;
        }
        if (!finishOperation(machine)) {
            throw thread.recordRefusal(
                    Errors.GROUP_MAX_SIZE_REACHED, thread.getMemberMemory().describeUsage());
        }
        return result;
    }

    /** The members lose their positions, and resume at the committed offsets when they have joined again. */
    void removeMembers(String groupId, String reason) {
        GroupMachine machine = machines.get(groupId);
        if (machine != null) {
            resetGroup(machine, reason);
            coordinatorPartition.releaseReplies();
        }
    }

    void handleTopicChanges(TopicCatalog.Delta delta) {
        List.copyOf(machines.values())
                .forEach(machine -> runBackgroundTask(machine, () -> machine.handleTopicChanges(delta)));
    }

    /** A task that no request started would fail again on the same state, so its failure resets the group. */
    private void runBackgroundTask(GroupMachine machine, Runnable task) {
        if (runOrReset(machine, task)) {
            finishOperation(machine);
        }
        coordinatorPartition.releaseReplies();
    }

    private GroupMachine startMachine(String groupId) {
        GroupMachine machine = new GroupMachine(groupId, thread, coordinatorPartition, this::runBackgroundTask);
        machines.put(groupId, machine);
        LiveRecords records = coordinatorPartition.getLiveRecords();
        if (!records.getGroupIds().contains(groupId)) {
            machine.start();
            return machine;
        }
        if (records.hasMembers(groupId) && thread.getMemberMemory().exceedsLimit(records.getHeapBytes(groupId))) {
            resetGroup(machine, thread.getMemberMemory().describeUsage());
        } else if (runOrReset(machine, machine::start)) {
            if (records.hasMembers(groupId)) {
                thread.getMemberMemory().recordTakeover();
            }
            return machine;
        }
        return startMachine(groupId);
    }

    /** Returns false if the group exceeded the memory limit. */
    private boolean finishOperation(GroupMachine machine) {
        if (!runOrReset(machine, machine.getRegexes()::updateResolutions)) {
            return true;
        }
        machine.observeMembers();
        if (machine.isIdle()) {
            stopMachine(machine);
            return true;
        }
        boolean isFirstOperation = machine.getHeapBytes() == 0;
        if (isFirstOperation) {
            coordinatorPartition.getSuccessorOffsets().handleGroupStart(machine.getGroupId());
        }
        // Admission cannot foresee assignments, which also grow with the topics.
        MemberMemory memory = thread.getMemberMemory();
        long growthBytes = machine.updateHeapBytes();
        boolean exceeded = memory.exceedsLimit(growthBytes);
        memory.addUsedBytes(growthBytes);
        if (exceeded) {
            resetGroup(machine, memory.describeUsage());
        }
        return !exceeded;
    }

    /** Returns whether {@code task} succeeded. */
    private boolean runOrReset(GroupMachine machine, Runnable task) {
        try {
            task.run();
            return true;
        } catch (RuntimeException exception) {
            coordinatorPartition.reportUnexpectedError(exception);
            resetGroup(machine, "its state machine failed");
            return false;
        }
    }

    private void resetGroup(GroupMachine machine, String reason) {
        LOG.warn("Removing the members of group={}, which keeps its offsets: {}", machine.getGroupId(), reason);
        thread.getMetrics().resets().increment();
        stopMachine(machine);
        coordinatorPartition.removeGroupRecords(machine.getGroupId());
    }

    private void stopMachine(GroupMachine machine) {
        machines.remove(machine.getGroupId());
        thread.getMemberMemory().addUsedBytes(-machine.getHeapBytes());
        machine.stop();
    }
}
