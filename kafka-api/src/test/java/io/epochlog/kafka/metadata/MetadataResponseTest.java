package io.epochlog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.TopicConfig;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.junit.jupiter.api.Test;

/** Clients replace their cache with each Metadata response, so none may be incomplete. */
class MetadataResponseTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void closesConnectionsInsteadOfOmittingPartitionsUnderOverload() {
        cluster.createTopic("events", 2);
        cluster.controller.commitRecords(IntStream.range(0, 2_000)
                .<MetadataRecord>mapToObj(index ->
                        new MetadataRecord.PutTopic(new UUID(9, index), "t".repeat(240) + index, TopicConfig.DEFAULTS))
                .toList());
        List<TestClient> clients =
                Stream.generate(() -> cluster.connectClient(1)).limit(250).toList();
        for (TestClient client : clients) {
            client.transportCongested = true;
            client.sendRequest(new MetadataRequestData().setTopics(null));
        }

        cluster.simulation.runForMs(11_000);

        assertThat(clients)
                .filteredOn(client -> client.closed)
                .isNotEmpty()
                .hasSize((int) cluster.getCount(1, "kafka_metadata_refusals_total"))
                .allMatch(client -> client.getResponseCount() == 0);
        assertThat(clients)
                .filteredOn(client -> !client.closed)
                .map(client -> client.receiveResponse(MetadataResponseData.class)
                        .topics()
                        .find("events")
                        .partitions()
                        .size())
                .containsOnly(2);
    }

    @Test
    void listsAllBrokersOnlyWhileNoneIsLive() {
        cluster.createTopic("events", 1);
        cluster.controller.setBrokerLive(2, false);
        cluster.controller.setBrokerLive(3, false);
        assertThat(fetchBrokerIds()).containsExactly(1);

        cluster.controller.setBrokerLive(1, false);
        assertThat(fetchBrokerIds()).containsExactly(1, 2, 3);
    }

    private List<Integer> fetchBrokerIds() {
        cluster.simulation.runForMs(10);
        return cluster
                .connectClient(1)
                .callApi(Requests.createMetadata("events"), MetadataResponseData.class)
                .brokers()
                .stream()
                .map(MetadataResponseBroker::nodeId)
                .toList();
    }
}
