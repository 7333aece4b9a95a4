package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeOverrides;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Files that are deleted under a running broker, cannot be written, or cannot be read at a start. */
@Tag("long")
class LostFileFaultTest {
    private static final String TOPIC = "events";

    /** More than the tail cache holds. */
    private static final int LARGE_RECORD_COUNT = 30_000;

    /** Where the header of a WAL file has its number and then its start address, both as varints. */
    private static final int WAL_HEADER_FIELDS_POSITION = 16;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(
            Map.of("storage.cache.bytes", "4194304", "storage.checkpoint.interval.bytes", "2097152")));

    private final ClusterControl control = new ClusterControl(fixture);
    private final List<LogRecord> acknowledged = new ArrayList<>();

    @Test
    void brokersRestoreDeletedFilesAndOneThatCannotStopsLeading() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(TOPIC, 3);
        produceRecords(LARGE_RECORD_COUNT);

        for (int brokerId = 0; brokerId < 3; brokerId++) {
            deleteTree(brokerId, "wal", false);
        }
        produceRecords(100);
        for (int brokerId : List.of(0, 1, 2)) {
            ClusterControl.waitUntil(
                    "the WAL is restored", () -> fixture.readMetric(brokerId, "storage_restored_files_total") >= 3);
        }
        produceRecords(LARGE_RECORD_COUNT);
        cluster.killCluster();
        cluster.startCluster();
        assertAllRecordsOnAllReplicas();

        cluster.killNode(2);
        Files.delete(getPath(2, "manifest.0"));
        Files.delete(getPath(2, "manifest.1"));
        produceRecords(100);
        cluster.startNode(2);
        assertAllRecordsOnAllReplicas();

        deleteTree(0, "logs", false);
        produceRecords(LARGE_RECORD_COUNT);
        ClusterControl.waitUntil("a repair without a reader", () -> fixture.readMetric(0, "storage_repairs_total") > 0);
        assertAllRecordsOnAllReplicas();

        control.waitForPreferredLeaders(TOPIC);
        deleteTree(1, "logs", true);
        produceRecords(LARGE_RECORD_COUNT);
        ClusterControl.waitUntil("broker 1 is not ready", () -> fixture.readMetric(1, "ready") == 0);
        ClusterControl.waitUntil(
                "broker 1 does not lead", () -> !control.fetchLeaderIds(TOPIC).contains(1));
        Files.delete(getPath(1, "logs"));
        ClusterControl.waitUntil("broker 1 is ready", () -> fixture.readMetric(1, "ready") == 1);
        ClusterControl.waitUntil("broker 1 repairs", () -> fixture.readMetric(1, "storage_repairs_total") > 0);
        assertAllRecordsOnAllReplicas();
    }

    @Test
    void nodesStartWithUnreadableOrMissingFiles() throws Exception {
        ExternalPrograms.requireProgram("strace");
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(TOPIC, 3);
        produceRecords(LARGE_RECORD_COUNT);
        int controllerId = ClusterSpec.FIRST_CONTROLLER_ID;
        cluster.killCluster();

        cluster.startCluster(cluster.getSpec()
                .withNodeOverrides(0, injectReadErrors(0, "identity", "manifest.0"))
                .withNodeOverrides(controllerId, injectReadErrors(controllerId, "raft/log")));

        produceRecords(100);
        assertAllRecordsOnAllReplicas();
        assertThat(cluster.getDirectory().getLogFile(0)).content().contains("cannot read path=identity");
        assertThat(getPath(controllerId, "raft/log.damaged")).exists();

        cluster.killNode(1);
        Files.delete(findNewestWalFile(1));
        cluster.startNode(1);
        assertAllRecordsOnAllReplicas();
        assertThat(cluster.getDirectory().getLogFile(1)).content().contains("is missing from directory=wal");
    }

    @Test
    void brokerRefusesAFileSystemWithoutDirectIo() {
        LocalCluster cluster = fixture.getCluster();
        fixture.allowStoppedNodes();
        cluster.killNode(0);
        String directory = getPath(0, "").toString();
        assumeTrue(
                new TestProcess("mount", "-t", "ramfs", "ramfs", directory)
                                .run()
                                .exitCode()
                        == 0,
                "cannot mount a ramfs");
        try {
            assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining("does not support direct I/O");
        } finally {
            cluster.killNode(0);
            new TestProcess("umount", directory).run().assertSuccess();
        }
    }

    /** With -D, strace replaces itself by the node, as the launcher requires. */
    private NodeOverrides injectReadErrors(int nodeId, String... paths) {
        List<String> command = new ArrayList<>(List.of(
                "strace -D -f --seccomp-bpf -o /dev/null -e trace=pread64 -e inject=pread64:error=EIO".split(" ", -1)));
        for (String path : paths) {
            command.add("--trace-path=" + getPath(nodeId, path));
        }
        return new NodeOverrides(NodeOverrides.NONE.host(), command, Map.of());
    }

    /** The pause keeps the broker from creating files meanwhile. A file with the directory's name blocks its restoration. */
    private void deleteTree(int brokerId, String name, boolean replaceWithFile) throws IOException {
        fixture.getCluster().pauseNode(brokerId);
        new TestProcess("rm", "-r", getPath(brokerId, name).toString()).run().assertSuccess();
        if (replaceWithFile) {
            Files.createFile(getPath(brokerId, name));
        }
        fixture.getCluster().resumeNode(brokerId);
    }

    private Path findNewestWalFile(int brokerId) throws Exception {
        NavigableMap<Long, Path> pathsByAddress = new TreeMap<>();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(getPath(brokerId, "wal"), "*.wal")) {
            for (Path path : paths) {
                WireReader header =
                        new WireReader(ByteBuffer.wrap(Files.readAllBytes(path)).position(WAL_HEADER_FIELDS_POSITION));
                assertThat(path).hasFileName(header.readInt() + ".wal");
                pathsByAddress.put(header.readLong(), path);
            }
        }
        return pathsByAddress.lastEntry().getValue();
    }

    private Path getPath(int nodeId, String name) {
        return fixture.getCluster().getDirectory().getDataDirectory(nodeId).resolve(name);
    }

    private void produceRecords(int recordCount) throws Exception {
        // Batches of this size stay in adopted WAL files.
        acknowledged.addAll(fixture.getClients()
                .produceRecords(TOPIC, recordCount, Map.of("batch.size", 100_000, "linger.ms", 50)));
    }

    private void assertAllRecordsOnAllReplicas() {
        fixture.getCluster().waitUntilHealthy();
        ClusterControl.waitUntil(
                "no range awaits repair",
                () -> fixture.getCluster().getBrokers().stream()
                        .allMatch(broker -> fixture.readMetric(broker.id(), "storage_damaged_ranges") == 0));
        assertThat(fixture.getClients()
                        .readTopic(TOPIC)
                        .equals(acknowledged.stream().sorted().toList()))
                .as("the topic holds exactly the acknowledged records")
                .isTrue();
        assertThat(control.verifyReplicas()).isGreaterThanOrEqualTo(acknowledged.size());
    }
}
