package io.epochlog.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.FakeLargeListing;
import io.epochlog.kafka.Requests;
import io.epochlog.kafka.SampleRequests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.Acl;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** ACL semantics, and the rule of every served API. */
class AuthorizationTest {
    private static final String ALICE = "User:CN=alice";
    private static final String NAME = "events";
    private static final String AUTHORIZATION_ERROR = "(?s).*[eE]rrorCode=(29|30|31|53)\\b.*";
    private static final Set<ApiKeys> UNRESTRICTED_APIS = Set.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.SASL_HANDSHAKE,
            ApiKeys.SASL_AUTHENTICATE,
            ApiKeys.DESCRIBE_CLUSTER,
            ApiKeys.LIST_GROUPS,
            ApiKeys.LIST_TRANSACTIONS);

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(
            new SecuritySettings(true, List.of(), Set.of("User:CN=admin"), Map.of())));
    private final Topic topic = cluster.createTopic(NAME, 1);
    private final TestClient alice = connectClient("CN=alice");

    @Test
    void deniesEveryVersionOfEveryApiWithoutAcls() {
        for (ApiKeys apiKey : listRestrictedApis()) {
            for (short version = apiKey.oldestVersion(); version <= apiKey.latestVersion(false); version++) {
                alice.sendRequest(SampleRequests.createRequest(apiKey, version, topic), version);
                answerGroupRequests(apiKey.messageType.newResponse());
                assertThat(alice.receiveResponse(ApiMessage.class).toString())
                        .as("%s version %d", apiKey, version)
                        // These versions have no error field.
                        .matches(
                                apiKey == ApiKeys.DESCRIBE_LOG_DIRS && version < 3
                                        ? ".*results=\\[].*"
                                        : AUTHORIZATION_ERROR);
            }
        }
        assertThat(cluster.groupRequests)
                .noneMatch(request -> request.toString().contains(NAME));
        assertThat(cluster.controller.getImage().findTopic(NAME)).isNotNull();
    }

    @Test
    void reportsOnlyOperationsThatAclsAllow() {
        addAcl(createAcl(ResourceType.TOPIC, NAME, AclOperation.READ));
        alice.sendRequest(
                new MetadataRequestData()
                        .setTopics(null)
                        .setIncludeTopicAuthorizedOperations(true)
                        .setIncludeClusterAuthorizedOperations(true),
                (short) 10);

        MetadataResponseData response = alice.receiveResponse(MetadataResponseData.class);

        assertThat(response.topics().find(NAME).topicAuthorizedOperations())
                .isEqualTo(1 << AclOperation.READ.code() | 1 << AclOperation.DESCRIBE.code());
        assertThat(response.clusterAuthorizedOperations()).isZero();
    }

    @Test
    void closesConnectionForEveryApiBeforeAuthentication() {
        for (ApiKeys apiKey : Stream.concat(
                        listRestrictedApis().stream(),
                        Stream.of(ApiKeys.DESCRIBE_CLUSTER, ApiKeys.LIST_GROUPS, ApiKeys.LIST_TRANSACTIONS))
                .toList()) {
            TestClient anonymous = cluster.connectClient(1);
            anonymous.sendRequest(SampleRequests.createRequest(apiKey, apiKey.latestVersion(false), topic));
            cluster.simulation.runForMs(50);
            assertThat(anonymous.closed).as(apiKey.name).isTrue();
            assertThat(anonymous.getResponseCount()).as(apiKey.name).isZero();
        }
    }

    /** Each listed ACL is necessary, and together they are sufficient. */
    @ParameterizedTest
    @CsvSource({
        "PRODUCE, TOPIC:WRITE",
        "INIT_PRODUCER_ID, TOPIC:WRITE",
        "INIT_PRODUCER_ID, CLUSTER:IDEMPOTENT_WRITE",
        "FETCH, TOPIC:READ",
        "LIST_OFFSETS, TOPIC:DESCRIBE",
        "OFFSET_FOR_LEADER_EPOCH, TOPIC:DESCRIBE",
        "METADATA, TOPIC:DESCRIBE",
        "CREATE_TOPICS, TOPIC:CREATE",
        "CREATE_TOPICS, CLUSTER:CREATE",
        "DELETE_TOPICS, TOPIC:DELETE",
        "DESCRIBE_CONFIGS, TOPIC:DESCRIBE_CONFIGS",
        "ELECT_LEADERS, CLUSTER:ALTER",
        "ALTER_REPLICA_LOG_DIRS, CLUSTER:ALTER",
        "DESCRIBE_LOG_DIRS, CLUSTER:DESCRIBE",
        "FIND_COORDINATOR, GROUP:DESCRIBE",
        "JOIN_GROUP, GROUP:READ",
        "SYNC_GROUP, GROUP:READ",
        "HEARTBEAT, GROUP:READ",
        "LEAVE_GROUP, GROUP:READ",
        "CONSUMER_GROUP_HEARTBEAT, GROUP:READ TOPIC:DESCRIBE",
        "OFFSET_COMMIT, GROUP:READ TOPIC:READ",
        "OFFSET_FETCH, GROUP:DESCRIBE",
        "OFFSET_DELETE, GROUP:DELETE TOPIC:READ",
        "DESCRIBE_GROUPS, GROUP:DESCRIBE",
        "CONSUMER_GROUP_DESCRIBE, GROUP:DESCRIBE",
        "DELETE_GROUPS, GROUP:DELETE",
        "ADD_OFFSETS_TO_TXN, TRANSACTIONAL_ID:WRITE GROUP:READ",
        "END_TXN, TRANSACTIONAL_ID:WRITE",
        "TXN_OFFSET_COMMIT, TRANSACTIONAL_ID:WRITE GROUP:READ TOPIC:READ",
        "DESCRIBE_TRANSACTIONS, TRANSACTIONAL_ID:DESCRIBE",
        "DESCRIBE_PRODUCERS, TOPIC:READ",
        "DESCRIBE_PRODUCERS, CLUSTER:DESCRIBE",
        "WRITE_TXN_MARKERS, CLUSTER:ALTER",
        "CREATE_ACLS, CLUSTER:ALTER",
        "DELETE_ACLS, CLUSTER:ALTER",
        "DESCRIBE_ACLS, CLUSTER:DESCRIBE",
        "ALTER_USER_SCRAM_CREDENTIALS, CLUSTER:ALTER",
        "DESCRIBE_USER_SCRAM_CREDENTIALS, CLUSTER:DESCRIBE",
        "ALTER_CONFIGS, TOPIC:ALTER_CONFIGS",
        "INCREMENTAL_ALTER_CONFIGS, TOPIC:ALTER_CONFIGS",
        "CREATE_PARTITIONS, TOPIC:ALTER",
        "DELETE_RECORDS, TOPIC:DELETE",
        "ALTER_PARTITION_REASSIGNMENTS, CLUSTER:ALTER",
        "LIST_PARTITION_REASSIGNMENTS, CLUSTER:DESCRIBE"
    })
    void requiresExactlyTheDocumentedAcls(ApiKeys apiKey, String grants) {
        checkRequiredAcls(() -> callSample(apiKey), grants);
    }

    @ParameterizedTest
    @CsvSource({
        "FIND_COORDINATOR, 3, TRANSACTIONAL_ID:DESCRIBE",
        "FIND_COORDINATOR, 6, TRANSACTIONAL_ID:DESCRIBE",
        "INIT_PRODUCER_ID, 5, TRANSACTIONAL_ID:WRITE",
        "ADD_PARTITIONS_TO_TXN, 3, TRANSACTIONAL_ID:WRITE TOPIC:WRITE",
        "PRODUCE, 7, TRANSACTIONAL_ID:WRITE TOPIC:WRITE",
        "PRODUCE, 13, TRANSACTIONAL_ID:WRITE TOPIC:WRITE"
    })
    void transactionalFormRequiresAclOfItsId(ApiKeys apiKey, short version, String grants) {
        ApiMessage sample = SampleRequests.createRequest(apiKey, version, topic);
        ApiMessage request = switch (sample) {
            case FindCoordinatorRequestData data ->
                data.setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id());
            case InitProducerIdRequestData data -> data.setTransactionalId(NAME);
            case ProduceRequestData data -> data.setTransactionalId(NAME);
            default -> sample;
        };
        checkRequiredAcls(() -> callApi(request, version), grants);
    }

    @Test
    void deniedTransactionalBatchIsAnsweredOnlyAfterItsCoordinatorKnows() {
        cluster.controller.commitRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1);
        List<Consumer<TransactionReply>> reportCallbacks = new ArrayList<>();
        cluster.getBroker(1)
                .replicas()
                .getTransactionParticipants()
                .getChannel()
                .setCoordinatorHandler((request, callback) -> {
                    assertThat(((TransactionRequest.Verify) request).isRefusalReport())
                            .isTrue();
                    reportCallbacks.add(callback);
                });
        addAcl(createAcl(ResourceType.TRANSACTIONAL_ID, NAME, AclOperation.WRITE));
        ProduceRequestData request = Requests.createProduce(
                        topic,
                        0,
                        MemoryRecords.withTransactionalRecords(
                                Compression.NONE, 7, (short) 0, 0, new SimpleRecord(new byte[1])))
                .setTransactionalId(NAME);

        alice.sendRequest(request, (short) 7);
        cluster.simulation.runForMs(100);
        reportCallbacks.getLast().accept(TransactionReply.ENDED);
        assertThat(alice.receiveResponse(ApiMessage.class).toString()).matches(AUTHORIZATION_ERROR);

        alice.sendRequest(request, (short) 7);
        cluster.simulation.runForMs(100);
        reportCallbacks.getLast().accept(TransactionReply.RETRY);
        cluster.simulation.runForMs(100);
        assertThat(alice.isClosed()).isTrue();
    }

    private void checkRequiredAcls(Supplier<String> call, String grants) {
        List<Acl> acls = Stream.of(grants.split(" ", -1))
                .map(grant -> grant.split(":", -1))
                .map(parts -> createAcl(
                        ResourceType.valueOf(parts[0]),
                        parts[0].equals("CLUSTER") ? Permissions.CLUSTER_NAME : NAME,
                        AclOperation.valueOf(parts[1])))
                .toList();
        acls.forEach(this::addAcl);
        for (Acl acl : acls) {
            cluster.controller.commitRecords(List.of(new MetadataRecord.RemoveAcl(acl)));
            cluster.simulation.runForMs(10);
            assertThat(call.get()).matches(AUTHORIZATION_ERROR);
            addAcl(acl);
        }
        assertThat(call.get()).doesNotMatch(AUTHORIZATION_ERROR);
    }

    @Test
    void servesAllowedTopicOfPartlyDeniedProduceAndFetch() {
        Topic secret = cluster.createTopic("secret", 1);
        addAcl(createAcl(ResourceType.TOPIC, NAME, AclOperation.ALL));
        ProduceRequestData produce = Requests.createProduce(secret, 0, Requests.createBatch(0, 1, 10));
        produce.topicData()
                .add(Requests.createProduce(topic, 0, Requests.createBatch(0, 3, 10))
                        .topicData()
                        .iterator()
                        .next()
                        .duplicate());
        FetchRequestData fetch = new FetchRequestData()
                .setTopics(Stream.of(secret, topic)
                        .map(each -> Requests.createFetch(each, Requests.createPosition(0, 0))
                                .topics()
                                .getFirst())
                        .toList());

        assertThat(alice.callApi(produce, ProduceResponseData.class).responses())
                .extracting(result ->
                        Errors.forCode(result.partitionResponses().getFirst().errorCode()))
                .containsExactly(Errors.NONE, Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(cluster.findLog(secret, 0, 1).getLogEndOffset()).isZero();
        connectClient("CN=admin").produceRecords(secret, 0, 0, 1, 10);
        assertThat(alice.callApi(fetch, FetchResponseData.class).responses())
                .extracting(result -> Requests.listOffsets(result.partitions().getFirst()))
                .containsExactly(List.of(0L, 1L, 2L), List.of());

        alice.sendRequest(Requests.createProduce(secret, 0, Requests.createBatch(1, 1, 10))
                .setAcks((short) 0));
        cluster.simulation.runForMs(50);
        assertThat(alice.closed).isTrue();
        assertThat(cluster.findLog(secret, 0, 1).getLogEndOffset()).isOne();
    }

    @Test
    void doesNotResolveTopicIdThatOnlyLaterImageKnows() {
        cluster.getBroker(1).channel().setUpdateDelayMs(100);
        Topic secret = cluster.controller.createTopic("secret", 1, Map.of());

        assertThat(alice.fetchPartition(secret, Requests.createPosition(0, 0)).errorCode())
                .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
        assertThat(alice.produceBatch(secret, 0, Requests.createBatch(0, 1, 10)).errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        MetadataRequestData byId = new MetadataRequestData()
                .setTopics(List.of(
                        new MetadataRequestTopic().setName(null).setTopicId(KafkaIds.toKafkaUuid(secret.id()))));
        assertThat(alice.callApi(byId, MetadataResponseData.class).toString()).doesNotContain("secret");
    }

    @Test
    void hidesTopicsGroupsAndOffsetsThatClientMayNotDescribe() {
        cluster.createTopic("secret", 1);
        addAcl(createAcl(ResourceType.TOPIC, NAME, AclOperation.READ));
        addAcl(createAcl(ResourceType.GROUP, "own", AclOperation.READ));

        assertThat(alice.callApi(new MetadataRequestData().setTopics(null), MetadataResponseData.class)
                        .topics())
                .extracting(MetadataResponseTopic::name)
                .containsExactly(NAME);
        assertThat(alice.callApi(Requests.createMetadata("secret", "absent"), MetadataResponseData.class)
                        .topics())
                .extracting(result -> Errors.forCode(result.errorCode()))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED, Errors.TOPIC_AUTHORIZATION_FAILED);

        alice.sendRequest(new ListGroupsRequestData());
        answerGroupRequests(new ListGroupsResponseData()
                .setGroups(Stream.of("own", "secret")
                        .map(id -> new ListGroupsResponseData.ListedGroup().setGroupId(id))
                        .toList()));
        assertThat(alice.receiveResponse(ApiMessage.class).toString())
                .contains("own")
                .doesNotContain("secret");

        alice.sendRequest(new ListGroupsRequestData());
        answerGroupRequests(new FakeLargeListing(Stream.of("own", "secret")
                .flatMap(id -> Collections.nCopies(100, id).stream())
                .toList()));
        assertThat(alice.receiveResponse(ListGroupsResponseData.class).groups())
                .hasSize(100)
                .allMatch(group -> group.groupId().equals("own"));

        alice.sendRequest(
                new OffsetFetchRequestData()
                        .setGroups(List.of(
                                new OffsetFetchRequestGroup().setGroupId("own").setTopics(null))),
                9);
        answerGroupRequests(new OffsetFetchResponseData()
                .setGroups(List.of(new OffsetFetchResponseGroup()
                        .setGroupId("own")
                        .setTopics(Stream.of(NAME, "secret")
                                .map(name -> new OffsetFetchResponseTopics().setName(name))
                                .toList()))));
        assertThat(alice.receiveResponse(ApiMessage.class).toString())
                .contains(NAME)
                .doesNotContain("secret");
    }

    @Test
    void commitsAllowedTopicBesideDeniedTopic() {
        sendCommitWithOneDeniedTopic();

        assertThat(cluster.groupRequests)
                .singleElement()
                .asString()
                .contains(NAME)
                .doesNotContain("secret");
    }

    @Test
    @ExpectedToFail(withExceptions = PartialCommitError.class)
    void deniesWholeCommitWithOneDeniedTopic() {
        sendCommitWithOneDeniedTopic();

        if (!cluster.groupRequests.isEmpty()) {
            throw new PartialCommitError();
        }
        assertThat(alice.receiveResponse(ApiMessage.class).toString())
                .matches(AUTHORIZATION_ERROR)
                .doesNotContain("errorCode=0");
    }

    /** Distinguishes the expected failure from a failed set-up. */
    private static final class PartialCommitError extends AssertionError {
        private static final long serialVersionUID = 1;
    }

    private void sendCommitWithOneDeniedTopic() {
        addAcl(createAcl(ResourceType.GROUP, "own", AclOperation.READ));
        addAcl(createAcl(ResourceType.TOPIC, NAME, AclOperation.READ));
        alice.sendRequest(
                new OffsetCommitRequestData()
                        .setGroupId("own")
                        .setTopics(Stream.of(NAME, "secret")
                                .map(name -> new OffsetCommitRequestTopic()
                                        .setName(name)
                                        .setPartitions(List.of(new OffsetCommitRequestPartition())))
                                .toList()),
                9);
        cluster.simulation.runForMs(50);
    }

    @Test
    void quarantineNeedsAlterOnTheCluster() {
        OperatorRequest listing = new OperatorRequest.ListQuarantineFiles();
        OperatorRequest read = new OperatorRequest.ReadQuarantineFile("absent.batches", 0);
        assertThat(alice.callOperator(new OperatorRequest.DescribeGaps(NAME)).toString())
                .contains("denied DESCRIBE on CLUSTER");

        addAcl(createAcl(ResourceType.CLUSTER, Permissions.CLUSTER_NAME, AclOperation.DESCRIBE));
        addAcl(createAcl(ResourceType.TOPIC, NAME, AclOperation.READ));
        assertThat(alice.callOperator(new OperatorRequest.DescribeGaps(NAME)))
                .isInstanceOf(OperatorResponse.TopicGaps.class);
        assertThat(List.of(listing, read))
                .allSatisfy(request ->
                        assertThat(alice.callOperator(request).toString()).contains("denied ALTER on CLUSTER"));

        addAcl(createAcl(ResourceType.CLUSTER, Permissions.CLUSTER_NAME, AclOperation.ALTER));
        assertThat(alice.callOperator(listing)).isEqualTo(new OperatorResponse.QuarantineFiles(List.of()));
        assertThat(alice.callOperator(read).toString()).contains("cannot read the quarantine");
    }

    @Test
    void authorizesOperatorRequests() {
        OperatorRequest election = new OperatorRequest.ForceElection(new PartitionId(topic.id(), 0), -1);
        assertThat(alice.callOperator(new OperatorRequest.DescribeTopic(NAME)).toString())
                .contains("denied DESCRIBE on CLUSTER");
        addAcl(createAcl(ResourceType.CLUSTER, Permissions.CLUSTER_NAME, AclOperation.DESCRIBE));
        assertThat(alice.callOperator(new OperatorRequest.DescribeTopic(NAME)))
                .isInstanceOf(OperatorResponse.TopicState.class);
        assertThat(alice.callOperator(election).toString()).contains("denied ALTER on CLUSTER");
        addAcl(createAcl(ResourceType.CLUSTER, Permissions.CLUSTER_NAME, AclOperation.ALTER));
        assertThat(alice.callOperator(election)).isInstanceOf(OperatorResponse.Success.class);
    }

    @Test
    void appliesPrefixesWildcardsHostsAndDenials() {
        int topicType = ResourceType.TOPIC.code();
        addAcl(new Acl(ALICE, "*", topicType, "billing.", true, AclOperation.WRITE.code(), true));
        addAcl(new Acl(Acl.ANY_PRINCIPAL, "*", topicType, "billing.audit", false, AclOperation.WRITE.code(), false));
        addAcl(new Acl(Acl.ANY_PRINCIPAL, "10.0.0.1", topicType, "*", false, AclOperation.READ.code(), true));
        SecurityImage image = MetadataImage.EMPTY
                .applyRecords(1, cluster.controller.getImage().toRecords())
                .getSecurity();
        Permissions permissions = new Permissions(image, ALICE, "10.0.0.2");

        assertThat(permissions.isAllowed(AclOperation.WRITE, ResourceType.TOPIC, "billing.eu"))
                .isTrue();
        assertThat(permissions.isAllowed(AclOperation.WRITE, ResourceType.GROUP, "billing.eu"))
                .isFalse();
        assertThat(permissions.isAllowed(AclOperation.WRITE, ResourceType.TOPIC, "billing"))
                .isFalse();
        assertThat(permissions.isAllowed(AclOperation.WRITE, ResourceType.TOPIC, "billing.audit"))
                .isFalse();
        assertThat(permissions.isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, "billing.audit"))
                .isTrue();
        assertThat(permissions.isAllowed(AclOperation.READ, ResourceType.TOPIC, "billing.eu"))
                .isFalse();
        assertThat(permissions.isAllowedOnAnyTopic(AclOperation.WRITE)).isTrue();
        assertThat(new Permissions(image, "User:bob", "10.0.0.1")
                        .isAllowed(AclOperation.READ, ResourceType.TOPIC, NAME))
                .isTrue();
        addAcl(new Acl(ALICE, "*", topicType, "bill", true, AclOperation.ALL.code(), false));
        assertThat(new Permissions(cluster.controller.getImage().getSecurity(), ALICE, "10.0.0.2")
                        .isAllowedOnAnyTopic(AclOperation.WRITE))
                .isFalse();
    }

    private List<ApiKeys> listRestrictedApis() {
        return cluster
                .connectClient(1)
                .callApi(new ApiVersionsRequestData(), ApiVersionsResponseData.class)
                .apiKeys()
                .stream()
                .map(api -> ApiKeys.forId(api.apiKey()))
                .filter(apiKey -> !UNRESTRICTED_APIS.contains(apiKey))
                .toList();
    }

    private String callSample(ApiKeys apiKey) {
        short version = apiKey.latestVersion(false);
        return callApi(SampleRequests.createRequest(apiKey, version, topic), version);
    }

    private String callApi(ApiMessage request, short version) {
        alice.sendRequest(request, version);
        answerGroupRequests(ApiKeys.forId(request.apiKey()).messageType.newResponse());
        return alice.receiveResponse(ApiMessage.class).toString();
    }

    private void answerGroupRequests(ApiMessage response) {
        cluster.simulation.runForMs(5);
        cluster.groupCallbacks.forEach(
                callback -> cluster.getBroker(1).runtime().loop().execute(() -> callback.accept(response)));
        cluster.groupCallbacks.clear();
    }

    private TestClient connectClient(String subject) {
        TestClient client = cluster.connectClient(1);
        client.certificateSubject = subject;
        return client;
    }

    private void addAcl(Acl acl) {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutAcl(acl)));
        cluster.simulation.runForMs(10);
    }

    private static Acl createAcl(ResourceType type, String name, AclOperation operation) {
        return new Acl(ALICE, Acl.WILDCARD, type.code(), name, false, operation.code(), true);
    }
}
