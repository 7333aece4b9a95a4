package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.NodeSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** The requests and the memory that transactions take while a coordinator or a partition is slow. */
final class TransactionLoadTest {
    private static final int LARGE_VALUE_BYTES = 900_000;
    private static final TransactionReply ONGOING = new TransactionReply(TransactionReply.Status.ONGOING, 1);

    @Test
    void newLeaderDoesNotRepeatUnansweredResolveRequest() {
        TransactionScenario producer = TransactionScenario.startProducer(2);
        producer.writeValue(0, "open");
        List<TransactionRequest> requests = new ArrayList<>();
        replaceCoordinator(producer, (request, _) -> requests.add(request));
        producer.moveLeaders(B);
        producer.scenario.waitUntil(() -> !requests.isEmpty());
        producer.scenario.runForMs(4_500);

        assertThat(requests).hasSize(1);
    }

    @Test
    void reviewAsksAboutFewPartitionsOfOngoingTransactionAndThenAboutOthers() {
        int producerCount = 300;
        int partitionCount = 3;
        TransactionScenario producer = TransactionScenario.startProducer(2);
        ClusterScenario scenario = producer.scenario;
        createTopic(scenario, "wide", partitionCount);
        List<TransactionRequest> requests = new ArrayList<>();
        replaceCoordinator(producer, (request, callback) -> {
            requests.add(request);
            callback.accept(ONGOING);
        });
        KafkaTestClient client = scenario.connectClient(A);
        for (int producerId = 0; producerId < producerCount; producerId++) {
            TransactionRequests writer = withTopic(producer.requests.withIdentity(producerId, (short) 0), "wide");
            for (int index = 0; index < partitionCount; index++) {
                client.sendRequest(writer.createProduce(index, createBatch(writer, 1)), 12);
                assertThat(client.receiveProduceResult()).startsWith("offset=");
            }
        }
        requests.clear();
        List.of(A, C).forEach(id -> scenario.callController(A, new ControllerRequest.SetDraining(id, true)));
        scenario.waitUntil(() -> !requests.isEmpty());
        scenario.runForMs(1_000);
        assertThat(requests).hasSizeLessThan(2 * producerCount);

        scenario.runForMs(8_000);
        assertThat(requests).hasSize(producerCount * partitionCount).doesNotHaveDuplicates();
    }

    @Test
    void unavailablePartitionDoesNotDelayLargeRequestOfOtherProducer() {
        TransactionScenario producer = TransactionStallsTest.createProducerScenario();
        createTopic(producer.scenario, "healthy", 1);
        for (TransactionRequests requests : TransactionStallsTest.commitWithoutMarkers(producer, 20)) {
            sendLargeBatch(producer.scenario, withTopic(requests, "healthy"));
        }
        producer.scenario.runForMs(100);

        assertThat(measureAdmissionDelayMs(producer.scenario)).isLessThan(500);
    }

    @Test
    void batchDoesNotWaitForOverdueMarkers() {
        TransactionScenario producer = TransactionStallsTest.createProducerScenario();
        ClusterScenario scenario = producer.scenario;
        createTopic(scenario, "healthy", 1);
        TransactionRequests requests = withTopic(
                TransactionStallsTest.commitWithoutMarkers(producer, 1).getFirst(), "healthy");
        scenario.runForMs(2_000);

        long startMs = scenario.simulation.getNowMs();
        assertThat(sendLargeBatch(scenario, requests).receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(500);
    }

    @Test
    void slowCoordinatorDoesNotDelayOtherProducerAndRefusedBatchesAreStoredOnce() {
        TransactionScenario producer = new TransactionScenario(2, NodeSettings.FIXED_LEADERS);
        ClusterScenario scenario = producer.scenario;
        List<TransactionRequests> producers = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            producer.requests = TransactionRequests.createUninitialized(
                    "processor-" + index, TransactionScenario.GROUP_ID, Scenario.TOPIC_NAME);
            producer.initProducer();
            producers.add(producer.requests);
        }
        List<Consumer<TransactionReply>> callbacks = new ArrayList<>();
        replaceCoordinator(producer, (_, callback) -> callbacks.add(callback));
        List<KafkaTestClient> clients = producers.stream()
                .map(requests -> sendLargeBatch(scenario, requests))
                .toList();
        scenario.runForMs(100);
        assertThat(measureAdmissionDelayMs(scenario)).isLessThan(500);
        assertThat(clients.getFirst().receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(scenario.cluster.getCount("transaction_wait_refusals_total")).isPositive();

        scenario.runForMs(100);
        callbacks.forEach(callback -> callback.accept(ONGOING));
        scenario.runForMs(1_000);
        int callbackCount = callbacks.size();
        for (TransactionRequests requests : producers) {
            assertThat(sendLargeBatch(scenario, requests).receiveProduceResult())
                    .startsWith("offset=");
        }
        assertThat(callbacks).hasSize(callbackCount);
        assertThat(scenario.getLog(A).getLogEndOffset()).isEqualTo(producers.size());
    }

    private static void replaceCoordinator(TransactionScenario producer, TransactionChannel.Handler handler) {
        producer.scenario
                .getBroker(B)
                .node()
                .getReplicas(0)
                .getTransactionParticipants()
                .getChannel()
                .setCoordinatorHandler(handler);
    }

    private static void createTopic(ClusterScenario scenario, String name, int partitionCount) {
        scenario.callController(
                A,
                new ControllerRequest.CreateTopic(
                        new UUID(3, 3),
                        name,
                        -1,
                        -1,
                        Collections.nCopies(partitionCount, List.of(A, B, C)),
                        Map.of(),
                        false));
        scenario.runForMs(1_000);
    }

    private static long measureAdmissionDelayMs(ClusterScenario scenario) {
        long startMs = scenario.simulation.getNowMs();
        AtomicBoolean admitted = new AtomicBoolean();
        scenario.connectClient(A).announceLargeRequest(LARGE_VALUE_BYTES, false, () -> admitted.set(true));
        scenario.waitUntil(admitted::get);
        return scenario.simulation.getNowMs() - startMs;
    }

    private static TransactionRequests withTopic(TransactionRequests requests, String topicName) {
        return new TransactionRequests(
                requests.transactionalId(), requests.groupId(), topicName, requests.producerId(), requests.epoch());
    }

    private static MemoryRecords createBatch(TransactionRequests requests, int valueBytes) {
        return MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                requests.producerId(),
                requests.epoch(),
                0,
                new SimpleRecord(0, new byte[valueBytes]));
    }

    private static KafkaTestClient sendLargeBatch(ClusterScenario scenario, TransactionRequests requests) {
        MemoryRecords batch = createBatch(requests, LARGE_VALUE_BYTES);
        KafkaTestClient client = scenario.connectClient(A);
        client.announceLargeRequest(
                batch.sizeInBytes(), false, () -> client.sendRequest(requests.createProduce(0, batch), 12));
        return client;
    }
}
