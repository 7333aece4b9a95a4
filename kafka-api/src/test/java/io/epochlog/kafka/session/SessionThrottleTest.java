package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.SampleRequests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaType;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that wait in the transport while a quota pauses their connection. */
class SessionThrottleTest {
    private static final int BYTES_PER_SECOND = 1_000;

    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1);
    private final TestClient client = cluster.connectClient(1);

    @ParameterizedTest
    @CsvSource({"5, 0, true", "70, 0, false", "70, 30000, true"})
    void dropsChangeThatMayHaveWaitedBeyondItsTimeout(int pauseSeconds, long arrivalDelayMs, boolean expectedDeleted) {
        awaitEndOfPause(pauseSeconds);
        cluster.simulation.runForMs(arrivalDelayMs);

        client.sendRequest(new DeleteTopicsRequestData().setTopicNames(List.of("events")), 5);
        cluster.simulation.runForMs(3_000);

        assertThat(cluster.controller.getImage().findTopic("events") == null).isEqualTo(expectedDeleted);
        assertThat(client.closed).isNotEqualTo(expectedDeleted);
    }

    @Test
    void producerContinuesAfterLongPause() {
        awaitEndOfPause(70);

        client.callApi(Requests.createMetadata("events"), MetadataResponseData.class);
        client.produceRecords(topic, 0, 1, 2, 10);

        assertThat(client.closed).isFalse();
    }

    @Test
    void requestQuotaPausesForAtMostOneSecond() {
        setQuota(QuotaType.REQUEST_PERCENTAGE, 1e-6);

        assertThat(client.callApi(Requests.createMetadata("events"), MetadataResponseData.class)
                        .throttleTimeMs())
                .isEqualTo(1_000);
    }

    /** Setting {@code throttle_time_ms} decodes and encodes the response again. */
    @Test
    void throttlesEveryVersionOfEveryApi() {
        ApiVersionsResponseData versions = client.callApi(new ApiVersionsRequestData(), ApiVersionsResponseData.class);
        setQuota(QuotaType.REQUEST_PERCENTAGE, 1e-6);

        for (ApiVersionsResponseData.ApiVersion api : versions.apiKeys()) {
            ApiKeys apiKey = ApiKeys.forId(api.apiKey());
            for (short version = apiKey.oldestVersion(); version <= api.maxVersion(); version++) {
                TestClient throttledClient = cluster.connectClient(1);
                throttledClient.sendRequest(SampleRequests.createRequest(apiKey, version, topic), version);
                cluster.simulation.runForMs(10);
                cluster.groupCallbacks.forEach(callback -> callback.accept(apiKey.messageType.newResponse()));
                cluster.groupCallbacks.clear();

                assertThat(throttledClient.receiveResponse(ApiMessage.class).apiKey())
                        .isEqualTo(apiKey.id);
            }
        }
    }

    private void awaitEndOfPause(int pauseSeconds) {
        setQuota(QuotaType.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        client.produceRecords(topic, 0, 0, 1, pauseSeconds * BYTES_PER_SECOND);
        assertThat(client.readingPaused).isTrue();
        cluster.simulation.runUntil(() -> !client.readingPaused, 1_000L * pauseSeconds);
    }

    private void setQuota(QuotaType type, double value) {
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutQuotas(
                new QuotaEntity(QuotaEntity.Selector.ABSENT, QuotaEntity.Selector.DEFAULT),
                Map.of(type.getKey(), Double.toString(value)))));
        cluster.simulation.runForMs(10);
    }
}
