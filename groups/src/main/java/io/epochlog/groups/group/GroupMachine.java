package io.epochlog.groups.group;

import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.kafka.GroupScheduler;
import io.epochlog.groups.kafka.KafkaInternals;
import io.epochlog.groups.log.LiveRecords;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/** One group, in a Kafka state machine and with timers of its own. Confined to the group thread. */
public final class GroupMachine {
    /** The offset argument with which Kafka's read methods return the latest state. */
    public static final long LATEST_STATE = SnapshotRegistry.LATEST_EPOCH;

    /** The maps of an empty Kafka shard. */
    private static final int MACHINE_BYTES = 6_000;
    /** The group's and the shard's indexes by topic name. */
    private static final int SUBSCRIBED_TOPIC_BYTES = 250;

    /** Exceeds the default {@code default.api.timeout.ms} of admin clients. */
    private static final long RECENT_UPGRADE_INTERVAL_MS = 120_000;

    private final String groupId;
    private final GroupContext context;
    private final GroupHost host;
    private final GroupScheduler scheduler;
    private final GroupCoordinatorShard stateMachine;
    private final GroupMetadataManager manager;
    private final RegexSubscriptions regexes;
    private final HeartbeatIntervals heartbeatIntervals;
    private final ClassicMembership classicMembership;
    private final AssignmentAcknowledgements acknowledgements;
    private final SilentMembers silentMembers;
    private final SilentClassicMembers silentClassicMembers;
    private final MembershipLog membershipLog;
    private long heapBytes;
    private long recentUpgradeEndMs = Long.MIN_VALUE;
    private int fullyAssignedGenerationId = -1;
    private boolean handlingTimeout;

    /** {@code taskRunner} runs the work that no request starts. */
    public GroupMachine(
            String groupId, GroupContext context, GroupHost host, BiConsumer<GroupMachine, Runnable> taskRunner) {
        this.groupId = groupId;
        this.context = context;
        this.host = host;
        acknowledgements = new AssignmentAcknowledgements(this, context.getLoop());
        classicMembership = new ClassicMembership(host);
        membershipLog = new MembershipLog(groupId);
        scheduler = new GroupScheduler(
                context.getLoop(),
                context.getSessionClock(),
                timeout -> taskRunner.accept(this, () -> {
                    handlingTimeout = true;
                    applyResult(timeout.generateRecords());
                    observeMembers();
                    handlingTimeout = false;
                }));
        silentClassicMembers = new SilentClassicMembers(this, host, scheduler);
        String sessionKeyPrefix = KafkaInternals.formatClassicSessionKey(groupId, "");
        scheduler.setKeyListener(key -> {
            if (key.startsWith(sessionKeyPrefix)) {
                String memberId = key.substring(sessionKeyPrefix.length());
                membershipLog.handleSessionChange(memberId);
                silentClassicMembers.handleSessionChange(memberId);
            }
        });
        silentMembers = new SilentMembers(this, host, scheduler);
        stateMachine = context.getFactory().createShard(scheduler);
        manager = KafkaInternals.getGroupManager(stateMachine);
        regexes = new RegexSubscriptions(this, context, task -> taskRunner.accept(this, task));
        heartbeatIntervals = new HeartbeatIntervals(context.getSettings().consumerHeartbeatIntervalMs());
    }

    /** Replays the group's live records and starts a new session timeout for every member. */
    public void start() {
        for (LiveRecords.Entry entry : host.getLiveRecords().listEntries(groupId)) {
            // A timestamp of another broker's clock would suspend assignments if that clock was ahead.
            if (entry.getRecord().value().message() instanceof ConsumerGroupTargetAssignmentMetadataValue value) {
                value.setAssignmentTimestamp(0);
            }
            replayRecord(entry.getRecord());
        }
        if (findGroup() == null && host.getOffsets().getGroupIds().contains(groupId)) {
            manager.replay(
                    new GroupMetadataKey().setGroup(groupId),
                    new GroupMetadataValue().setProtocol(null).setLeader(null));
        }
        // The shard's own onLoaded would also start Kafka's expiry of groups, which does not see the offsets.
        manager.onMetadataUpdate(getTopics().emptyDelta(), getTopics());
        if (isIdle()) {
            return;
        }
        membershipLog.addLoadedMembers(findGroup());
        manager.onLoaded();
        if (findGroup() instanceof ConsumerGroup group) {
            // KAFKA-21303: Kafka starts the KIP-848 session timeout for classic members too.
            group.members()
                    .forEach((memberId, member) -> member.classicProtocolSessionTimeout()
                            .ifPresent(timeoutMs -> scheduler.restartTimer(
                                    GroupMetadataManager.groupSessionTimeoutKey(groupId, memberId), timeoutMs)));
            silentMembers.resumeTimeouts(context.getSettings().consumerSessionTimeoutMs());
        } else if (findGroup() instanceof ClassicGroup group) {
            classicMembership.recordLoad(group);
            silentClassicMembers.resumeTimeouts(group);
            new ClassicOwnership(this, group).checkPartitionCounts();
        }
    }

    /** Fails the requests that wait for a rebalance with a retriable error. */
    public void stop() {
        scheduler.cancelAll();
        regexes.cancelAll();
        context.getMemberMemory().removeGroup(groupId);
        if (findGroup() instanceof ClassicGroup group) {
            group.completeAllJoinFutures(Errors.NOT_COORDINATOR);
            group.completeAllSyncFutures(Errors.NOT_COORDINATOR);
        }
    }

    /** Applies and logs the records of a result of {@link #getStateMachine}, and returns its response. */
    public <T> T applyResult(CoordinatorResult<T, CoordinatorRecord> result) {
        if (!result.records().isEmpty()) {
            try {
                for (CoordinatorRecord record : result.records()) {
                    if (result.replayRecords()) {
                        replayRecord(record);
                    }
                    ClassicMembership.markPendingRebalance(findGroup(), record);
                    heartbeatIntervals.observeRecord(record, context.getLoop().getMonotonicMs());
                    regexes.observeRecord(record);
                    if (record.value() == null && record.key() instanceof ConsumerGroupMemberMetadataKey key) {
                        handleConsumerMemberRemoval(key.memberId());
                    }
                    membershipLog.observeRecord(record, handlingTimeout);
                }
                host.getWriter().addRecords(result.records());
            } catch (ApiException exception) {
                throw new IllegalStateException("Cannot apply the records of a group operation", exception);
            }
        }
        if (result.appendFuture() != null) {
            result.appendFuture().complete(null);
        }
        return result.response();
    }

    public void handleTopicChanges(TopicCatalog.Delta delta) {
        fullyAssignedGenerationId = -1;
        manager.onMetadataUpdate(delta, getTopics());
        regexes.handleTopicChanges(delta);
        if (findGroup() instanceof ClassicGroup group
                && delta.changedTopicIds().stream()
                        .anyMatch(topicId -> group.isSubscribedToTopic(
                                getTopics().topicMetadata(topicId).orElseThrow().name()))) {
            new ClassicOwnership(this, group).checkPartitionCounts();
        }
    }

    /** {@code group} must be stable, or await its assignment. */
    public void startRebalance(ClassicGroup group, String reason) {
        applyResult(KafkaInternals.prepareRebalance(manager, group, reason));
    }

    /** Has no effect unless {@code member} has partitions to revoke. */
    void restartRebalanceTimeout(ConsumerGroupMember member, long additionalDelayMs) {
        scheduler.restartTimer(
                GroupMetadataManager.groupRebalanceTimeoutKey(groupId, member.memberId()),
                member.rebalanceTimeoutMs() + additionalDelayMs);
    }

    /** Makes the next heartbeat compute a new target assignment. */
    void incrementGroupEpoch(ConsumerGroup group) {
        applyResult(new CoordinatorResult<Void, CoordinatorRecord>(
                List.of(GroupCoordinatorRecordHelpers.newConsumerGroupEpochRecord(
                        groupId, group.groupEpoch() + 1, group.metadataHash()))));
        group.requestMetadataRefresh();
    }

    /** See {@link ClassicMembership#translateGeneration}. */
    public int translateGeneration(int generationId) {
        return classicMembership.translateGeneration(findGroup(), generationId);
    }

    /** A rebalance would otherwise wait for the static member that has restarted with another protocol. */
    public void removeReplacedMember(ClassicGroup group, RequestContext context, @Nullable String instanceId) {
        if (instanceId != null && group.hasStaticMember(instanceId)) {
            LeaveGroupRequestData request = new LeaveGroupRequestData()
                    .setGroupId(group.groupId())
                    .setMembers(List.of(new MemberIdentity().setGroupInstanceId(instanceId)));
            applyResult(getStateMachine().classicGroupLeave(context, request));
            observeMembers();
        }
    }

    void recordUpgrade() {
        recentUpgradeEndMs = context.getLoop().getMonotonicMs() + RECENT_UPGRADE_INTERVAL_MS;
    }

    /** Returns whether a running admin call may have seen this group before its migration to KIP-848. */
    public boolean isRecentlyUpgraded() {
        return context.getLoop().getMonotonicMs() < recentUpgradeEndMs;
    }

    /** Must follow every operation. */
    public void observeMembers() {
        List<String> departedIds = membershipLog.observeGroup(findGroup(), handlingTimeout);
        if (findGroup() instanceof ClassicGroup group) {
            classicMembership.recordDepartures(group, departedIds);
        }
    }

    void restartSessionTimeout(ClassicGroup group, ClassicGroupMember member) {
        manager.rescheduleClassicGroupMemberHeartbeat(group, member);
    }

    /** Kafka leaves the timer of a replaced static member running. */
    public void cancelSessionTimeout(String memberId) {
        scheduler.cancel(KafkaInternals.formatClassicSessionKey(groupId, memberId));
    }

    /** Returns {@code search}'s result, which is computed once for each generation and set of topics. */
    boolean hasUnassignedPartition(ClassicGroup group, BooleanSupplier search) {
        if (group.generationId() != fullyAssignedGenerationId && !search.getAsBoolean()) {
            fullyAssignedGenerationId = group.generationId();
        }
        return group.generationId() != fullyAssignedGenerationId;
    }

    /** Throws GROUP_MAX_SIZE_REACHED unless the group may exist and its members may take {@code addedBytes} more. */
    public void checkAdmission(KafkaPrincipal principal, long addedBytes) {
        if (findGroup() == null) {
            host.getOffsetMemory().checkGroupCreation(principal, groupId, Errors.GROUP_MAX_SIZE_REACHED);
        }
        if (isIdle()) {
            host.getOffsetMemory().checkFirstMember(principal, groupId);
            host.getOffsetMemory().checkMarkerLimit(host.getDeletionMarkerCount(groupId));
        }
        MemberMemory memory = context.getMemberMemory();
        if (!memory.tryAdmit(principal, groupId, this::getHeapBytes, addedBytes, isIdle())) {
            throw context.recordRefusal(
                    Errors.GROUP_MAX_SIZE_REACHED,
                    memory.describeUsage()
                            + "; a group's first member is admitted up to 1/2 of it, and others up to 2/3");
        }
    }

    public String getGroupId() {
        return groupId;
    }

    public GroupCoordinatorShard getStateMachine() {
        return stateMachine;
    }

    public RegexSubscriptions getRegexes() {
        return regexes;
    }

    public ClassicMembership getClassicMembership() {
        return classicMembership;
    }

    AssignmentAcknowledgements getAcknowledgements() {
        return acknowledgements;
    }

    SilentMembers getSilentMembers() {
        return silentMembers;
    }

    TopicCatalog getTopics() {
        return host.getTopics();
    }

    public @Nullable Group findGroup() {
        return manager.maybeGroup(groupId, LATEST_STATE);
    }

    public @Nullable ConsumerGroupMember findConsumerMember(String memberId) {
        return findGroup() instanceof ConsumerGroup group ? group.members().get(memberId) : null;
    }

    /** Returns whether the group has no state besides its records and offsets. */
    public boolean isIdle() {
        return switch (findGroup()) {
            case null -> true;
            case ClassicGroup group -> group.isEmpty() && group.numPendingJoinMembers() == 0;
            case Group group -> group.isEmpty();
        };
    }

    public int countMembers() {
        return switch (findGroup()) {
            case ClassicGroup group -> group.numMembers();
            case ConsumerGroup group -> group.numMembers();
            case null, default -> 0;
        };
    }

    int getHeartbeatIntervalMs() {
        int memberCount = findGroup() instanceof ConsumerGroup group ? group.numMembers() : 0;
        return heartbeatIntervals.getIntervalMs(memberCount, context.getLoop().getMonotonicMs());
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the change of {@link #getHeapBytes}. */
    public long updateHeapBytes() {
        long previousBytes = heapBytes;
        heapBytes = MACHINE_BYTES
                + Math.max(
                        host.getLiveRecords().getHeapBytes(groupId)
                                - (findGroup() instanceof ClassicGroup
                                        ? classicMembership.getReservedRecordBytes()
                                        : 0),
                        0)
                + regexes.getHeapBytes()
                + (findGroup() instanceof ConsumerGroup group
                        ? (long) SUBSCRIBED_TOPIC_BYTES
                                * group.subscribedTopicNames().size()
                        : classicMembership.getHeapBytes());
        return heapBytes - previousBytes;
    }

    /** The offset of a record matters only to transactional commits. */
    private void replayRecord(CoordinatorRecord record) {
        stateMachine.replay(0, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
    }

    private void handleConsumerMemberRemoval(String memberId) {
        acknowledgements.removeMember(memberId);
        if (findGroup() instanceof ClassicGroup) {
            // Kafka's migration leaves them running, so they would expel the member after the next migration.
            KafkaInternals.cancelTimers(manager, groupId, memberId);
        }
    }
}
