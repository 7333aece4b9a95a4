package io.epochlog.groups.kafka;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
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
public final class KafkaInternals {
    private static final VarHandle GROUP_MANAGER =
            findField(GroupCoordinatorShard.class, "groupMetadataManager", GroupMetadataManager.class);
    private static final VarHandle ASSIGNOR_VOTES =
            findField(ConsumerGroup.class, "serverAssignors", TimelineHashMap.class);
    private static final RebalanceStarter REBALANCE_STARTER =
            findManagerMethod(RebalanceStarter.class, "prepareRebalance", ClassicGroup.class, String.class);
    private static final TimerCanceller TIMER_CANCELLER =
            findManagerMethod(TimerCanceller.class, "cancelTimers", String.class, String.class);

    /** The signature of {@code GroupMetadataManager.prepareRebalance}. {@link MethodHandleProxies} requires a public interface. */
    public interface RebalanceStarter {
        CoordinatorResult<Void, CoordinatorRecord> prepareRebalance(
                GroupMetadataManager manager, ClassicGroup group, String reason);
    }

    /** The signature of {@code GroupMetadataManager.cancelTimers}. */
    public interface TimerCanceller {
        void cancelTimers(GroupMetadataManager manager, String groupId, String memberId);
    }

    private KafkaInternals() {}

    /** Cancels the timers that a member has in a KIP-848 group. A classic group uses other keys. */
    public static void cancelTimers(GroupMetadataManager manager, String groupId, String memberId) {
        TIMER_CANCELLER.cancelTimers(manager, groupId, memberId);
    }

    public static CoordinatorResult<Void, CoordinatorRecord> prepareRebalance(
            GroupMetadataManager manager, ClassicGroup group, String reason) {
        return REBALANCE_STARTER.prepareRebalance(manager, group, reason);
    }

    /** Returns {@code GroupMetadataManager.classicGroupHeartbeatKey}, the key of a classic member's session timer. */
    public static String formatClassicSessionKey(String groupId, String memberId) {
        return "heartbeat-" + groupId + "-" + memberId;
    }

    public static GroupMetadataManager getGroupManager(GroupCoordinatorShard shard) {
        return (GroupMetadataManager) GROUP_MANAGER.get(shard);
    }

    /** Returns the group's mutable count of members by the assignor that they request. */
    @SuppressWarnings("unchecked")
    public static Map<String, Integer> getAssignorVotes(ConsumerGroup group) {
        return (Map<String, Integer>) ASSIGNOR_VOTES.get(group);
    }

    private static VarHandle findField(Class<?> owner, String name, Class<?> type) {
        try {
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findVarHandle(owner, name, type);
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError(owner + " has no field=" + name, exception);
        }
    }

    private static <T> T findManagerMethod(Class<T> signature, String name, Class<?>... parameterTypes) {
        try {
            return MethodHandleProxies.asInterfaceInstance(
                    signature,
                    MethodHandles.privateLookupIn(GroupMetadataManager.class, MethodHandles.lookup())
                            .unreflect(GroupMetadataManager.class.getDeclaredMethod(name, parameterTypes)));
        } catch (ReflectiveOperationException exception) {
            throw new LinkageError("GroupMetadataManager has no method=" + name, exception);
        }
    }
}
