package io.epochlog.kafka.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.SampleRequests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.storage.api.PartitionLog;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.Field;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** ACLs hold on the error, timeout and overload paths of every API, and for requests that wait while ACLs change. */
class AuthorizationFaultTest {
    private static final String SECRET = "secret";

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(
            new SecuritySettings(true, List.of(), Set.of("User:CN=admin"), Map.of())));
    private final Topic events = cluster.createTopic("events", 1);

    enum Fault {
        NONE,
        STALE_IMAGE,
        NO_CONTROLLER,
        OTHER_LEADER,
        NO_FOLLOWERS,
        METADATA_BACKLOG
    }

    @BeforeEach
    void allowAllButSecret() {
        for (ResourceType type : List.of(ResourceType.TOPIC, ResourceType.GROUP)) {
            addAcl(type, Acl.WILDCARD, true);
            addAcl(type, SECRET, false);
        }
    }

    @ParameterizedTest
    @EnumSource
    void neitherShowsNorChangesDeniedTopic(Fault fault) {
        assertThat(findViolations("CN=alice", fault)).isEmpty();
        assertThat(cluster.getCount(1, "kafka_metadata_refusals_total") > 0).isEqualTo(fault == Fault.METADATA_BACKLOG);
    }

    @Test
    void checkerDetectsAccessOfSuperUser() {
        assertThat(findViolations("CN=admin", Fault.NONE))
                .contains(
                        "Metadata shows the name",
                        "Metadata shows the ID",
                        "Fetch shows a record",
                        "Produce appends",
                        "DeleteRecords reaches the controller");
    }

    @Test
    void returnsNoRecordToFetchThatWaitedWhileAclWasAdded() {
        TestClient alice = connectClient("CN=alice");
        alice.sendRequest(Requests.createFetch(events, Requests.createPosition(0, 0))
                .setMinBytes(1)
                .setMaxWaitMs(20_000));
        addAcl(ResourceType.TOPIC, events.name(), false);

        connectClient("CN=admin").produceRecords(events, 0, 0, 1, 10);
        cluster.simulation.runForMs(200);
        assertThat(alice.getResponseCount()).isZero();
        assertThat(alice.closed).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"events, 0", "unrelated, 1"})
    void authorizesQueuedRequestWhenItStarts(String deniedName, long expectedEndOffset) {
        TestClient alice = connectClient("CN=alice");
        alice.setUnsentBytes(1 << 20);
        alice.sendRequest(Requests.createProduce(events, 0, Requests.createBatch(0, 1, 10)));
        addAcl(ResourceType.TOPIC, deniedName, false);

        alice.setUnsentBytes(0);
        cluster.simulation.runForMs(200);
        assertThat(cluster.findLog(events, 0, 1).getLogEndOffset()).isEqualTo(expectedEndOffset);
    }

    /** The second request of a test client is handled in place, and the fourth is decoded. */
    @ParameterizedTest
    @CsvSource({"1, true", "3, true", "1, false", "3, false"})
    void returnsNoRecordToWaitingFetchOfEstablishedConsumer(int earlierRequestCount, boolean usesSession) {
        TestClient alice = connectClient("CN=alice");
        FetchRequestData request =
                Requests.createFetch(events, Requests.createPosition(0, 0)).setSessionEpoch(usesSession ? 0 : -1);
        for (int epoch = 1; epoch <= earlierRequestCount; epoch++) {
            int sessionId = alice.callApi(request, FetchResponseData.class).sessionId();
            if (usesSession) {
                request.setTopics(List.of()).setSessionId(sessionId).setSessionEpoch(epoch);
            }
        }
        alice.sendRequest(request.setMaxWaitMs(20_000));
        cluster.simulation.runForMs(10);
        addAcl(ResourceType.TOPIC, events.name(), false);
        connectClient("CN=admin").produceRecords(events, 0, 0, 1, 10);
        cluster.simulation.runUntil(() -> alice.closed || alice.getResponseCount() > 0, 200);

        assertThat(alice.inPlaceCount).isPositive();
        assertThat(cluster.getCount(1, "kafka_fetch_bytes_total")).isZero();
    }

    @Test
    void endsFetchSessionWhenAclsChangeAndOpensNoneWithDeniedTopic() {
        TestClient alice = connectClient("CN=alice");
        FetchRequestData full =
                Requests.createFetch(events, Requests.createPosition(0, 0)).setSessionEpoch(0);
        int sessionId = alice.callApi(full, FetchResponseData.class).sessionId();
        addAcl(ResourceType.TOPIC, events.name(), false);

        assertThat(alice.callApi(
                                new FetchRequestData().setSessionId(sessionId).setSessionEpoch(1),
                                FetchResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        FetchResponseData denial = alice.callApi(full, FetchResponseData.class);
        assertThat(denial.sessionId()).isZero();
        assertThat(denial.responses().getFirst().partitions().getFirst().errorCode())
                .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }

    @Test
    void deniesProduceAfterEarlierOneWasGrantedInPlace() {
        TestClient alice = connectClient("CN=alice");
        alice.produceRecords(events, 0, 0, 2, 10);
        addAcl(ResourceType.TOPIC, events.name(), false);

        assertThat(alice.produceBatch(events, 0, Requests.createBatch(2, 1, 10)).errorCode())
                .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        assertThat(alice.inPlaceCount).isOne();
    }

    /** Sends every version of every API for all topics, and for the secret one by ID and by name. */
    private Set<String> findViolations(String subject, Fault fault) {
        var apis = connectClient(subject)
                .callApi(new ApiVersionsRequestData(), ApiVersionsResponseData.class)
                .apiKeys();
        Topic secret = createSecretTopic(fault);
        Uuid secretId = KafkaIds.toKafkaUuid(secret.id());
        List<BiFunction<Field, Object, Object>> editors = List.of(
                (field, value) -> field.type.isArray() ? (field.type.isNullable() ? null : new Object[0]) : value,
                (_, value) -> SECRET.equals(value) ? events.name() : value,
                (field, value) -> SECRET.equals(value) ? (field.type.isNullable() ? null : "") : value,
                (_, value) -> value instanceof MemoryRecords
                        ? Requests.createBatch(1, 1, 10)
                        : (secretId.equals(value) ? Uuid.ZERO_UUID : value));
        Set<String> violations = new TreeSet<>();
        for (ApiKeys apiKey : apis.stream()
                .map(api -> ApiKeys.forId(api.apiKey()))
                .sorted(Comparator.comparing(ApiKeys.DELETE_TOPICS::equals))
                .toList()) {
            if (fault == Fault.METADATA_BACKLOG && apiKey == ApiKeys.METADATA) {
                cluster.controller.commitRecords(IntStream.range(0, 2_000)
                        .<MetadataRecord>mapToObj(index -> new MetadataRecord.PutTopic(
                                new UUID(9, index), "t".repeat(240) + index, TopicConfig.DEFAULTS))
                        .toList());
                sendLargeMetadataRequests(1_200);
            }
            for (short version = apiKey.oldestVersion(); version <= apiKey.latestVersion(false); version++) {
                for (BiFunction<Field, Object, Object> editor : editors) {
                    ApiMessage request = SampleRequests.createRequest(apiKey, version, secret, editor);
                    TestClient client = connectClient(subject);
                    client.sendRequest(request, version);
                    client.responseListener = () ->
                            checkResponse(request, client.receiveResponse(ApiMessage.class), secretId, violations);
                }
            }
            if (fault == Fault.METADATA_BACKLOG && apiKey == ApiKeys.METADATA) {
                // The newest requests go first, so those under test time out.
                sendLargeMetadataRequests(4_400);
            }
            cluster.simulation.runForMs(fault == Fault.STALE_IMAGE ? 0 : 50);
            PartitionLog log = cluster.findLog(secret, 0, 1);
            if (log != null && log.getLogEndOffset() > 1) {
                violations.add("Produce appends");
            }
        }
        cluster.simulation.runForMs(40_000);
        cluster.controller.requests.stream()
                .filter(request -> request.toString().contains(SECRET)
                        || request.toString().contains(secret.id().toString()))
                .forEach(request -> violations.add(request.getClass().getSimpleName() + " reaches the controller"));
        return violations;
    }

    private static void checkResponse(ApiMessage request, ApiMessage response, Uuid secretId, Set<String> violations) {
        String apiName = ApiKeys.forId(request.apiKey()).name;
        Map.of("the name", SECRET, "the ID", secretId.toString()).forEach((description, text) -> {
            if (response.toString().contains(text) && !request.toString().contains(text)) {
                violations.add(apiName + " shows " + description);
            }
        });
        if (response.toString().matches("(?s).*(highWatermark|[oO]ffset)=[1-9].*")) {
            violations.add(apiName + " shows a record");
        }
    }

    private Topic createSecretTopic(Fault fault) {
        if (fault == Fault.STALE_IMAGE) {
            cluster.getBroker(1).channel().setUpdateDelayMs(1_000);
            return cluster.controller.createTopic(SECRET, 1, Map.of());
        }
        Topic secret = cluster.createTopic(SECRET, 1);
        connectClient("CN=admin").produceRecords(secret, 0, 0, 1, 10);
        switch (fault) {
            case NO_CONTROLLER -> cluster.getBroker(1).channel().disconnect();
            case OTHER_LEADER -> cluster.moveLeader(secret, 0, 2);
            case NO_FOLLOWERS -> cluster.partitionBroker(1);
            default -> {}
        }
        return secret;
    }

    private void sendLargeMetadataRequests(int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            TestClient client = connectClient("CN=admin");
            client.discardsResponses = true;
            client.sendRequest(new MetadataRequestData().setTopics(null));
        }
        cluster.simulation.runForMs(10);
    }

    private TestClient connectClient(String subject) {
        TestClient client = cluster.connectClient(1);
        client.certificateSubject = subject;
        return client;
    }

    private void addAcl(ResourceType type, String name, boolean allowed) {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutAcl(
                new Acl("User:CN=alice", Acl.WILDCARD, type.code(), name, false, AclOperation.ALL.code(), allowed))));
        cluster.simulation.runForMs(10);
    }
}
