package io.epochlog.groups.partition;

import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.runtime.order.RequestSender;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/**
 * The keys of one offsets partition in the {@link RequestOrder}. A check throws {@link #LATE_REQUEST}, and must precede the
 * operation's first change. The keys differ by API, since some clients join and commit on different connections. Confined to the
 * group thread.
 */
public final class CoordinatorOrder {
    /** Never sent to a client: see {@link PendingRequest#reportLateRequestTo}. */
    static final Errors LATE_REQUEST = Errors.NETWORK_EXCEPTION;

    private final RequestOrder order;
    private final int partitionIndex;

    private enum Kind {
        /** A member's subscription and partitions, by its ID. */
        MEMBER,
        /** Which member has an instance ID. */
        INSTANCE,
        /** The commits of one member. Its epoch orders them with those of other members. */
        MEMBER_COMMIT,
        /** The commits of all members for a topic. */
        TOPIC_MEMBER_COMMIT,
        /** The offsets of a topic, or of one partition, as changed by anything but a member's OffsetCommit. */
        OFFSET,
        /** Any offset of a group, also a pending or hidden one. */
        GROUP_COMMIT,
        GROUP_DELETION,
        /** Which instance has a transactional ID. A fenced producer's other requests must not starve its successor. */
        PRODUCER_INSTANCE,
        /** Where the transactions of a producer epoch begin and end. */
        TRANSACTION_BOUNDARY,
        /** The pending offsets of a producer ID. */
        TRANSACTION_COMMIT,
        /** The abort markers of a producer epoch. */
        TRANSACTION_ABORT
    }

    CoordinatorOrder(RequestOrder order, int partitionIndex) {
        this.order = order;
        this.partitionIndex = partitionIndex;
    }

    public static OrderKey createMemberKey(String groupId, String memberId) {
        return createKey(Kind.MEMBER, groupId).addPart(memberId);
    }

    public static OrderKey createInstanceKey(String groupId, String instanceId) {
        return createKey(Kind.INSTANCE, groupId).addPart(instanceId);
    }

    public static OrderKey createProducerInstanceKey(String transactionalId) {
        return createKey(Kind.PRODUCER_INSTANCE, transactionalId);
    }

    public void checkKeys(RequestSender sender, List<OrderKey> keys) {
        keys.forEach(key -> refuseIf(order.mayBeLate(sender, key)));
    }

    /**
     * For a SyncGroup, with the keys of its member's JoinGroup. A generation is stored only with its assignment, so a load can repeat its
     * number. The member must have joined that generation since the load, so the leadership's start is irrelevant.
     */
    public void checkSync(RequestSender sender, List<OrderKey> joinKeys) {
        joinKeys.forEach(key -> refuseIf(order.mayPrecedeChange(sender, key)));
    }

    public void recordKeys(RequestSender sender, List<OrderKey> keys) {
        keys.forEach(key -> order.recordChange(sender, key));
    }

    /** For an OffsetCommit, whose {@code memberId} is empty unless a member has sent it. */
    public void checkCommits(RequestSender sender, String groupId, String memberId, List<OffsetChange> commits) {
        refuseIf(order.mayBeLate(sender, createKey(Kind.GROUP_DELETION, groupId)));
        if (memberId.isEmpty()) {
            checkOffsetChanges(sender, commits);
        } else {
            refuseIf(order.mayBeLate(sender, createMemberCommitKey(groupId, memberId)));
            commits.forEach(commit -> checkOffsets(sender, commit));
        }
    }

    public void recordCommits(RequestSender sender, String groupId, String memberId, List<OffsetChange> commits) {
        order.recordChange(sender, createKey(Kind.GROUP_COMMIT, groupId));
        if (memberId.isEmpty()) {
            recordOffsetChanges(sender, commits);
        } else {
            order.recordChange(sender, createMemberCommitKey(groupId, memberId));
            commits.forEach(commit -> order.recordChange(sender, createTopicKey(Kind.TOPIC_MEMBER_COMMIT, commit)));
        }
    }

    /** For commits and removals without a member. */
    public void checkOffsetChanges(RequestSender sender, List<OffsetChange> changes) {
        for (OffsetChange change : changes) {
            refuseIf(order.mayBeLate(sender, createTopicKey(Kind.TOPIC_MEMBER_COMMIT, change)));
            checkOffsets(sender, change);
        }
    }

    public void recordOffsetChanges(RequestSender sender, List<OffsetChange> changes) {
        for (OffsetChange change : changes) {
            OrderKey topicKey = createTopicKey(Kind.OFFSET, change);
            change.offsets().forEach(offset -> order.recordChange(sender, topicKey.addPart(offset.partitionIndex())));
            order.recordChange(sender, topicKey);
        }
    }

    public void checkGroupDeletion(RequestSender sender, String groupId) {
        refuseIf(order.mayBeLate(sender, createKey(Kind.GROUP_COMMIT, groupId)));
    }

    public void recordGroupDeletion(RequestSender sender, String groupId) {
        order.recordChange(sender, createKey(Kind.GROUP_DELETION, groupId));
    }

    /**
     * For AddPartitionsToTxn and AddOffsetsToTxn. A late one only adds a needless marker to an ongoing transaction.
     *
     * @param neverRepeated whether a refusal fails the client's call. After a failover such a request is accepted, since a late one
     *     begins at worst an empty transaction, whose timeout fences the producer
     */
    public void checkAndRecordAddition(
            RequestSender sender, ProducerIdentity producer, boolean transactionOngoing, boolean neverRepeated) {
        OrderKey key = createBoundaryKey(producer);
        if (neverRepeated ? order.mayPrecedeChange(sender, key) : order.mayBeLate(sender, key)) {
            refuseIf(!transactionOngoing);
        } else {
            order.recordChange(sender, key);
        }
    }

    /**
     * For an EndTxn that keeps the epoch.
     *
     * @param abandonsEpoch whether the client leaves the epoch if the request fails, so that no earlier leader can have begun a later transaction in it
     */
    public void checkAndRecordEnd(RequestSender sender, ProducerIdentity producer, boolean abandonsEpoch) {
        OrderKey key = createBoundaryKey(producer);
        refuseIf(abandonsEpoch ? order.mayPrecedeChange(sender, key) : order.mayBeLate(sender, key));
        order.recordChange(sender, key);
    }

    /**
     * A producer that gives up on a TxnOffsetCommit repeats it or aborts, so the request needs no check against other clients' offsets.
     *
     * @param mayOutliveAbort whether the request can stem from an aborted transaction of the same epoch, as in protocol version 1
     * @param hasPendingOffsets whether the transaction has offsets in this partition
     */
    public void checkPendingCommits(
            RequestSender sender, ProducerIdentity producer, boolean mayOutliveAbort, boolean hasPendingOffsets) {
        OrderKey key = createProducerKey(Kind.TRANSACTION_COMMIT, producer);
        refuseIf(hasPendingOffsets ? order.mayBeLate(sender, key) : order.mayPrecedeChange(sender, key));
        refuseIf(mayOutliveAbort && order.mayBeLate(sender, createAbortKey(producer)));
    }

    public void recordPendingCommits(
            RequestSender sender, ProducerIdentity producer, String groupId, List<OffsetChange> commits) {
        order.recordChange(sender, createProducerKey(Kind.TRANSACTION_COMMIT, producer));
        recordCommits(sender, groupId, "", commits);
    }

    /** For a WriteTxnMarkers, which can have been meant for the offsets of an earlier transaction. */
    public void checkOperatorEnd(RequestSender sender, ProducerIdentity producer) {
        refuseIf(order.mayBeLate(sender, createProducerKey(Kind.TRANSACTION_COMMIT, producer)));
    }

    public void recordAbort(ProducerIdentity producer) {
        order.recordMarker(createAbortKey(producer));
    }

    private static void refuseIf(boolean mayBeLate) {
        if (mayBeLate) {
            throw LATE_REQUEST.exception();
        }
    }

    /** The topic's key usually decides alone, so a large commit neither reads the keys of its partitions nor depends on their eviction. */
    private void checkOffsets(RequestSender sender, OffsetChange change) {
        OrderKey topicKey = createTopicKey(Kind.OFFSET, change);
        if (order.mayBeLate(sender, topicKey)) {
            for (CommittedOffset offset : change.offsets()) {
                refuseIf(order.mayBeLate(sender, topicKey.addPart(offset.partitionIndex())));
            }
        }
    }

    private OrderKey createBoundaryKey(ProducerIdentity producer) {
        return createProducerKey(Kind.TRANSACTION_BOUNDARY, producer).addPart(producer.epoch());
    }

    private OrderKey createAbortKey(ProducerIdentity producer) {
        return createProducerKey(Kind.TRANSACTION_ABORT, producer).addPart(producer.epoch());
    }

    private OrderKey createProducerKey(Kind kind, ProducerIdentity producer) {
        return OrderKey.createKey(kind).addPart(partitionIndex).addPart(producer.producerId());
    }

    private static OrderKey createMemberCommitKey(String groupId, String memberId) {
        return createKey(Kind.MEMBER_COMMIT, groupId).addPart(memberId);
    }

    private static OrderKey createTopicKey(Kind kind, OffsetChange change) {
        return createKey(kind, change.groupId()).addPart(change.topicName());
    }

    private static OrderKey createKey(Kind kind, String id) {
        return OrderKey.createKey(kind).addPart(id);
    }
}
