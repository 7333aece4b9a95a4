package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** OffsetFetch at a broker that is not the group's coordinator. */
final class OffsetFetchForwardingTest {
    private static final long CLIENT_TIMEOUT_MS = 1_200;

    private final ClusterScenario scenario = new ClusterScenario();
    private int coordinatorId;

    @BeforeEach
    void createGroup() {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        coordinatorId = scenario.connectClient(A).findCoordinatorId();
        scenario.commitRecords(A, 10);
        assertThat(scenario.connectClient(coordinatorId).commitGroupOffset(0)).isEqualTo("committed");
    }

    @ParameterizedTest
    @CsvSource({"librdkafka, offset=5", "karafka, offset=5", "apache-kafka-java, NOT_COORDINATOR"})
    void previousCoordinatorForwardsUnlessClientFollowsCoordinator(String softwareName, String expectedResult) {
        KafkaTestClient client = scenario.connectClient(coordinatorId);
        client.sendSoftwareName(softwareName);
        scenario.callController((coordinatorId + 1) % 3, new ControllerRequest.SetDraining(coordinatorId, true));
        scenario.runForMs(5_000);
        int nextCoordinatorId = scenario.connectClient(A).findCoordinatorId();
        assertThat(nextCoordinatorId).isNotEqualTo(coordinatorId);
        assertThat(scenario.connectClient(nextCoordinatorId).commitGroupOffset(5))
                .isEqualTo("committed");

        assertThat(client.fetchGroupOffset()).isEqualTo(expectedResult);
    }

    @Test
    void disconnectsIfCoordinatorDoesNotAnswerAndForwardsToItsSuccessor() {
        int otherId = (coordinatorId + 1) % 3;
        scenario.getNode(coordinatorId).pause();
        assertThat(fetchAsLibrdkafka(otherId)).isEqualTo(KafkaTestClient.DISCONNECTED);

        scenario.runForMs(5_000);

        assertThat(fetchAsLibrdkafka(otherId)).isEqualTo("offset=0");
        assertThat(fetchAsLibrdkafka((coordinatorId + 2) % 3)).isEqualTo("offset=0");
    }

    /** The recommended {@code socket.timeout.ms} is 1,200, and only a second disconnect makes the client look the coordinator up. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void brokerWithoutPathToCoordinatorDisconnectsBeforeClientTimeoutAndThenAtOnce() {
        int isolatedId = (coordinatorId + 1) % 3;
        scenario.partitionNode(isolatedId, List.of(coordinatorId, (coordinatorId + 2) % 3));

        for (long maxDurationMs : new long[] {1_000, 100}) {
            long startMs = scenario.simulation.getNowMs();
            assertThat(fetchAsLibrdkafka(isolatedId)).isEqualTo(KafkaTestClient.DISCONNECTED);
            assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(maxDurationMs);
        }

        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.runForMs(10_000);
        assertThat(fetchAsLibrdkafka(isolatedId)).isEqualTo("offset=0");
    }

    /** With the recommended {@code socket.timeout.ms}, the client abandons a request before the broker's own timeout. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void clientThatRepeatsRequestsAfterItsTimeoutIsDisconnectedTwiceWithinThreeSeconds() {
        int isolatedId = (coordinatorId + 1) % 3;
        scenario.partitionNode(isolatedId, List.of(coordinatorId, (coordinatorId + 2) % 3));
        long deadlineMs = scenario.simulation.getNowMs() + 3_000;

        for (int disconnectCount = 0; disconnectCount < 2; ) {
            KafkaTestClient client = scenario.connectClient(isolatedId);
            client.sendSoftwareName("librdkafka");
            client.sendOffsetFetch();
            disconnectCount += scenario.simulation.tryRunUntil(client::isClosed, CLIENT_TIMEOUT_MS) ? 1 : 0;
            client.close();
            assertThat(scenario.simulation.getNowMs()).isLessThan(deadlineMs);
        }
    }

    @Test
    void forwardsThroughRelayIfOnlyLinkToCoordinatorIsCut() {
        int otherId = (coordinatorId + 1) % 3;
        scenario.partitionNode(otherId, List.of(coordinatorId));

        assertThat(fetchAsLibrdkafka(otherId)).isEqualTo("offset=0");
    }

    private String fetchAsLibrdkafka(int brokerId) {
        KafkaTestClient client = scenario.connectClient(brokerId);
        client.sendSoftwareName("librdkafka");
        return client.fetchGroupOffset();
    }
}
