package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** R11: records with stamps from the wall clocks, before and after the finalization. */
final class RetentionUpgradeTest extends RetentionTestBase {
    RetentionUpgradeTest() {
        super(FeatureVersion.V3);
    }

    @Test
    void provisionalStampDoesNotKeepEarlierRecords() {
        scenario.commitRecords(A, 10);
        scenario.runForMs(1_000);
        scenario.getNode(A).shiftWallClock(1_000);
        scenario.commitRecords(A, 10);
        scenario.runForMs(RETENTION_MS + 1_000);
        Objects.requireNonNull(scenario.findLeader(A, Scenario.PARTITION_ID)).requestNextEpoch();
        scenario.runForMs(500);
        finalizeUpgrade();
        scenario.waitUntil(this::usesRetentionTime);

        setRetention(A, RETENTION_MS);
        scenario.runForMs(2_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @ParameterizedTest(name = "wrongClocks={0} dayCount={1}")
    @CsvSource({"leader,0", "leader,1", "leader,-1", "controllers,1", "controllers,-1", "all,1"})
    void finalizationChangesNoAge(String wrongClocks, int dayCount) {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        List<Integer> nodeIds = switch (wrongClocks) {
            case "leader" -> List.of(A);
            case "controllers" -> scenario.cluster.getControllerIds();
            default -> scenario.cluster.listNodeIds();
        };
        nodeIds.forEach(nodeId -> scenario.getNode(nodeId).shiftWallClock(dayCount * DAY_MS));
        scenario.simulation.scheduleMs(
                5_000, () -> scenario.cluster.sendRequest(A, new ControllerRequest.FinalizeUpgrade(), _ -> {}));

        assertExpiryAfterRetention(A, B, C);
        assertThat(usesRetentionTime()).isTrue();
    }

    /** R17. */
    @Test
    void changeToCompactionWaitsForTheRetentionTime() {
        ControllerRequest change = new ControllerRequest.AlterTopicSettings(
                Scenario.TOPIC_ID, Map.of("cleanup.policy", "compact"), List.of(), false);
        scenario.getNode(B).shiftWallClock(-DAY_MS);
        scenario.partitionNode(C, List.of(A, B));
        scenario.runForMs(4_000);
        finalizeUpgrade();
        assertThat(scenario.callController(A, change))
                .isInstanceOfSatisfying(
                        ControllerReply.Failure.class,
                        failure -> assertThat(failure.message()).contains("could not be undone"));

        scenario.getNode(B).shiftWallClock(DAY_MS);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.waitUntil(this::usesRetentionTime);
        assertThat(scenario.callController(A, change)).isInstanceOf(ControllerReply.Success.class);
    }

    @Test
    void retentionTimeBeginsOnlyOnceTheClocksAgree() {
        scenario.getNode(B).shiftWallClock(-DAY_MS);
        scenario.partitionNode(C, List.of(A, B));
        scenario.runForMs(4_000);
        finalizeUpgrade();
        scenario.runForMs(5_000);
        assertThat(usesRetentionTime()).isFalse();

        scenario.getNode(B).shiftWallClock(DAY_MS);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.waitUntil(this::usesRetentionTime);
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        assertExpiryAfterRetention(A, B, C);
    }

    @Test
    void jumpOfAllClocksDuringARestartAfterTheFinalizationDeletesNothingEarly() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        finalizeUpgrade();
        scenario.waitUntil(this::usesRetentionTime);
        restartAllBrokers(DAY_MS);
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
    }

    @Test
    void jumpOfAllClocksDuringARestartBeforeTheFinalizationDeletesNothingEarly() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        restartAllBrokers(DAY_MS);

        scenario.runForMs(RETENTION_MS - 5_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
        scenario.runForMs(7_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void finalizationExpiresWhatWaitedBecauseOfAnElection() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.runForMs(RETENTION_MS - 1_000);
        restartAllBrokers(0);
        scenario.runForMs(5_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);

        finalizeUpgrade();
        scenario.waitUntil(this::usesRetentionTime);
        scenario.runForMs(2_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void logWithALateStampStillExpiresAfterTheFinalization() {
        commitWithLateStamp(RETENTION_MS);
        finalizeUpgrade();
        scenario.waitUntil(this::usesRetentionTime);
        scenario.commitRecords(A, 10);
        scenario.runForMs(RETENTION_MS + 4_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(20L);
    }
}
