package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.runtime.network.ProtocolVersions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H1 to H10, and R9. An election always adds a history entry (R3), so a leader's diagram often ends in an empty epoch. */
final class TruncationHazardsTest {
    private final ScriptedScenario scenario = new ScriptedScenario();

    @Test
    void h01LaggingHighWatermarkIsNotTheTruncationPoint() {
        scenario.startBroker(A, "1:[0,10)", 10);
        scenario.startBroker(B, "1:[0,10)", 8);
        scenario.startBroker(C, "1:[0,10)", 8);
        scenario.stopBroker(A);
        scenario.getProxy(C).holdResponses(B);
        scenario.electLeader(2, B, C);
        scenario.runForMs(100);
        assertThat(scenario.getProxy(C).getTrace()).contains("lookup [1]");

        scenario.stopBroker(B);
        scenario.electLeader(3, C, B);

        scenario.awaitLog("1:[0,10) 3:[10,10)", C);
    }

    @Test
    void h02LogsOfEqualLengthDiverge() {
        scenario.startBroker(A, "1:[0,12)", 10);
        scenario.startBroker(B, "1:[0,10) 2:[10,12)", 10);

        scenario.electLeader(3, B, A);

        scenario.awaitLog("1:[0,10) 2:[10,12) 3:[12,12)", B, A);
        assertThat(scenario.getProxy(A).getTrace()).containsExactly("lookup [1]", "answer [1:10]", "fetch 1:10");
    }

    @Test
    void h03LeaderLacksTheFollowersEpoch() {
        startH3Logs();

        scenario.electLeader(4, A, B);

        scenario.awaitLog("1:[0,21) 3:[21,30) 4:[30,30)", A, B);
        assertThat(scenario.getProxy(B).getTrace())
                .containsExactly("lookup [2, 1]", "answer [1:21, 1:21]", "fetch 1:11");
    }

    @Test
    void h04SeveralRoundsAppendNothingInBetween() {
        scenario.setLookupEpochCount(1);

        assertThat(runH4())
                .containsExactly(
                        "lookup [4]",
                        "answer [3:20]",
                        "lookup [2]",
                        "answer [1:10]",
                        "lookup [1]",
                        "answer [1:10]",
                        "fetch 1:5");
    }

    @Test
    void h04SeveralRoundsFitInOneRequest() {
        assertThat(runH4()).containsExactly("lookup [4, 2, 1]", "answer [3:20, 1:10, 1:10]", "fetch 1:5");
    }

    /** Stricter: a follower never fetches before it has truncated (R6), so the diverging fetch is forged. */
    @Test
    void h05DivergingFetchDoesNotAdvanceTheLeadersHighWatermark() {
        startH3Logs();
        LogPosition diverging = new LogPosition(2, 16);
        scenario.getProxy(B)
                .editRequests(message ->
                        FollowerMessage.CODEC.decode(message.duplicate(), ProtocolVersions.SUPPORTED.max())
                                        instanceof FollowerMessage.Fetch
                                ? FollowerMessage.CODEC.encode(new FollowerMessage.Fetch(
                                        List.of(),
                                        List.of(),
                                        List.of(new FollowerMessage.FetchStart(0, Scenario.PARTITION_ID, 4, diverging)),
                                        0,
                                        1 << 20,
                                        1 << 20,
                                        0,
                                        false))
                                : message);

        scenario.electLeader(4, A, B);
        scenario.runForMs(3_000);

        assertThat(scenario.getHighWatermark(A)).isEqualTo(11);
        assertThat(scenario.describeLog(B)).isEqualTo("1:[0,11) 2:[11,16)");
    }

    @Test
    void h05DivergingFollowerDoesNotAdoptTheLeadersHighWatermark() {
        scenario.startBroker(C, "1:[0,21) 3:[21,30)", 30);
        startH3Logs();
        scenario.getProxy(B).holdResponses(A);
        scenario.electLeader(4, A, C);
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 30);
        scenario.runForMs(400);

        scenario.getProxy(B).releaseResponses();
        scenario.getProxy(B).holdRecords(A);

        scenario.awaitLog("1:[0,11)", B);
        assertThat(scenario.getHighWatermark(B)).isEqualTo(11);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1:[0,10) 2:[10,12)", "1:[0,10) 2:[10,10)"})
    void h06EmptyEpochsAreAnsweredAndRemoved(String followerDiagram) {
        scenario.startBroker(A, "1:[0,10)", 10);
        scenario.startBroker(B, followerDiagram, 10);

        scenario.electLeader(3, A, B);

        scenario.awaitLog("1:[0,10) 3:[10,10)", A, B);
        assertThat(scenario.getProxy(B).getTrace())
                .containsExactly("lookup [2, 1]", "answer [1:10, 1:10]", "fetch 1:10");
    }

    @Test
    void h07SameLeaderAfterMissedEpochsFencesTheOldFetch() {
        commitFirstEpoch();
        scenario.getProxy(B).holdResponses(A);
        scenario.sendRecords(A, 2);
        scenario.awaitLog("1:[0,12)", A, C);
        scenario.controller.holdMetadata(C);
        scenario.getNode(C).pause();
        scenario.electLeader(2, B, A);
        scenario.commitRecords(B, 5);
        scenario.getProxy(B).releaseResponses();
        scenario.electLeader(3, A, B);

        scenario.simulation.getNetwork().resetConnections(A, C);
        scenario.getNode(C).resume();
        scenario.runForMs(500);
        assertThat(scenario.getProxy(C).getTrace()).endsWith("fetch 1:12");
        assertThat(scenario.describeLog(C)).isEqualTo("1:[0,12)");
        assertThat(scenario.getHighWatermark(C)).isLessThanOrEqualTo(10);
        assertThat(scenario.listIsr()).containsExactly(A, B);

        scenario.controller.releaseMetadata();
        scenario.awaitLog("1:[0,10) 2:[10,15) 3:[15,15)", A, C);
        assertThat(scenario.getProxy(C).getTrace()).endsWith("lookup [1]", "answer [1:10]", "fetch 1:10");
    }

    @Test
    void h08LateLookupResponseIsDiscarded() {
        scenario.startBroker(B, "1:[0,10)", 10);
        scenario.startBroker(C, "1:[0,12)", 10);
        scenario.getProxy(C).holdResponses(B);
        scenario.electLeader(2, B, C);
        scenario.waitUntil(() -> scenario.getProxy(C).getTrace().contains("answer [1:10]"));

        scenario.electLeader(3, C, B);
        scenario.getProxy(C).releaseResponses();

        scenario.awaitLog("1:[0,12) 3:[12,12)", C, B);
    }

    /** Stricter: a response holds a copy of the batches, so the follower gets them as they were in its epoch. */
    @Test
    void h09LogChangesDuringASend() {
        commitFirstEpoch();
        scenario.controller.holdMetadata(C);
        scenario.simulation.getNetwork().blockLink(A, C);
        scenario.sendRecords(A, 5);
        scenario.awaitLog("1:[0,15)", A, B);
        scenario.getProxy(B).holdResponses(A);
        scenario.sendRecords(A, 5);
        scenario.awaitLog("1:[0,20)", A);
        var sentBatches = scenario.readBatches(A);
        scenario.electLeader(2, B, A);
        scenario.commitRecords(B, 5);
        scenario.awaitLog("1:[0,15) 2:[15,20)", B, A);

        scenario.simulation.getNetwork().unblockAllLinks();

        scenario.awaitLog("1:[0,20)", C);
        assertThat(scenario.readBatches(C)).isEqualTo(sentBatches);
        scenario.controller.releaseMetadata();
        scenario.awaitLog("1:[0,15) 2:[15,20)", B, C);
    }

    /** Stricter: a truncation is one WAL entry, so the log end is 30 or 15. CrashPointTest also covers checkpoints. */
    @Test
    void h10CrashAtEveryFileOperationOfATruncation() {
        String before = "1:[0,10) 2:[10,20) 3:[20,30)";
        String after = "1:[0,10) 2:[10,15)";
        Set<String> recoveredDiagrams = new HashSet<>();
        boolean crashed = true;
        for (int operationCount = 0; crashed; operationCount++) {
            ScriptedScenario attempt = new ScriptedScenario(operationCount, 1);
            attempt.startBroker(A, after, 10);
            attempt.startBroker(B, before, 10);
            attempt.getProxy(B).holdRecords(A);
            attempt.getNode(B).getDisk().crashAfterOperations(operationCount);
            attempt.electLeader(4, A, B);
            attempt.runForMs(500);
            crashed = !attempt.getNode(B).isRunning();
            attempt.stopBroker(B);
            attempt.getProxy(B).holdResponses(A);
            attempt.startBrokers(B);

            recoveredDiagrams.add(attempt.describeLog(B));
            int recordCount = attempt.readBatches(B).size();
            // Producer 2 wrote epoch 2, so its sequence 5 was at offset 15.
            attempt.electLeader(5, B, A);
            assertThat(attempt.connectClient(B).produceBatch(0, KafkaTestClient.createBatch(2, 5, 1)))
                    .isEqualTo("offset=15");
            assertThat(attempt.getLog(B).getLogEndOffset()).isEqualTo(recordCount == 15 ? 16 : 30);
        }

        assertThat(recoveredDiagrams).containsExactlyInAnyOrder(before, after);
    }

    /** Also H16: the stopped partition does not delay the other partition of the session. */
    @Test
    void r09FollowerStopsInsteadOfTruncatingCommittedRecords() {
        ScriptedScenario twoPartitions = new ScriptedScenario(1, 2);
        twoPartitions.startBroker(A, "1:[0,6)", 6);
        twoPartitions.startBroker(B, "1:[0,10)", 10);

        twoPartitions.electLeader(2, A, B);
        twoPartitions.runForMs(5_000);

        twoPartitions.awaitLog("1:[0,10)", B);
        assertThat(twoPartitions.getNode(B).getMetrics().readGauge("stopped_replicas"))
                .isEqualTo(1);
        assertThat(twoPartitions.sendRecords(A, 1).receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(twoPartitions.connectClient(A).produceBatch(1, KafkaTestClient.createBatch(7, 0, 1)))
                .isEqualTo("offset=0");
    }

    /** B was elected in epoch 3 before it had followed the forced leader A, and committed nothing. */
    @ParameterizedTest
    @ValueSource(longs = {4, 10})
    void r09FollowerThatLedAfterAForcedElectionQuarantinesItsOldRecords(long highWatermark) {
        scenario.startBroker(A, "1:[0,6) 2:[6,6)", 6);
        scenario.startBroker(B, "1:[0,10) 3:[10,10)", highWatermark);
        scenario.controller.setLastForcedEpoch(2);

        scenario.electLeader(4, A, B);

        scenario.awaitLog("1:[0,6) 2:[6,6) 4:[6,6)", A, B);
        assertThat(scenario.getNode(B).getMetrics().getCount("storage_quarantines_total"))
                .isEqualTo(1);
    }

    @Test
    void r09FollowerKeepsRecordsCommittedSinceTheForcedElection() {
        scenario.startBroker(A, "1:[0,4)", 4);
        scenario.startBroker(B, "1:[0,6) 2:[6,7)", 7);
        scenario.controller.setLastForcedEpoch(2);

        scenario.electLeader(3, A, B);
        scenario.runForMs(5_000);

        scenario.awaitLog("1:[0,6) 2:[6,7)", B);
        assertThat(scenario.getNode(B).getMetrics().readGauge("stopped_replicas"))
                .isEqualTo(1);
    }

    private void startH3Logs() {
        scenario.startBroker(A, "1:[0,21) 3:[21,30)", 11);
        scenario.startBroker(B, "1:[0,11) 2:[11,16)", 11);
    }

    private List<String> runH4() {
        scenario.startBroker(A, "1:[0,10) 3:[10,20) 5:[20,30)", 5);
        scenario.startBroker(B, "1:[0,5) 2:[5,15) 4:[15,25)", 5);
        scenario.electLeader(6, A, B);
        scenario.awaitLog("1:[0,10) 3:[10,20) 5:[20,30) 6:[30,30)", A, B);
        return scenario.getProxy(B).getTrace();
    }

    private void commitFirstEpoch() {
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.commitRecords(A, 10);
    }
}
