package io.epochlog.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeOverrides;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.launcher.PortRange;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * This version reads the data directories of every release. If a change fails this test, add a reader for the old
 * format; never rewrite a released archive. docs/internals/storage-format.md has the command that adds one.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class DataCompatibilityTest {
    private static final Path RELEASE_DIRECTORY = Path.of("src", "test", "data");
    private static final PortRange SASL_PORTS = PortRange.reservePorts(3);

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture(createSpec());

    @AfterAll
    static void releasePorts() {
        SASL_PORTS.close();
    }

    static List<Path> listReleaseArchives() throws IOException {
        try (Stream<Path> archives = Files.list(RELEASE_DIRECTORY)) {
            return archives.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listReleaseArchives")
    void readsArchiveOfRelease(Path archive) throws Exception {
        checkArchive(archive, true);
    }

    /** Runs first, because it needs an empty cluster. */
    @Test
    @Order(1)
    @Tag("long")
    void writesArchiveOfThisVersion() throws Exception {
        Path archive = Path.of("target", "cluster-data.zip");
        ExpectedContent content = new SampleData(FIXTURE).writeData();
        ClusterArchive.writeArchive(archive, FIXTURE.getCluster(), content);
        checkArchive(archive, false);
    }

    private void checkArchive(Path archive, boolean hasOtherAddresses) throws Exception {
        LocalCluster cluster = FIXTURE.getCluster();
        StockClients clients = FIXTURE.getClients();
        ExpectedContent expected = ClusterArchive.restoreArchive(archive, cluster);
        // A restored directory is read in full, so assertNoRepair also covers the index entries of the extents.
        assertThat(ClusterArchive.countExtents(archive))
                .isGreaterThanOrEqualTo(cluster.getSpec().brokerCount());
        assertThat(expected.records()).containsKey(SampleData.LARGE_TOPIC);
        if (hasOtherAddresses && expected.featureVersion() >= FeatureVersion.V4) {
            startAtOtherAddresses(cluster);
        }
        cluster.startCluster();
        cluster.waitUntilHealthy();

        assertThat(expected.records())
                .containsKeys(
                        SampleData.EVENTS_TOPIC, SampleData.TRIMMED_TOPIC, SampleData.SEQUENCED_PARTITION.topic());
        expected.records()
                .forEach((topic, records) -> assertThat(clients.readTopic(topic))
                        .as("records of topic=%s", topic)
                        .isEqualTo(records));
        assertThat(expected.committedOffsets()).hasSize(2);
        for (var group : expected.committedOffsets().entrySet()) {
            Map<Integer, Long> offsets = new TreeMap<>();
            clients.fetchCommittedOffsets(group.getKey())
                    .forEach((partition, offset) -> offsets.put(partition.partition(), offset));
            assertThat(offsets).as("offsets of group=%s", group.getKey()).isEqualTo(group.getValue());
        }
        assertThat(SampleData.fetchSequencedEpochs(clients)).isEqualTo(expected.sequencedEpochs());
        assertThat(FIXTURE.runCommandInJvm("topic", "describe", SampleData.TRIMMED_TOPIC)
                        .assertSuccess()
                        .output())
                .contains(SampleData.RETENTION_BYTES);

        // The producer's last five batches, from segments and from the WAL, are recognized as retries.
        int nextSequence = expected.sequencedEpochs().size();
        for (int sequence = nextSequence - 5; sequence <= nextSequence; sequence++) {
            assertThat(SampleData.produceSequencedBatch(clients, expected.producerId(), sequence))
                    .isEqualTo(sequence);
        }

        if (expected.featureVersion() >= FeatureVersion.V4) {
            new SampleTransactions(clients).checkData();
            new SamplePolicies(FIXTURE).checkData("127.0.0.1:" + SASL_PORTS.getBasePort());
        }

        verifyReplicasAfterCompaction();
        assertNoRepair(cluster);
    }

    /** The procedure of docs/operating/recovery.md for brokers that were killed and restart elsewhere. */
    private static void startAtOtherAddresses(LocalCluster cluster) {
        cluster.getSpec().listNodes().reversed().forEach(node -> cluster.startNode(node.id()));
        ClusterControl.waitUntil(
                "cluster health asks for the declaration",
                () -> FIXTURE.runCommandInJvm("cluster", "health").output().contains("broker declare-stopped 0 1 2"));
        FIXTURE.runCommandInJvm("broker", "declare-stopped", "0", "1", "2").assertSuccess();
    }

    /** Repeats the comparison only while it found no difference and a compaction pass made it incomplete. */
    private static void verifyReplicasAfterCompaction() {
        Polling.pollUntil(
                        StockClients.TIMEOUT,
                        Duration.ofSeconds(1),
                        () -> FIXTURE.runCommandInJvm("cluster", "verify"),
                        result -> result.exitCode() != 3 || !result.output().contains("compaction pass is in progress"))
                .assertSuccess();
    }

    /** Clients of the default listener are super users. The archived user authenticates on a second listener. */
    private static ClusterSpec createSpec() {
        ClusterSpec spec = ClusterSpec.DEFAULTS.withSettings(Map.of(
                "storage.segment.bytes", "65536",
                "storage.checkpoint.interval.bytes", "16777216",
                "group.offsets.partitions", "2"));
        for (int brokerId = 0; brokerId < spec.brokerCount(); brokerId++) {
            Map<String, String> settings = Map.of(
                    "listener.users.port", Integer.toString(SASL_PORTS.getBasePort() + brokerId),
                    "listener.users.sasl.mechanisms", "SCRAM-SHA-512",
                    "super.users", "User:ANONYMOUS",
                    "allow.unauthenticated", "true");
            spec = spec.withNodeOverrides(brokerId, new NodeOverrides("127.0.0.1", List.of(), settings));
        }
        return spec;
    }

    /** A replica that could not be read would be repaired from a peer, which clients do not notice. */
    static void assertNoRepair(LocalCluster cluster) throws IOException {
        for (NodeSpec node : cluster.getSpec().listNodes()) {
            assertThat(Files.readString(cluster.getDirectory().getLogFile(node.id())))
                    .doesNotContainPattern(
                            "(?i)damaged (data|log|checkpoint|WAL)|is damaged|checksum|repaired|recomputing");
        }
    }
}
