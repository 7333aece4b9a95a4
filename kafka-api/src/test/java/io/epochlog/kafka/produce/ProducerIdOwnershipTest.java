package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class ProducerIdOwnershipTest {
    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(new SecuritySettings(
            true, List.of(), Set.of("User:CN=billing", "User:CN=scanner", "User:CN=BB"), Map.of())));
    private final Topic topic = cluster.createTopic("events", 1);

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
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void refusesBatchOfAnotherPrincipalWithEqualHash() {
        assertThat(produceBatch("CN=BB", ProducerIdOwnership.bindId(1, "User:CN=Aa"), 5))
                .isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    }

    private Errors produceBatch(String subject, long producerId, int producerEpoch) {
        TestClient client = connectClient(1, subject);
        client.sendRequest(Requests.createProduce(
                topic,
                0,
                MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) producerEpoch, 0, new SimpleRecord(1, new byte[1]))));
        return Errors.forCode(client.receiveProduceResult().errorCode());
    }

    private TestClient connectClient(int brokerId, String subject) {
        TestClient client = cluster.connectClient(brokerId);
        client.certificateSubject = subject;
        return client;
    }
}
