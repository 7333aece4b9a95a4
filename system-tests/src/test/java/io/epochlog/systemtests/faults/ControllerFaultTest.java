package io.epochlog.systemtests.faults;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Controllers fail under load. */
@Tag("long")
@Tag("timed")
class ControllerFaultTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void electsLeadersAfterLossOfActiveController() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            int killedId = control.waitForActiveController();
            load.assertFailover(
                    "SIGKILL of the active controller and a broker", () -> control.killTogether(List.of(killedId, 0)));
            load.assertFailover("return of that controller with an empty disk, and of the broker", () -> {
                cluster.wipeDisk(killedId);
                cluster.startCluster();
                control.waitForPreferredLeaders(load.getTopic());
            });
            int pausedId = control.waitForActiveController();
            load.assertFailover("SIGSTOP of the active controller with SIGKILL of a broker", () -> {
                cluster.pauseNode(pausedId);
                cluster.killNode(1);
            });
            load.assertFailover("SIGCONT of the deposed controller", () -> {
                cluster.resumeNode(pausedId);
                cluster.startCluster();
            });
            load.verifyHistory();
        }
    }

    @Test
    void servesWithoutQuorum() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            load.getCommitProbe().waitForProgress();
            load.assertFailover("SIGKILL of all controllers", () -> {
                control.killTogether(
                        cluster.getControllers().stream().map(NodeSpec::id).toList());
                // Longer than the stall limit plus the 2 s for which a controller's confirmation lasts.
                Thread.sleep(Duration.ofSeconds(8));
            });
            VerifiedLoad.assertStall(
                    "offset commit and fetch without controllers",
                    load.getCommitProbe().waitForProgress());
            load.assertFailover("restart of all controllers", cluster::startCluster);
            load.assertFailover("SIGKILL of a broker after the quorum's return", () -> cluster.killNode(2));
            cluster.startNode(2);
            load.verifyHistory();
        }
    }
}
