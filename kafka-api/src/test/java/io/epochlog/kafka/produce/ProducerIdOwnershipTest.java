package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.ProducerIdOwners;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.Acl;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProducerIdOwnershipTest {
    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(new SecuritySettings(
            true, List.of(), Set.of("User:CN=billing", "User:CN=scanner", "User:CN=BB", "User:CN=Aa"), Map.of())));
    private final Topic topic = cluster.createTopic("events", 1);

    @BeforeEach
    void startAtFeatureVersion3() {
        commitRecord(new MetadataRecord.SetFeatureVersion(FeatureVersion.V3));
    }

    @Test
    void refusesBatchUnderProducerIdOfAnotherPrincipal() {
        TestClient client = connectClient(2, "CN=billing");
        client.sendRequest(new InitProducerIdRequestData().setTransactionalId(null));
        long producerId =
                client.receiveResponse(InitProducerIdResponseData.class).producerId();

        assertThat(produceBatch("CN=scanner", producerId, 5)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        assertThat(produceBatch("CN=scanner", producerId + 1, 0)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        assertThat(produceBatch("CN=billing", producerId, 0)).isEqualTo(Errors.NONE);
    }

    @Test
    void issuesNoIdZeroWithoutAPrincipal() {
        TestCluster anonymousCluster = new TestCluster();
        // The next block begins at 0.
        anonymousCluster.controller.nextProducerId = -100;
        for (int index = 0; index < 5; index++) {
            assertThat(anonymousCluster
                            .connectClient(1)
                            .callApi(
                                    new InitProducerIdRequestData().setTransactionalId(null),
                                    InitProducerIdResponseData.class)
                            .producerId())
                    .isPositive();
        }
    }

    @Test
    void acceptsProducerIdsOfEarlierReleasesAndOfQuarantineRestore() {
        assertThat(produceBatch("CN=scanner", (126L << 48) + 4_000_000, 0)).isEqualTo(Errors.NONE);
        assertThat(produceBatch("CN=scanner", Long.MAX_VALUE - 1, 0)).isEqualTo(Errors.NONE);
    }

    @Test
    void refusesBatchOfAnotherPrincipalWithEqualHash() {
        assertThat(ProducerIdTags.hashPrincipal("User:CN=Aa")).isEqualTo(ProducerIdTags.hashPrincipal("User:CN=BB"));
        finalizeUpgrade();
        long producerId = initProducer("CN=Aa");

        assertThat(produceBatch("CN=BB", producerId, 5)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        assertThat(produceBatch("CN=Aa", producerId, 0)).isEqualTo(Errors.NONE);
    }

    @Test
    void runningProducerKeepsItsEarlierIdAndNoOtherPrincipalCanUseIt() {
        long hashedId = initProducer("CN=Aa");
        long untaggedId = 7;
        finalizeUpgrade();
        assertThat(produceBatch("CN=Aa", hashedId, 0)).isEqualTo(Errors.NONE);
        assertThat(produceBatch("CN=Aa", untaggedId, 0)).isEqualTo(Errors.NONE);
        cluster.simulation.runForMs(2_000);

        assertThat(List.of(hashedId, untaggedId))
                .extracting(producerId -> produceBatch("CN=BB", producerId, 5))
                .containsOnly(Errors.INVALID_PRODUCER_ID_MAPPING);
        setBindingAge(ProducerIdOwnership.CLAIM_PERIOD_MS);
        assertThat(List.of(hashedId, untaggedId))
                .extracting(producerId -> produceBatch("CN=Aa", producerId, 0))
                .containsOnly(Errors.NONE);
    }

    @Test
    void unclaimedIdWaitsForItsClaimAfterGracePeriodAndIsRefusedLater() {
        long hashedId = initProducer("CN=Aa");
        finalizeUpgrade();

        setBindingAge(ProducerIdOwnership.GRACE_PERIOD_MS);
        assertThat(sendBatch(connectClient(1, "CN=Aa"), 7, 0)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        cluster.simulation.runForMs(2_000);
        assertThat(produceBatch("CN=Aa", 7, 0)).isEqualTo(Errors.NONE);

        setBindingAge(ProducerIdOwnership.CLAIM_PERIOD_MS);
        assertThat(produceBatch("CN=Aa", 8, 0)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
        assertThat(produceBatch("CN=BB", hashedId, 0)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    }

    @Test
    void indexThatTheImageLacksGetsARetriableError() {
        finalizeUpgrade();
        long producerId = 1_000_000 + ProducerIdTags.encodeTag(0);
        TestClient client = connectClient(1, "CN=Aa");

        assertThat(sendBatch(client, producerId, 0)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        commitRecord(new MetadataRecord.PutPrincipalIndex("User:CN=Aa", 0, 0));
        assertThat(sendBatch(client, producerId, 0)).isEqualTo(Errors.NONE);
    }

    @Test
    void issuesNoIdUnderAnIndexThatIsNotStable() {
        finalizeUpgrade();
        commitRecord(new MetadataRecord.PutPrincipalIndex("User:CN=Aa", 0, 1));
        cluster.getBroker(2).channel().disconnect();

        assertThat(initProducer("CN=Aa")).isEqualTo(-1);
    }

    @Test
    void refusesNewPrincipalAtTheLimit() {
        finalizeUpgrade();
        cluster.controller.commitRecords(IntStream.range(0, ProducerIdOwners.MAX_PRINCIPAL_COUNT - 1)
                .<MetadataRecord>mapToObj(index -> new MetadataRecord.PutPrincipalIndex("User:" + index, index, 0))
                .toList());

        assertThat(produceBatch("CN=Aa", initProducer("CN=Aa"), 0)).isEqualTo(Errors.NONE);
        assertThat(Errors.forCode(requestProducerId("CN=BB").errorCode())).isEqualTo(Errors.POLICY_VIOLATION);
    }

    @Test
    void producerIdOfQuarantineRestoreNeedsAlterOnCluster() {
        commitRecord(new MetadataRecord.PutAcl(new Acl(
                "User:CN=writer",
                Acl.WILDCARD,
                ResourceType.TOPIC.code(),
                topic.name(),
                false,
                AclOperation.WRITE.code(),
                true)));

        assertThat(produceBatch("CN=writer", 7, 0)).isEqualTo(Errors.NONE);
        assertThat(produceBatch("CN=writer", Long.MAX_VALUE - 1, 0)).isEqualTo(Errors.CLUSTER_AUTHORIZATION_FAILED);
    }

    private void finalizeUpgrade() {
        commitRecord(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4));
        cluster.simulation.runForMs(2_000);
    }

    private void setBindingAge(long ageMs) {
        commitRecord(new MetadataRecord.StartProducerIdBinding(
                cluster.controller
                        .getImage()
                        .getSecurity()
                        .getProducerIdOwners()
                        .start()
                        .firstProducerId(),
                SimulatedNode.WALL_CLOCK_ORIGIN_MS - ageMs));
    }

    private void commitRecord(MetadataRecord record) {
        cluster.controller.commitRecords(List.of(record));
        cluster.simulation.runForMs(100);
    }

    private long initProducer(String subject) {
        return requestProducerId(subject).producerId();
    }

    private InitProducerIdResponseData requestProducerId(String subject) {
        return connectClient(2, subject)
                .callApi(new InitProducerIdRequestData().setTransactionalId(null), InitProducerIdResponseData.class);
    }

    /** Retries once, after the broker has updated its image. */
    private Errors produceBatch(String subject, long producerId, int producerEpoch) {
        TestClient client = connectClient(1, subject);
        Errors error = sendBatch(client, producerId, producerEpoch);
        cluster.simulation.runForMs(100);
        return error == Errors.NOT_ENOUGH_REPLICAS ? sendBatch(client, producerId, producerEpoch) : error;
    }

    private Errors sendBatch(TestClient client, long producerId, int producerEpoch) {
        client.sendRequest(Requests.createProduce(
                topic,
                0,
                MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) producerEpoch, 0, new SimpleRecord(1, new byte[1]))));
        return Errors.forCode(client.receiveProduceResponse().errorCode());
    }

    private TestClient connectClient(int brokerId, String subject) {
        TestClient client = cluster.connectClient(brokerId);
        client.certificateSubject = subject;
        return client;
    }
}
