package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaType;
import io.epochlog.testkit.ExpectedFailures;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The quota of a SASL user, across its connections. */
class UserQuotaTest {
    private static final int BYTES_PER_SECOND = 1_000;
    private static final int VALUE_BYTES = 6_000;

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS.withSecurity(new SecuritySettings(
            true,
            List.of("PLAIN"),
            Set.of("User:billing"),
            Map.of("billing", SecuritySettings.createVerifiers("password")))));
    private final Topic topic = cluster.createTopic("events", 1);

    @BeforeEach
    void setQuota() {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutQuotas(
                new QuotaEntity(QuotaEntity.Selector.selectName("billing"), QuotaEntity.Selector.ABSENT),
                Map.of(
                        QuotaType.PRODUCER_BYTE_RATE.getKey(),
                        Integer.toString(BYTES_PER_SECOND),
                        QuotaType.CONSUMER_BYTE_RATE.getKey(),
                        Integer.toString(BYTES_PER_SECOND)))));
        cluster.simulation.runForMs(10);
        assertThat(measureThrottleTimeMs(connectUser(null))).isPositive();
        assertThat(getLogEndOffset()).isOne();
        cluster.simulation.runForMs(10_000);
    }

    /** With {@code socket.timeout.ms=1200}, librdkafka replaces a connection that is paused for longer. */
    @Test
    void quotaHoldsForClientThatReconnects() {
        long initialOffset = getLogEndOffset();

        produceOnNewConnections(25, 1_200);

        assertThat((getLogEndOffset() - initialOffset) * VALUE_BYTES / 30)
                .as("bytes per second")
                .isBetween(BYTES_PER_SECOND / 2L, 3L * BYTES_PER_SECOND / 2);
    }

    /** Kafka forgets the use of a quota after 11 s. */
    @Test
    void earlierUseOfQuotaExpires() {
        produceOnNewConnections(20, 100);
        cluster.simulation.runForMs(20_000);

        assertThat(measureThrottleTimeMs(connectUser(null))).isLessThan(20_000);
    }

    @Test
    void userQuotaAppliesToClientWithCertificate() {
        assertThat(measureThrottleTimeMs(connectUser("CN=billing-host"))).isPositive();
    }

    @Test
    void quotaHoldsForConsumerThatReconnects() {
        int responseCount = 0;
        for (int index = 0; index < 25; index++) {
            TestClient client = connectUser(null);
            client.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0)));
            cluster.simulation.runForMs(1_200);
            responseCount += client.getResponseCount();
            client.close();
        }

        assertThat(responseCount * VALUE_BYTES / 30).isBetween(BYTES_PER_SECOND / 2, 3 * BYTES_PER_SECOND / 2);
    }

    @Test
    void clientThatReconnectsIsServedWhileAnotherKeepsQuotaOverdrawn() {
        TestClient steadyClient = connectUser(null);
        measureThrottleTimeMs(steadyClient);
        int responseCount = 0;
        for (int index = 0; index < 25; index++) {
            if (index % 4 == 0) {
                steadyClient.sendRequest(createNextProduce());
            }
            TestClient client = connectUser(null);
            client.sendRequest(createNextProduce());
            cluster.simulation.runForMs(1_200);
            responseCount += client.getResponseCount();
            client.close();
        }

        assertThat(responseCount).isPositive();
    }

    /** Such a producer repeats nothing, so its request does not wait. */
    @Test
    void unacknowledgedRecordsAreStoredAndLeaveBoundedDebt() {
        for (int index = 0; index < 20; index++) {
            TestClient client = connectUser(null);
            client.sendRequest(createNextProduce().setAcks((short) 0));
            cluster.simulation.runForMs(100);
            client.close();
        }
        assertThat(getLogEndOffset()).isEqualTo(21);

        TestClient client = connectUser(null);
        client.sendRequest(createNextProduce());
        cluster.simulation.runForMs(11_000);
        assertThat(client.receiveResponse(ProduceResponseData.class).throttleTimeMs())
                .isLessThan(11_000);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void quotaHoldsForShortLivedProducersWithoutAcknowledgements() {
        long storedBytes = ExpectedFailures.runSetUp(() -> {
            long initialOffset = getLogEndOffset();
            for (int index = 0; index < 25; index++) {
                TestClient client = connectUser(null);
                client.sendRequest(createNextProduce().setAcks((short) 0));
                cluster.simulation.runForMs(1_200);
                client.close();
            }
            return (getLogEndOffset() - initialOffset) * VALUE_BYTES;
        });

        assertThat(storedBytes / 30).as("bytes per second").isLessThanOrEqualTo(3L * BYTES_PER_SECOND / 2);
    }

    /** The followers' stall makes one request at a time slower than the quota. */
    @Test
    void queuedConnectionWithBacklogIsAdmittedBelowItsQuota() {
        int pauseMs = measureThrottleTimeMs(connectUser(null));
        int initialOffset = Math.toIntExact(getLogEndOffset());
        TestClient client = connectUser(null);
        for (int index = 0; index < 5; index++) {
            client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(initialOffset + index, 1, 10)));
        }
        cluster.simulation.runForMs(pauseMs - 100);
        assertThat(getLogEndOffset()).isEqualTo(initialOffset);
        List.of(2, 3).forEach(brokerId -> cluster.simulation.getNode(brokerId).stallLoops("", 900));

        cluster.simulation.runUntil(() -> client.getResponseCount() >= 2, 5_000);

        assertThat(getLogEndOffset()).isEqualTo(initialOffset + 5);
    }

    @Test
    void removalOfQuotaStartsWaitingRequest() {
        measureThrottleTimeMs(connectUser(null));
        TestClient client = connectUser(null);
        client.sendRequest(createNextProduce());
        cluster.simulation.runForMs(500);
        assertThat(client.hasResponse()).isFalse();

        cluster.controller.commitRecords(List.of(new MetadataRecord.PutQuotas(
                new QuotaEntity(QuotaEntity.Selector.selectName("billing"), QuotaEntity.Selector.ABSENT), Map.of())));
        cluster.simulation.runForMs(1_100);

        assertThat(client.hasResponse()).isTrue();
    }

    private void produceOnNewConnections(int connectionCount, long lifetimeMs) {
        for (int index = 0; index < connectionCount; index++) {
            TestClient client = connectUser(null);
            client.sendRequest(createNextProduce());
            cluster.simulation.runForMs(lifetimeMs);
            client.close();
        }
    }

    private int measureThrottleTimeMs(TestClient client) {
        return client.callApi(createNextProduce(), ProduceResponseData.class).throttleTimeMs();
    }

    private ProduceRequestData createNextProduce() {
        return Requests.createProduce(
                topic, 0, Requests.createBatch(Math.toIntExact(getLogEndOffset()), 1, VALUE_BYTES));
    }

    private long getLogEndOffset() {
        return cluster.findLog(topic, 0, 1).getLogEndOffset();
    }

    private TestClient connectUser(@Nullable String certificateSubject) {
        TestClient client = cluster.connectClient(1);
        client.certificateSubject = certificateSubject;
        client.callApi(new ApiVersionsRequestData(), 0);
        client.callApi(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
        client.callApi(
                new SaslAuthenticateRequestData().setAuthBytes("\0billing\0password".getBytes(StandardCharsets.UTF_8)),
                2);
        return client;
    }
}
