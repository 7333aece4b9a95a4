package io.epochlog.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A request that names a resource twice changes nothing of it. */
class DuplicateEntriesTest {
    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1);
    private final TestClient client = cluster.connectClient(1);

    @BeforeEach
    void produceRecords() {
        client.produceRecords(topic, 0, 0, 3, 10);
        cluster.controller.requests.clear();
    }

    @Test
    void refusesDeletionOfRepeatedName() {
        client.sendRequest(new DeleteTopicsRequestData().setTopicNames(List.of("events", "events")), 5);
        assertRefused(client.receiveResponse(DeleteTopicsResponseData.class).responses());
    }

    @Test
    void refusesDeletionByBothNameAndId() {
        var request = new DeleteTopicsRequestData()
                .setTopics(List.of(
                        new DeleteTopicState().setName("events"),
                        new DeleteTopicState().setTopicId(KafkaIds.toKafkaUuid(topic.id()))));
        assertRefused(client.callApi(request, DeleteTopicsResponseData.class).responses());
    }

    @Test
    void refusesCreationWithTwoValuesOfOneSetting() {
        var creation = new CreateTopicsRequestData.CreatableTopic()
                .setName("new")
                .setNumPartitions(1)
                .setReplicationFactor((short) 3);
        for (String value : List.of("-1", "1000")) {
            creation.configs()
                    .add(new CreateTopicsRequestData.CreatableTopicConfig()
                            .setName("retention.ms")
                            .setValue(value));
        }
        var request = new CreateTopicsRequestData();
        request.topics().add(creation);

        assertThat(client.callApi(request, CreateTopicsResponseData.class).topics())
                .extracting("errorMessage")
                .containsExactly("setting=retention.ms has more than one value");
    }

    @Test
    void refusesSetAndDeleteOfOneSetting() {
        var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName("events");
        for (OpType type : List.of(OpType.SET, OpType.DELETE)) {
            resource.configs()
                    .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                            .setConfigOperation(type.id())
                            .setName("retention.ms")
                            .setValue("1000"));
        }
        var request = new IncrementalAlterConfigsRequestData();
        request.resources().add(resource);

        assertThat(client.callApi(request, IncrementalAlterConfigsResponseData.class)
                        .responses())
                .extracting("errorMessage")
                .containsExactly("setting=retention.ms has more than one value");
    }

    @Test
    void refusesTwoPartitionCounts() {
        var request = new CreatePartitionsRequestData();
        for (int count : List.of(2, 3)) {
            request.topics()
                    .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                            .setName("events")
                            .setCount(count));
        }
        assertRefused(
                client.callApi(request, CreatePartitionsResponseData.class).results());
    }

    @Test
    void refusesTwoSetsOfSettings() {
        var request = new AlterConfigsRequestData();
        for (int index = 0; index < 2; index++) {
            request.resources()
                    .add(new AlterConfigsRequestData.AlterConfigsResource()
                            .setResourceType(ConfigResource.Type.TOPIC.id())
                            .setResourceName("events"));
        }
        assertRefused(client.callApi(request, AlterConfigsResponseData.class).responses());
    }

    @Test
    void refusesTwoDeletionOffsets() {
        var request = new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName("events")
                        .setPartitions(List.of(
                                new DeleteRecordsPartition().setOffset(3),
                                new DeleteRecordsPartition().setOffset(1)))));
        assertRefused(client.callApi(request, DeleteRecordsResponseData.class)
                .topics()
                .find("events")
                .partitions());
    }

    @Test
    void refusesTwoReassignments() {
        var request = new AlterPartitionReassignmentsRequestData();
        for (List<Integer> replicas : List.of(List.of(1, 2, 3), List.of(3, 2, 1))) {
            request.topics()
                    .add(new AlterPartitionReassignmentsRequestData.ReassignableTopic()
                            .setName("events")
                            .setPartitions(List.of(new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                                    .setReplicas(replicas))));
        }

        assertRefused(client.callApi(request, AlterPartitionReassignmentsResponseData.class)
                .responses()
                .getFirst()
                .partitions());
    }

    @Test
    void refusesChangeWithTwoValuesOfOneSetting() {
        var resource = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName("events");
        for (String value : List.of("-1", "1000")) {
            resource.configs()
                    .add(new AlterConfigsRequestData.AlterableConfig()
                            .setName("retention.ms")
                            .setValue(value));
        }
        var request = new AlterConfigsRequestData();
        request.resources().add(resource);

        assertThat(client.callApi(request, AlterConfigsResponseData.class).responses())
                .extracting("errorMessage")
                .containsExactly("setting=retention.ms has more than one value");
        assertThat(cluster.controller.requests).containsOnly(new ControllerRequest.RefreshMetadata());
    }

    @Test
    void refusesTwoElections() {
        var request = new ElectLeadersRequestData();
        request.topicPartitions()
                .add(new ElectLeadersRequestData.TopicPartitions()
                        .setTopic("events")
                        .setPartitions(List.of(0, 0)));

        assertRefused(client.callApi(request, ElectLeadersResponseData.class)
                .replicaElectionResults()
                .getFirst()
                .partitionResult());
    }

    private void assertRefused(Iterable<?> results) {
        assertThat(results).extracting("errorCode").containsOnly(Errors.INVALID_REQUEST.code());
        assertThat(cluster.controller.requests).containsOnly(new ControllerRequest.RefreshMetadata());
    }
}
