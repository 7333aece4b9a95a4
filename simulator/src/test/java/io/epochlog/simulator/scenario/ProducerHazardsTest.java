package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.InMemoryMetrics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** H17 to H22. Each begins with {@code 1:[0,10)} committed under leader A, in partition 0 of two. */
final class ProducerHazardsTest {
    private static final long PRODUCER_ID = 7;

    private final ScriptedScenario scenario = new ScriptedScenario(1, 2);

    @BeforeEach
    void commitFirstEpoch() {
        scenario.startBrokers(A, B);
        scenario.electLeader(1, A, B);
        scenario.commitRecords(A, 10);
    }

    @Test
    void h17PendingAcknowledgementEndsWithItsEpoch() {
        scenario.getProxy(B).holdResponses(A);
        KafkaTestClient client = scenario.sendRecords(A, 1);
        scenario.awaitLog("1:[0,11)", A);

        scenario.electLeader(2, B, A);
        scenario.commitRecords(B, 5);
        scenario.getProxy(B).releaseResponses();
        scenario.electLeader(3, A, B);
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 15);

        assertThat(client.receiveProduceResult()).isEqualTo("NOT_LEADER_OR_FOLLOWER");
        scenario.awaitLog("1:[0,10) 2:[10,15) 3:[15,15)", A, B);
    }

    @Test
    void h18RetryIsAcknowledgedOnlyOnceTheOriginalIsCommitted() {
        scenario.connectClient(A).sendProduce(0, createBatch(0));
        scenario.awaitLog("1:[0,15)", B);
        scenario.getProxy(A).holdRecords(B);
        scenario.electLeader(2, B, A);

        KafkaTestClient client = scenario.connectClient(B);
        client.sendProduce(0, createBatch(0));
        scenario.runForMs(500);
        assertThat(scenario.getHighWatermark(B)).isLessThan(15);
        assertThat(client.hasResponse()).isFalse();

        scenario.getProxy(A).releaseResponses();
        assertThat(client.receiveProduceResult()).isEqualTo("offset=10");
        scenario.awaitLog("1:[0,15) 2:[15,15)", A, B);
    }

    @ParameterizedTest(name = "restart={0}")
    @ValueSource(booleans = {false, true})
    void h18RetryOfATruncatedBatchIsAppended(boolean restart) {
        scenario.getProxy(B).holdResponses(A);
        scenario.connectClient(A).sendProduce(0, createBatch(0));
        scenario.awaitLog("1:[0,15)", A);
        scenario.electLeader(2, B, A);
        scenario.commitRecords(B, 2);
        scenario.getProxy(B).releaseResponses();
        if (restart) {
            restartFromCheckpoint(A, B);
        }
        scenario.electLeader(3, A, B);

        assertThat(produceBatch(A, 0)).isEqualTo("offset=12");
        scenario.awaitLog("1:[0,10) 2:[10,12) 3:[12,17)", A, B);
    }

    @Test
    void h18RetryIsRecognizedAfterARestartFromAProducerSnapshot() {
        assertThat(produceBatch(A, 0)).isEqualTo("offset=10");
        // The storage settings call for a producer snapshot every 8 batches.
        for (int batchCount = 0; batchCount < 10; batchCount++) {
            scenario.commitRecords(A, 1);
        }
        restartFromCheckpoint(B, A);
        scenario.electLeader(2, B, A);

        assertThat(produceBatch(B, 0)).isEqualTo("offset=10");
        scenario.awaitLog("1:[0,25) 2:[25,25)", A, B);
    }

    @Test
    void h19PipelinedGapGetsARetriableError() {
        assertThat(produceBatch(B, 0)).isEqualTo("NOT_LEADER_OR_FOLLOWER");
        scenario.electLeader(2, B, A);

        assertThat(produceBatch(B, 5)).isEqualTo("NOT_ENOUGH_REPLICAS");

        assertThat(produceBatch(B, 0)).isEqualTo("offset=10");
        assertThat(produceBatch(B, 5)).isEqualTo("offset=15");
        scenario.awaitLog("1:[0,10) 2:[10,20)", A, B);
    }

    /** Clients retry NOT_ENOUGH_REPLICAS unchanged, so the gap on partition 1 does not renumber partition 0's batch. */
    @Test
    void h20GapOnAnotherPartitionCausesNoDuplicate() {
        assertThat(produceBatch(A, 0)).isEqualTo("offset=10");

        assertThat(scenario.connectClient(A).produceBatch(1, createBatch(5))).isEqualTo("NOT_ENOUGH_REPLICAS");

        assertThat(produceBatch(A, 0)).isEqualTo("offset=10");
        scenario.awaitLog("1:[0,15)", A, B);
    }

    @Test
    void h21RetryAfterSixLaterBatchesSucceeds() {
        scenario.startBrokers(C);
        scenario.connectClient(A).sendProduce(0, createBatch(0));
        scenario.awaitLog("1:[0,15)", B);
        scenario.getNode(A).pause();
        scenario.electLeader(2, B, C);
        for (int sequence = 5; sequence <= 30; sequence += 5) {
            assertThat(produceBatch(B, sequence)).isEqualTo("offset=" + (10 + sequence));
        }

        assertThat(produceBatch(B, 0)).isEqualTo("offset=10");
        scenario.awaitLog("1:[0,15) 2:[15,45)", B, C);
    }

    /** Stricter: the records are from 1970, and producer state does not expire by broker time either. */
    @Test
    void h22OldTimestampsDoNotExpireProducerState() {
        assertThat(produceBatch(A, 0)).isEqualTo("offset=10");
        List.of(A, B).forEach(brokerId -> scenario.getNode(brokerId).shiftWallClock(TimeUnit.DAYS.toMillis(2)));
        scenario.runForMs(10_000);

        assertThat(produceBatch(A, 0)).isEqualTo("offset=10");
        restartFromCheckpoint(B, A);
        scenario.electLeader(2, B, A);
        assertThat(produceBatch(B, 0)).isEqualTo("offset=10");
        scenario.awaitLog("1:[0,15) 2:[15,15)", A, B);
    }

    /** Writes to partition 1 until the follower has checkpointed partition 0 as it is now, and restarts it. */
    private void restartFromCheckpoint(int followerId, int leaderId) {
        scenario.runForMs(200);
        InMemoryMetrics metrics = scenario.getNode(followerId).getMetrics();
        long expectedCount = metrics.getCount("storage_checkpoints_total") + 2;
        for (int sequence = 0; metrics.getCount("storage_checkpoints_total") < expectedCount; sequence += 5) {
            assertThat(scenario.connectClient(leaderId).produceBatch(1, createBatch(sequence)))
                    .isEqualTo("offset=" + sequence);
            assertThat(sequence).isLessThan(1_000);
        }
        scenario.stopBroker(followerId);
        scenario.startBrokers(followerId);
    }

    private String produceBatch(int brokerId, int firstSequence) {
        return scenario.connectClient(brokerId).produceBatch(0, createBatch(firstSequence));
    }

    private static MemoryRecords createBatch(int firstSequence) {
        return KafkaTestClient.createBatch(PRODUCER_ID, firstSequence, 5);
    }
}
