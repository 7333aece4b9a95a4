package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R17: a filling disk purges the hidden data of a tiered topic only if it holds some. */
final class TieredHiddenDataTest {
    @ParameterizedTest(name = "dropped={0}, deletesTopic={1}")
    @CsvSource({"true,false", "true,true", "false,false", "false,true"})
    void fillingDiskPurgesOnlyLocalRecords(boolean dropped, boolean deletesTopic) throws IOException {
        Map<String, String> settings = new HashMap<>(dropped ? TieredScenario.DROPS : TieredScenario.UPLOADS);
        settings.put("undelete.retention.ms", "86400000");
        TieredScenario tiered = new TieredScenario(settings);
        ClusterScenario scenario = tiered.scenario;
        tiered.produceBatches(5);
        if (dropped) {
            tiered.awaitDrops(A, B, C);
        }
        if (deletesTopic) {
            assertThat(tiered.connectLeader().deleteTopic()).isEqualTo("deleted");
        } else {
            scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 50);
            assertThat(tiered.connectLeader().deleteRecords(50)).isEqualTo("logStartOffset=50");
        }

        SimulatedDisk disk = scenario.getNode(B).getDisk();
        long reserveBytes = StorageSettings.TINY.diskReserveBytes();
        disk.replaceFile("quarantine/padding", ByteBuffer.allocate(Math.toIntExact(8 * reserveBytes)));
        disk.setCapacityBytes(disk.getUsedBytes() + reserveBytes * 3 / 2);
        // Free space is measured after a write.
        scenario.callController(
                A, new ControllerRequest.CreateTopic(new UUID(3, 3), "written", 1, 3, List.of(), Map.of(), false));
        scenario.runForMs(15_000);

        assertThat(scenario.getBroker(B).node().getStore(0).isSpaceLow()).isTrue();
        boolean restorable = scenario.getImage().findTopic(Scenario.TOPIC_ID) != null
                && scenario.getState().minLogStartOffset() == 0;
        assertThat(restorable).isEqualTo(dropped);
    }
}
