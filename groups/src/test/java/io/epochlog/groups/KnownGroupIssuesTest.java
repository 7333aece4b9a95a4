package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs. Only {@link PromiseViolation} counts as the expected failure, so a failed set-up fails the build. */
class KnownGroupIssuesTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));

    static final class PromiseViolation extends AssertionError {
        private static final long serialVersionUID = 1;

        PromiseViolation(String message) {
            super(message);
        }
    }

    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void reassignsPartitionsOfMemberWhoseLeaveIsLostInFailover() {
        SimulatedGroup group = new SimulatedGroup(fixture, "billing");
        SimulatedGroup.Member leaving = group.addMember(List.of("events"));
        group.addMember(List.of("events"));
        group.awaitBalance(2, 5_000);

        leaving.crash();
        fixture.failOver();
        fixture.simulation.runForMs(15_000);

        assertPromise(group.isBalanced(2), "a partition has no owner 15 s after the failover");
    }

    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void appliesNothingOfCommitThatFailsForDeletedTopic() {
        OffsetCommitRequestData commit = client.createCommit(9, 0);
        commit.setTopics(List.of(
                commit.topics().getFirst(),
                commit.topics().getFirst().duplicate().setName("deleted")));

        OffsetCommitResponseData response = fixture.call(commit, 8);

        assertThat(response.topics()).hasSize(2);
        assertPromise(
                response.topics().stream()
                                .allMatch(topic -> topic.partitions().getFirst().errorCode() == 0)
                        || client.fetchOffsets().isEmpty(),
                "a commit with an error has stored offset=9");
    }

    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void appliesNothingOfCommitThatFailsForAbsentPartition() {
        OffsetCommitResponseData response = fixture.call(client.createCommit(9, 0, 2), 8);

        assertThat(response.topics().getFirst().partitions()).anyMatch(partition -> partition.errorCode() != 0);
        assertPromise(client.fetchOffsets().isEmpty(), "a commit with an error has stored offset=9");
    }

    /** Version 5 has neither leader epochs nor topic IDs, so this commit equals one in the new topic, and no broker can refuse it. */
    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void refusesPositionWithoutEpochInTopicThatEarlierReleaseRecreated() {
        fixture.deleteTopic("events");
        fixture.createSuccessor("events", 2, 8, 0, TopicConfig.DEFAULTS);

        fixture.awaitResponse(client.sendCommit(client.createCommit(100, 0), 5));

        assertPromise(client.fetchOffsets().isEmpty(), "the recreated topic has inherited offset=100");
    }

    /** Go clients send epoch 0 where the application sets none. Only sarama never sends a real one. */
    @Test
    @ExpectedToFail(withExceptions = PromiseViolation.class)
    void acceptsEpochZeroForTopicThatEarlierReleaseCreatedAfterUnrelatedDeletion() {
        fixture.deleteTopic("events");
        fixture.applyRecords(List.of(new MetadataRecord.PutTopic(new UUID(5, 5), "later", TopicConfig.DEFAULTS, 1)));
        fixture.applyRecords(CoordinatorFixture.describeTopic(new UUID(5, 5), "later", 1));
        OffsetClient admin = new OffsetClient(fixture, "billing", "later", new Uuid(5, 5));
        assertThat(admin.commitOffsetWithEpoch(4, -1)).isEqualTo(Errors.NONE);

        assertPromise(admin.commitOffsetWithEpoch(5, 0) == Errors.NONE, "offset=5 with leaderEpoch=0 was refused");
    }

    /** The other broker has answered before the move. The client repeats only this broker's request, after an outage. */
    @Test
    void completesOrRefusesListingThatIsRetriedLongAfterMove() {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        client.commitOffset(1, 0);
        assertThat(fixture.listGroups()).hasSize(1);
        fixture.moveLeadershipToOtherBroker();
        fixture.simulation.runForMs(10_000);

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);

        assertPromise(response.errorCode() != 0 || !response.groups().isEmpty(), "no broker has listed group=billing");
    }

    /** Such a client would report each group once for every complete listing. */
    @Test
    void completesOrRefusesLateListingOfClientThatDoesNotMergeListings() {
        fixture.clientMergesListings = false;
        completesOrRefusesListingThatIsRetriedLongAfterMove();
    }

    /** The client's cached brokers lack the new coordinator, or its listing has taken that long. */
    @Test
    void completesOrRefusesListingMinutesAfterMove() {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        fixture.clientMergesListings = false;
        client.commitOffset(1, 0);
        fixture.moveLeadershipToOtherBroker();
        fixture.simulation.runForMs(660_000);

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);

        assertPromise(response.errorCode() != 0 || !response.groups().isEmpty(), "no broker has listed group=billing");
    }

    private static void assertPromise(boolean holds, String violation) {
        if (!holds) {
            throw new PromiseViolation(violation);
        }
    }
}
