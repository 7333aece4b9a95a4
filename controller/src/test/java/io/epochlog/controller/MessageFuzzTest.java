package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.placement.ReplicaPlacerTest;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.HiddenDataReport;
import io.epochlog.metadata.disk.StoreStatus;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class MessageFuzzTest {
    private final TestCluster cluster = new TestCluster(4);
    private PartitionId partitionId = cluster.createPartition(1, 2, 3);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void parsersThrowOnlyMalformedDataException() {
        ByteBuffer records =
                RecordList.CODEC.encode(new RecordList(cluster.getImage().toRecords()), FeatureVersion.LATEST);
        checkParser(List.of(records), bytes -> RecordList.CODEC.decode(bytes, FeatureVersion.LATEST));
        checkParser(
                List.of(new RecordList(cluster.getImage().toRecords()).encodePayload(FeatureVersion.LATEST)),
                RecordList::decodePayload);
        checkParser(
                listBrokerMessages().stream().map(BrokerMessage.CODEC::encode).toList(), BrokerMessage.CODEC::decode);
        List<ControllerMessage> controllerMessages = List.of(
                new ControllerMessage.Deltas(List.of(new ControllerMessage.Delta(1, 2, records, 0))),
                new ControllerMessage.SnapshotChunk(1, 0, 1, records),
                new ControllerMessage.Registered(1, partitionId.topicId(), 1, 1, 0, Map.of(1, 1L)),
                new ControllerMessage.Reply(1, 1, cluster.sendRequest(new ControllerRequest.DescribeControllers())),
                new ControllerMessage.Reply(1, 1, new ControllerReply.Failure(ControllerError.INVALID_TOPIC, "text")));
        checkParser(
                controllerMessages.stream().map(ControllerMessage.CODEC::encode).toList(),
                ControllerMessage.CODEC::decode);
        WriteBatch batch = new WriteBatch(new ControllerState());
        ReplicaPlacerTest.addBroker(batch, 1, "rack", "host", true);
        checkParser(List.of(batch.getState().encodeSnapshot()), LogEntry::decodeEntry);
    }

    @Test
    void controllerSurvivesMutatedMessagesOfRegisteredBroker() {
        TestBroker broker = cluster.getBroker(1);
        ByteBuffer heartbeat = BrokerMessage.CODEC.encode(
                new BrokerMessage.Heartbeat(
                        broker.clusterId,
                        1,
                        0,
                        0,
                        broker.walPosition,
                        0,
                        false,
                        Map.of(1, new StoreStatus(broker.walPosition, false)),
                        List.of(1),
                        HiddenDataReport.NONE),
                FeatureVersion.LATEST);
        broker.node.kill();
        PeerNetwork network = broker.node.start().network();
        List<ControllerMessage> answers = new ArrayList<>();
        PeerListener listener = new PeerListener() {
            @Override
            public void handleMessage(ByteBuffer message) {
                answers.add(ControllerMessage.CODEC.decode(message, FeatureVersion.LATEST));
            }

            @Override
            public void handleClose(CloseReason reason) {}
        };
        int activeId = cluster.getActiveId();
        for (int round = 0; round < 5_000; round++) {
            if (cluster.getPartition(partitionId) == null) {
                // A mutation has turned a request into the topic's deletion.
                partitionId = cluster.createPartition(2, 3, 4);
            }
            List<BrokerMessage> messages = listBrokerMessages();
            PeerConnection connection =
                    network.connect(activeId, cluster.voters.get(activeId), PeerService.CONTROL, listener);
            connection.send(heartbeat.duplicate());
            connection.send(mutateBytes(
                    BrokerMessage.CODEC.encode(messages.get(random.nextInt(messages.size())), FeatureVersion.LATEST)));
            cluster.runForMs(5);
            connection.close();
        }
        assertThat(answers.stream()
                        .filter(ControllerMessage.Reply.class::isInstance)
                        .count())
                .isGreaterThan(200);
        assertThat(cluster.getError(new ControllerRequest.RefreshMetadata())).isEqualTo(ControllerError.NONE);
    }

    private List<BrokerMessage> listBrokerMessages() {
        UUID topicId = partitionId.topicId();
        PartitionState state = cluster.getPartition(partitionId);
        List<BrokerMessage> messages = new ArrayList<>();
        List.of(
                        new ControllerRequest.CreateTopic(
                                cluster.createTopicId(), "t", 2, 3, List.of(), Map.of("retention.ms", "1"), false),
                        new ControllerRequest.CreateTopic(
                                cluster.createTopicId(), "u", -1, -1, List.of(List.of(2, 3, 4)), Map.of(), false),
                        new ControllerRequest.AddPartitions(topicId, 1, 2, List.of(List.of(2, 3, 4)), true),
                        new ControllerRequest.GetLineage(partitionId, 0),
                        new ControllerRequest.ForceElection(partitionId, 2),
                        new ControllerRequest.ElectPreferredLeader(partitionId),
                        new ControllerRequest.Reassign(partitionId, List.of(1, 2, 4)),
                        new ControllerRequest.CancelReassignment(partitionId),
                        new ControllerRequest.DeclareLost(new BrokerIncarnation(2, 1)))
                .forEach(request -> messages.add(new BrokerMessage.Request(
                        1, request, new RequestOrigin(1, 1_000, false, 1, false, 0, 0, false))));
        messages.add(new BrokerMessage.Propose(
                1,
                List.of(
                        new PartitionProposal.StartEpoch(
                                partitionId, state.version(), new LineageEntry(state.epoch(), 0, -1), state.isr()),
                        new PartitionProposal.ChangeIsr(partitionId, state.epoch(), state.version(), state.isr()),
                        new PartitionProposal.ReportPosition(
                                partitionId, state.epoch(), LogPosition.EMPTY, false, true),
                        new PartitionProposal.HandOver(partitionId, state.epoch(), false))));
        messages.add(new BrokerMessage.Register(
                topicId,
                1,
                1,
                cluster.getImage().findBroker(2).profile(),
                new DiskReport(topicId, topicId, new WalPosition(1, 1), 1, false, List.of(partitionId))));
        return messages;
    }

    private void checkParser(List<ByteBuffer> samples, Function<ByteBuffer, Object> parser) {
        int roundCount = 20_000;
        int refusedCount = 0;
        for (int round = 0; round < roundCount; round++) {
            try {
                assertThat(parser.apply(mutateBytes(samples.get(round % samples.size()))))
                        .isNotNull();
            } catch (MalformedDataException expected) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1, roundCount - 1);
    }

    private ByteBuffer mutateBytes(ByteBuffer sample) {
        byte[] bytes = new byte[sample.remaining()];
        sample.get(0, bytes);
        for (int remaining = 1 + random.nextInt(2); remaining > 0; remaining--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 12 : 256);
        }
        return ByteBuffer.wrap(random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 4)) : bytes);
    }
}
