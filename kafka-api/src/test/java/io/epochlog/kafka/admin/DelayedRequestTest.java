package io.epochlog.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Administrative changes whose client may have given up, although the broker has seen no disconnect. */
class DelayedRequestTest {
    private static final String NAME = "events";

    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic(NAME, 1);
    private final TestClient client = cluster.connectClient(1);

    @ParameterizedTest
    @MethodSource("listChanges")
    void dropsChangeThatAnotherOvertookDuringAPause(ApiMessage request) {
        runDuringPause(() -> {
            client.sendRequest(request);
            recreateTopic();
        });

        assertDropped();
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void runsChangeAfterAPauseInWhichNothingChanged(ApiMessage request) {
        runDuringPause(() -> client.sendRequest(request));

        assertThat(listForwardedChanges()).hasSize(1);
    }

    @Test
    void dropsDeletionWhoseTimeoutHasPassedAndRunsItsRetry() {
        runDuringPause(() -> client.sendRequest(createDeletion().setTimeoutMs(1_200)));
        assertDropped();

        cluster.connectClient(1).callApi(createDeletion().setTimeoutMs(1), DeleteTopicsResponseData.class);
        assertThat(cluster.controller.image.findTopic(NAME)).isNull();
    }

    @Test
    void bindsTheNameToTheTopicThatHadItAtTheArrival() {
        cluster.getBroker(1).channel().updateDelayMs = 5_000;
        recreateTopic();
        client.sendRequest(createDeletion());
        cluster.simulation.runForMs(100);

        assertDropped();
    }

    @Test
    void tellsAnOperatorWhyAForcedElectionWasDropped() {
        OperatorRequest election = new OperatorRequest.ForceElection(new PartitionId(topic.id(), 0), 2);
        runDuringPause(() -> {
            client.sendFrame(OperatorProtocol.encodeRequest(election, "operator", 1));
            cluster.controller.createTopic("other", 1, Map.of());
        });

        assertThat(OperatorProtocol.decodeResponse(client.receiveFrame(), 1))
                .isInstanceOf(OperatorResponse.Failure.class)
                .asString()
                .contains("was not executed");
        assertThat(listForwardedChanges()).isEmpty();
    }

    static Stream<ApiMessage> listChanges() {
        DeleteRecordsRequestData recordDeletion = new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(NAME)
                        .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition()))));
        IncrementalAlterConfigsRequestData settingChange = new IncrementalAlterConfigsRequestData();
        settingChange
                .resources()
                .add(new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(NAME));
        CreatePartitionsRequestData growth = new CreatePartitionsRequestData();
        growth.topics()
                .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                        .setName(NAME)
                        .setCount(2)
                        .setAssignments(null));
        ElectLeadersRequestData election = new ElectLeadersRequestData();
        election.topicPartitions()
                .add(new ElectLeadersRequestData.TopicPartitions()
                        .setTopic(NAME)
                        .setPartitions(List.of(0)));
        AlterPartitionReassignmentsRequestData reassignment = new AlterPartitionReassignmentsRequestData()
                .setTopics(List.of(new AlterPartitionReassignmentsRequestData.ReassignableTopic()
                        .setName(NAME)
                        .setPartitions(List.of(new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                                .setReplicas(List.of(3, 2, 1))))));
        return Stream.of(createDeletion(), recordDeletion, settingChange, growth, election, reassignment);
    }

    private static DeleteTopicsRequestData createDeletion() {
        return new DeleteTopicsRequestData()
                .setTimeoutMs(30_000)
                .setTopics(List.of(new DeleteTopicsRequestData.DeleteTopicState().setName(NAME)));
    }

    private void runDuringPause(Runnable action) {
        cluster.simulation.runForMs(500);
        cluster.simulation.getNode(1).pause();
        action.run();
        cluster.simulation.runForMs(1_500);
        cluster.simulation.getNode(1).resume();
        cluster.simulation.runForMs(1_500);
    }

    private void recreateTopic() {
        cluster.controller.commitRecords(List.of(new MetadataRecord.RemoveTopic(topic.id())));
        cluster.controller.createTopic(NAME, 1, Map.of());
    }

    private void assertDropped() {
        assertThat(listForwardedChanges()).isEmpty();
        assertThat(client.closed).isTrue();
        assertThat(cluster.getCount(1, "kafka_outdated_requests_total")).isEqualTo(1);
    }

    private List<ControllerRequest> listForwardedChanges() {
        return cluster.controller.requests.stream()
                .filter(request -> !(request instanceof ControllerRequest.RefreshMetadata
                        || request instanceof ControllerRequest.AllocateProducerIds))
                .toList();
    }
}
