package io.epochlog.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.systemtests.compatibility.SelectedRelease.Release;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.faults.VerifiedLoad;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.systemtests.fixture.WireClient;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The upgrade procedure of docs/operating/installation.md, from each real earlier release and under verified load. */
@Tag("long")
@Tag("timed")
@EnabledIfEnvironmentVariable(named = SelectedRelease.VERSION_1_VARIABLE, matches = ".+")
@EnabledIfEnvironmentVariable(named = SelectedRelease.VERSION_2_VARIABLE, matches = ".+")
@EnabledIfEnvironmentVariable(named = SelectedRelease.VERSION_3_VARIABLE, matches = ".+")
@EnabledIfEnvironmentVariable(named = SelectedRelease.VERSION_4_VARIABLE, matches = ".+")
@ParameterizedClass(name = "previousFeatureVersion={0}")
@ValueSource(ints = {FeatureVersion.V1, FeatureVersion.V2, FeatureVersion.V3, FeatureVersion.V4})
class RollingUpgradeTest {
    private static final List<Integer> NODE_IDS = List.of(1000, 1001, 1002, 0, 1, 2);
    private static final String BULK_TOPIC = "bulk";
    private static final TopicPartition SKIPPED = new TopicPartition("skipped", 0);

    private final int previousFeatureVersion;
    private final SelectedRelease program;

    @RegisterExtension
    final ClusterFixture fixture;

    private final ClusterControl control;
    private final List<LogRecord> bulkRecords = new ArrayList<>();
    private LocalCluster cluster;

    RollingUpgradeTest(int previousFeatureVersion) {
        this.previousFeatureVersion = previousFeatureVersion;
        program = new SelectedRelease(previousFeatureVersion);
        fixture = new ClusterFixture(
                ClusterSpec.DEFAULTS.withSettings(Map.of("storage.checkpoint.interval.bytes", "1048576")), program);
        control = new ClusterControl(fixture);
    }

    @BeforeEach
    void writeFilesOfPreviousRelease() throws Exception {
        cluster = fixture.getCluster();
        fixture.getClients().createTopic(BULK_TOPIC, 3);
        appendAndReadBulkRecords();
    }

    @Test
    void archiveDoesNotUnpackOverThePreviousRelease() {
        assertThat(new TestProcess(
                                program.getPreviousHome()
                                        .resolve("bin/epochlog")
                                        .toString(),
                                "--version")
                        .run()
                        .assertSuccess()
                        .output())
                .startsWith("epochlog 0.")
                .doesNotContain(System.getProperty("epochlog.version"));
    }

    @Test
    void rollsBackBeforeFinalization() throws Exception {
        if (previousFeatureVersion < FeatureVersion.V4) {
            // The previous controller would delete the topic for good.
            control.runCommand("topic", "delete", BULK_TOPIC).assertFailure("finalize-upgrade");
        }
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            restartNodes(load, Release.CURRENT, NODE_IDS);
            storeSnapshotWithSkippedSequences();
            restartNodes(load, Release.PREVIOUS, NODE_IDS);
            assertThat(produceSequences(6, 5)).containsExactly(2L, 1L);
            verifyCluster(load);
        }
    }

    @Test
    void finalizesUnderLoadOnceEveryNodeIsUpgraded() throws Exception {
        assumeTrue(previousFeatureVersion < FeatureVersion.LATEST, "the feature version is already the latest");
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            restartNodes(load, Release.CURRENT, NODE_IDS.subList(0, 5));
            control.runCommand("cluster", "finalize-upgrade").assertFailure("[2]");
            restartNodes(load, Release.CURRENT, List.of(2));

            if (previousFeatureVersion == FeatureVersion.V1) {
                control.runCommand(
                                "cluster",
                                "add-controllers",
                                "--data-directory",
                                cluster.getDirectory().root().toString())
                        .assertFailure("finalize-upgrade");
            }
            load.assertFailover(
                    "finalize-upgrade",
                    () -> control.runCommand("cluster", "finalize-upgrade").assertSuccess());
            appendAndReadBulkRecords();
            checkPreviousCommands();

            load.assertFailover("refused rollback of a broker", () -> {
                program.selectRelease(Release.PREVIOUS);
                assertThatThrownBy(() -> restartNode(0))
                        .hasMessageContainingAll("broker 0 exited during its start", "manifest.0");
                program.selectRelease(Release.CURRENT);
                restartNode(0);
            });
            load.assertFailover("refused rollback of a controller", () -> {
                program.selectRelease(Release.PREVIOUS);
                assertThatThrownBy(() -> restartNode(1000))
                        .hasMessageContainingAll(
                                "controller 1000 exited during its start",
                                "raft/log has formatVersion=" + FeatureVersion.LATEST);
                program.selectRelease(Release.CURRENT);
                restartNode(1000);
            });
            cluster.killCluster();
            cluster.startCluster();
            verifyCluster(load);
        }
    }

    /** The previous release never skips sequences, and must ignore the flag that a producer snapshot has for that. */
    private void storeSnapshotWithSkippedSequences() throws Exception {
        // From feature version 4, deleted records would otherwise stay on disk.
        fixture.getClients()
                .createTopic(
                        SKIPPED.topic(),
                        1,
                        previousFeatureVersion >= FeatureVersion.V4 ? Map.of("undelete.retention.ms", "0") : Map.of());
        assertThat(produceSequences(0, 5, 5)).containsExactly(0L, -1L, 1L);
        Uuid topicId;
        try (Admin admin = cluster.createAdmin()) {
            admin.deleteRecords(Map.of(SKIPPED, RecordsToDelete.beforeOffset(2)))
                    .all()
                    .get();
            topicId = admin.describeTopics(List.of(SKIPPED.topic()))
                    .allTopicNames()
                    .get()
                    .get(SKIPPED.topic())
                    .topicId();
        }
        appendAndReadBulkRecords();
        String prefix = new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()).toString();
        for (NodeSpec broker : cluster.getBrokers()) {
            Path logDirectory =
                    cluster.getDirectory().getDataDirectory(broker.id()).resolve("logs");
            ClusterControl.waitUntil(
                    broker + " has a producer snapshot",
                    () -> Stream.of(logDirectory, logDirectory.resolve(prefix + "-0"))
                            .map(Path::toFile)
                            .filter(File::isDirectory)
                            .flatMap(directory -> Stream.of(directory.listFiles()))
                            .map(File::getPath)
                            .anyMatch(path -> path.contains(prefix) && path.endsWith(".producers")));
        }
    }

    /** Sends one record for each sequence on one connection, and returns each offset, or -1 for an error. */
    private List<Long> produceSequences(int... sequences) throws Exception {
        control.waitForPreferredLeaders(SKIPPED.topic());
        List<Long> offsets = new ArrayList<>();
        try (WireClient client = WireClient.connectToLeader(fixture.getClients(), SKIPPED)) {
            for (int sequence : sequences) {
                MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                        Compression.NONE, 1L << 40, (short) 0, sequence, new SimpleRecord(1, new byte[1]));
                offsets.add(client.produceBatches(SKIPPED, batch.buffer()).baseOffset());
            }
        }
        return offsets;
    }

    private void restartNodes(VerifiedLoad load, Release release, List<Integer> nodeIds) throws Exception {
        program.selectRelease(release);
        for (int nodeId : nodeIds) {
            load.assertFailover("restart of node " + nodeId + " with release " + release, () -> restartNode(nodeId));
        }
        appendAndReadBulkRecords();
    }

    /** Releases before 0.4.0 would overlook hidden topics and shards, so their commands may not inspect the cluster. */
    private void checkPreviousCommands() {
        assertThat(runPreviousCommand("topic", "list").assertSuccess().output()).contains(BULK_TOPIC);
        for (var result : List.of(
                runPreviousCommand("broker", "list"), runPreviousCommand("cluster", "verify", "--topic", BULK_TOPIC))) {
            if (previousFeatureVersion >= FeatureVersion.V4) {
                result.assertSuccess();
            } else {
                result.assertFailure("use bin/epochlog of release");
            }
        }
    }

    private CommandResult runPreviousCommand(String... arguments) {
        return new TestProcess(program.getHome() + "/bin/epochlog")
                .addArguments(arguments)
                .addArguments("--bootstrap-server", cluster.getBootstrapServers())
                .run();
    }

    private void restartNode(int nodeId) {
        cluster.stopNode(nodeId);
        cluster.startCluster();
        control.waitForActiveController();
        control.runCommand("cluster", "health", "--wait", "90s").assertSuccess();
    }

    /** A new producer writes 3 MB, so that every broker takes checkpoints and writes segments in each phase. */
    private void appendAndReadBulkRecords() throws Exception {
        bulkRecords.addAll(fixture.getClients().produceRecords(BULK_TOPIC, 15_000));
        Collections.sort(bulkRecords);
        assertThat(fixture.getClients().readTopic(BULK_TOPIC)).isEqualTo(bulkRecords);
    }

    private void verifyCluster(VerifiedLoad load) throws Exception {
        appendAndReadBulkRecords();
        load.verifyHistory();
        DataCompatibilityTest.assertNoRepair(cluster);
    }
}
