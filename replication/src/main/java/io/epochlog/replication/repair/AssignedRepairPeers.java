package io.epochlog.replication.repair;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link RepairPeers} that the metadata assigns to each partition. Confined to the state thread. */
public final class AssignedRepairPeers implements RepairPeers {
    /** The requester closes its connection, unless its host fails first. */
    private static final long MAX_CONNECTION_AGE_MS = 600_000;

    private final NodeRuntime runtime;
    private final ControllerChannel controller;
    private final LocalReplicas replicas;
    private final LogStore store;
    private final RangeVerifier verifier;

    /** Also starts to answer the other brokers' requests from {@code localSource}. */
    public AssignedRepairPeers(
            NodeRuntime runtime,
            ControllerChannel controller,
            LocalReplicas replicas,
            LogStore store,
            RepairSource localSource,
            SiblingStores siblings) {
        this.store = store;
        this.runtime = runtime;
        this.controller = controller;
        this.replicas = replicas;
        LogCompleteness completeness = new LogCompleteness(runtime, controller, replicas);
        verifier = new RangeVerifier(runtime.loop(), store, completeness);
        siblings.registerStore(runtime, localSource);
        runtime.network().listen(PeerService.REPAIR, connection -> {
            RepairResponder responder =
                    new RepairResponder(connection, localSource, store, runtime, completeness, verifier, siblings);
            runtime.loop().scheduleMs(MAX_CONNECTION_AGE_MS, responder::closeConnection);
            return responder;
        });
    }

    @Override
    public @Nullable List<Integer> listLivePeers(PartitionId partitionId) {
        MetadataImage image = controller.getImage();
        PartitionState state = image.findPartition(partitionId);
        if (state == null || !replicas.isServing()) {
            return null;
        }
        return Stream.concat(streamPeerIds(state), verifier.listFormerReplicas(partitionId).stream())
                .distinct()
                .filter(brokerId -> isLive(image.findBroker(brokerId)))
                .sorted(Comparator.<Integer, Boolean>comparing(brokerId -> !state.hasValidMember(brokerId))
                        .thenComparing(brokerId -> state.findIsrMember(brokerId) == null))
                .toList();
    }

    @Override
    public boolean includesAllPeers(PartitionId partitionId, List<Integer> brokerIds) {
        PartitionState state = controller.getImage().findPartition(partitionId);
        return state != null && streamPeerIds(state).allMatch(brokerIds::contains);
    }

    @Override
    public boolean mayUseCompactedCopy(
            PartitionId partitionId, int sourceId, int sourceBaseEpoch, List<Integer> answeredBrokerIds) {
        PartitionState state = controller.getImage().findPartition(partitionId);
        return state != null
                && (sourceBaseEpoch >= state.lastForcedEpoch()
                        || state.hasValidMember(sourceId)
                        || streamPeerIds(state).filter(state::hasValidMember).allMatch(answeredBrokerIds::contains));
    }

    @Override
    public @Nullable RepairSource findSource(int brokerId) {
        BrokerState broker = controller.getImage().findBroker(brokerId);
        return broker == null
                ? null
                : new RemoteRepairSource(
                        runtime, controller, store, brokerId, broker.profile().peerEndpoint());
    }

    /**
     * Only a leader must, because it cannot replicate past the batch; its followers then truncate (R6). After a restart the
     * high watermark is too low, so the leader needs more evidence that the batch is uncommitted: its epoch has committed,
     * a proven member of the recorded ISR lacks the batch, or an operator has accepted a loss by forcing this
     * leader's election.
     */
    @Override
    public boolean mustDiscardSuffix(PartitionId partitionId, int batchEpoch, List<Integer> lackingBrokerIds) {
        PartitionLeader leader = replicas.findLeader(partitionId);
        PartitionState state = controller.getImage().findPartition(partitionId);
        return leader != null
                && state != null
                && (leader.isEpochCommitted()
                        || lackingBrokerIds.stream().anyMatch(state::hasValidMember)
                        || (batchEpoch < state.epoch()
                                && state.epoch() == state.lastForcedEpoch()
                                && hasLivePeer(state)));
    }

    /**
     * Feature version 1 did not record that a topic had a retention limit. Without a cause in the metadata, a follower
     * therefore follows its leader's deletion once every replica lacks the batch, which a wrong log start cannot cause.
     */
    @Override
    public boolean mayAdvanceLogStart(
            PartitionId partitionId, long offset, int sourceId, List<Integer> askedBrokerIds) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        PartitionState state = controller.getImage().findPartition(partitionId);
        if (topic == null || state == null || !replicas.isServing()) {
            return false;
        }
        BrokerIncarnation leader = state.leader();
        if (leader != null && leader.brokerId() == sourceId && includesAllPeers(partitionId, askedBrokerIds)) {
            return true;
        }
        // Only a leader is certain to hold the copies that replace the deleted commits of an offsets log.
        return topic.isInternal()
                ? replicas.findLeader(partitionId) != null
                : topic.config().mayHaveExpiredRecords()
                        || offset
                                <= Math.max(
                                        state.minLogStartOffset(),
                                        controller
                                                .getImage()
                                                .getRemote()
                                                .getPointer(partitionId)
                                                .endOffset());
    }

    /** A follower cannot rely on its ISR membership, because its metadata can be stale. */
    @Override
    public boolean mayLackCompactedCopy(PartitionId partitionId) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        return topic != null && topic.isInternal() && replicas.findLeader(partitionId) == null;
    }

    private boolean hasLivePeer(PartitionState state) {
        return streamPeerIds(state)
                .anyMatch(brokerId -> isLive(controller.getImage().findBroker(brokerId)));
    }

    private static boolean isLive(@Nullable BrokerState broker) {
        return broker != null && broker.live();
    }

    private Stream<Integer> streamPeerIds(PartitionState state) {
        return state.replicas().stream().filter(brokerId -> brokerId != runtime.nodeId());
    }
}
