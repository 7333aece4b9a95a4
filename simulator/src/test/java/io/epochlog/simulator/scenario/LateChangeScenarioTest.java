package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.D;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.OrderRules;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.wire.EncodedRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each request with a key at the controller, when it arrives after a change that it would undo. */
final class LateChangeScenarioTest {
    private static final int E = 4;
    private static final String SUBJECT = "CN=admin";
    private static final AclBinding BINDING = new AclBinding(
            new ResourcePattern(ResourceType.TOPIC, TOPIC_NAME, PatternType.LITERAL),
            new AccessControlEntry("User:alice", "*", AclOperation.READ, AclPermissionType.ALLOW));

    private ClusterScenario scenario;

    /** The request of {@code sender} would undo {@code laterChange}, and {@code stateReader} would show that. */
    private record Conflict(
            int brokerId, Consumer<KafkaTestClient> sender, Runnable laterChange, Supplier<Object> stateReader) {}

    static Stream<Arguments> listKeyedRequests() {
        return Stream.concat(
                        OrderRules.listApis(OrderRules.Rule.KEYED_AT_CONTROLLER).stream()
                                .map(api -> api.name),
                        OrderRules.listOperatorRequests(OrderRules.Rule.KEYED_AT_CONTROLLER).stream()
                                .map(type -> "Operator" + type.getSimpleName()))
                .flatMap(name -> Stream.of(Arguments.of(name, false), Arguments.of(name, true)));
    }

    @ParameterizedTest
    @MethodSource("listKeyedRequests")
    void requestIsExecutedOnlyOnConnectionThatFollowsTheLaterChange(String requestName, boolean failsOver) {
        startCluster(requestName.matches(".*(Acls|Credentials)"));
        Conflict conflict = createConflict(requestName);
        KafkaTestClient abandoned = connectClient(conflict.brokerId());
        conflict.laterChange().run();
        if (failsOver) {
            scenario.getNode(scenario.cluster.findActiveControllerId()).kill();
        }
        scenario.runForMs(2_000);
        Object expectedState = conflict.stateReader().get();

        conflict.sender().accept(abandoned);
        scenario.runForMs(3_000);
        assertThat(conflict.stateReader().get()).isEqualTo(expectedState);
        assertThat(abandoned.isClosed()).isTrue();

        conflict.sender().accept(connectClient(conflict.brokerId()));
        scenario.runForMs(3_000);
        assertThat(conflict.stateReader().get()).isNotEqualTo(expectedState);
    }

    /** The last two rows are aiokafka and KafkaJS, which differ in their first correlation ID. */
    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, 3.9.1, billing, 0, false, true",
        "apache-kafka-java, 4.0.0, billing, 0, true, false",
        "librdkafka, 2.14.0, billing, 1, true, true",
        "kafka-python, 2.3.0, billing, 1, true, false",
        "sarama, 1.45.0, billing, 0, false, true",
        "kgo, 1.18.0, billing, 0, false, true",
        "'', '', aiokafka-0.10.0, 1, false, true",
        "'', '', billing, 1, false, true",
        "'', '', billing, 0, true, true"
    })
    void answerSuitsTheClient(
            String softwareName, String version, String clientId, int correlationId, boolean answered, boolean closed) {
        startCluster(false);
        Conflict conflict = createConflict("IncrementalAlterConfigs");
        KafkaTestClient client = scenario.connectClient(A);
        var versions =
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion(version);
        client.sendFrame(EncodedRequest.encodeRequest(versions, version.isEmpty() ? 0 : 3, clientId, correlationId)
                .payload());
        client.receiveFrame();
        conflict.laterChange().run();
        Object expectedState = conflict.stateReader().get();

        conflict.sender().accept(client);
        scenario.runForMs(500);
        assertThat(conflict.stateReader().get()).isEqualTo(expectedState);
        assertThat(client.hasResponse()).isEqualTo(answered);
        assertThat(client.isClosed()).isEqualTo(closed);

        conflict.sender().accept(closed ? connectClient(A) : client);
        scenario.runForMs(500);
        assertThat(conflict.stateReader().get()).isNotEqualTo(expectedState);
    }

    private void startCluster(boolean authenticates) {
        NodeSettings base = NodeSettings.FIXED_LEADERS;
        SecuritySettings security = new SecuritySettings(authenticates, List.of(), Set.of("User:" + SUBJECT), Map.of());
        scenario = new ClusterScenario(
                5,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        base.storage(),
                        base.replication(),
                        base.kafkaApi().withSecurity(security),
                        base.controller(),
                        base.raft()),
                Map.of("undelete.retention.ms", "86400000"));
    }

    /** Also makes the changes that precede the request. */
    private Conflict createConflict(String requestName) {
        return switch (requestName) {
            case "CreateTopics" -> {
                var request = new CreateTopicsRequestData();
                request.topics()
                        .add(new CreateTopicsRequestData.CreatableTopic()
                                .setName(TOPIC_NAME)
                                .setNumPartitions(1)
                                .setReplicationFactor((short) 3));
                yield createConflict(request, this::deleteTopic, this::findPartitionCount);
            }
            case "DeleteTopics" ->
                createConflict(
                        new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC_NAME)),
                        this::recreateTopic,
                        this::findPartitionCount);
            case "CreatePartitions" -> {
                var request = new CreatePartitionsRequestData();
                request.topics()
                        .add(new CreatePartitionsRequestData.CreatePartitionsTopic()
                                .setName(TOPIC_NAME)
                                .setCount(2)
                                .setAssignments(null));
                yield createConflict(request, this::recreateTopic, this::findPartitionCount);
            }
            case "AlterConfigs" -> {
                var resource = new AlterConfigsRequestData.AlterConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(TOPIC_NAME);
                var request = new AlterConfigsRequestData();
                request.resources().add(resource);
                yield createConflict(
                        request, this::setRetention, () -> getTopic().config());
            }
            case "IncrementalAlterConfigs" -> {
                var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(TOPIC_NAME);
                resource.configs()
                        .add(new IncrementalAlterConfigsRequestData.AlterableConfig()
                                .setName("retention.ms")
                                .setValue("60000"));
                var request = new IncrementalAlterConfigsRequestData();
                request.resources().add(resource);
                yield createConflict(
                        request, this::setRetention, () -> getTopic().config());
            }
            case "DeleteRecords" -> {
                commitAndDeleteRecords();
                var topic = new DeleteRecordsRequestData.DeleteRecordsTopic()
                        .setName(TOPIC_NAME)
                        .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(5)));
                yield new Conflict(
                        A,
                        client -> client.sendRequest(new DeleteRecordsRequestData().setTopics(List.of(topic)), 1),
                        this::undeleteRecords,
                        () -> scenario.getState().getVisibleStartOffset());
            }
            case "CreateAcls" -> createAclConflict(createGrant(), createRevocation());
            case "DeleteAcls" -> createAclConflict(createRevocation(), createGrant());
            case "AlterUserScramCredentials" ->
                createConflict(
                        new AlterUserScramCredentialsRequestData()
                                .setDeletions(List.of(new AlterUserScramCredentialsRequestData.ScramCredentialDeletion()
                                        .setName("alice")
                                        .setMechanism((byte) 1))),
                        () -> executeRequest(new ControllerRequest.AlterUser(
                                "alice", SecuritySettings.createVerifiers("password"), List.of())),
                        () -> scenario.getImage().getSecurity().getVerifiers("alice"));
            case "AlterClientQuotas" -> createQuotaConflict();
            case "AlterPartitionReassignments" -> {
                var partition = new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                        .setReplicas(List.of(A, B, E));
                var topic = new AlterPartitionReassignmentsRequestData.ReassignableTopic()
                        .setName(TOPIC_NAME)
                        .setPartitions(List.of(partition));
                yield createConflict(
                        new AlterPartitionReassignmentsRequestData().setTopics(List.of(topic)),
                        this::reassignPartition,
                        () -> scenario.getState().getFinalReplicas());
            }
            case "ElectLeaders" -> {
                var request = new ElectLeadersRequestData()
                        .setElectionType(ElectionType.UNCLEAN.value)
                        .setTopicPartitions(null);
                yield createConflict(request, this::forceElectionAndLoseItsLeader, scenario::getLeaderId);
            }
            default -> createOperatorConflict(requestName);
        };
    }

    private Conflict createOperatorConflict(String requestName) {
        return switch (requestName) {
            case "OperatorForceElection" ->
                createConflict(
                        new OperatorRequest.ForceElection(PARTITION_ID, -1),
                        this::forceElectionAndLoseItsLeader,
                        scenario::getLeaderId);
            case "OperatorForceElectionIgnoringUploads" ->
                createConflict(
                        new OperatorRequest.ForceElectionIgnoringUploads(PARTITION_ID, -1),
                        this::forceElectionAndLoseItsLeader,
                        scenario::getLeaderId);
            case "OperatorSetDraining" ->
                createBrokerConflict(
                        new OperatorRequest.SetDraining(E, true), new ControllerRequest.SetDraining(E, false));
            case "OperatorDecommission" ->
                createBrokerConflict(new OperatorRequest.Decommission(E), new ControllerRequest.SetDraining(E, false));
            case "OperatorCancelDecommission" ->
                createBrokerConflict(new OperatorRequest.CancelDecommission(E), new ControllerRequest.Decommission(E));
            case "OperatorReassignShards" ->
                createConflict(
                        new OperatorRequest.ReassignShards(
                                Map.of(PARTITION_ID, Assignment.createFrom(List.of(A, B, E), _ -> 0))),
                        this::reassignPartition,
                        () -> scenario.getState().getFinalReplicas());
            case "OperatorSetProtection" ->
                createConflict(
                        new OperatorRequest.SetProtection(TOPIC_ID, "billing", false),
                        () -> executeRequest(new ControllerRequest.SetProtection(TOPIC_ID, "billing", true)),
                        () -> getTopic().config());
            case "OperatorUndeleteTopic" ->
                createHiddenTopicConflict(new OperatorRequest.UndeleteTopic(TOPIC_ID, "renamed"));
            case "OperatorPurgeTopic" -> createHiddenTopicConflict(new OperatorRequest.PurgeTopic(TOPIC_ID));
            case "OperatorUndeleteRecords" ->
                createHiddenRecordsConflict(new OperatorRequest.UndeleteRecords(Map.of(PARTITION_ID, 5L)));
            case "OperatorPurgeRecords" ->
                createHiddenRecordsConflict(new OperatorRequest.PurgeRecords(Map.of(PARTITION_ID, 5L)));
            default -> throw new AssertionError("request=" + requestName + " has a key in OrderRules, but no scenario");
        };
    }

    /** Broker D holds no replica at first, so it survives each forced election. */
    private static Conflict createConflict(ApiMessage request, Runnable laterChange, Supplier<Object> stateReader) {
        int version = Math.min(1, ApiKeys.forId(request.apiKey()).latestVersion());
        return new Conflict(
                D,
                client -> client.sendRequest(request, Math.max(version, request.lowestSupportedVersion())),
                laterChange,
                stateReader);
    }

    private static Conflict createConflict(
            OperatorRequest request, Runnable laterChange, Supplier<Object> stateReader) {
        return new Conflict(
                D,
                client -> {
                    client.clientId = OperatorProtocol.CLIENT_ID;
                    client.sendOperatorRequest(request);
                },
                laterChange,
                stateReader);
    }

    private Conflict createAclConflict(ApiMessage request, ApiMessage laterRequest) {
        return createConflict(
                request,
                () -> connectClient(B).callApi(laterRequest, 1),
                () -> scenario.getImage().getSecurity().getAclCount());
    }

    private Conflict createQuotaConflict() {
        var entry = new AlterClientQuotasRequestData.EntryData()
                .setEntity(List.of(new AlterClientQuotasRequestData.EntityData()
                        .setEntityType("client-id")
                        .setEntityName("billing")))
                .setOps(List.of(new AlterClientQuotasRequestData.OpData()
                        .setKey("producer_byte_rate")
                        .setRemove(true)));
        QuotaEntity entity = new QuotaEntity(QuotaEntity.Selector.ABSENT, QuotaEntity.Selector.selectName("billing"));
        return createConflict(
                new AlterClientQuotasRequestData().setEntries(List.of(entry)),
                () -> executeRequest(
                        new ControllerRequest.AlterQuotas(entity, Map.of("producer_byte_rate", "1000000"), List.of())),
                () -> scenario.getImage().getSecurity().getQuotas());
    }

    private Conflict createBrokerConflict(OperatorRequest request, ControllerRequest laterRequest) {
        return createConflict(
                request,
                () -> executeRequest(laterRequest),
                () -> scenario.getImage().findBroker(E).draining());
    }

    private Conflict createHiddenTopicConflict(OperatorRequest request) {
        deleteTopic();
        return createConflict(
                request,
                () -> {
                    executeRequest(new ControllerRequest.UndeleteTopic(TOPIC_ID, TOPIC_NAME, new UUID(3, 3)));
                    deleteTopic();
                },
                () -> scenario.getImage().listHiddenTopics().size());
    }

    private Conflict createHiddenRecordsConflict(OperatorRequest request) {
        commitAndDeleteRecords();
        return createConflict(
                request,
                () -> {
                    undeleteRecords();
                    deleteRecords();
                },
                () -> scenario.getState().hiddenRanges());
    }

    private void forceElectionAndLoseItsLeader() {
        scenario.commitRecords(A, 5);
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> !scenario.listIsr().contains(C));
        scenario.forceElection(2, C, A, B);
        scenario.startBrokers(A);
        scenario.waitUntil(() -> scenario.getState()
                .isr()
                .contains(scenario.getImage().findBroker(A).identity()));
        scenario.runForMs(2_000);
        scenario.commitRecords(C, 5);
        scenario.getNode(A).kill();
        scenario.getNode(C).kill();
        scenario.startBrokers(B);
        scenario.waitUntil(() -> scenario.getLeaderId() == -1);
    }

    private void commitAndDeleteRecords() {
        scenario.commitRecords(A, 10);
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, 5);
        deleteRecords();
    }

    private void deleteRecords() {
        executeRequest(new ControllerRequest.DeleteRecords(
                PARTITION_ID, scenario.getState().epoch(), 5));
    }

    private void undeleteRecords() {
        executeRequest(new ControllerRequest.UndeleteRecords(Map.of(PARTITION_ID, 5L)));
    }

    private void deleteTopic() {
        executeRequest(new ControllerRequest.DeleteTopic(TOPIC_ID));
    }

    private void recreateTopic() {
        deleteTopic();
        executeRequest(new ControllerRequest.CreateTopic(new UUID(2, 2), TOPIC_NAME, 1, 3, List.of(), Map.of(), false));
    }

    private void setRetention() {
        executeRequest(
                new ControllerRequest.AlterTopicSettings(TOPIC_ID, Map.of("retention.ms", "120000"), List.of(), false));
    }

    private void reassignPartition() {
        executeRequest(new ControllerRequest.Reassign(PARTITION_ID, List.of(A, B, D)));
    }

    private static ApiMessage createGrant() {
        return new CreateAclsRequestData().setCreations(List.of(CreateAclsRequest.aclCreation(BINDING)));
    }

    private static ApiMessage createRevocation() {
        return new DeleteAclsRequestData().setFilters(List.of(DeleteAclsRequest.deleteAclsFilter(BINDING.toFilter())));
    }

    private Optional<Integer> findPartitionCount() {
        return Optional.ofNullable(scenario.getImage().findTopic(TOPIC_NAME))
                .map(topic -> topic.partitions().size());
    }

    private Topic getTopic() {
        return scenario.getImage().findTopic(TOPIC_ID);
    }

    private void executeRequest(ControllerRequest request) {
        assertThat(scenario.callController(D, request)).isNotInstanceOf(ControllerReply.Failure.class);
        scenario.runForMs(100);
    }

    private KafkaTestClient connectClient(int brokerId) {
        KafkaTestClient client = scenario.connectClient(brokerId);
        client.certificateSubject = SUBJECT;
        client.sendSoftwareName("librdkafka");
        return client;
    }
}
