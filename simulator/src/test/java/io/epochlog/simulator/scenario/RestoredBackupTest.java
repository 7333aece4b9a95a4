package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker whose directory was copied file by file while it ran is in sync only once it holds the records. */
final class RestoredBackupTest {
    private static final NodeSettings DEFAULTS = NodeSettings.FIXED_LEADERS;

    private ClusterScenario scenario;
    private SimulatedDisk disk;

    @BeforeEach
    void startCluster() {
        startCluster(1 << 20);
    }

    private void startCluster(int segmentBytes) {
        scenario = new ClusterScenario(
                3,
                List.of(List.of(A, B, C)),
                new NodeSettings(
                        DEFAULTS.storage().withSegmentSizes(segmentBytes, 1024).withAdoption(AdoptionSettings.TINY),
                        DEFAULTS.replication(),
                        DEFAULTS.kafkaApi(),
                        DEFAULTS.controller(),
                        DEFAULTS.raft()),
                Map.of());
        disk = scenario.getNode(B).getDisk();
    }

    /** The WAL is current and the backup has no copy marker, so only the newest files show the restore. */
    @ParameterizedTest
    @ValueSource(strings = {"logs/.*", ".*\\.segment", ".*\\.extent"})
    void filesThatAreOlderThanTheManifestAreRepairedBeforeTheReplicaJoins(String olderPathPattern) {
        commitBatches(50);
        SimulatedDisk.Snapshot earlier = disk.captureSnapshot();
        scenario.getNode(C).kill();
        commitBatches(50);
        assertThat(disk.listFiles("logs/")).anyMatch(path -> path.matches(olderPathPattern));
        scenario.getNode(B).kill();
        disk.restoreSnapshot(disk.captureSnapshot().replaceFiles(earlier, path -> path.matches(olderPathPattern)));
        disk.listFiles("wal/created-").forEach(disk::deleteTree);

        assertReplicaIsCompleteWhenItJoins();
    }

    /** A copy that overtakes the broker's writes to preallocated blocks has zeros between intact chunks. */
    @Test
    void holeInsideASegmentOfACopyIsRepairedBeforeTheReplicaJoins() throws IOException {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        disk.restoreSnapshot(disk.captureSnapshot());
        eraseSecondChunk(disk);

        assertReplicaIsCompleteWhenItJoins();
    }

    /** The backup is from an earlier release, so only the controller can tell that it was restored. */
    @Test
    void holeInsideASegmentOfAnOldDiskIsRepairedBeforeTheReplicaJoins() throws IOException {
        commitBatches(50);
        SimulatedDisk.Snapshot backup = disk.captureSnapshot();
        scenario.getNode(C).kill();
        commitBatches(50);
        scenario.runForMs(1_000);
        scenario.getNode(B).kill();
        disk.restoreSnapshot(backup);
        disk.listFiles("wal/created-").forEach(disk::deleteTree);
        eraseSecondChunk(disk);

        assertReplicaIsCompleteWhenItJoins();
    }

    /** A restore over the existing files keeps their copy marker. */
    @Test
    void segmentThatWasCopiedBeforeItWasSealedIsRepairedBeforeTheReplicaJoins() throws IOException {
        startCluster(16 * 1024);
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        String path = disk.listFiles("logs/" + Scenario.PARTITION_ID).stream()
                .filter(candidate -> candidate.endsWith(".segment"))
                .sorted(Comparator.comparingInt(String::length))
                .toList()
                .reversed()
                .get(3);
        try (DiskFile file = disk.open(path)) {
            file.write(ByteBuffer.allocate(4 * Disk.BLOCK_SIZE), file.getSize() - Disk.BLOCK_SIZE);
        }

        assertReplicaIsCompleteWhenItJoins();
    }

    /** Marker, WAL position, sizes and last chunks are all right, so only the segment's change time shows the restore. */
    @Test
    void holeAfterARestoreOverTheExistingFilesIsFoundBeforeTheReplicaJoins() throws IOException {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        eraseSecondChunk(disk);

        awaitRestoredMember();

        assertThat(scenario.getNode(B).getMetrics().getCount("storage_repairs_total") > 0)
                .as("isRepaired")
                .isTrue();
    }

    /** A restore that skips equal files changes no segment. */
    @ParameterizedTest(name = "extentIndex={0}, preservesTimes={1}")
    @CsvSource({"0,false", "0,true", "1,false", "2,true"})
    void holeInARestoredExtentIsFoundBeforeTheReplicaJoins(int extentIndex, boolean preservesTimes) throws IOException {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        String path = disk.listFiles("logs/extents").get(extentIndex);
        long modificationTimeMs = disk.getFileTimes(path).modificationTimeMs();
        eraseMiddleBlock(path);
        if (preservesTimes) {
            disk.setModificationTimeMs(path, modificationTimeMs);
        }

        awaitRestoredMember();

        assertThat(scenario.getNode(B).getMetrics().getCount("storage_repairs_total") > 0)
                .as("isRepaired")
                .isTrue();
        scenario.getNode(A).kill();
        assertThat(scenario.readBatches(B)).hasSize(100);
    }

    /** The other checks look up only the first and the last extent of a segment. */
    @Test
    void missingInnerExtentIsRepairedBeforeTheReplicaJoins() {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        disk.deleteTree(disk.listFiles("logs/extents").get(1));

        assertReplicaIsCompleteWhenItJoins();
    }

    /** The chunk after the segment's end would otherwise attribute the change to an interrupted checkpoint. */
    @Test
    void holeInACopyThatIsNewerThanTheManifestIsRepairedBeforeTheReplicaJoins() throws IOException {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        String path = findFirstSegment(disk);
        long modificationTimeMs = disk.getFileTimes(path).modificationTimeMs();
        eraseSecondChunk(disk);
        appendFirstBlock(path);
        disk.setModificationTimeMs(path, modificationTimeMs);

        assertReplicaIsCompleteWhenItJoins();
    }

    /** After a crash under load, most logs have such a segment. */
    @Test
    void segmentThatAnInterruptedCheckpointExtendedIsNotReadInFull() throws IOException {
        commitBatches(100);
        scenario.getNode(B).kill();
        String path = findFirstSegment(disk);
        appendFirstBlock(path);
        disk.getReadFaults().addUnreadableRange(path, 0, 1);

        scenario.startBrokers(B);
        scenario.waitUntil(() -> disk.listFiles("wal/unverified-").isEmpty());

        assertThat(scenario.getNode(B).getMetrics().getCount("storage_damage_detections_total"))
                .isZero();
    }

    /** A recursive chown changes the inodes as a restore does, possibly on all brokers. */
    @ParameterizedTest(name = "required={0}")
    @ValueSource(booleans = {false, true})
    void slowCheckOfChangedSegmentsDelaysOnlyAReplicaThatWritesDoNotNeed(boolean required) throws IOException {
        startCluster(16 * 1024);
        commitBatches(400);
        scenario.getNode(B).kill();
        if (required) {
            scenario.getNode(C).kill();
        }
        for (String path : disk.listFiles("")) {
            disk.setModificationTimeMs(path, disk.getFileTimes(path).modificationTimeMs());
        }

        scenario.cluster.startNode(B);
        for (int step = 0; step < 10; step++) {
            long readCount = disk.getAccessCounts().getReadCount();
            scenario.waitUntil(() -> disk.getAccessCounts().getReadCount() > readCount);
            scenario.getNode(B).stallLoops("segment-reader", 300);
            scenario.runForMs(299);
        }

        assertThat(disk.listFiles("wal/unverified-")).isNotEmpty();
        assertThat(isRestoredBrokerInSync()).isEqualTo(required);
    }

    @ParameterizedTest(name = "intoEmptyDirectory={0}")
    @ValueSource(booleans = {false, true})
    void crashBetweenTheCheckAndTheRepairRepeatsTheCheck(boolean intoEmptyDirectory) throws IOException {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        if (intoEmptyDirectory) {
            disk.restoreSnapshot(disk.captureSnapshot());
        }
        eraseSecondChunk(disk);
        disk.setCapacityBytes(disk.getUsedBytes() + 60_000);
        scenario.startBrokers(B);
        scenario.waitUntil(() -> scenario.cluster.getCount("storage_damage_detections_total") > 0);
        scenario.runForMs(100);
        scenario.getNode(B).kill();
        assertThat(scenario.cluster.getCount("storage_repairs_total")).isZero();
        disk.setCapacityBytes(1 << 30);
        // The first checkpoint after a start replaces the manifest.
        for (String path : disk.listFiles("manifest")) {
            disk.replaceFile(path, disk.readFile(path));
        }

        assertReplicaIsCompleteWhenItJoins();
    }

    @Test
    void replicaWithAFullDiskStaysOutOfTheIsrUntilItIsRepaired() throws IOException {
        scenario.getNode(C).kill();
        commitBatches(100);
        scenario.getNode(B).kill();
        disk.restoreSnapshot(disk.captureSnapshot());
        eraseSecondChunk(disk);
        disk.setCapacityBytes(disk.getUsedBytes() + 60_000);

        scenario.startBrokers(B);
        scenario.runForMs(3_000);

        assertThat(scenario.getBroker(B).node().getStore(0).isDiskFull()).isTrue();
        assertThat(isRestoredBrokerInSync()).isFalse();
        disk.setCapacityBytes(1 << 30);
        assertReplicaIsCompleteWhenItJoins();
    }

    @Test
    void damagedReplicaWithAFullDiskLearnsOfADeletion() throws IOException {
        commitBatches(100);
        scenario.getNode(B).kill();
        disk.restoreSnapshot(disk.captureSnapshot());
        eraseSecondChunk(disk);
        disk.setCapacityBytes(disk.getUsedBytes() + 60_000);
        scenario.startBrokers(B);
        scenario.runForMs(3_000);
        assertThat(isRestoredBrokerInSync()).isFalse();

        long knownOffset = scenario.getHighWatermark(B);
        assertThat(knownOffset).isPositive();
        long offset = scenario.getHighWatermark(A);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, offset);
        assertThat(scenario.connectClient(A).deleteRecords(offset)).isEqualTo("logStartOffset=" + offset);

        scenario.waitUntil(() -> scenario.getLog(B).getLogStartOffset() == knownOffset);
    }

    @Test
    void extentsThatAreDeletedUnderARunningBrokerAreFoundBeforeTheScrub() {
        commitBatches(100);
        long passCount = scenario.getNode(B).getMetrics().getCount("storage_scrub_passes_total");
        scenario.waitUntil(() -> scenario.getNode(B).getMetrics().getCount("storage_scrub_passes_total") > passCount);
        disk.listFiles("logs/extents").forEach(disk::deleteTree);

        scenario.runForMs(600);

        assertThat(scenario.getNode(B).getMetrics().getCount("storage_damage_detections_total"))
                .isPositive();
    }

    @Test
    void replicaJoinsIfNoReplicaHasTheMissingRecords() {
        commitBatches(50);
        for (int brokerId : List.of(A, B, C)) {
            scenario.getNode(brokerId).kill();
            SimulatedDisk brokerDisk = scenario.getNode(brokerId).getDisk();
            brokerDisk.listFiles("logs/extents").forEach(brokerDisk::deleteTree);
        }

        scenario.recoverBrokers(A, B, C);

        assertThat(scenario.cluster.getCount("storage_damage_detections_total")).isPositive();
        scenario.commitRecords(scenario.getLeaderId(), 10);
    }

    private boolean isRestoredBrokerInSync() {
        return scenario.getState()
                .isr()
                .contains(scenario.getBroker(B).node().getController().getIdentity());
    }

    private void awaitRestoredMember() {
        scenario.startBrokers(B);
        scenario.waitUntil(this::isRestoredBrokerInSync);
    }

    private void assertReplicaIsCompleteWhenItJoins() {
        awaitRestoredMember();
        scenario.getNode(A).kill();

        assertThat(scenario.readBatches(B)).hasSize(100);
    }

    private void eraseMiddleBlock(String path) throws IOException {
        try (DiskFile file = disk.open(path)) {
            file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE), file.getSize() / 2);
        }
    }

    private void appendFirstBlock(String path) throws IOException {
        try (DiskFile file = disk.open(path)) {
            file.write(disk.readFile(path).limit(Disk.BLOCK_SIZE), file.getSize());
        }
    }

    private static String findFirstSegment(SimulatedDisk disk) {
        return disk.listFiles("logs/" + Scenario.PARTITION_ID).stream()
                .filter(candidate -> candidate.endsWith(".segment"))
                .findFirst()
                .orElseThrow();
    }

    private static void eraseSecondChunk(SimulatedDisk disk) throws IOException {
        try (DiskFile file = disk.open(findFirstSegment(disk))) {
            file.write(ByteBuffer.allocate(Disk.BLOCK_SIZE), Disk.BLOCK_SIZE);
        }
    }

    private void commitBatches(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            scenario.commitRecords(A, 50);
        }
    }
}
