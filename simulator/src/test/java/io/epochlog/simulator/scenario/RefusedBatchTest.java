package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** Follower B refuses the batches of partition 0, whose connection to the leader partition 1 shares. */
final class RefusedBatchTest {
    private static final long DAMAGED_PRODUCER_ID = 7;

    private final ScriptedScenario scenario = new ScriptedScenario(1, 2);
    private boolean damaging = true;

    @Test
    void onlyThatPartitionFetchesAgainAndAcknowledgesNothing() {
        scenario.startBrokers(A, B, C);
        scenario.electLeader(1, A, B, C);
        scenario.controller.holdProposals();
        scenario.runForMs(500);
        scenario.getProxy(B).editResponses(this::damageBatches);
        int connectionCount = scenario.getProxy(B).getConnectionCount();

        scenario.connectClient(A).sendProduce(0, KafkaTestClient.createBatch(DAMAGED_PRODUCER_ID, 0, 1));
        for (int sequence = 0; sequence < 20; sequence++) {
            assertThat(scenario.connectClient(A).produceBatch(1, KafkaTestClient.createBatch(8, sequence, 1)))
                    .isEqualTo("offset=" + sequence);
            scenario.runForMs(500);
        }

        assertThat(scenario.getProxy(B).getConnectionCount()).isEqualTo(connectionCount);
        assertThat(scenario.findLog(B, new PartitionId(Scenario.TOPIC_ID, 1)).getLogEndOffset())
                .isEqualTo(20);
        assertThat(scenario.getHighWatermark(A))
                .as("while B is in the recorded ISR")
                .isZero();
        assertThat(scenario.getNode(B).getMetrics().getCount("follower_refusals_total"))
                .isBetween(5L, 10L);

        damaging = false;
        scenario.awaitLog("1:[0,1)", A, B, C);
    }

    private ByteBuffer damageBatches(ByteBuffer bytes) {
        int version = ProtocolVersions.SUPPORTED.max();
        LeaderMessage message = LeaderMessage.CODEC.decode(bytes, version);
        if (damaging && message instanceof LeaderMessage.Response response) {
            response.partitions().stream()
                    .map(LeaderMessage.PartitionData::batches)
                    .filter(batches -> batches.hasRemaining()
                            && BatchHeader.getProducerId(batches, batches.position()) == DAMAGED_PRODUCER_ID)
                    .forEach(batches -> batches.put(batches.limit() - 1, (byte) -1));
        }
        return LeaderMessage.CODEC.encode(message, version);
    }
}
