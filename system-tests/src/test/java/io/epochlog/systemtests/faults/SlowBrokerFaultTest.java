package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One of three brokers is slow under load. It is excluded, replaces a killed replica, and returns. */
@Tag("long")
@Tag("timed")
class SlowBrokerFaultTest {
    private static final int SLOW_BROKER_ID = 1;

    /** Longer than the period over which leaders compare their followers. */
    private static final Duration WARM_UP_DURATION = Duration.ofSeconds(12);

    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(ClusterSpec.DEFAULTS);

    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void excludesABrokerThatFreezesRepeatedly() throws Exception {
        checkExclusion("freezes of 0.8 s", () -> {
            ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
            var _ = executor.scheduleAtFixedRate(this::freezeBroker, 0, 2, TimeUnit.SECONDS);
            return executor;
        });
    }

    @Test
    void excludesABrokerThatLosesPackets() throws Exception {
        checkExclusion(
                "packet loss of 10%",
                () -> {
                    network.dropRandomPackets(SLOW_BROKER_ID, 10);
                    return network::restoreLinks;
                });
    }

    /** {@code fault} starts the fault, and returns what ends it. */
    private void checkExclusion(String description, Supplier<AutoCloseable> fault) throws Exception {
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            Thread.sleep(WARM_UP_DURATION);
            control.waitForPreferredLeaders(load.getTopic());
            try (AutoCloseable _ = fault.get()) {
                load.assertFailover(
                        description,
                        () -> ClusterControl.waitUntil(
                                "a broker is marked as slow",
                                () -> fixture.readMetric(1000, "controller_slow_brokers") == 1));
                ClusterControl.waitUntil(
                        "the slow broker leads nothing",
                        () -> !control.fetchLeaderIds(load.getTopic()).contains(SLOW_BROKER_ID));
                load.assertFailover(description + ", while excluded", () -> Thread.sleep(5_000));
                CommandResult health = control.runCommand("cluster", "health");
                assertThat(health.exitCode()).isEqualTo(3);
                assertThat(health.output()).contains("slow brokers (1): " + SLOW_BROKER_ID);
                assertThat(control.runCommand("broker", "list").output()).containsOnlyOnce("slow");
                assertThat(control.sumControllerMetric("controller_broker_demotions_total"))
                        .isEqualTo(1);

                load.assertFailover(
                        description + ", with SIGKILL of a second broker",
                        () -> fixture.getCluster().killNode(2));
            }
            control.startBroker(2);
            control.waitForPreferredLeaders(load.getTopic());
            load.verifyHistory();
        }
    }

    private void freezeBroker() {
        fixture.getCluster().pauseNode(SLOW_BROKER_ID);
        try {
            Thread.sleep(800);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            fixture.getCluster().resumeNode(SLOW_BROKER_ID);
        }
    }
}
