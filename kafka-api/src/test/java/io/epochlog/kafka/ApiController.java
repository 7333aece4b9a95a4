package io.epochlog.kafka;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import io.epochlog.testkit.controller.ScriptedChannel;
import io.epochlog.testkit.controller.ScriptedController;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;

/** Creates topics, and answers the requests of the Kafka API. It updates brokers after 1 ms. */
public final class ApiController extends ScriptedController {
    public final List<ControllerRequest> requests = new ArrayList<>();
    public final Map<Integer, LineageEntry> lineageByEpoch = new HashMap<>();

    public long nextProducerId = 1_000;
    public ControllerReply aclChangeReply = new ControllerReply.Success();

    ApiController(Simulation simulation) {
        super(simulation);
    }

    public static BrokerIncarnation getIdentity(int brokerId) {
        return new BrokerIncarnation(brokerId, 1);
    }

    ScriptedChannel registerBroker(NodeRuntime runtime) {
        ScriptedChannel channel = registerBroker(runtime, "machine");
        channel.setUpdateDelayMs(1);
        return channel;
    }

    /** Broker 1 leads every partition. */
    public Topic createTopic(String name, int partitionCount, Map<String, String> settings) {
        return createTopic(new UUID(1, getImage().getIndex()), name, partitionCount, settings);
    }

    public void electLeader(Topic topic, int index, int brokerId) {
        setLeader(new PartitionId(topic.id(), index), getIdentity(brokerId));
    }

    @Override
    protected void handleRequest(
            ScriptedChannel channel, ControllerRequest request, Consumer<ControllerReply> callback) {
        requests.add(request);
        channel.getLoop().scheduleMs(1, () -> {
            ControllerReply reply = executeRequest(request);
            channel.applyUpdates();
            callback.accept(reply);
        });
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
        return getImage().findTopic(topicId);
    }

    private void bindProducerIds(String principal, List<Long> producerIds) {
        var entries = getImage().getSecurity().getProducerIdOwners().indexesByPrincipal();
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
                if (getImage().getSecurity().getProducerIdOwners().start() == null) {
                    commitRecords(List.of(new MetadataRecord.StartProducerIdBinding(
                            nextProducerId + 100, SimulatedNode.WALL_CLOCK_ORIGIN_MS)));
                }
                binding.claimedIdsByPrincipal().forEach(this::bindProducerIds);
            }
            case ControllerRequest.CreateTopic creation -> {
                if (getImage().findTopic(creation.name()) != null) {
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
            case ControllerRequest.AlterAcls _ -> {
                return aclChangeReply;
            }
            case ControllerRequest.DeleteTopic deletion ->
                commitRecords(List.of(new MetadataRecord.RemoveTopic(deletion.topicId())));
            default -> {}
        }
        return new ControllerReply.Success();
    }
}
