package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: when a leader opens its term with a rollback marker. */
final class RollbackMarkerTest {
    private final Map<Integer, Endpoint> endpoints = new TreeMap<>();
    private final Map<Integer, MetadataLog> logs = new TreeMap<>();
    private final Set<Long> markerIndexes = new TreeSet<>();
    private final Simulation simulation = new Simulation(1);
    private int featureVersion = FeatureVersion.V4;

    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {1, 3, 5})
    void onlyARebootOfAllVotersIsMarked(int voterCount) {
        startQuorum(voterCount);
        restartVoters(endpoints.keySet(), SimulatedNode::kill);
        assertThat(markerIndexes).isEmpty();

        restartVoters(endpoints.keySet(), SimulatedNode::losePower);
        // The proof files are written just after the voters have caught up.
        simulation.runForMs(100);
        assertThat(markerIndexes).hasSize(1);

        restartVoters(endpoints.keySet(), SimulatedNode::kill);
        assertThat(markerIndexes).hasSize(1);
    }

    @ParameterizedTest(name = "voterCount={0}")
    @ValueSource(ints = {3, 5})
    void rollingRebootsAreNotMarked(int voterCount) {
        startQuorum(voterCount);
        for (int round = 0; round < 10; round++) {
            endpoints.keySet().forEach(nodeId -> restartVoters(Set.of(nodeId), SimulatedNode::losePower));
        }

        assertThat(markerIndexes).isEmpty();
    }

    /** Each proof file still matches the snapshot. A second round trip needs new versions although a file matched on return. */
    @ParameterizedTest(name = "voterCount={0}, earlierMoveCount={1}")
    @CsvSource({"3, 0", "3, 1", "3, 2", "5, 0", "5, 1", "5, 2"})
    void returnOfOldDisksToHostsThatWereLeftInTurnIsMarked(int voterCount, int earlierMoveCount) {
        startQuorum(voterCount);
        Map<Integer, SimulatedDisk.Snapshot> snapshots = new TreeMap<>();
        for (int moveIndex = 0; moveIndex <= earlierMoveCount; moveIndex++) {
            for (int nodeId : endpoints.keySet()) {
                restartVoters(Set.of(nodeId), node -> {
                    node.moveToOtherHost();
                    snapshots.put(nodeId, node.getDisk().captureSnapshot());
                });
                commitEntry();
            }
        }
        assertThat(markerIndexes).isEmpty();

        restartVoters(endpoints.keySet(), node -> {
            node.moveToOtherHost();
            node.getDisk().restoreBlockSnapshot(snapshots.get(node.getNodeId()));
        });

        assertThat(markerIndexes).hasSize(1);
    }

    @Test
    void nothingIsMarkedBeforeTheFinalization() {
        featureVersion = FeatureVersion.V3;
        startQuorum(3);
        restartVoters(endpoints.keySet(), SimulatedNode::losePower);

        assertThat(markerIndexes).isEmpty();
    }

    @ParameterizedTest(name = "firstOldId={0}")
    @ValueSource(ints = {2, 4})
    void twoOldDisksOfFiveAreMarkedWhileAThirdVoterIsDown(int firstOldId) {
        startQuorum(5);
        List<Integer> oldIds = List.of(firstOldId, firstOldId + 1);
        List.of(6 - firstOldId, 7 - firstOldId)
                .forEach(nodeId -> simulation.getNode(nodeId).kill());
        List<SimulatedDisk.Snapshot> snapshots = oldIds.stream()
                .map(nodeId -> simulation.getNode(nodeId).getDisk().captureSnapshot())
                .toList();
        commitEntry();
        endpoints.keySet().forEach(nodeId -> simulation.getNode(nodeId).kill());
        for (int nodeId : oldIds) {
            simulation.getNode(nodeId).getDisk().restoreBlockSnapshot(snapshots.get(nodeId - firstOldId));
            // A process that has not caught up leaves no proof.
            startVoter(nodeId);
            simulation.runForMs(500);
            simulation.getNode(nodeId).kill();
        }

        restartVoters(Set.of(2, 3, 4, 5), SimulatedNode::kill);

        assertThat(markerIndexes).hasSize(1);
    }

    private void startQuorum(int voterCount) {
        IntStream.rangeClosed(1, voterCount)
                .forEach(nodeId -> endpoints.put(nodeId, new Endpoint("controller-" + nodeId, 9093)));
        restartVoters(endpoints.keySet(), SimulatedNode::kill);
        commitEntry();
    }

    private void commitEntry() {
        simulation.runForMs(1_000);
        endpoints.keySet().stream()
                .filter(nodeId -> simulation.getNode(nodeId).isRunning())
                .forEach(nodeId -> logs.get(nodeId).appendEntry(ByteBuffer.allocate(1)));
        simulation.runForMs(500);
    }

    private void restartVoters(Set<Integer> nodeIds, Consumer<SimulatedNode> stopMethod) {
        Set<Integer> sortedIds = new TreeSet<>(nodeIds);
        sortedIds.forEach(nodeId -> stopMethod.accept(simulation.getNode(nodeId)));
        sortedIds.forEach(this::startVoter);
        simulation.runUntil(
                () -> sortedIds.stream().allMatch(nodeId -> logs.get(nodeId).isCaughtUp()), TestQuorum.TIMEOUT_MS);
    }

    private void startVoter(int nodeId) {
        logs.put(
                nodeId,
                RaftMetadataLog.start(
                        simulation.getNode(nodeId).start(), endpoints, RaftSettings.DEFAULTS, new MarkerListener()));
    }

    private final class MarkerListener implements MetadataLog.Listener {
        @Override
        public void applyRollbackMarker(long index) {
            markerIndexes.add(index);
        }

        @Override
        public int readFormatVersion(ByteBuffer entry) {
            return featureVersion;
        }

        @Override
        public void applyEntry(long index, ByteBuffer entry) {
            assertThat(entry.remaining()).isPositive();
        }

        @Override
        public Supplier<ByteBuffer> captureSnapshot() {
            return () -> ByteBuffer.allocate(1);
        }

        @Override
        public void restoreSnapshot(long index, ByteBuffer snapshot) {}

        @Override
        public void handleActivation() {}

        @Override
        public void handleDeactivation() {}
    }
}
