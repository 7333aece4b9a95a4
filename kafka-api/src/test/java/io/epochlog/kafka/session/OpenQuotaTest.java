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

/** Open bugs in the quota of a SASL user. */
class OpenQuotaTest {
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
                Map.of(QuotaType.PRODUCER_BYTE_RATE.getKey(), Integer.toString(BYTES_PER_SECOND)))));
        cluster.simulation.runForMs(10);
        assertThat(measureThrottleTimeMs(connectUser(null))).isPositive();
        assertThat(getLogEndOffset()).isOne();
        cluster.simulation.runForMs(10_000);
    }

    /** With {@code socket.timeout.ms=1200}, librdkafka replaces a connection that is paused for longer. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void quotaHoldsForClientThatReconnects() {
        long initialOffset = getLogEndOffset();

        produceOnNewConnections(25, 1_200);

        assertThat((getLogEndOffset() - initialOffset) * VALUE_BYTES / 30)
                .as("bytes per second")
                .isLessThan(2 * BYTES_PER_SECOND);
    }

    /** Kafka forgets the use of a quota after 11 s. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void earlierUseOfQuotaExpires() {
        produceOnNewConnections(20, 100);
        cluster.simulation.runForMs(20_000);

        assertThat(measureThrottleTimeMs(connectUser(null))).isLessThan(20_000);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void userQuotaAppliesToClientWithCertificate() {
        assertThat(measureThrottleTimeMs(connectUser("CN=billing-host"))).isPositive();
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
