package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Files that are deleted under a running broker, cannot be written, or cannot be read at its start. */
final class LostFileTest {
    private final ClusterScenario scenario = new ClusterScenario();
    private final SimulatedDisk disk = scenario.getNode(A).getDisk();

    /** The records fill the tail cache several times, so that the first are only in segments. */
    @BeforeEach
    void fillSegments() {
        commitBatches(100);
    }

    /** No replica can repair another here, so only what each broker restores from memory survives. */
    @ParameterizedTest
    @ValueSource(strings = {"wal", "identity", "manifest.0 manifest.1", "quarantine"})
    void pathsDeletedOnEveryBrokerAreRestoredFromMemory(String paths) {
        for (int brokerId : List.of(A, B, C)) {
            List.of(paths.split(" ", -1)).forEach(scenario.getNode(brokerId).getDisk()::deleteTree);
        }
        commitBatches(1);
        scenario.runForMs(1_200);
        commitBatches(1);
        assertThat(paths.split(" ", -1)).allMatch(disk::exists);

        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.startBrokers(A, B, C);

        scenario.awaitLog("1:[0,1020)", A, B, C);
        assertThat(scenario.cluster.getCount("storage_damage_detections_total")).isZero();
    }

    @Test
    void deletedLogsDirectoryIsRepairedWithoutAnyReader() {
        disk.deleteTree("logs");
        commitBatches(100);
        scenario.runForMs(3_000);

        List.of(B, C, A).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        scenario.startBrokers(A);

        scenario.awaitLog("1:[0,2000)", A);
    }

    @Test
    void leaderWhoseLogStaysUnreadableHandsOver() {
        scenario.getBroker(A)
                .runtime()
                .loop()
                .repeatEveryMs(100, scenario.getBroker(A).findLeader(Scenario.PARTITION_ID)::reportUnreadableLog);

        scenario.runForMs(4_000);
        assertThat(scenario.getLeaderId()).isEqualTo(A);
        scenario.runForMs(2_000);
        assertThat(scenario.getLeaderId()).isEqualTo(B);
    }

    @Test
    void leaderStaysAfterTwoSeparateReadFailures() {
        for (int failureCount = 0; failureCount < 2; failureCount++) {
            scenario.getBroker(A)
                    .runtime()
                    .loop()
                    .execute(scenario.findLeader(A, Scenario.PARTITION_ID)::reportUnreadableLog);
            scenario.runForMs(20_000);
        }

        assertThat(scenario.getLeaderId()).isEqualTo(A);
    }

    @Test
    void brokerThatCannotCheckpointStopsLeadingAndIsNotReady() throws IOException {
        blockCheckpointsUntilBacklogged();
        long startMs = scenario.simulation.getNowMs();

        scenario.awaitLeader(2, B);
        scenario.commitRecords(B, 10);
        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(5_000);
        scenario.runForMs(20_000);
        assertThat(scenario.getImage().findBroker(A).live()).isFalse();
        assertThat(scenario.getBroker(A).node().canAppend()).isFalse();

        disk.deleteTree("logs");
        scenario.waitUntil(scenario.cluster::isHealthy);
        assertThat(scenario.getBroker(A).node().canAppend()).isTrue();
    }

    @Test
    void leaderThatIsBothBackloggedAndFullHandsOver() throws IOException {
        blockCheckpointsUntilBacklogged();
        disk.setCapacityBytes(disk.getUsedBytes() + 100_000);
        long startMs = scenario.simulation.getNowMs();
        scenario.runForMs(100);
        // A new partition writes a WAL entry, after which the broker measures its free space.
        scenario.callController(
                A, new ControllerRequest.AddPartitions(Scenario.TOPIC_ID, 1, 2, List.of(List.of(A, B, C)), false));
        scenario.waitUntil(scenario.getBroker(A).node().getStore(0)::isDiskFull);

        scenario.sendRecords(A, 10);
        scenario.awaitLeader(2, B);

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(5_000);
        assertThat(scenario.getImage().findBroker(A).live()).isTrue();
    }

    @Test
    void brokerWithAFullDiskIsNotReady() {
        disk.setCapacityBytes(disk.getUsedBytes() + 100_000);
        scenario.runForMs(100);
        scenario.sendRecords(A, 10);
        scenario.runForMs(100);

        assertThat(scenario.getBroker(A).node().canAppend()).isFalse();
    }

    @Test
    void idleBrokerNoticesThatItsDiskIsFull() {
        scenario.runForMs(2_000);
        disk.setCapacityBytes(disk.getUsedBytes());
        scenario.runForMs(1_000);

        assertThat(scenario.getBroker(A).node().getStore(0).isDiskFull()).isTrue();
    }

    @Test
    void brokersWhoseWalHasNoSpaceKeepServingReads() {
        for (int brokerId : List.of(A, B, C)) {
            scenario.getNode(brokerId).getDisk().setCapacityBytes(0);
        }
        scenario.sendRecords(A, 10_000);
        scenario.runForMs(10_000);

        assertThat(scenario.getBroker(A).node().getStore(0).getWalStallMs()).isGreaterThan(5_000);
        assertThat(List.of(A, B, C))
                .allMatch(brokerId -> scenario.getImage().findBroker(brokerId).live());
        assertThat(scenario.connectClient(A).fetchRecords(0, -1)).startsWith("offsets=[0, 1, 2");

        for (int brokerId : List.of(A, B, C)) {
            scenario.getNode(brokerId).getDisk().setCapacityBytes(1 << 30);
        }
        scenario.runForMs(4_000);
        scenario.commitRecords(scenario.getLeaderId(), 10);
    }

    @Test
    void leaderWhoseWalHasNoSpaceHandsOver() {
        disk.setCapacityBytes(0);
        scenario.sendRecords(A, 10_000);
        scenario.runForMs(4_000);

        assertThat(scenario.getBroker(A).node().getStore(0).getWalStallMs()).isGreaterThan(3_000);
        scenario.commitRecords(B, 10);
    }

    @Test
    void idleLeaderWhoseFileSystemFailsIsReplaced() {
        scenario.runForMs(2_000);
        disk.listFiles("").forEach(disk::corruptInode);
        scenario.runForMs(4_000);

        assertThat(scenario.getLeaderId()).isEqualTo(B);
    }

    /** A and B are in the same state as if the last batch had never been sent, in which case they must elect a leader. */
    @Test
    void recordsSurviveIfTwoDisksDropThemWhileTheThirdReplicaIsDown() {
        SimulatedDisk.Snapshot earlierA = disk.captureSnapshot();
        SimulatedDisk.Snapshot earlierB = scenario.getNode(B).getDisk().captureSnapshot();
        commitBatches(1);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).losePower());
        disk.restoreSnapshot(earlierA);
        scenario.getNode(B).getDisk().restoreSnapshot(earlierB);

        scenario.startBrokers(A, B);
        scenario.runForMs(10_000);
        scenario.startBrokers(C);

        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 1_010);
    }

    /** R2: a broker serves only once its new incarnation is in the WAL. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void brokerThatRestartsWithoutSpaceForItsWalServes() {
        disk.setCapacityBytes(0);
        for (int restartCount = 0; restartCount < 100; restartCount++) {
            scenario.getNode(A).kill();
            scenario.cluster.startNode(A);
            scenario.runForMs(1_000);

            assertThat(scenario.getBroker(A).node().isServing()).as("isServing").isTrue();
        }
    }

    @Test
    void unreadableUnusedWalBlockOnEveryBrokerNeedsNoForcedElection() {
        NodeSettings settings = NodeSettings.FIXED_LEADERS;
        // With the default sizes, the few frames end long before the last block of the first WAL file.
        ClusterScenario fresh = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        StorageSettings.DEFAULTS,
                        settings.replication(),
                        settings.kafkaApi(),
                        settings.controller(),
                        settings.raft()),
                Map.of());
        fresh.sendRecords(A, 10);
        fresh.waitUntil(() -> fresh.getHighWatermark(A) == 10);
        for (int brokerId : List.of(A, B, C)) {
            fresh.getNode(brokerId).kill();
            SimulatedDisk brokerDisk = fresh.getNode(brokerId).getDisk();
            for (String path : brokerDisk.listFiles("wal/")) {
                if (path.endsWith(".wal")) {
                    brokerDisk.getReadFaults().addUnreadableRange(path, brokerDisk.getFileSize(path) - 1, 1);
                }
            }
        }
        fresh.startBrokers(A, B, C);
        fresh.runForMs(10_000);

        assertThat(fresh.getLeaderId() >= 0).as("hasLeader").isTrue();
    }

    @Test
    void emptiedDirectoryStopsTheProcess() {
        disk.listDirectory("").forEach(disk::deleteTree);

        assertThatThrownBy(() -> scenario.runForMs(1_000)).hasStackTraceContaining("emptied or unmounted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "manifest.0", "manifest", "wal/\\d", "metadata/"})
    void brokerStartsAndRejoinsWithUnreadableFiles(String pathPrefix) {
        scenario.getNode(A).kill();
        List<String> paths = disk.listFiles("").stream()
                .filter(path -> path.matches(pathPrefix + ".*"))
                .toList();
        assertThat(paths).isNotEmpty();
        paths.forEach(path -> disk.getReadFaults().addUnreadableRange(path, 0, 512));

        scenario.startBrokers(A);
        disk.getReadFaults().clearUnreadableRanges();
        scenario.waitUntil(scenario.cluster::isHealthy);
        scenario.getNode(A).losePower();
        scenario.startBrokers(A);

        scenario.awaitLog("1:[0,1000)", B, A);
    }

    private void blockCheckpointsUntilBacklogged() throws IOException {
        disk.deleteTree("logs");
        disk.open("logs").close();
        while (!scenario.getBroker(A).node().getStore(0).isBacklogged()) {
            commitBatches(1);
        }
    }

    private void commitBatches(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            scenario.commitRecords(A, 10);
        }
    }
}
