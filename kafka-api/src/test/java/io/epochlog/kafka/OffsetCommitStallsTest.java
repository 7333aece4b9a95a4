package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetCommitStallsTest {
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @CsvSource({
        "librdkafka, true, false, true",
        "librdkafka, true, true, false",
        "librdkafka, false, false, false",
        "apache-kafka-java, true, false, false"
    })
    void disconnectsOnlyStalledLibrdkafkaProducerAfterFailure(
            String softwareName, boolean brokerFailed, boolean endsTransaction, boolean expectedClosed) {
        cluster.simulation.runForMs(OffsetCommitStalls.COORDINATOR_CACHE_TIME_MS);
        TestClient client = connectClient(softwareName);
        if (brokerFailed) {
            cluster.controller.setBrokerLive(3, false);
            cluster.simulation.runForMs(100);
            cluster.controller.setBrokerLive(3, true);
        }

        client.callApi(new AddOffsetsToTxnRequestData(), AddOffsetsToTxnResponseData.class);
        if (endsTransaction) {
            client.callApi(new EndTxnRequestData(), EndTxnResponseData.class);
        }
        cluster.simulation.runForMs(2_000);

        assertThat(client.closed).isEqualTo(expectedClosed);
    }

    @Test
    void listsFailedBrokerForTransactionalLibrdkafkaProducer() {
        TestClient client = connectClient("librdkafka");
        client.callApi(new EndTxnRequestData(), EndTxnResponseData.class);
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(3_000);

        assertThat(client.callApi(Requests.createMetadata(), MetadataResponseData.class)
                        .brokers())
                .hasSize(3);
    }

    private TestClient connectClient(String softwareName) {
        TestClient client = cluster.connectClient(1);
        client.callApi(new ApiVersionsRequestData().setClientSoftwareName(softwareName), ApiVersionsResponseData.class);
        return client;
    }
}
