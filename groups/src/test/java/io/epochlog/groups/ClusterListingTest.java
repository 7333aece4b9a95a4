package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.ClusterListing.PartitionListing;
import io.epochlog.groups.ClusterListing.PartitionListingCodec;
import io.epochlog.groups.ClusterListing.Status;
import io.epochlog.groups.partition.EncodedGroups;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterListingTest {
    /** The declarations of release 0.4.0. */
    record ReleasedListing(Status status, List<ReleasedSummary> groups) {}

    record ReleasedSummary(String groupId, String protocolType, String state, String type) {}

    @Test
    void keepsReplyFormatOfEarlierRelease() {
        ByteBuffer bytes = Codec.deriveFrom(ReleasedListing.class)
                .encode(new ReleasedListing(
                        Status.LISTED, List.of(new ReleasedSummary("größe", "consumer", "Stable", "classic"))));

        PartitionListing listing = new PartitionListingCodec().decode(bytes.duplicate());

        assertThat(EncodedGroups.readGroup(listing.groups().createBlockReaders().getFirst()))
                .isEqualTo(new ListedGroup()
                        .setGroupId("größe")
                        .setProtocolType("consumer")
                        .setGroupState("Stable")
                        .setGroupType("classic"));
        assertThat(new PartitionListingCodec().encode(listing)).isEqualTo(bytes);
    }

    @Test
    void filtersByStateAndTypeAndListsEachGroupOnce() {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
        var topicId = fixture.createTopic("events", 1);
        new OffsetClient(fixture, "idle", "events", topicId).commitOffset(1, 0);
        new OffsetClient(fixture, "running", "events", topicId).commitOffset(1, 0);
        fixture.callHeartbeat(CoordinatorFixture.createJoin("running", "member"));

        assertThat(listGroupIds(fixture, new ListGroupsRequestData())).containsExactlyInAnyOrder("idle", "running");
        assertThat(listGroupIds(fixture, new ListGroupsRequestData().setStatesFilter(List.of(" EMPTY"))))
                .containsExactly("idle");
        assertThat(listGroupIds(fixture, new ListGroupsRequestData().setTypesFilter(List.of("Consumer"))))
                .containsExactly("running");
    }

    /** The second offsets partition is on a broker that does not answer, so only a listing that gathers fails. */
    @ParameterizedTest
    @CsvSource({"900, COORDINATOR_LOAD_IN_PROGRESS", "4200, NONE"})
    void gathersOnlyListingOfUpToFourMebibytes(int groupCount, Errors expectedError) {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
        var topicId = fixture.createTopic("events", 1);
        for (int index = 0; index < groupCount; index++) {
            new OffsetClient(fixture, "x".repeat(500) + index, "events", topicId).commitOffset(1, 0);
        }
        BrokerIncarnation other = new BrokerIncarnation(2, 1);
        MetadataImage image = fixture.getImage();
        fixture.applyRecords(List.of(
                new MetadataRecord.SetFeatureVersion(FeatureVersion.V4),
                new MetadataRecord.PutBroker(
                        new BrokerState(other, image.findBroker(1).profile(), true, false)),
                new MetadataRecord.PutPartition(
                        new PartitionId(
                                image.findTopic(Topic.OFFSETS_TOPIC_NAME).id(), 1),
                        CoordinatorFixture.createPartition(other))));
        fixture.simulation.runForMs(CoordinatorMoves.MAX_BROKER_LIST_AGE_MS);

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);

        assertThat(Errors.forCode(response.errorCode())).isEqualTo(expectedError);
    }

    @Test
    void refusesMemoryToAllButOldestListing() {
        ListingMemory memory = new ListingMemory();
        ListingMemory.Account oldest = memory.openAccount();
        ListingMemory.Account newer = memory.openAccount();
        assertThat(oldest.tryAddBytes(1)).isTrue();
        assertThat(newer.tryAddBytes(ListingMemory.MAX_BYTES - 1)).isTrue();

        assertThat(newer.tryAddBytes(1)).isFalse();
        assertThat(oldest.tryAddBytes(ListingMemory.MAX_BYTES)).isTrue();
        oldest.releaseBytes();
        assertThat(newer.tryAddBytes(2)).isTrue();
    }

    private static List<String> listGroupIds(CoordinatorFixture fixture, ListGroupsRequestData request) {
        return fixture.<ListGroupsResponseData>call(request, 5).groups().stream()
                .map(ListedGroup::groupId)
                .toList();
    }
}
