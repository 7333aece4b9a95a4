package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterHealth;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What the commands report while partitions have leaders, but too few replicas in sync. */
@Tag("long")
class OutageCommandTest {
    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(Map.of("group.offsets.partitions", "3")));

    @AfterEach
    void restartBrokers() {
        fixture.getCluster().startCluster();
    }

    /** {@code cluster start} waits for this health. */
    @Test
    void partitionBelowItsMinIsrSizeDoesNotAcceptWrites() {
        fixture.runCommandInJvm("topic", "create", "events", "--partitions=1", "--config=min.insync.replicas=3")
                .assertSuccess();

        ClusterHealth health = killBrokers(List.of(2));

        assertThat(health.readOnlyPartitions()).containsExactly("events-0");
        assertThat(health.acceptsWrites()).isFalse();
    }

    /** A query that waited for {@code --timeout} would exceed the test's. */
    @Test
    @Timeout(value = 3, unit = TimeUnit.MINUTES)
    void topDoesNotWaitForUnavailablePartitions() throws Exception {
        fixture.getClients().createTopic("events", 3);
        assertThat(killBrokers(List.of(1, 2)).acceptsWrites()).isFalse();

        assertThat(fixture.runCommandInJvm("cluster", "top", "--count=1", "--interval=100ms", "--timeout=10m")
                        .assertSuccess()
                        .output())
                .contains("partitions that refuse writes", "DOWN");
    }

    private ClusterHealth killBrokers(List<Integer> brokerIds) {
        fixture.getCluster().waitUntilHealthy();
        brokerIds.forEach(fixture.getCluster()::killNode);
        try (Admin admin = fixture.getCluster().createAdmin()) {
            return ClusterHealth.pollHealth(
                    admin,
                    StockClients.TIMEOUT,
                    health -> health.missingBrokers().equals(brokerIds)
                            && health.offlinePartitions().isEmpty());
        }
    }
}
