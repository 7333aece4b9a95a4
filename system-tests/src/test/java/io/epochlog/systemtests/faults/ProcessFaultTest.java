package io.epochlog.systemtests.faults;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Brokers are killed, paused and restarted under load. */
@Tag("timed")
class ProcessFaultTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void failsOverFromKilledAndPausedBrokers() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            control.waitForPreferredLeaders(load.getTopic());
            load.assertFailover("SIGKILL of a broker", () -> cluster.killNode(0));
            load.assertFailover("restart of the killed broker", () -> {
                cluster.startNode(0);
                control.waitForPreferredLeaders(load.getTopic());
            });
            load.assertFailover("SIGSTOP of a broker", () -> cluster.pauseNode(1));
            load.assertFailover("SIGCONT of the deposed leader", () -> {
                cluster.resumeNode(1);
                cluster.waitUntilHealthy();
            });
            load.verifyHistory();
        }
    }

    @Test
    @Tag("long")
    void refusesWritesWithOneReplica() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            load.assertRecovery("SIGKILL of two brokers", () -> {
                cluster.killNode(0);
                cluster.killNode(1);
                load.assertWritesRefused(Duration.ofSeconds(2));
                control.startBroker(0);
            });
            cluster.startNode(1);
            load.verifyHistory();
        }
    }

    @Test
    @Tag("long")
    void servesThroughRollingRestart() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            load.assertFailover("rolling restart of all six nodes", () -> {
                for (NodeSpec node : cluster.getSpec().listNodes()) {
                    cluster.stopNode(node.id());
                    cluster.startCluster();
                    control.waitForActiveController();
                    cluster.waitUntilHealthy();
                }
            });
            load.verifyHistory();
        }
    }

    @Test
    @Tag("long")
    void keepsCommitsThroughCoordinatorFailover() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            CommitProbe probe = load.getCommitProbe();
            probe.waitForProgress();
            int killedId = fetchCoordinatorId();
            cluster.killNode(killedId);
            VerifiedLoad.assertStall("offset commit and fetch, SIGKILL of the coordinator", probe.waitForProgress());
            cluster.startNode(killedId);
            control.waitForPreferredLeaders("__consumer_offsets");
            VerifiedLoad.assertStall("offset commit and fetch, return of the coordinator", probe.waitForProgress());
            int pausedId = fetchCoordinatorId();
            cluster.pauseNode(pausedId);
            VerifiedLoad.assertStall("offset commit and fetch, SIGSTOP of the coordinator", probe.waitForProgress());
            cluster.resumeNode(pausedId);
            load.verifyHistory();
        }
    }

    private int fetchCoordinatorId() throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            return admin.describeConsumerGroups(List.of(CommitProbe.GROUP_ID))
                    .all()
                    .get()
                    .get(CommitProbe.GROUP_ID)
                    .coordinator()
                    .id();
        }
    }
}
