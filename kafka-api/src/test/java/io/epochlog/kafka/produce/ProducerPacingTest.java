package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;

/** The throttle times in the responses to one producer, in virtual time. */
class ProducerPacingTest {
    private static final int PARTITION_COUNT = 4;

    private KafkaApiSettings settings = KafkaApiSettings.DEFAULTS.withProducerPacing();

    @Test
    void javaProducerWithPrematureBatchesIsProbedAndReleased() {
        List<Integer> throttleTimesMs = sendRequests("apache-kafka-java", 2);
        assertThat(throttleTimesMs.subList(0, 50)).containsOnly(0);
        assertThat(throttleTimesMs.subList(70, 120)).allMatch(timeMs -> timeMs >= 8 && timeMs < 40);
        assertThat(throttleTimesMs.subList(140, 170)).containsOnly(0);
    }

    @Test
    void producerWithoutLingerIsNotThrottledByDefault() {
        settings = KafkaApiSettings.DEFAULTS;
        assertThat(sendRequests("apache-kafka-java", 2)).containsOnly(0);
    }

    @Test
    void lingeringProducerIsNotThrottled() {
        assertThat(sendRequests("apache-kafka-java", 5)).containsOnly(0);
    }

    @Test
    void otherLibraryIsNotThrottled() {
        assertThat(sendRequests("librdkafka", 2)).containsOnly(0);
    }

    private List<Integer> sendRequests(String softwareName, long intervalMs) {
        TestCluster cluster = new TestCluster(settings, StorageSettings.DEFAULTS);
        Topic topic = cluster.createTopic("events", PARTITION_COUNT);
        TestClient client = cluster.connectClient(1);
        client.callApi(new ApiVersionsRequestData().setClientSoftwareName(softwareName), ApiVersionsResponseData.class);
        int requestCount = 170;
        for (int sequence = 0; sequence < requestCount; sequence++) {
            client.sendRequest(createRequest(topic, sequence));
            cluster.simulation.runForMs(intervalMs);
        }
        List<Integer> throttleTimesMs = new ArrayList<>();
        for (int sequence = 0; sequence < requestCount; sequence++) {
            ProduceResponseData response = client.receiveResponse(ProduceResponseData.class);
            assertThat(response.responses().iterator().next().partitionResponses())
                    .extracting(ProduceResponseData.PartitionProduceResponse::baseOffset)
                    .containsOnly((long) sequence);
            throttleTimesMs.add(response.throttleTimeMs());
        }
        return throttleTimesMs;
    }

    private static ProduceRequestData createRequest(Topic topic, int sequence) {
        ProduceRequestData request = Requests.createProduce(topic, 0, Requests.createBatch(sequence, 1, 100));
        request.topicData()
                .iterator()
                .next()
                .setPartitionData(IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(index -> new PartitionProduceData()
                                .setIndex(index)
                                .setRecords(Requests.createBatch(sequence, 1, 100)))
                        .toList());
        return request;
    }
}
