package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A controller whose elections the scenario makes. It accepts each current proposal, unless it is told to hold them. */
final class ScriptedController {
    private static final List<Integer> REPLICAS = List.of(Scenario.A, Scenario.B, Scenario.C);

    private final Simulation simulation;
    private final int partitionCount;
    private final List<Channel> channels = new ArrayList<>();
    private final Set<Integer> staleBrokerIds = new HashSet<>();
    private final Map<Integer, String> machineNames = new HashMap<>();
    private final List<PartitionProposal> heldProposals = new ArrayList<>();
    private final Map<PartitionId, Long> minLogStartOffsets = new HashMap<>();
    private MetadataImage image = MetadataImage.EMPTY;
    private boolean holdingProposals;
    private int lastForcedEpoch = -1;
    private @Nullable LineageEntry lastStartOfPrunedLineage;

    ScriptedController(Simulation simulation, int partitionCount) {
        this.simulation = simulation;
        this.partitionCount = partitionCount;
        commitRecords(List.of(new MetadataRecord.SetClusterId(new UUID(7, 7))));
    }

    MetadataImage getImage() {
        return image;
    }

    /** Registers the broker's next incarnation. */
    ControllerChannel registerBroker(NodeRuntime runtime) {
        BrokerState previous = image.findBroker(runtime.nodeId());
        BrokerIncarnation identity = new BrokerIncarnation(
                runtime.nodeId(), previous == null ? 1 : previous.identity().incarnation() + 1);
        String host = "broker" + runtime.nodeId();
        BrokerProfile profile = new BrokerProfile(
                new Endpoint(host, 9092),
                new Endpoint(host, 9093),
                "",
                machineNames.getOrDefault(runtime.nodeId(), host));
        commitRecords(List.of(new MetadataRecord.PutBroker(new BrokerState(identity, profile, true, false))));
        channels.add(new Channel(runtime.loop(), identity));
        return channels.getLast();
    }

    /** Takes effect with the broker's next registration. */
    void setMachineName(int brokerId, String name) {
        machineNames.put(brokerId, name);
    }

    void setTopicSettings(Map<String, String> settings) {
        commitRecords(List.of(
                new MetadataRecord.PutTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, new TopicConfig(settings))));
    }

    void markDead(int brokerId) {
        BrokerState broker = Objects.requireNonNull(image.findBroker(brokerId));
        commitRecords(List.of(
                new MetadataRecord.PutBroker(new BrokerState(broker.identity(), broker.profile(), false, false))));
    }

    /** Assigns every partition; the first member of the ISR leads. */
    void electLeader(int epoch, int... isrBrokerIds) {
        List<BrokerIncarnation> isr = Arrays.stream(isrBrokerIds)
                .mapToObj(id -> Objects.requireNonNull(image.findBroker(id)).identity())
                .toList();
        List<MetadataRecord> records = new ArrayList<>();
        if (image.findTopic(Scenario.TOPIC_ID) == null) {
            records.add(new MetadataRecord.PutTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, TopicConfig.DEFAULTS));
        }
        for (int index = 0; index < partitionCount; index++) {
            PartitionId partitionId = new PartitionId(Scenario.TOPIC_ID, index);
            PartitionState previous = image.findPartition(partitionId);
            int version = previous == null ? 0 : previous.version() + 1;
            records.add(new MetadataRecord.PutPartition(
                    partitionId,
                    new PartitionState(
                            REPLICAS,
                            List.of(),
                            isr.getFirst(),
                            epoch,
                            version,
                            isr,
                            lastStartOfPrunedLineage,
                            lastForcedEpoch,
                            -1,
                            minLogStartOffsets.getOrDefault(partitionId, 0L),
                            List.of())));
        }
        commitRecords(records);
    }

    /** Takes effect with the next election. */
    void setLastForcedEpoch(int epoch) {
        lastForcedEpoch = epoch;
    }

    /** Takes effect with the next election. Releases before 0.4.0 also pruned a lineage while a replica was absent. */
    void pruneLineage(LineageEntry lastStart) {
        lastStartOfPrunedLineage = lastStart;
    }

    /** Keeps the broker's image as it is. */
    void holdMetadata(int brokerId) {
        staleBrokerIds.add(brokerId);
    }

    void releaseMetadata() {
        staleBrokerIds.clear();
        publishImage();
    }

    void holdProposals() {
        holdingProposals = true;
    }

    List<PartitionProposal> getHeldProposals() {
        return heldProposals;
    }

    void acceptHeldProposals() {
        holdingProposals = false;
        heldProposals.forEach(this::handleProposal);
    }

    /** Increments only the version, as the production controller does. */
    void rejectHeldProposals() {
        holdingProposals = false;
        PartitionState state = Objects.requireNonNull(image.findPartition(Scenario.PARTITION_ID));
        changePartition(Scenario.PARTITION_ID, state, state.isr(), state.lastStart());
    }

    private void handleProposal(PartitionProposal proposal) {
        PartitionState state = Objects.requireNonNull(image.findPartition(proposal.partitionId()));
        if (holdingProposals) {
            heldProposals.add(proposal);
        } else if (proposal instanceof PartitionProposal.StartEpoch start && start.version() == state.version()) {
            changePartition(start.partitionId(), state, start.isr(), start.start());
        } else if (proposal instanceof PartitionProposal.ChangeIsr change && change.version() == state.version()) {
            changePartition(change.partitionId(), state, change.isr(), state.lastStart());
        }
    }

    private void changePartition(
            PartitionId partitionId,
            PartitionState state,
            List<BrokerIncarnation> isr,
            @Nullable LineageEntry lastStart) {
        commitRecords(List.of(new MetadataRecord.PutPartition(
                partitionId,
                new PartitionState(
                        REPLICAS,
                        List.of(),
                        state.leader(),
                        state.epoch(),
                        state.version() + 1,
                        isr,
                        lastStart,
                        state.lastForcedEpoch(),
                        -1,
                        minLogStartOffsets.getOrDefault(partitionId, 0L),
                        List.of()))));
    }

    private void commitRecords(List<MetadataRecord> records) {
        image = image.applyRecords(image.getIndex() + 1, records);
        publishImage();
    }

    private void publishImage() {
        channels.forEach(channel -> channel.loop.execute(channel::applyImage));
    }

    private final class Channel implements ControllerChannel {
        private final EventLoop loop;
        private final BrokerIncarnation identity;
        private final List<Consumer<MetadataUpdate>> listeners = new ArrayList<>();
        private MetadataImage appliedImage = image;

        Channel(EventLoop loop, BrokerIncarnation identity) {
            this.loop = loop;
            this.identity = identity;
        }

        @Override
        public MetadataImage getImage() {
            return appliedImage;
        }

        @Override
        public BrokerIncarnation getIdentity() {
            return identity;
        }

        @Override
        public void addMetadataListener(Consumer<MetadataUpdate> listener) {
            listeners.add(listener);
        }

        @Override
        public void sendProposals(List<PartitionProposal> proposals) {
            simulation.scheduleMs(1, () -> proposals.forEach(ScriptedController.this::handleProposal));
        }

        /** Serves only the requests that scripted scenarios cause, like a controller before 0.4.0. */
        @Override
        public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {
            if (request instanceof ControllerRequest.AllocateProducerIds) {
                // Each broker asks at its start, but a scenario's clients choose their own IDs.
                return;
            }
            if (request instanceof ControllerRequest.GetLineage lookup && lastStartOfPrunedLineage != null) {
                loop.execute(() -> callback.accept(
                        lookup.epoch() == ControllerRequest.GetLineage.RETAINED_ANCESTORS
                                ? new ControllerReply.Lineage(List.of())
                                : new ControllerReply.PrunedLineage(-1)));
                return;
            }
            if (request instanceof ControllerRequest.ExpireRecords) {
                loop.execute(() -> callback.accept(
                        new ControllerReply.Failure(ControllerError.INVALID_REQUEST, "unknown request")));
                return;
            }
            if (request instanceof ControllerRequest.DeleteRecords deletion) {
                PartitionState state = Objects.requireNonNull(image.findPartition(deletion.partitionId()));
                minLogStartOffsets.put(deletion.partitionId(), deletion.offset());
                changePartition(deletion.partitionId(), state, state.isr(), state.lastStart());
                return;
            }
            assertThat(request).isInstanceOf(ControllerRequest.RefreshMetadata.class);
            loop.scheduleMs(
                    1,
                    () -> callback.accept(
                            appliedImage.getIndex() == image.getIndex()
                                    ? new ControllerReply.Success()
                                    : new ControllerReply.Failure(ControllerError.TIMED_OUT, "the metadata is held")));
        }

        @Override
        public long getLastConfirmationMs() {
            return loop.getMonotonicMs();
        }

        private void applyImage() {
            if (!staleBrokerIds.contains(identity.brokerId()) && appliedImage.getIndex() < image.getIndex()) {
                MetadataUpdate update = new MetadataUpdate(appliedImage, image, image.toRecords());
                appliedImage = image;
                listeners.forEach(listener -> listener.accept(update));
            }
        }
    }
}
