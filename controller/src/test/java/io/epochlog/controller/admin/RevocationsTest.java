package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.testkit.AliasedNetwork;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A revocation succeeds only if no running broker lacks it. */
class RevocationsTest {
    private static final Acl PERMISSION = new Acl("User:alice", "*", 2, "events", false, 3, true);
    private static final Acl DENIAL = new Acl("User:alice", "*", 2, "events", false, 3, false);
    private static final ControllerRequest REMOVAL = new ControllerRequest.AlterAcls(List.of(PERMISSION), false);
    private static final Map<String, ScramVerifier> VERIFIERS = Map.of("A", new ScramVerifier(4096, "", "", ""));

    private final TestCluster cluster = new TestCluster(5);

    static List<ControllerRequest> listRevocations() {
        return List.of(
                REMOVAL,
                new ControllerRequest.AlterAcls(List.of(), false),
                new ControllerRequest.AlterAcls(List.of(DENIAL), true),
                new ControllerRequest.AlterUser("alice", Map.of(), List.of("A")),
                new ControllerRequest.AlterUser("alice", VERIFIERS, List.of("A")));
    }

    @BeforeEach
    void grantPermission() {
        assertSucceeds(new ControllerRequest.AlterAcls(List.of(PERMISSION), true));
        cluster.runForMs(500);
    }

    @ParameterizedTest
    @MethodSource("listRevocations")
    void namesIsolatedBrokerUntilItReconnects(ControllerRequest request) {
        isolateBroker(2);
        assertFails(request, "brokers [2], which");
        cluster.failOverController();
        assertFails(request, "brokers [2], which");

        cluster.simulation.getNetwork().unblockAllLinks();
        cluster.runForMs(5_000);
        assertSucceeds(request);
    }

    @Test
    void waitsForBrokerThatIsBrieflyIsolated() {
        isolateBroker(2);
        cluster.simulation.scheduleMs(300, cluster.simulation.getNetwork()::unblockAllLinks);

        assertSucceeds(REMOVAL);

        assertThat(IntStream.rangeClosed(1, 5))
                .noneMatch(brokerId -> cluster.getBroker(brokerId)
                        .client
                        .getImage()
                        .getSecurity()
                        .containsAcl(PERMISSION));
    }

    @Test
    void grantsDoNotWaitForIsolatedBroker() {
        isolateBroker(2);

        assertSucceeds(new ControllerRequest.AlterAcls(List.of(PERMISSION), true));
        assertSucceeds(new ControllerRequest.AlterAcls(List.of(DENIAL), false));
        assertSucceeds(new ControllerRequest.AlterUser("alice", VERIFIERS, List.of()));
    }

    @Test
    void endedBrokersNeedNoConfirmation() {
        cluster.killBrokers(1);
        isolateBroker(2);
        cluster.runForMs(5_000);
        assertFails(REMOVAL, "brokers [2], which");

        assertSucceeds(new ControllerRequest.DeclareLost(cluster.getBroker(2).getIdentity()));
        assertSucceeds(REMOVAL);
    }

    @Test
    void namesReplacedProcessUntilItIsDeclaredStopped() {
        isolateBroker(2);
        cluster.runForMs(5_000);
        cluster.startBrokers(2 + AliasedNetwork.DUPLICATE_OFFSET);
        assertFails(REMOVAL, "earlier processes of brokers [2]");

        assertSucceeds(new ControllerRequest.DeclareStopped(
                cluster.getImage().findBroker(2).identity()));
        assertSucceeds(REMOVAL);
    }

    private void isolateBroker(int brokerId) {
        TestCluster.CONTROLLER_IDS.forEach(
                controllerId -> cluster.simulation.getNetwork().partition(brokerId, controllerId));
    }

    private void assertSucceeds(ControllerRequest request) {
        assertThat(cluster.getError(request)).isEqualTo(ControllerError.NONE);
    }

    private void assertFails(ControllerRequest request, String expectedText) {
        assertThat(cluster.sendRequest(request))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains(expectedText));
    }
}
