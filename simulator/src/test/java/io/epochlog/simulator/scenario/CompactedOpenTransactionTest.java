package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.client.ReadCommittedActor;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reads of a compacted partition in which an open transaction began before an earlier one was aborted. */
final class CompactedOpenTransactionTest {
    private static final int KAFKAJS_FETCH_VERSION = 11;
    private static final int MAX_WAIT_MS = 500;

    private final TransactionScenario producer = new TransactionScenario(
            2,
            NodeSettings.FIXED_LEADERS,
            List.of(B, C, A),
            Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "1"));
    private final ClusterScenario scenario = producer.scenario;

    /** KafkaJS advances only by records, and repeats its request as soon as it has a response. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void fetchOfKafkaJsWaitsIfItsResponseHasNoRecord() {
        long durationMs = Scenario.runSetUp(() -> {
            abortAfterNextTransactionBegins();
            // A start checkpoints the marker, which the pass needs.
            List.of(A, B, C).forEach(brokerId -> scenario.getNode(brokerId).kill());
            scenario.recoverBrokers(A, B, C);
            producer.moveLeaders(A);
            scenario.runForMs(8_000);
            assertThat(scenario.readBatches(A).getFirst().countOrNull()).isZero();

            FetchRequestData request = ReadCommittedActor.createFetch(Scenario.PARTITION_ID, 0, 1 << 20)
                    .setMinBytes(1)
                    .setMaxWaitMs(MAX_WAIT_MS);
            request.topics().getFirst().setTopic(Scenario.TOPIC_NAME);
            KafkaTestClient consumer = scenario.connectClient(A);
            consumer.clientId = "kafkajs";
            // A connection's first Fetch may be answered early.
            consumer.callApi(request, KAFKAJS_FETCH_VERSION);
            long startMs = scenario.simulation.getNowMs();
            var response = (FetchResponseData) consumer.callApi(request, KAFKAJS_FETCH_VERSION);
            var partition = response.responses().getFirst().partitions().getFirst();
            assertThat(partition.errorCode()).isZero();
            assertThat(FetchResponse.recordsOrFail(partition).records()).isEmpty();
            return scenario.simulation.getNowMs() - startMs;
        });

        assertThat(durationMs).isGreaterThan(MAX_WAIT_MS / 2);
    }

    /** The search for the marker waits for the outcome of the open transaction too. */
    @Test
    void fetchSucceedsIfCheckpointSeparatesBatchFromItsMarker() {
        // A broker's first checkpoint follows its first batch.
        abortAfterNextTransactionBegins();

        var response = (FetchResponseData) scenario.connectClient(A)
                .callApi(ReadCommittedActor.createFetch(Scenario.PARTITION_ID, 0, 1 << 20), 17);

        assertThat(response.responses().getFirst().partitions().getFirst().errorCode())
                .isZero();
    }

    private void abortAfterNextTransactionBegins() {
        TransactionRequests aborted = beginTransaction("aborted");
        beginTransaction("open");
        producer.requests = aborted;
        producer.endTransaction(false);
        scenario.runForMs(8_000);
        assertThat(producer.listStableOffset()).isOne();
        assertThat(scenario.getLog(A).getCompaction().getState().point()).isOne();
    }

    /** Writes one record as a new producer. */
    private TransactionRequests beginTransaction(String transactionalId) {
        producer.requests = TransactionRequests.createUninitialized(
                transactionalId, TransactionScenario.GROUP_ID, Scenario.TOPIC_NAME);
        producer.initProducer();
        TransactionRequests requests = producer.requests;
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                requests.producerId(),
                requests.epoch(),
                0,
                new SimpleRecord(0, Utils.utf8(transactionalId), Utils.utf8(transactionalId + "-value")));
        KafkaTestClient client = scenario.connectClient(A);
        client.sendRequest(requests.createProduce(0, batch), 12);
        assertThat(client.receiveProduceResult()).startsWith("offset=");
        return requests;
    }
}
