package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R11: records expire by the committed settings and the true time. Broker A leads at first. */
@ParameterizedClass(name = "featureVersion={0}")
@ValueSource(ints = {FeatureVersion.V3, FeatureVersion.V4})
final class RetentionHazardsTest extends RetentionTestBase {
    private final int featureVersion;

    RetentionHazardsTest(int featureVersion) {
        super(featureVersion);
        this.featureVersion = featureVersion;
    }

    /** After the longer delay, the records become due while the leader still has its followers' clocks. */
    @ParameterizedTest(name = "isolationDelayMs={0}")
    @ValueSource(longs = {0, RETENTION_MS - 300})
    void isolatedLeaderDoesNotExpireByOutdatedSettings(long isolationDelayMs) {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.runForMs(isolationDelayMs);
        scenario.partitionNode(A, scenario.cluster.listNodeIds());
        setRetention(B, -1);

        scenario.runForMs(RETENTION_MS + 2_000);
        scenario.simulation.getNetwork().unblockAllLinks();
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
    }

    @Test
    void pausedLeaderDoesNotExpireByOutdatedSettings() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        scenario.getNode(A).pause();
        setRetention(B, -1);

        scenario.runForMs(RETENTION_MS + 2_000);
        scenario.getNode(A).resume();
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
    }

    @Test
    void nothingExpiresUntilAControllerConfirmsTheSettings() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        SimulatedCluster.CONTROLLER_IDS.forEach(
                nodeId -> scenario.getNode(nodeId).kill());
        scenario.runForMs(RETENTION_MS + 5_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);

        SimulatedCluster.CONTROLLER_IDS.forEach(scenario.cluster::startNode);
        // The retention time stops while no controller is active.
        scenario.runForMs(8_000 + (featureVersion >= FeatureVersion.V4 ? RETENTION_MS : 0));

        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @ParameterizedTest(name = "brokerId={0} dayCount={1} wrongAtAppend={2}")
    @CsvSource({"0,1,false", "0,-1,false", "0,1,true", "0,-1,true", "1,1,false", "1,-1,false", "1,1,true", "1,-1,true"})
    void oneWrongClockOfThreeChangesNoAge(int brokerId, int dayCount, boolean wrongAtAppend) {
        setRetention(A, RETENTION_MS);
        scenario.getNode(brokerId).shiftWallClock(wrongAtAppend ? dayCount * DAY_MS : 0);
        scenario.runForMs(1_000);
        scenario.commitRecords(A, 10);
        scenario.getNode(brokerId).shiftWallClock((wrongAtAppend ? -dayCount : dayCount) * DAY_MS);

        assertExpiryAfterRetention(A, B, C);
    }

    @ParameterizedTest(name = "brokerId={0}")
    @ValueSource(ints = {A, B})
    void oneWrongClockOfTwoDeletesNothingEarly(int brokerId) {
        setRetention(A, RETENTION_MS);
        // The last reading of the stopped broker must not form a majority with the next wrong clock.
        scenario.getNode(C).shiftWallClock(DAY_MS);
        scenario.runForMs(1_000);
        scenario.getNode(C).kill();
        scenario.getNode(brokerId).shiftWallClock(-DAY_MS);
        scenario.runForMs(4_000);
        scenario.commitRecords(A, 10);
        scenario.getNode(brokerId).shiftWallClock(2 * DAY_MS);

        assertExpiryAfterRetention(A, B);
    }

    @ParameterizedTest(name = "wrongAtAppend={0}")
    @ValueSource(booleans = {false, true})
    void jumpOfAllClocksDeletesNothingEarly(boolean wrongAtAppend) {
        setRetention(A, RETENTION_MS);
        shiftAllClocks(wrongAtAppend ? -DAY_MS : 0);
        scenario.runForMs(1_000);
        scenario.commitRecords(A, 10);
        shiftAllClocks(DAY_MS);

        assertExpiryAfterRetention(A, B, C);
    }

    @ParameterizedTest(name = "restartCount={0}")
    @ValueSource(ints = {1, 2})
    void jumpOfAllClocksBeforeARestartDeletesNothingEarly(int restartCount) {
        setRetention(A, 3 * RETENTION_MS);
        scenario.commitRecords(A, 10);
        shiftAllClocks(DAY_MS);

        for (int index = 0; index < restartCount; index++) {
            scenario.runForMs(3_000);
            restartAllBrokers(0);
        }

        scenario.runForMs(2 * RETENTION_MS);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
        // Below feature version 4, the age counts from the last election, and is checked once a second.
        scenario.runForMs(RETENTION_MS + (featureVersion < FeatureVersion.V4 ? 2_000 : 0));
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void jumpThatIsCorrectedDuringARestartDelaysNoExpiry() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        shiftAllClocks(DAY_MS);
        scenario.runForMs(RETENTION_MS / 2);

        restartAllBrokers(-DAY_MS);
        finalizeUpgrade();

        scenario.runForMs(RETENTION_MS / 2 + 2_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void jumpThatIsPartlyCorrectedDuringARestartDeletesNothingEarly() {
        setRetention(A, RETENTION_MS);
        scenario.commitRecords(A, 10);
        shiftAllClocks(DAY_MS);
        scenario.runForMs(3_000);

        restartAllBrokers(-60_000);

        scenario.runForMs(RETENTION_MS / 2);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);
        scenario.runForMs(RETENTION_MS);
        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void rebuiltReplicaKeepsTheLeadersStamps() {
        for (int batchCount = 0; batchCount < 200; batchCount++) {
            scenario.commitRecords(A, 10);
            scenario.runForMs(70);
        }
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.runForMs(5_000);
        assertThat(scenario.getLog(A).readCached(0, 10, 0))
                .as("the leader's first batch in memory")
                .isNull();

        scenario.startBrokers(C);
        scenario.awaitLog("1:[0,2000)", A, B, C);

        assertThat(readStamps(A).stream().distinct()).hasSizeGreaterThan(100);
        assertThat(readStamps(B)).isEqualTo(readStamps(A));
        assertThat(readStamps(C)).isEqualTo(readStamps(A));
    }

    @Test
    void followerThatMissedAnExpiryAppliesItAfterRetentionIsTurnedOff() {
        scenario.commitRecords(A, 10);
        scenario.getNode(C).kill();
        setRetention(A, 1_000);
        scenario.waitUntil(() -> scenario.getLog(A).getLogStartOffset() == 10);
        setRetention(A, -1);

        scenario.startBrokers(C);
        scenario.runForMs(2_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void sizeLimitIgnoresUncommittedBatches() {
        setTopicSetting(A, "retention.bytes", 1_000);
        scenario.commitRecords(A, 10);
        scenario.partitionNode(A, List.of(B, C));
        scenario.sendRecords(A, 100);
        scenario.runForMs(1_400);

        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(110);
        assertThat(listLogStarts(A)).containsOnly(0L);
    }

    @Test
    void sizeLimitOfZeroKeepsTheLastBatch() {
        setTopicSetting(A, "retention.bytes", 0);
        scenario.commitRecords(A, 10);
        scenario.commitRecords(A, 5);
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(10L);
    }

    @Test
    void sizeLimitIgnoresGapBatches() {
        setTopicSetting(A, "retention.bytes", 1_000);
        scenario.commitRecords(A, 10);
        scenario.getNode(C).kill();
        scenario.commitRecords(A, 1);
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        scenario.commitRecords(C, 1);
        scenario.runForMs(3_000);
        assertThat(listLogStarts(A, B, C)).containsOnly(0L);

        scenario.commitRecords(C, 3_000);
        scenario.runForMs(3_000);
        assertThat(listLogStarts(A, B, C)).allMatch(offset -> offset >= 10);
    }

    @Test
    void recordsExpireAgainAfterOneOfTwoClocksWasAhead() {
        commitWithLateStamp(1_000);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);
        assertThat(scenario.connectClient(A).deleteRecords(10)).isEqualTo("logStartOffset=10");
        scenario.commitRecords(A, 10);
        scenario.runForMs(5_000);

        assertThat(listLogStarts(A, B, C)).containsOnly(20L);
    }

    /** Returns the stamp of each offset. */
    private List<Long> readStamps(int brokerId) {
        PartitionLog log = scenario.getLog(brokerId);
        List<Long> stamps = new ArrayList<>();
        while (stamps.size() < log.getLogEndOffset()) {
            List<ReadResult> results = new ArrayList<>();
            log.read(stamps.size(), log.getLogEndOffset(), 1 << 20, ReadPriority.CONSUMER, results::add);
            scenario.waitUntil(() -> !results.isEmpty());
            for (AppendTime run : ((ReadResult.Batches) results.getFirst()).appendTimes()) {
                while (stamps.size() < run.endOffset()) {
                    stamps.add(run.timeMs());
                }
            }
        }
        return stamps;
    }
}
