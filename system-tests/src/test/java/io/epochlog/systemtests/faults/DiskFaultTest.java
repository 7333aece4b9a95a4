package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Brokers return with empty, old or damaged disks under load. */
@Tag("long")
@Tag("timed")
class DiskFaultTest {
    private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);

    /** Longer than the 2 s that a recovery election waits for further reports. */
    private static final Duration OFFLINE_DURATION = Duration.ofSeconds(3);

    /** Frequent checkpoints, so that restarts involve segments as well as the WAL. */
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(
            ClusterSpec.DEFAULTS.withSettings(Map.of("storage.checkpoint.interval.bytes", "1048576")));

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void rebuildsEmptyAndOldDisks() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            cluster.snapshotDisk(1);
            cluster.waitUntilHealthy();
            load.waitForDelivery();
            load.assertFailover("restart with an empty disk", () -> {
                cluster.wipeDisk(0);
                cluster.startCluster();
                cluster.waitUntilHealthy();
            });
            load.assertFailover("restart with an old disk", () -> {
                cluster.rollbackDisk(1);
                cluster.startCluster();
                cluster.waitUntilHealthy();
            });
            // From here on, every early record comes from a rebuilt replica.
            load.assertFailover("loss of the last original disk", () -> cluster.wipeDisk(2));
            cluster.startCluster();
            assertThat(control.sumControllerMetric("controller_disk_losses_total"))
                    .isEqualTo(3);
            load.verifyHistory();
        }
    }

    @Test
    void losesNothingWhenOldDiskReturnsFirst() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            cluster.snapshotDisk(0);
            // The controller records WAL positions every second.
            Thread.sleep(Duration.ofSeconds(2));
            control.waitForPreferredLeaders(load.getTopic());
            load.waitForDelivery();
            load.assertRecovery("SIGKILL of all brokers, old disk first", () -> {
                control.killTogether(BROKER_IDS);
                cluster.rollbackDisk(0);
                control.startBroker(0);
                assertOffline(load);
                // Its restart is proven, so the elections do not wait for broker 2.
                control.startBroker(1);
            });
            assertThat(control.sumControllerMetric("controller_proven_elections_total"))
                    .isPositive();
            control.startBroker(2);
            load.verifyHistory();
        }
    }

    @Test
    void recoversOnceMissingBrokerIsDeclaredLost() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            control.waitForPreferredLeaders(load.getTopic());
            load.assertRecovery("two lost disks and declare-lost", () -> {
                control.killTogether(BROKER_IDS);
                cluster.wipeDisk(0);
                cluster.wipeDisk(2);
                control.deleteProofFile(1);
                control.startBroker(0);
                control.startBroker(1);
                assertOffline(load);
                assertThat(control.runCommand("cluster", "health").output())
                        .contains("epochlog broker declare-lost 2 --accept-data-loss --bootstrap-server ");
                control.runCommand("broker", "declare-lost", "2", "--accept-data-loss")
                        .assertSuccess();
            });
            assertThat(control.sumControllerMetric("controller_forced_elections_total"))
                    .isZero();
            cluster.startNode(2);
            load.verifyHistory();
        }
    }

    @Test
    void repairsDamagedSegmentsFromPeers() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            ClusterControl.waitUntil(
                    "broker 0 has written segments", () -> fixture.readMetric(0, "storage_checkpoints_total") > 1);
            load.assertFailover("detection and repair of damaged segments", () -> {
                cluster.killNode(0);
                damageSegments(cluster.getDirectory().getDataDirectory(0));
                cluster.startCluster();
                control.waitForPreferredLeaders(load.getTopic());
                // A consumer finds the damage in the replicas that broker 0 leads, and `cluster verify` in the others.
                assertThat(fixture.getClients().readTopic(load.getTopic())).isNotEmpty();
                assertThat(fixture.readMetric(0, "storage_damage_detections_total"))
                        .isPositive();
                ClusterControl.waitUntil("all replicas are readable", () -> {
                    CommandResult result = control.runCommand("cluster", "verify");
                    assertThat(result.exitCode())
                            .as(result.output() + result.errorOutput())
                            .isIn(0, 3);
                    return result.exitCode() == 0;
                });
            });
            assertThat(fixture.readMetric(0, "storage_repairs_total")).isPositive();
            assertThat(control.sumControllerMetric("controller_disk_losses_total"))
                    .isZero();
            assertThat(cluster.getDirectory().getDataDirectory(0).resolve("quarantine"))
                    .isEmptyDirectory();
            load.verifyHistory();
        }
    }

    private void assertOffline(VerifiedLoad load) throws InterruptedException {
        load.assertWritesRefused(OFFLINE_DURATION);
        assertThat(control.fetchLeaderIds(load.getTopic())).containsOnly(-1);
    }

    /** Flips one bit in the first batch of every segment. */
    private static void damageSegments(Path dataDirectory) throws IOException {
        try (Stream<Path> files = Files.walk(dataDirectory.resolve("logs"))) {
            for (Path segment :
                    files.filter(file -> file.toString().endsWith(".segment")).toList()) {
                byte[] content = Files.readAllBytes(segment);
                if (content.length > 0) {
                    content[80] ^= 1;
                    Files.write(segment, content);
                }
            }
        }
    }
}
