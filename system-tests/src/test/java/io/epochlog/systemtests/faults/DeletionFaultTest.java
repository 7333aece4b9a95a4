package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeOverrides;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Outdated settings, a wrong clock and a flipped bit on the network delete no record (R1, R11). */
@Tag("long")
class DeletionFaultTest {
    private static final int LEADER_ID = 0;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void leaderThatMissedTheEndOfRetentionDeletesNothing() throws Exception {
        Duration retention = Duration.ofSeconds(20);
        String topic = createTopic("events", retention);
        List<LogRecord> acknowledged = fixture.getClients().produceRecords(topic, 100);
        long dueNanos = System.nanoTime() + retention.plusSeconds(1).toNanos();
        LocalCluster cluster = fixture.getCluster();
        cluster.pauseNode(LEADER_ID);
        ClusterControl.waitUntil("another broker leads", () -> fixture.readMetric(1, "leader_partitions") > 0);
        try (Admin admin =
                Admin.create(Map.of("bootstrap.servers", cluster.getNode(1).getKafkaAddress()))) {
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
        }

        Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
        cluster.resumeNode(LEADER_ID);
        control.waitForPreferredLeaders(topic);

        assertThat(fixture.getClients().readTopic(topic)).isEqualTo(acknowledged);
    }

    @Test
    void wrongClockOfTheLeaderChangesNoAge(@TempDir Path directory) throws Exception {
        ExternalPrograms.requireProgram("faketime");
        Path offsetFile = Files.writeString(directory.resolve("clock-offset"), "+0d");
        restartWithLeaderOverrides(
                List.of(
                        "env",
                        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
                        "FAKETIME_TIMESTAMP_FILE=" + offsetFile,
                        "FAKETIME_CACHE_DURATION=1",
                        "FAKETIME_DONT_FAKE_MONOTONIC=1",
                        "FAKETIME_FORCE_MONOTONIC_FIX=0"),
                Map.of());
        String topic = createTopic("events", Duration.ofHours(1));
        String expiringTopic = createTopic("expiring", Duration.ofSeconds(2));

        shiftLeaderClock(offsetFile, -1);
        List<LogRecord> acknowledged = fixture.getClients().produceRecords(topic, 100);
        shiftLeaderClock(offsetFile, 1);
        fixture.getClients().produceRecords(expiringTopic, 100);

        assertThat(fixture.getClients().waitForLogStart(new TopicPartition(expiringTopic, 0), 100))
                .isEqualTo(100);
        assertThat(fixture.getClients().readTopic(topic)).isEqualTo(acknowledged);
        assertThat(control.fetchLeaderIds(topic)).containsExactly(LEADER_ID);
    }

    @Test
    void flippedBitInALogStartDeletesNothing() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (CorruptingProxy proxy = new CorruptingProxy(cluster.getNode(LEADER_ID))) {
            restartWithLeaderOverrides(List.of(), Map.of("advertised.host", BrokerProxy.HOST));
            // With a retention limit the followers cannot refute a log start, so only the checksum protects them.
            String topic = createTopic("events", Duration.ofDays(1));
            List<LogRecord> acknowledged = new ArrayList<>(fixture.getClients().produceRecords(topic, 100));

            proxy.flipLogStarts(4);
            while (!proxy.hasFlippedAll()) {
                acknowledged.addAll(fixture.getClients().produceRecords(topic, 1));
            }
            control.waitForPreferredLeaders(topic);
            fixture.allowStoppedNodes();
            cluster.killNode(LEADER_ID);

            assertThat(fixture.getClients().readTopic(topic)).isEqualTo(acknowledged);
            assertThat(cluster.getDirectory().getLogFile(1)).content().contains("fails its checksum");
        }
    }

    private void shiftLeaderClock(Path offsetFile, int dayCount) throws Exception {
        Path newFile = Files.writeString(offsetFile.resolveSibling("new-offset"), "%+dd".formatted(dayCount));
        Files.move(newFile, offsetFile, StandardCopyOption.ATOMIC_MOVE);
        long expectedMs = Duration.ofDays(dayCount).toMillis();
        ClusterControl.waitUntil(
                "the leader reports a skew of " + expectedMs + " ms",
                () -> Math.abs(fixture.readMetric(LEADER_ID, "clock_skew_milliseconds") - expectedMs) < 10_000);
    }

    private void restartWithLeaderOverrides(List<String> commandPrefix, Map<String, String> settings) {
        LocalCluster cluster = fixture.getCluster();
        cluster.killCluster();
        cluster.startCluster(cluster.getSpec()
                .withNodeOverrides(LEADER_ID, new NodeOverrides(NodeOverrides.NONE.host(), commandPrefix, settings)));
    }

    private String createTopic(String name, Duration retention) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(name, Map.of(0, List.of(LEADER_ID, 1, 2)))
                            .configs(Map.of("retention.ms", Long.toString(retention.toMillis())))))
                    .all()
                    .get();
        }
        return name;
    }
}
