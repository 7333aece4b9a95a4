package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocolCollection;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** KafkaJS's fetchers join concurrently, and one can discard the member ID that another has just got. */
final class AbandonedMemberTest {
    private static final int KAFKAJS_JOIN_VERSION = 5;

    private final ClusterScenario scenario = new ClusterScenario();

    /** Two members that share a connection send the same requests. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void secondJoinOfConnectionDoesNotWaitForItsAbandonedMember() {
        boolean answered = Scenario.runSetUp(() -> {
            scenario.connectClient(A).findCoordinatorId();
            scenario.runForMs(2_000);
            KafkaTestClient client =
                    scenario.connectClient(scenario.connectClient(A).findCoordinatorId());
            assertThat(client.commitGroupOffset(0)).isEqualTo("committed");
            assertThat(joinGroup(client, joinGroup(client, "").memberId()).errorCode())
                    .isZero();

            client.sendRequest(createJoin(joinGroup(client, "").memberId()), KAFKAJS_JOIN_VERSION);
            scenario.runForMs(10_000);
            return client.hasResponse();
        });

        assertThat(answered).isTrue();
    }

    private static JoinGroupResponseData joinGroup(KafkaTestClient client, String memberId) {
        return (JoinGroupResponseData) client.callApi(createJoin(memberId), KAFKAJS_JOIN_VERSION);
    }

    private static JoinGroupRequestData createJoin(String memberId) {
        return new JoinGroupRequestData()
                .setGroupId("billing")
                .setMemberId(memberId)
                .setSessionTimeoutMs(30_000)
                .setRebalanceTimeoutMs(60_000)
                .setProtocolType("test")
                .setProtocols(new JoinGroupRequestProtocolCollection(
                        List.of(new JoinGroupRequestProtocol().setName("range")).iterator()));
    }
}
