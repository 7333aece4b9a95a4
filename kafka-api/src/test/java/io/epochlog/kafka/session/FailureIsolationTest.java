package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.junit.jupiter.api.Test;

/** Which unexpected exceptions end a connection, and which end the process. */
final class FailureIsolationTest {
    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1);
    private final TestClient client = cluster.connectClient(1);

    @Test
    void exceptionInAResponseClosesOnlyItsConnection() {
        cluster.simulation.getNode(1).expectContainedFailures();
        sendFetchThatRuns(FailureIsolationTest::throwException);

        assertOnlyConnectionFailed();
    }

    @Test
    void exceptionInAHandlerClosesOnlyItsConnection() {
        cluster.simulation.getNode(1).expectContainedFailures();
        cluster.groupRequestListener = FailureIsolationTest::throwException;
        client.sendRequest(new HeartbeatRequestData().setGroupId("billing"));
        cluster.simulation.runForMs(1_000);

        assertOnlyConnectionFailed();
    }

    @Test
    void brokenInvariantOfAReplicaStopsTheBroker() {
        cluster.simulation.getNode(1).expectContainedFailures();

        assertThatThrownBy(() ->
                        sendFetchThatRuns(() -> cluster.findLog(topic, 0, 1).advanceLogStart(5)))
                .hasMessageContaining("nodeId=1 failed")
                .hasCauseInstanceOf(IllegalStateException.class);
        assertThat(cluster.getCount(1, "contained_failures_total")).isZero();
    }

    @Test
    void containedExceptionFailsASimulationThatDoesNotExpectIt() {
        assertThatThrownBy(() -> sendFetchThatRuns(FailureIsolationTest::throwException))
                .hasMessageContaining("nodeId=1 failed")
                .hasCauseInstanceOf(IllegalArgumentException.class);
    }

    private void assertOnlyConnectionFailed() {
        assertThat(client.closed).isTrue();
        assertThat(cluster.getCount(1, "contained_failures_total")).isEqualTo(1);
        TestClient other = cluster.connectClient(1);
        other.produceRecords(topic, 0, 0, 1, 10);
        assertThat(Requests.listOffsets(other.fetchPartition(topic, Requests.createPosition(0, 0))))
                .containsExactly(0L);
    }

    private void sendFetchThatRuns(Runnable task) {
        client.responseListener = task;
        client.sendRequest(Requests.createFetch(topic, Requests.createPosition(0, 0)));
        cluster.simulation.runForMs(1_000);
    }

    private static void throwException() {
        throw new IllegalArgumentException("injected");
    }
}
