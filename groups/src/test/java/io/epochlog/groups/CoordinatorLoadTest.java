package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The work of the group thread for a change of the metadata. */
class CoordinatorLoadTest {
    private static final GroupSettings SMALL_MEMORY_SETTINGS = new GroupSettings(
            1, 1_000, 1_800_000, 300, 1_000_000, 3_000, 500, 1_000_000, 4 << 20, 2, 100, 1 << 20, 1 << 20);

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);

    @Test
    void imagesThatWaitForTheGroupThreadAreCoalesced() {
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        assertThat(client.commitOffset(5, 0)).isEqualTo(Errors.NONE);
        long initialCount = fixture.getCount("group_topic_reviews_total");

        fixture.node.pause();
        for (int index = 0; index < 100; index++) {
            fixture.createTopic("unread", 1);
            fixture.hideTopic("unread", 10L * index);
        }
        fixture.hideTopic("events", 10);
        fixture.simulation.runForMs(200);
        fixture.node.resume();

        assertThat(client.commitOffset(6, 0)).isNotEqualTo(Errors.NONE);
        assertThat(fixture.getCount("group_topic_reviews_total")).isEqualTo(initialCount + 1);
    }

    @Test
    void deletionOfConsumedTopicsLeavesMemoryForTransactions() {
        List<String> names =
                IntStream.range(0, 20).mapToObj(index -> "scans-" + index).toList();
        CoordinatorFixture small = CoordinatorFixture.startCoordinator(1, SMALL_MEMORY_SETTINGS);
        small.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        List<Uuid> topicIds =
                names.stream().map(name -> small.createTopic(name, 1)).toList();
        Errors error = Errors.NONE;
        for (int index = 0; error == Errors.NONE; index++) {
            String groupId = "container-tracking-dashboard-" + index / names.size();
            int topicIndex = index % names.size();
            error = new OffsetClient(small, groupId, names.get(topicIndex), topicIds.get(topicIndex))
                    .commitOffset(1, 0);
        }
        assertThat(error).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);

        names.forEach(name -> small.hideTopic(name, 10));
        small.simulation.runForMs(1_000);
        small.failOver();

        InitProducerIdRequestData request =
                new InitProducerIdRequestData().setTransactionalId("processor").setTransactionTimeoutMs(60_000);
        assertThat(((InitProducerIdResponseData) small.callTransactionApi(request, 4)).errorCode())
                .isZero();
    }

    @Test
    void deletionOfOnlyTopicOfAllGroupsLeavesMemoryForTransactions() {
        assertThat(initProducerAfterDeletion(1)).isEqualTo(Errors.NONE);
    }

    /** The counts of each hidden topic are charged, unlike those of an existing one. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void deletionOfOneTopicForEachGroupLeavesMemoryForTransactions() {
        assertThat(initProducerAfterDeletion(2_000)).isEqualTo(Errors.NONE);
    }

    /** Groups with one topic each fill the memory. */
    private static Errors initProducerAfterDeletion(int topicCount) {
        CoordinatorFixture small = CoordinatorFixture.startCoordinator(1, SMALL_MEMORY_SETTINGS);
        small.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        List<Uuid> topicIds = IntStream.range(0, topicCount)
                .mapToObj(index -> small.createTopic("scans-" + index, 1))
                .toList();
        Errors error = Errors.NONE;
        for (int index = 0; error == Errors.NONE; index++) {
            int topicIndex = index % topicCount;
            error = new OffsetClient(
                            small,
                            "container-tracking-dashboard-" + index,
                            "scans-" + topicIndex,
                            topicIds.get(topicIndex))
                    .commitOffset(1, 0);
        }
        if (error != Errors.INVALID_COMMIT_OFFSET_SIZE) {
            throw new IllegalStateException("the commits ended with error=" + error);
        }
        IntStream.range(0, topicCount).forEach(index -> small.hideTopic("scans-" + index, 10));
        small.simulation.runForMs(1_000);

        InitProducerIdRequestData request =
                new InitProducerIdRequestData().setTransactionalId("processor").setTransactionTimeoutMs(60_000);
        return Errors.forCode(((InitProducerIdResponseData) small.callTransactionApi(request, 4)).errorCode());
    }

    @Test
    void catalogIsRebuiltOnlyIfTopicsChange() {
        UUID topicId = TopicCatalog.toUuid(fixture.createTopic("events", 1));
        TopicCatalog first = new TopicCatalog(fixture.getImage());
        PartitionState state = CoordinatorFixture.createPartition(new BrokerIncarnation(2, 1));

        fixture.applyRecords(List.of(new MetadataRecord.PutPartition(new PartitionId(topicId, 0), state)));
        TopicCatalog second = first.createNext(fixture.getImage());
        assertThat(second.topicIds()).isSameAs(first.topicIds());
        assertThat(second.findPreferredLeader(TopicCatalog.toKafkaUuid(topicId), 0)
                        .brokerId())
                .isEqualTo(2);

        fixture.applyRecords(List.of(new MetadataRecord.PutPartition(new PartitionId(topicId, 1), state)));
        TopicCatalog third = second.createNext(fixture.getImage());
        assertThat(third.getPartitionCount("events")).isEqualTo(2);

        fixture.hideTopic("events", 10);
        assertThat(third.createNext(fixture.getImage()).topicNames()).isEmpty();
    }

    /** The group thread makes this call for each deletion, in order with the commits. */
    @Test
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
