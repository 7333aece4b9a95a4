package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A producer keeps writing to broker 2, while broker 1 leads. */
class LeaderHintTest {
    private final TestCluster cluster = new TestCluster();
    private final TestClient client = cluster.connectClient(2);

    @ParameterizedTest
    @CsvSource({"librdkafka, 2", "apache-kafka-java, 1"})
    void namesItselfOnceToLibrdkafkaThatHasIgnoredTheLeader(String softwareName, int expectedLeaderId) {
        Topic topic = createTopicAndSendName(1, softwareName);
        PartitionProduceResponse first = produceBatch(topic, 0);
        cluster.simulation.runForMs(1_500);
        assertThat(produceBatch(topic, 0).currentLeader()).isEqualTo(first.currentLeader());
        cluster.simulation.runForMs(500);

        assertThat(produceBatch(topic, 0).currentLeader())
                .isEqualTo(first.currentLeader().duplicate().setLeaderId(expectedLeaderId));
        assertThat(produceBatch(topic, 0).currentLeader().leaderId()).isOne();
    }

    @Test
    void namesLeaderOfEachNewEpoch() {
        Topic topic = createTopicAndSendName(1, "librdkafka");
        produceBatch(topic, 0);
        cluster.controller.electLeader(topic, 0, 3);
        cluster.simulation.runForMs(5_000);

        assertThat(produceBatch(topic, 0).currentLeader().leaderId()).isEqualTo(3);
    }

    @Test
    void reachesMorePartitionsThanItTracks() {
        Topic topic = createTopicAndSendName(200, "librdkafka");
        // The client has followed these hints, so their entries only expire.
        IntStream.range(0, 100).forEach(index -> produceBatch(topic, index));
        List<Integer> indexes = IntStream.range(100, 200).boxed().toList();

        for (int second = 0; second < 20; second++) {
            cluster.simulation.runForMs(1_000);
            indexes = indexes.stream()
                    .filter(index -> produceBatch(topic, index).currentLeader().leaderId() != 2)
                    .toList();
        }

        assertThat(indexes).isEmpty();
    }

    private Topic createTopicAndSendName(int partitionCount, String softwareName) {
        Topic topic = cluster.createTopic("events", partitionCount);
        IntStream.range(0, partitionCount).forEach(index -> cluster.controller.electLeader(topic, index, 1));
        cluster.simulation.runForMs(1_000);
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"),
                ApiVersionsResponseData.class);
        return topic;
    }

    private PartitionProduceResponse produceBatch(Topic topic, int partitionIndex) {
        PartitionProduceResponse response = client.produceBatch(topic, partitionIndex, Requests.createBatch(0, 1, 10));
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        return response;
    }
}
