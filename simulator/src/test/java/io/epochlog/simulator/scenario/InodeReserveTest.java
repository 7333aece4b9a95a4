package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.SimulatedDisk;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker C has free bytes, but few free inodes. */
final class InodeReserveTest {
    private static final int PARTITION_COUNT = 60;

    private final ClusterScenario scenario =
            new ClusterScenario(3, Collections.nCopies(PARTITION_COUNT, List.of(A, B, C)));
    private final SimulatedDisk disk = scenario.getNode(C).getDisk();

    @Test
    void reportsFullDiskUntilTheTopicIsDeleted() {
        disk.setFreeInodeCount(2 * PARTITION_COUNT);
        scenario.runForMs(1_000);

        writeToEveryPartition();

        assertThat(isDiskFull()).isTrue();
        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
        scenario.waitUntil(() -> !isDiskFull());
        assertThat(scenario.getNode(C).getMetrics().getCount("storage_failed_writes_total"))
                .isZero();
    }

    @Test
    void deletionFreesTheInodesThatSegmentsHaveUsed() {
        disk.setFreeInodeCount(7 * PARTITION_COUNT);
        scenario.runForMs(1_000);
        assertThat(isDiskFull()).isFalse();

        writeToEveryPartition();

        assertThat(isDiskFull()).isTrue();
        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
        scenario.waitUntil(() -> disk.getFreeInodeCount() > 6 * PARTITION_COUNT);
        assertThat(isDiskFull()).isFalse();
        assertThat(scenario.getNode(C).getMetrics().getCount("storage_failed_writes_total"))
                .isZero();
    }

    @Test
    void takesNoBacklogWhoseSegmentsWouldUseUpTheInodes() {
        disk.setFreeInodeCount(2 * PARTITION_COUNT);
        scenario.runForMs(1_000);
        writeToEveryPartition();

        scenario.getNode(A).kill();
        scenario.runForMs(10_000);

        assertThat(disk.getFreeInodeCount()).isGreaterThan(PARTITION_COUNT);
        assertThat(scenario.getNode(C).getMetrics().getCount("storage_failed_writes_total"))
                .isZero();
    }

    private void writeToEveryPartition() {
        KafkaTestClient client = scenario.connectClient(A);
        for (int index = 0; index < PARTITION_COUNT; index++) {
            assertThat(client.produceBatch(index, KafkaTestClient.createBatch(1, 0, 1)))
                    .isEqualTo("offset=0");
        }
        scenario.runForMs(2_000);
    }

    private boolean isDiskFull() {
        return scenario.getBroker(C).node().getStore(0).isDiskFull();
    }
}
