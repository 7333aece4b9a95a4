package io.epochlog.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.ApiController;
import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.storage.epoch.EpochEntry;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class AdminApiTest {
    private final TestCluster cluster =
            new TestCluster(KafkaApiSettings.DEFAULTS.withBrokerConfig(Map.of("data.directory", "/data")));
    private final Topic topic = cluster.createTopic("events", 2, Map.of("retention.ms", "86400000"));
    private final TestClient client = cluster.connectClient(1);

    @Test
    void describesLiveStateInEveryMetadataVersion() {
        assertThat(fetchTopicMetadata(client, "events").partitions().getFirst().isrNodes())
                .containsExactlyInAnyOrder(1, 2, 3);
        cluster.moveLeader(topic, 1, 3);
        assertThat(fetchTopicMetadata(client, "events").partitions().get(1).leaderId())
                .isEqualTo(3);
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(2);
        for (short version : ApiKeys.METADATA.allVersions()) {
            client.sendRequest(new MetadataRequestData().setTopics(version == 0 ? List.of() : null), version);
            MetadataResponseData response = client.receiveResponse(MetadataResponseData.class);
            assertThat(response.brokers())
                    .extracting(MetadataResponseBroker::nodeId)
                    .containsExactly(1, 2);
            List<MetadataResponsePartition> partitions =
                    response.topics().find("events").partitions();
            assertThat(partitions.get(0).isrNodes()).containsExactlyInAnyOrder(1, 2);
            assertThat(partitions.get(0).offlineReplicas()).isEqualTo(version >= 5 ? List.of(3) : List.of());
            assertThat(partitions.get(1).leaderId()).isEqualTo(-1);
            assertThat(partitions.get(1).errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
        }
    }

    /** Only this code makes a Java consumer request Metadata again for a position that awaits validation. */
    @Test
    void reportsLeaderNotAvailableToEveryClient() {
        TestClient javaClient = cluster.connectClient(1);
        javaClient.callApi(
                new ApiVersionsRequestData().setClientSoftwareName("apache-kafka-java"), ApiVersionsResponseData.class);
        client.callApi(new ApiVersionsRequestData().setClientSoftwareName("sarama"), ApiVersionsResponseData.class);
        cluster.moveLeader(topic, 1, 3);
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(2);

        MetadataResponsePartition partition =
                fetchTopicMetadata(javaClient, "events").partitions().get(1);

        assertThat(partition.leaderId()).isEqualTo(-1);
        assertThat(partition.errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
        assertThat(fetchTopicMetadata(client, "events").partitions().get(1).errorCode())
                .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    }

    @Test
    void disconnectsClientsOnlyWhenBothFailedAndStarved() {
        TestClient starvedClient = cluster.connectClient(3);
        fetchTopicMetadata(starvedClient, "events");
        cluster.simulation.getNode(3).stallLoops("", 700);
        cluster.simulation.runForMs(1_000);
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(300);
        assertThat(starvedClient.closed).isFalse();

        cluster.simulation.getNode(3).stallLoops("", 700);
        cluster.simulation.runForMs(800);

        assertThat(starvedClient.closed).isTrue();
    }

    @Test
    void reportsUnknownTopicOnlyFromCurrentImage() {
        cluster.getBroker(2).channel().setUpdateDelayMs(5_000);
        assertThat(createTopic(client, createTopicSpec("new"), 7).errorCode()).isZero();
        TestClient otherClient = cluster.connectClient(2);
        assertThat(fetchTopicMetadata(otherClient, "new").partitions()).hasSize(1);
        assertThat(fetchTopicMetadata(otherClient, "absent").errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        assertThat(cluster.controller.getImage().findTopic("absent")).isNull();
        assertThat(fetchTopicMetadata(otherClient, "a/b").errorCode()).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
        cluster.getBroker(2).channel().disconnect();
        assertThat(fetchTopicMetadata(otherClient, "absent").errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
    }

    @Test
    void createsAndDeletesTopicsInEveryVersion() {
        for (short version : ApiKeys.CREATE_TOPICS.allVersions()) {
            assertThat(createTopic(client, createTopicSpec("new"), version).errorCode())
                    .isZero();
            assertThat(createTopic(client, createTopicSpec("new"), version).errorCode())
                    .isEqualTo(Errors.TOPIC_ALREADY_EXISTS.code());
            assertThat(deleteTopic("new", version - 1)).isEqualTo(Errors.NONE);
            assertThat(deleteTopic("new", version - 1)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        }
    }

    @Test
    void dropsDeletionWhoseClientHasDisconnected() {
        client.sendRequest(new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName("events"))));
        client.close();
        cluster.simulation.runForMs(1_000);

        assertThat(cluster.controller.getImage().findTopic("events")).isNotNull();
    }

    @Test
    void protectsInternalTopic() {
        assertThat(createTopic(client, createTopicSpec(Topic.OFFSETS_TOPIC_NAME), 7)
                        .errorCode())
                .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
        Topic internalTopic = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1);
        assertThat(deleteTopic(Topic.OFFSETS_TOPIC_NAME, 5)).isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
        DeleteTopicsRequestData byId = new DeleteTopicsRequestData()
                .setTopics(List.of(new DeleteTopicState().setTopicId(KafkaIds.toKafkaUuid(internalTopic.id()))));
        assertThat(client.callApi(byId, DeleteTopicsResponseData.class)
                        .responses()
                        .iterator()
                        .next()
                        .errorCode())
                .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
        assertThat(cluster.controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME))
                .isNotNull();
    }

    @Test
    void refusesNullSettingAndIncompleteAssignment() {
        CreatableTopic nullSetting = createTopicSpec("new");
        nullSetting
                .configs()
                .add(new CreatableTopicConfig().setName("retention.ms").setValue(null));
        assertThat(createTopic(client, nullSetting, 7).errorMessage()).isEqualTo("setting=retention.ms has no value");
        CreatableTopic gap = createTopicSpec("new");
        gap.assignments()
                .add(new CreatableReplicaAssignment().setPartitionIndex(1).setBrokerIds(List.of(1, 2, 3)));
        assertThat(createTopic(client, gap, 7).errorMessage()).isEqualTo("the assignment lacks partition=0");
    }

    @Test
    void describesConfigsAndLogDirectory() {
        client.produceRecords(topic, 1, 0, 1, 100);
        DescribeConfigsResource topicResource = new DescribeConfigsResource()
                .setResourceType((byte) 2)
                .setResourceName("events")
                .setConfigurationKeys(List.of("retention.ms", "retention.bytes"));
        DescribeConfigsResource brokerResource =
                new DescribeConfigsResource().setResourceType((byte) 4).setResourceName("1");
        List<DescribeConfigsResult> results = client.callApi(
                        new DescribeConfigsRequestData().setResources(List.of(topicResource, brokerResource)),
                        DescribeConfigsResponseData.class)
                .results();
        assertThat(results.get(0).configs())
                .extracting(entry -> entry.value() + " from " + entry.configSource())
                .containsExactly("86400000 from 1", "-1 from 5");
        assertThat(results.get(1).configs())
                .extracting(DescribeConfigsResourceResult::name)
                .contains("num.partitions", "default.replication.factor")
                .filteredOn(key -> !ClusterSettings.isKnownKey(key))
                .containsExactly(
                        "data.directory", "leader.replication.throttled.rate", "follower.replication.throttled.rate");
        DescribeLogDirsResult directory = client.callApi(
                        new DescribeLogDirsRequestData().setTopics(null), DescribeLogDirsResponseData.class)
                .results()
                .getFirst();
        assertThat(directory.logDir()).isEqualTo("/data");
        assertThat(directory.topics().getFirst().partitions())
                .extracting(DescribeLogDirsPartition::partitionSize)
                .containsExactly(0L, (long) Requests.createBatch(0, 1, 100).sizeInBytes());
    }

    @Test
    void forwardsElectionsAndOperatorDecisions() {
        cluster.controller.requests.clear();
        cluster.moveLeader(topic, 1, 3);
        PartitionId partitionId = new PartitionId(topic.id(), 1);
        client.callApi(new ElectLeadersRequestData().setTopicPartitions(null), ElectLeadersResponseData.class);
        ElectLeadersRequestData unclean = new ElectLeadersRequestData().setElectionType(ElectionType.UNCLEAN.value);
        unclean.topicPartitions().add(new TopicPartitions().setTopic("events").setPartitions(List.of(1, 2)));
        assertThat(client.callApi(unclean, ElectLeadersResponseData.class)
                        .replicaElectionResults()
                        .getFirst()
                        .partitionResult())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(client.callOperator(new OperatorRequest.ForceElection(partitionId, 2)))
                .isEqualTo(new OperatorResponse.Success());
        client.callOperator(new OperatorRequest.ForceElectionIgnoringUploads(partitionId, 2));
        client.callOperator(new OperatorRequest.DeclareLost(ApiController.getIdentity(3)));
        assertThat(cluster.controller.requests)
                .filteredOn(request -> !(request instanceof ControllerRequest.RefreshMetadata))
                .containsExactly(
                        new ControllerRequest.ElectPreferredLeader(partitionId),
                        new ControllerRequest.ForceElection(
                                partitionId, ControllerRequest.ForceElection.HIGHEST_WITHOUT_IN_SYNC_REPLICA),
                        new ControllerRequest.ForceElection(partitionId, 2),
                        new ControllerRequest.ForceElection(partitionId, 2, true),
                        new ControllerRequest.DeclareLost(ApiController.getIdentity(3)));
    }

    @Test
    void describesAndChecksumsFollowerReplicas() {
        client.produceRecords(topic, 0, 0, 200, 1_000);
        client.produceRecords(topic, 1, 0, 200, 999);
        cluster.simulation.runForMs(400);
        PartitionId partitionId = new PartitionId(topic.id(), 0);
        TestClient follower = cluster.connectClient(3);
        assertThat(follower.callOperator(new OperatorRequest.DescribeTopic("events")))
                .isEqualTo(new OperatorResponse.TopicState(
                        cluster.controller.getImage().findTopic("events")));
        assertThat(follower.callOperator(new OperatorRequest.DescribeTopics(List.of("events", "absent", "events"))))
                .isEqualTo(new OperatorResponse.TopicStates(
                        List.of(cluster.controller.getImage().findTopic("events"))));
        assertThat(follower.callOperator(
                        new OperatorRequest.DescribeReplicas(List.of(partitionId, new PartitionId(topic.id(), 9)))))
                .isEqualTo(new OperatorResponse.Replicas(List.of(new ReplicaState(
                        partitionId,
                        List.of(new EpochEntry(1, 0)),
                        0,
                        200,
                        200,
                        new LogPosition(1, 200),
                        200L * 1_070))));
        OperatorRequest range = new OperatorRequest.ChecksumRange(partitionId, 10, 200, 107_000);
        OperatorResponse.Checksum checksum = (OperatorResponse.Checksum) client.callOperator(range);
        assertThat(checksum.endOffset()).isEqualTo(110);
        assertThat(follower.callOperator(range)).isEqualTo(checksum);
        assertThat(((OperatorResponse.Checksum) client.callOperator(
                                new OperatorRequest.ChecksumRange(new PartitionId(topic.id(), 1), 10, 110, 1 << 20)))
                        .checksum())
                .isNotEqualTo(checksum.checksum());
        assertThat(follower.callOperator(new OperatorRequest.ChecksumRange(partitionId, 190, 201, 1 << 20)))
                .isEqualTo(new OperatorResponse.RangeUnavailable(0, 200));
    }

    private Errors deleteTopic(String name, int version) {
        DeleteTopicsRequestData request = version >= 6
                ? new DeleteTopicsRequestData().setTopics(List.of(new DeleteTopicState().setName(name)))
                : new DeleteTopicsRequestData().setTopicNames(List.of(name));
        client.sendRequest(request, version);
        return Errors.forCode(client.receiveResponse(DeleteTopicsResponseData.class)
                .responses()
                .find(name)
                .errorCode());
    }

    private static CreatableTopic createTopicSpec(String name) {
        return new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 3);
    }

    private static CreatableTopicResult createTopic(TestClient admin, CreatableTopic spec, int version) {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics().add(spec);
        admin.sendRequest(request, version);
        return admin.receiveResponse(CreateTopicsResponseData.class).topics().find(spec.name());
    }

    private static MetadataResponseTopic fetchTopicMetadata(TestClient sender, String name) {
        return sender.callApi(Requests.createMetadata(name), MetadataResponseData.class)
                .topics()
                .find(name);
    }
}
