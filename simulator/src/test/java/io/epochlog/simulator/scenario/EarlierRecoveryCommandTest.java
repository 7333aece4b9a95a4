package io.epochlog.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** R16: {@code cluster recover} of a release that cannot read the brokers' metadata. */
final class EarlierRecoveryCommandTest {
    private static final int CONTROLLER_ID = SimulatedCluster.CONTROLLER_IDS.getFirst();

    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void failsWithoutAnyBrokersAnswer() {
        scenario.runForMs(500);
        scenario.cluster.restoreControllers(Map.of());

        assertThat(runRecovery(FeatureVersion.LATEST - 1).exceptionNow())
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("broker");
        assertThat(runRecovery(FeatureVersion.LATEST)).isCompleted();
    }

    private CompletableFuture<ClusterRecovery.Result> runRecovery(int protocolVersion) {
        scenario.getNode(CONTROLLER_ID).setMaxProtocolVersion(protocolVersion);
        CompletableFuture<ClusterRecovery.Result> result = scenario.cluster.startRecovery(CONTROLLER_ID, Set.of(), 300);
        scenario.waitUntil(result::isDone);
        return result;
    }
}
