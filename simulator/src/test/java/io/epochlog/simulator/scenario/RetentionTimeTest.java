package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.SimulatedNode;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R11: the controllers' retention time depends on no wall clock. */
final class RetentionTimeTest extends RetentionTestBase {
    RetentionTimeTest() {
        super(FeatureVersion.V4);
    }

    @Test
    void jumpOfAllClocksDuringARestartDeletesNothingEarly() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
        shiftAllClocks(DAY_MS);
        scenario.recoverBrokers(A, B, C);

        assertExpiryBetween(5_000, RETENTION_MS + 2_000);
    }

    @Test
    void recordsWithLateStampsExpireAlthoughEveryEpochIsShorterThanTheRetention() {
        commitWithLateStamp(RETENTION_MS);
        for (int epochCount = 0; epochCount < 4; epochCount++) {
            scenario.runForMs(RETENTION_MS / 2);
            getLeader().requestNextEpoch();
        }

        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @ParameterizedTest(name = "dayCount={0}")
    @ValueSource(ints = {1, -1})
    void jumpOfAllClocksWhileEveryNodeIsDownChangesNoAge(int dayCount) {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).losePower());
        shiftAllClocks(dayCount * DAY_MS);
        scenario.cluster.listNodeIds().forEach(scenario.cluster::startNode);

        assertExpiryBetween(RETENTION_MS - 100, RETENTION_MS + 8_000);
    }

    @ParameterizedTest(name = "paused={0}")
    @ValueSource(booleans = {false, true})
    void controllerFailoverKeepsTheAges(boolean paused) {
        setRetention(A, 3 * RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.runForMs(2 * RETENTION_MS);
        SimulatedNode controller = scenario.getNode(scenario.cluster.findActiveControllerId());
        if (paused) {
            controller.pause();
            scenario.simulation.scheduleMs(RETENTION_MS / 2, controller::resume);
        } else {
            controller.kill();
        }

        assertExpiryBetween(RETENTION_MS - 100, RETENTION_MS + 10_000);
    }

    @Test
    void leaderThatIsCutOffFromTheControllersExtrapolatesItsStamps() {
        setRetention(A, RETENTION_MS);
        List.of(A, B, C).forEach(brokerId -> scenario.partitionNode(brokerId, scenario.cluster.getControllerIds()));
        scenario.runForMs(RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.simulation.getNetwork().unblockAllLinks();

        assertExpiryAfterRetention(A, B, C);
    }

    @Test
    void idleClusterChangesItsMetadataOnlyForTheCheckpointAtWhichARecoveryResumes() {
        setRetention(A, 600_000 + RETENTION_MS);
        scenario.commitRecords(A, 10);
        Set<Long> imageIndexes = new HashSet<>();
        for (int seconds = 0; seconds < 605; seconds++) {
            scenario.runForMs(1_000);
            imageIndexes.add(scenario.getImage().getIndex());
        }
        assertThat(imageIndexes).hasSizeLessThanOrEqualTo(4);

        scenario.cluster.restoreControllers(Map.of());
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(), 10_000)::isDone);
        scenario.cluster.endRecovery();
        assertExpiryBetween(RETENTION_MS / 2, RETENTION_MS + 10_000);
    }

    @Test
    void controllerIgnoresExpiryWithAFutureTimeOrOutdatedSettings() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        requestExpiry(getLeader().getRetentionTimeMs() + 1_000, RETENTION_MS);
        requestExpiry(0, 1);
        assertThat(scenario.callController(A, new ControllerRequest.SetProtection(Scenario.TOPIC_ID, "", true)))
                .isInstanceOf(ControllerReply.Failure.class);
        scenario.callController(A, new ControllerRequest.SetProtection(Scenario.TOPIC_ID, "billing", true));
        requestExpiry(0, RETENTION_MS);
        assertThat(scenario.getState().minLogStartOffset()).isZero();

        scenario.callController(A, new ControllerRequest.SetProtection(Scenario.TOPIC_ID, "billing", false));
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);
        requestExpiry(0, RETENTION_MS);
        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(10);
    }

    private void requestExpiry(long timeMs, long retentionMs) {
        ControllerRequest.DeleteRecords deletion = new ControllerRequest.DeleteRecords(
                Scenario.PARTITION_ID, getLeader().getEpoch(), 10);
        scenario.callController(
                A,
                new ControllerRequest.ExpireRecords(
                        timeMs, List.of(new ControllerRequest.Expiry(deletion, retentionMs, -1))));
    }

    private void assertExpiryBetween(long minDelayMs, long maxDelayMs) {
        scenario.runForMs(minDelayMs);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
        scenario.runForMs(maxDelayMs - minDelayMs);
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    private PartitionLeader getLeader() {
        return Objects.requireNonNull(scenario.findLeader(A, Scenario.PARTITION_ID));
    }
}
