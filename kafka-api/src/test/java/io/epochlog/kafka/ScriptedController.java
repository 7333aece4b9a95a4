package io.epochlog.kafka;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** A controller whose elections the test makes. It accepts every current proposal, and updates brokers with a delay. */
public final class ScriptedController {
    private final Simulation simulation;
    private final List<Channel> channels = new ArrayList<>();
    public final List<ControllerRequest> requests = new ArrayList<>();
    public final Map<Integer, LineageEntry> lineageByEpoch = new HashMap<>();
    public MetadataImage image = MetadataImage.EMPTY;
    public long nextProducerId = 1_000;

    ScriptedController(Simulation simulation) {
        this.simulation = simulation;
        commitRecords(List.of(new MetadataRecord.SetClusterId(new UUID(7, 7))));
    }

    public static BrokerIncarnation getIdentity(int brokerId) {
        return new BrokerIncarnation(brokerId, 1);
    }

    Channel registerBroker(NodeRuntime runtime) {
        Channel channel = new Channel(runtime);
        channels.add(channel);
        setBrokerLive(runtime.nodeId(), true);
        return channel;
    }

    public void setBrokerLive(int brokerId, boolean live) {
        BrokerProfile profile = new BrokerProfile(
                new Endpoint("broker" + brokerId, 9092), new Endpoint("broker" + brokerId, 9093), "", "machine");
        commitRecords(
                List.of(new MetadataRecord.PutBroker(new BrokerState(getIdentity(brokerId), profile, live, false))));
    }

    /** Broker 1 leads every partition. */
    public Topic createTopic(String name, int partitionCount, Map<String, String> settings) {
        return createTopic(new UUID(1, image.getIndex()), name, partitionCount, settings);
    }

    public void electLeader(Topic topic, int index, int brokerId) {
        PartitionId partitionId = new PartitionId(topic.id(), index);
        PartitionState state = image.findPartition(partitionId);
        putPartition(partitionId, state, getIdentity(brokerId), state.epoch() + 1, state.isr(), state.lastStart());
    }

    public void commitRecords(List<MetadataRecord> records) {
        image = image.applyRecords(image.getIndex() + 1, records);
        for (Channel channel : channels) {
            channel.runtime.loop().scheduleMs(channel.updateDelayMs, channel::applyUpdates);
        }
    }

    private Topic createTopic(UUID topicId, String name, int partitionCount, Map<String, String> settings) {
        List<MetadataRecord> records =
                new ArrayList<>(List.of(new MetadataRecord.PutTopic(topicId, name, new TopicConfig(settings))));
        List<BrokerIncarnation> isr = List.of(getIdentity(1), getIdentity(2), getIdentity(3));
        for (int index = 0; index < partitionCount; index++) {
            records.add(new MetadataRecord.PutPartition(
                    new PartitionId(topicId, index),
                    new PartitionState(
                            List.of(1, 2, 3), List.of(), getIdentity(1), 1, 1, isr, null, -1, -1, 0, List.of())));
        }
        commitRecords(records);
        return image.findTopic(topicId);
    }

    private void putPartition(
            PartitionId partitionId,
            PartitionState old,
            BrokerIncarnation leader,
            int epoch,
            List<BrokerIncarnation> isr,
            LineageEntry start) {
        commitRecords(List.of(new MetadataRecord.PutPartition(
                partitionId,
                new PartitionState(
                        old.replicas(),
                        List.of(),
                        leader,
                        epoch,
                        old.version() + 1,
                        isr,
                        start,
                        -1,
                        -1,
                        0,
                        List.of()))));
    }

    private void acceptProposal(PartitionProposal proposal) {
        PartitionState state = image.findPartition(proposal.partitionId());
        if (state != null
                && proposal instanceof PartitionProposal.StartEpoch start
                && start.version() == state.version()) {
            putPartition(start.partitionId(), state, state.leader(), state.epoch(), start.isr(), start.start());
        } else if (state != null
                && proposal instanceof PartitionProposal.ChangeIsr change
                && change.version() == state.version()) {
            putPartition(change.partitionId(), state, state.leader(), state.epoch(), change.isr(), state.lastStart());
        }
    }

    private void bindProducerIds(String principal, List<Long> producerIds) {
        var entries = image.getSecurity().getProducerIdOwners().indexesByPrincipal();
        var entry = entries.getOrDefault(principal, new MetadataRecord.PutPrincipalIndex(principal, entries.size(), 0));
        commitRecords(List.of(entry));
        producerIds.forEach(
                producerId -> commitRecords(List.of(new MetadataRecord.ClaimProducerId(producerId, entry.index()))));
    }

    private ControllerReply executeRequest(ControllerRequest request) {
        switch (request) {
            case ControllerRequest.AllocateProducerIds _ -> {
                nextProducerId += 100;
                return new ControllerReply.ProducerIdBlock(nextProducerId, 2);
            }
            case ControllerRequest.BindProducerIds binding -> {
                if (image.getSecurity().getProducerIdOwners().start() == null) {
                    commitRecords(List.of(new MetadataRecord.StartProducerIdBinding(
                            nextProducerId + 100, SimulatedNode.WALL_CLOCK_ORIGIN_MS)));
                }
                binding.claimedIdsByPrincipal().forEach(this::bindProducerIds);
            }
            case ControllerRequest.CreateTopic creation -> {
                if (image.findTopic(creation.name()) != null) {
                    return new ControllerReply.Failure(ControllerError.TOPIC_ALREADY_EXISTS, "the topic exists");
                }
                createTopic(creation.topicId(), creation.name(), creation.partitionCount(), creation.settings());
                return new ControllerReply.TopicCreated(creation.topicId(), creation.partitionCount(), 3);
            }
            case ControllerRequest.GetLineage lookup -> {
                return new ControllerReply.Lineage(Optional.ofNullable(lineageByEpoch.get(lookup.epoch())).stream()
                        .toList());
            }
            case ControllerRequest.ListReassignments _ -> {
                return new ControllerReply.OriginalAssignments(Map.of());
            }
            case ControllerRequest.DeleteTopic deletion ->
                commitRecords(List.of(new MetadataRecord.RemoveTopic(deletion.topicId())));
            default -> {}
        }
        return new ControllerReply.Success();
    }

    /** One broker's link. */
    public final class Channel implements ControllerChannel {
        private final NodeRuntime runtime;
        private final List<Consumer<MetadataUpdate>> listeners = new ArrayList<>();
        private MetadataImage appliedImage = MetadataImage.EMPTY;
        private long disconnectionMs = Long.MAX_VALUE;
        public long updateDelayMs = 1;

        Channel(NodeRuntime runtime) {
            this.runtime = runtime;
        }

        public void disconnect() {
            disconnectionMs = runtime.loop().getMonotonicMs();
        }

        @Override
        public MetadataImage getImage() {
            return appliedImage;
        }

        @Override
        public BrokerIncarnation getIdentity() {
            return ScriptedController.getIdentity(runtime.nodeId());
        }

        @Override
        public void addMetadataListener(Consumer<MetadataUpdate> listener) {
            listeners.add(listener);
        }

        @Override
        public void sendProposals(List<PartitionProposal> proposals) {
            if (isConnected()) {
                List<PartitionProposal> sentProposals = List.copyOf(proposals);
                simulation.scheduleMs(1, () -> sentProposals.forEach(ScriptedController.this::acceptProposal));
            }
        }

        @Override
        public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {
            if (!isConnected()) {
                runtime.loop()
                        .scheduleMs(
                                timeoutMs,
                                () -> callback.accept(new ControllerReply.Failure(
                                        ControllerError.TIMED_OUT, "no controller answered")));
                return;
            }
            requests.add(request);
            runtime.loop().scheduleMs(1, () -> {
                ControllerReply reply = executeRequest(request);
                applyUpdates();
                callback.accept(reply);
            });
        }

        @Override
        public long getLastConfirmationMs() {
            return Math.min(disconnectionMs, runtime.loop().getMonotonicMs());
        }

        private boolean isConnected() {
            return disconnectionMs == Long.MAX_VALUE;
        }

        private void applyUpdates() {
            if (isConnected() && appliedImage.getIndex() < image.getIndex()) {
                MetadataUpdate update = new MetadataUpdate(appliedImage, image, image.toRecords());
                appliedImage = image;
                listeners.forEach(listener -> listener.accept(update));
            }
        }
    }
}
