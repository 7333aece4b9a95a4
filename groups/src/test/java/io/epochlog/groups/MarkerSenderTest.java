package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.transaction.MarkerSender;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The windows, the order and the retries of a coordinator's markers. */
class MarkerSenderTest {
    private static final int PARTITION_COUNT = 1_000;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime =
            simulation.getNode(fixture.getIdentity().brokerId()).start();
    private final ShardCalls<TransactionRequest, TransactionReply> shardCalls = new ShardCalls<>();
    private final List<TransactionRequest> requests = new ArrayList<>();
    private final List<Long> completedProducerIds = new ArrayList<>();
    private final UUID topicId;
    private final MarkerSender sender;
    private boolean canceled;

    MarkerSenderTest() {
        fixture.createTopic("events", PARTITION_COUNT + 1);
        topicId = fixture.getImage().findTopic("events").id();
        ControllerChannel controller = PartialFakes.adaptTo(ControllerChannel.class, fixture);
        sender = new MarkerSender(
                runtime, controller, new Participants(runtime, controller, shardCalls, _ -> null).getChannel());
    }

    /** The partitions' leader answers nothing, like one whose state thread is behind. */
    @Test
    void simultaneousCommitsLimitUnansweredMarkers() {
        setHandler((_, _) -> {});
        sendMarkers(0, 50, 0, PARTITION_COUNT);
        simulation.runForMs(1_000);

        assertThat(requests).hasSizeBetween(1, 10_000);
    }

    @Test
    void completesBacklogInOrderAndTransactionOfOtherPartitionFirst() {
        acceptMarkers(_ -> true);
        sendMarkers(0, 20, 0, PARTITION_COUNT);
        sendMarkers(20, 21, PARTITION_COUNT, PARTITION_COUNT + 1);
        simulation.runUntil(() -> completedProducerIds.size() == 21, 10_000);

        assertThat(completedProducerIds.indexOf(20L)).isLessThan(10);
        assertThat(completedProducerIds).filteredOn(id -> id < 20).isSorted();
        assertThat(requests).hasSize(20 * PARTITION_COUNT + 1);
    }

    @Test
    void stalledPartitionLeavesWindowToOthers() {
        setHandler((request, callback) -> {
            if (request.partitionId().index() > 0) {
                callback.accept(TransactionReply.ENDED);
            }
        });
        sendMarkers(0, 2_000, 0, 1);
        simulation.runForMs(100);
        sendMarkers(2_000, 2_001, 1, 2);
        simulation.runForMs(100);

        assertThat(completedProducerIds).containsExactly(2_000L);
    }

    @Test
    void retriesDoNotGrowWithTransactionsAndEndAfterRecovery() {
        acceptMarkers(_ -> false);
        sendMarkers(0, 20, 0, PARTITION_COUNT);
        simulation.runForMs(2_000);
        requests.clear();
        simulation.runForMs(1_000);
        assertThat(requests).hasSizeBetween(PARTITION_COUNT, 6 * PARTITION_COUNT);
        assertThat(completedProducerIds).isEmpty();

        acceptMarkers(_ -> true);
        simulation.runForMs(500);
        assertThat(completedProducerIds).hasSize(20).doesNotHaveDuplicates();
    }

    @Test
    void refusedMarkersDoNotDelayOtherTransactionOfTheirPartition() {
        acceptMarkers(request -> request.producer().producerId() == 100);
        sendMarkers(0, 100, 0, 1);
        simulation.runForMs(2_000);
        sendMarkers(100, 101, 0, 1);
        simulation.runForMs(20);

        assertThat(completedProducerIds).containsExactly(100L);
    }

    @Test
    void unloadedCoordinatorSendsAndCompletesNothing() {
        acceptMarkers(_ -> false);
        sendMarkers(0, 20, 0, 10);
        simulation.runForMs(1_000);
        canceled = true;
        simulation.runForMs(100);
        requests.clear();
        simulation.runForMs(1_000);

        assertThat(requests).isEmpty();
        assertThat(completedProducerIds).isEmpty();
    }

    @Test
    void partitionThatRecoveryLostNeedsNoMarkerOnceImageIsCurrent() {
        acceptMarkers(_ -> false);
        sendMarkers(0, 1, PARTITION_COUNT + 1, PARTITION_COUNT + 2);
        sendMarkers(1, 2, PARTITION_COUNT + 2, PARTITION_COUNT + 3);
        runBothSimulations();
        fixture.beginGeneration();
        fixture.controllerAvailable = false;
        runBothSimulations();
        assertThat(completedProducerIds).isEmpty();

        fixture.unappliedRecords.addAll(CoordinatorFixture.describeTopic(topicId, "events", PARTITION_COUNT + 2));
        fixture.controllerAvailable = true;
        runBothSimulations();
        assertThat(completedProducerIds).containsExactly(1L);
    }

    /** The fixture's simulation runs the controller. */
    private void runBothSimulations() {
        for (int count = 0; count < 30; count++) {
            simulation.runForMs(100);
            fixture.simulation.runForMs(100);
        }
    }

    private void acceptMarkers(Predicate<TransactionRequest> condition) {
        setHandler((request, callback) -> runtime.loop()
                .scheduleMs(
                        5,
                        () -> callback.accept(
                                condition.test(request) ? TransactionReply.ENDED : TransactionReply.RETRY)));
    }

    private void setHandler(CallProtocol.Handler<TransactionRequest, TransactionReply> handler) {
        shardCalls.registerHandler(runtime, (request, callback) -> {
            requests.add(request);
            handler.handleRequest(request, callback);
        });
    }

    private void sendMarkers(long startProducerId, long endProducerId, int startIndex, int endIndex) {
        List<PartitionId> partitionIds = IntStream.range(startIndex, endIndex)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toList();
        LongStream.range(startProducerId, endProducerId)
                .forEach(producerId -> sender.sendMarkers(
                        new Transaction(
                                1,
                                new ProducerIdentity(producerId, 0),
                                Transaction.Outcome.COMMITTED,
                                0,
                                partitionIds,
                                0),
                        false,
                        () -> canceled,
                        _ -> completedProducerIds.add(producerId)));
    }
}
