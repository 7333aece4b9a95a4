package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A leader whose disk is full hands over, unless no other leader could accept writes either. */
final class FullDiskTest {
    private static final long TIMEOUT_MS = 600;

    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void acceptsWritesSoonAfterTheLeadersDiskFills() throws IOException {
        scenario.fillDisks(A);
        long deadlineMs = scenario.simulation.getNowMs() + TIMEOUT_MS;

        while (scenario.getLeaderId() == A && scenario.simulation.getNowMs() < deadlineMs) {
            scenario.sendRecordToLeader();
        }
        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 1);

        assertThat(scenario.simulation.getNowMs()).isLessThan(deadlineMs);
    }

    @Test
    void keepsLeaderIfOnlyOneMemberHasSpace() throws IOException {
        scenario.fillDisks(A, C);
        int epoch = scenario.getState().epoch();

        for (int attempt = 0; attempt < 50; attempt++) {
            scenario.sendRecordToLeader();
        }

        assertThat(scenario.getState().epoch()).isEqualTo(epoch);
    }

    @Test
    void dropsFullFollowerFromIsrAtOnce() throws IOException {
        scenario.fillDisks(C);
        long deadlineMs = scenario.simulation.getNowMs() + TIMEOUT_MS;

        scenario.commitRecords(A, 1);

        assertThat(scenario.listIsr()).containsExactly(A, B);
        assertThat(scenario.simulation.getNowMs()).isLessThan(deadlineMs);
    }

    @Test
    void commitsNewEpochsWithAFullFollower() throws IOException {
        scenario.fillDisks(B, C);
        scenario.runForMs(1_000);
        List<Integer> isr = scenario.listIsr();

        for (int brokerId : List.of(isr.getLast(), A, isr.getLast())) {
            int oldLeaderId = scenario.getLeaderId();
            scenario.callController(A, new ControllerRequest.SetDraining(brokerId, false));
            scenario.callController(A, new ControllerRequest.SetDraining(oldLeaderId, true));
            assertThat(scenario.simulation.tryRunUntil(
                            () -> scenario.getLeaderId() != oldLeaderId
                                    && scenario.isEpochCommitted(scenario.getLeaderId(), Scenario.PARTITION_ID),
                            TIMEOUT_MS))
                    .isTrue();
        }
    }

    @Test
    void commitsGroupOffsetsButNoRecordsWhileAllDisksAreFull() throws IOException {
        scenario.connectClient(A).findCoordinatorId();
        scenario.runForMs(2_000);
        scenario.fillDisks(A, B, C);
        long logEndOffset = scenario.getLog(scenario.getLeaderId()).getLogEndOffset();

        KafkaTestClient client =
                scenario.connectClient(scenario.connectClient(A).findCoordinatorId());
        for (int offset = 1; offset <= 20; offset++) {
            assertThat(client.commitGroupOffset(offset)).isEqualTo("committed");
            scenario.sendRecordToLeader();
        }

        assertThat(List.of(A, B, C)).allMatch(scenario::isDiskFull);
        assertThat(scenario.getLog(scenario.getLeaderId()).getLogEndOffset()).isEqualTo(logEndOffset);
    }
}
