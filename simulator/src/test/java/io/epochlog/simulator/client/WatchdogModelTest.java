package io.epochlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WatchdogModelTest {
    @ParameterizedTest
    @CsvSource({"0, 1600", "1000, 1600", "3000, 3100"})
    void resetTimeCountsFromStartOfPause(long connectDelayMs, long expectedResetDelayMs) {
        Simulation simulation = new Simulation(1);
        SimulatedCluster cluster = new SimulatedCluster(simulation, 3, NodeSettings.FIXED_LEADERS);
        cluster.startAllNodes();
        simulation.runForMs(1_000);
        simulation.getNode(0).pause();
        long pauseStartMs = simulation.getNowMs();
        simulation.runForMs(connectDelayMs);

        SimulatedClient client = new SimulatedClient(cluster, "events");
        client.startWatchdogResets(() -> true);
        List<Long> resetDelaysMs = new ArrayList<>();
        client.sendRequest(
                0, new MetadataRequestData(), 12, _ -> resetDelaysMs.add(simulation.getNowMs() - pauseStartMs));
        simulation.runForMs(3_000);

        assertThat(resetDelaysMs).containsExactly(expectedResetDelayMs);
    }
}
