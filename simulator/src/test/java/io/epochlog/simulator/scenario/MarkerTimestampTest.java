package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.snapshot.LogSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P4: a batch that is not newer than the deleted records fails in a new producer epoch, so no broker may date one in the future. */
final class MarkerTimestampTest {
    private static final long CLOCK_JUMP_MS = 86_400_000;

    @ParameterizedTest(name = "committed={0}")
    @ValueSource(booleans = {false, true})
    void markerAfterClockJumpDoesNotRaiseBoundOfDroppedTimestamps(boolean committed) {
        TransactionScenario producer = TransactionScenario.startProducer(2);
        ClusterScenario scenario = producer.scenario;
        producer.writeValue(0, "charge");
        shiftAllClocks(scenario, CLOCK_JUMP_MS);
        scenario.runForMs(5_000);
        producer.endTransaction(committed);
        shiftAllClocks(scenario, -CLOCK_JUMP_MS);
        scenario.runForMs(1_000);

        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 2);
        assertThat(scenario.connectClient(A).deleteRecords(2)).isEqualTo("logStartOffset=2");
        List<LogSnapshot> snapshots = new ArrayList<>();
        scenario.getLog(A).createSnapshot(snapshots::add);
        scenario.waitUntil(() -> !snapshots.isEmpty());

        assertThat(Objects.requireNonNull(snapshots.getFirst().droppedTimestamps())
                        .maxMs())
                .isLessThan(scenario.getNode(A).getWallClockMs());
    }

    @Test
    void lookupByTimeFindsCorrectTimestampAfterClocksJumpBack() {
        TransactionScenario producer = TransactionScenario.startProducer(2);
        ClusterScenario scenario = producer.scenario;
        producer.timestampMs = scenario.getNode(A).getWallClockMs();
        producer.writeValue(0, "charge");
        producer.endTransaction(true);
        shiftAllClocks(scenario, -CLOCK_JUMP_MS);
        scenario.runForMs(5_000);

        assertThat(scenario.connectClient(A).listOffset(1)).isEqualTo("offset=0");
    }

    private static void shiftAllClocks(ClusterScenario scenario, long deltaMs) {
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).shiftWallClock(deltaMs));
    }
}
