package io.epochlog.groups;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.Map;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.timeline.TimelineHashMap;

/** The private members of the pinned Kafka release that the guards against its defects need. */
final class KafkaInternals {
    private static final VarHandle GROUP_MANAGER =
            findField(GroupCoordinatorShard.class, "groupMetadataManager", GroupMetadataManager.class);
    private static final VarHandle ASSIGNOR_VOTES =
            findField(ConsumerGroup.class, "serverAssignors", TimelineHashMap.class);
    private static final RebalanceStarter REBALANCE_STARTER = findRebalanceStarter();

    /** The signature of {@code GroupMetadataManager.prepareRebalance}. {@link MethodHandleProxies} requires a public interface. */
    public interface RebalanceStarter {
        CoordinatorResult<Void, CoordinatorRecord> prepareRebalance(
                GroupMetadataManager manager, ClassicGroup group, String reason);
    }

    private KafkaInternals() {}

    static CoordinatorResult<Void, CoordinatorRecord> prepareRebalance(
            GroupMetadataManager manager, ClassicGroup group, String reason) {
        return REBALANCE_STARTER.prepareRebalance(manager, group, reason);
    }

    static GroupMetadataManager getGroupManager(GroupCoordinatorShard shard) {
        return (GroupMetadataManager) GROUP_MANAGER.get(shard);
    }

    /** Returns the group's mutable count of members by the assignor that they request. */
    @SuppressWarnings("unchecked")
    static Map<String, Integer> getAssignorVotes(ConsumerGroup group) {
        return (Map<String, Integer>) ASSIGNOR_VOTES.get(group);
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(owner + " has no field=" + name, exception);
        }
    }

    private static RebalanceStarter findRebalanceStarter() {
        try {
            return MethodHandleProxies.asInterfaceInstance(
                    RebalanceStarter.class,
                    MethodHandles.privateLookupIn(GroupMetadataManager.class, MethodHandles.lookup())
                            .findVirtual(
                                    GroupMetadataManager.class,
                                    "prepareRebalance",
                                    MethodType.methodType(CoordinatorResult.class, ClassicGroup.class, String.class)));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("GroupMetadataManager has no method=prepareRebalance", exception);
        }
    }
}
