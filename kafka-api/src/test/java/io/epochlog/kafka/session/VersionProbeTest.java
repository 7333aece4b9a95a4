package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.wire.EncodedRequest;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** After two failed ApiVersions requests, kafka-python infers the broker's version from the first old request that is answered. */
class VersionProbeTest {
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @EnumSource(names = {"LIST_GROUPS", "FIND_COORDINATOR", "METADATA"})
    void refusesOnlyKafkaPythonsProbes(ApiKeys apiKey) {
        TestClient negotiated = cluster.connectClient(1);
        negotiated.sendFrame(EncodedRequest.encodeRequest(new ApiVersionsRequestData(), 0, "kafka-python-2.0.2", 0)
                .payload());

        assertThat(isProbeRefused(cluster.connectClient(1), apiKey, "kafka-python-2.3.0"))
                .isTrue();
        assertThat(isProbeRefused(negotiated, apiKey, "kafka-python-2.0.2")).isFalse();
        assertThat(isProbeRefused(cluster.connectClient(1), apiKey, "monitor")).isFalse();
        assertThat(isProbeRefused(cluster.connectClient(1), apiKey, "kafka-python-2.0.2"))
                .isFalse();
    }

    @Test
    void refusesProbesOfAnyClientIdShortlyAfterAPause() {
        cluster.simulation.getNode(1).pause();
        cluster.simulation.runForMs(1_500);
        cluster.simulation.getNode(1).resume();
        cluster.simulation.runForMs(500);
        cluster.connectClient(1).callApi(Requests.createMetadata(), MetadataResponseData.class);
        assertThat(isProbeRefused(cluster.connectClient(1), ApiKeys.METADATA, "billing"))
                .isTrue();

        assertThat(isProbeRefused(cluster.connectClient(1), ApiKeys.METADATA, "aiokafka-producer-1"))
                .isFalse();

        cluster.simulation.runForMs(3_000);
        assertThat(isProbeRefused(cluster.connectClient(1), ApiKeys.METADATA, "billing"))
                .isFalse();
    }

    private boolean isProbeRefused(TestClient client, ApiKeys apiKey, String clientId) {
        client.sendFrame(EncodedRequest.encodeRequest(apiKey.messageType.newRequest(), 0, clientId, 1)
                .payload());
        cluster.simulation.runForMs(50);
        return client.closed;
    }
}
