package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedOffsetsTest {
    /** Resets, releases, failovers and compactions of the offsets log interleave freely. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void groupNeverResumesBelowAnsweredRelease(long seed) {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(seed, CoordinatorFixture.SMALL_LOG_SETTINGS);
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));
        Topic topic = fixture.getImage().findTopic("events");
        PartitionId partitionId = new PartitionId(topic.id(), 0);
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(
                topic.id(), topic.name(), topic.config().withProtection("billing", true))));
        assertThat(client.commitOffset(0, 0)).isEqualTo(Errors.NONE);
        Random random = new Random(seed);
        AtomicLong releasedOffset = new AtomicLong();
        for (int step = 0; step < 1_500; step++) {
            switch (random.nextInt(12)) {
                case 0 -> {
                    fixture.failOver();
                    long lowerBound = releasedOffset.get();
                    assertThat(client.fetchOffsets(0).getFirst()).isGreaterThanOrEqualTo(lowerBound);
                }
                case 1, 2, 3, 4 ->
                    fixture.getRetentionChannel()
                            .limitToReleased(
                                    Map.of(partitionId, releasedOffset.get() + random.nextInt(20)),
                                    random.nextBoolean(),
                                    limits -> releasedOffset.accumulateAndGet(limits.get(partitionId), Math::max));
                case 5, 6, 7, 8 ->
                    client.sendCommit(
                            client.createCommit(Math.max(0, releasedOffset.get() + random.nextInt(-5, 15)), 0), 10);
                default -> fixture.simulation.runForMs(random.nextInt(15));
            }
        }
        assertThat(releasedOffset.get()).isGreaterThan(100);
        assertThat(client.commitOffset(releasedOffset.get() - 1, 0)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(topic.id(), topic.name(), topic.config())));
        assertThat(client.commitOffset(0, 0)).isEqualTo(Errors.NONE);
    }

    /** Only a group without protection can move below its release, so this is how an operator replays a protected group. */
    @ParameterizedTest
    @ValueSource(strings = {"reset", "deleteOffsets", "deleteGroup"})
    void renewedProtectionReleasesNothingThatTheGroupHasToReadAgain(String change) {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SMALL_LOG_SETTINGS);
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));
        setProtection(fixture, true);
        assertThat(client.commitOffset(100, 0)).isEqualTo(Errors.NONE);
        assertThat(requestRelease(fixture, 100)).isEqualTo(100);

        setProtection(fixture, false);
        switch (change) {
            case "reset" -> assertThat(client.commitOffset(0, 0)).isEqualTo(Errors.NONE);
            case "deleteGroup" -> fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);
            default -> {
                OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
                request.topics()
                        .add(new OffsetDeleteRequestTopic()
                                .setName("events")
                                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
                fixture.call(request, 0);
            }
        }
        setProtection(fixture, true);
        fixture.failOver();

        assertThat(client.fetchOffsets(0).getFirst()).isNotPositive();
        assertThat(requestRelease(fixture, 100)).isZero();
        assertThat(client.commitOffset(5, 0)).isEqualTo(Errors.NONE);
        assertThat(requestRelease(fixture, 100)).isEqualTo(5);
    }

    @ParameterizedTest(name = "partial={0}")
    @ValueSource(booleans = {false, true})
    void groupReleasesNothingThatAnotherGroupKeeps(boolean partial) {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SMALL_LOG_SETTINGS);
        var topicId = fixture.createTopic("events", 1);
        OffsetClient billing = new OffsetClient(fixture, "billing", "events", topicId);
        OffsetClient audit = new OffsetClient(fixture, "audit", "events", topicId);
        Topic topic = fixture.getImage().findTopic("events");
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(
                topic.id(),
                topic.name(),
                topic.config().withProtection("billing", true).withProtection("audit", true))));
        assertThat(billing.commitOffset(100, 0)).isEqualTo(Errors.NONE);
        assertThat(audit.commitOffset(20, 0)).isEqualTo(Errors.NONE);
        PartitionId partitionId = new PartitionId(topic.id(), 0);
        AtomicLong limit = new AtomicLong(-1);

        fixture.getRetentionChannel()
                .limitToReleased(Map.of(partitionId, 100L), partial, limits -> limit.set(limits.get(partitionId)));
        fixture.simulation.runForMs(1_000);

        assertThat(limit).hasValue(partial ? 20 : 0);
        assertThat(billing.commitOffset(20, 0)).isEqualTo(Errors.NONE);
        assertThat(billing.commitOffset(19, 0)).isEqualTo(partial ? Errors.OFFSET_OUT_OF_RANGE : Errors.NONE);
    }

    private static void setProtection(CoordinatorFixture fixture, boolean enabled) {
        Topic topic = fixture.getImage().findTopic("events");
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(
                topic.id(), topic.name(), topic.config().withProtection("billing", enabled))));
    }

    private static long requestRelease(CoordinatorFixture fixture, long offset) {
        PartitionId partitionId =
                new PartitionId(fixture.getImage().findTopic("events").id(), 0);
        CompletableFuture<Map<PartitionId, Long>> limits = new CompletableFuture<>();
        fixture.getRetentionChannel().limitToReleased(Map.of(partitionId, offset), true, limits::complete);
        return fixture.awaitResponse(limits).get(partitionId);
    }
}
