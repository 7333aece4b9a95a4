package io.epochlog.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import io.epochlog.testkit.SimulatedDisk;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LegacyErrorsTest {
    @ParameterizedTest
    @CsvSource({"3, NOT_LEADER_OR_FOLLOWER", "4, NOT_LEADER_OR_FOLLOWER", "12, NOT_LEADER_OR_FOLLOWER"})
    void refusesProduceOnFullDiskWithCodeThatEveryClientRetries(int version, Errors expectedError) {
        TestCluster cluster = new TestCluster();
        Topic topic = cluster.createTopic("events", 1);
        TestClient client = cluster.connectClient(1);
        SimulatedDisk disk = cluster.simulation.getNode(1).getDisk();
        disk.setCapacityBytes(disk.getUsedBytes() + 128 * 1024);
        cluster.simulation.runForMs(100);
        client.produceRecords(topic, 0, 0, 1, 10);
        cluster.simulation.runUntil(cluster.getBroker(1).store()::isDiskFull, 1_000);

        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(1, 1, 10)), version);

        assertThat(client.receiveProduceResponse().errorCode()).isEqualTo(expectedError.code());
    }

    @ParameterizedTest
    @CsvSource({
        "5, KAFKA_STORAGE_ERROR, NOT_LEADER_OR_FOLLOWER",
        "5, OFFSET_OUT_OF_RANGE, OFFSET_OUT_OF_RANGE",
        "6, KAFKA_STORAGE_ERROR, KAFKA_STORAGE_ERROR"
    })
    void replacesOnlyStorageErrorOfOldFetchVersions(short version, Errors error, Errors expectedError) {
        assertThat(LegacyErrors.adaptFetchCode(error.code(), version)).isEqualTo(expectedError.code());
    }
}
