package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.groups.transaction.MarkerSender;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in which a coordinator's work has no limit. */
class OpenCoordinatorLoadTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);

    /** The partitions' leader answers nothing, like one whose state thread is behind. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void simultaneousCommitsLimitUnansweredMarkers() {
        fixture.createTopic("events", 1_000);
        UUID topicId = fixture.getImage().findTopic("events").id();
        List<PartitionId> partitionIds = IntStream.range(0, 1_000)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toList();
        Simulation simulation = new Simulation(1);
        NodeRuntime runtime =
                simulation.getNode(fixture.getIdentity().brokerId()).start();
        ControllerChannel controller = PartialFakes.adaptTo(ControllerChannel.class, fixture);
        ShardCalls<TransactionRequest, TransactionReply> shardCalls = new ShardCalls<>();
        MarkerSender sender = new MarkerSender(
                runtime.loop(), controller, new Participants(runtime, controller, shardCalls, _ -> null).getChannel());
        AtomicInteger unansweredCount = new AtomicInteger();
        shardCalls.registerHandler(runtime, (_, _) -> unansweredCount.incrementAndGet());

        for (int producerId = 0; producerId < 50; producerId++) {
            Transaction transaction = new Transaction(
                    1, new ProducerIdentity(producerId, 0), Transaction.Outcome.COMMITTED, 0, partitionIds, 0);
            sender.sendMarkers(transaction, () -> false, () -> {});
        }
        simulation.runForMs(1_000);

        assertThat(unansweredCount).hasValueBetween(1, 10_000);
    }

    /** The group thread makes this call for each deletion, in order with the commits. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void deletionOfUnreadTopicDoesNotVisitEveryGroup() {
        Uuid consumedTopicId = fixture.createTopic("events", 1);
        Uuid deletedTopicId = fixture.createTopic("unread", 1);
        OffsetStore store = new OffsetStore();
        for (int index = 0; index < 1_000; index++) {
            store.applyChange(new OffsetChange(
                    "group-" + index, "events", consumedTopicId, List.of(new CommittedOffset(0, 1, -1, "")), false));
        }
        AtomicInteger visitCount = new AtomicInteger();

        store.removeTopics(topicId -> {
            visitCount.incrementAndGet();
            return topicId.equals(deletedTopicId);
        });

        assertThat(visitCount).hasValueLessThan(100);
    }
}
