package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.AliasedNetwork;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second process starts under voter 3's ID, on another machine and an empty disk, while the first still runs. */
class SecondProcessTest {
    private static final int SECOND_MACHINE_ID = 3 + AliasedNetwork.DUPLICATE_OFFSET;

    private final CommitHistory history = new CommitHistory(new UUID(0, 1));
    private final Map<Integer, TestVoter> votersByMachineId = new TreeMap<>();
    private Simulation simulation;
    private int featureVersion;

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 1", "4, 1", "5, 1", "1, 4", "2, 4", "3, 4", "4, 4", "5, 4"})
    void servesThroughSecondProcessAndThenThroughFirstAgain(long seed, int featureVersion) {
        this.featureVersion = featureVersion;
        simulation = new Simulation(seed);
        simulation.addStepHook(LoggedErrors::failOnLoggedError);
        List.of(1, 2, 3).forEach(this::startVoter);
        commitEntry();
        startVoter(SECOND_MACHINE_ID);
        simulation.runUntil(votersByMachineId.get(SECOND_MACHINE_ID).getLog()::isCaughtUp, 2_000);

        // Only voter 1 and the second process hold this entry, and the first process must not elect voter 2.
        simulation.getNode(2).pause();
        commitEntry();
        simulation.getNode(SECOND_MACHINE_ID).kill();
        votersByMachineId.remove(SECOND_MACHINE_ID);
        simulation.getNode(1).pause();
        simulation.getNode(2).resume();
        int activationCount = history.getActivationCount();
        simulation.runForMs(5_000);
        assertThat(history.getActivationCount()).isEqualTo(activationCount);

        simulation.getNode(1).resume();
        TestVoter firstProcess = votersByMachineId.get(3);
        simulation.runUntil(
                () -> firstProcess.getLog().isCaughtUp() && firstProcess.getAppliedIndex() == history.getLastIndex(),
                2_000);
        simulation.getNode(1).pause();
        commitEntry();
    }

    private void startVoter(int machineId) {
        NodeRuntime runtime = AliasedNetwork.startRuntime(simulation.getNode(machineId));
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        List.of(1, 2, 3)
                .forEach(id -> endpoints.put(id, new Endpoint("localhost", id == runtime.nodeId() ? machineId : id)));
        votersByMachineId.put(
                machineId,
                new TestVoter(
                        history,
                        100,
                        featureVersion,
                        listener -> RaftMetadataLog.start(runtime, endpoints, RaftSettings.DEFAULTS, listener)));
    }

    private void commitEntry() {
        simulation.runForMs(2_000);
        int previousCount = history.getEntryCount();
        votersByMachineId.forEach((machineId, voter) -> {
            if (voter.isActive() && !simulation.getNode(machineId).isPaused()) {
                voter.appendEntry(0);
            }
        });
        simulation.runUntil(() -> history.getEntryCount() > previousCount, 100);
    }
}
