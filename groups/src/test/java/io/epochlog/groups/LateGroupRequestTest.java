package io.epochlog.groups;

import static io.epochlog.groups.FakeRequestSource.LATE;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that their client abandoned between a commit on {@code earlier} and one on {@code later}. */
class LateGroupRequestTest {
    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client = createClient("earlier");
    private final OffsetClient events =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
    private FakeRequestSource abandoned;

    @BeforeEach
    void commitAroundAbandonment() {
        client.commitOffset(1, 0);
        abandoned = fixture.openConnection();
        fixture.openConnection();
        createClient("later").commitOffset(2, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupDeletionKeepsLaterCommit(boolean coordinatorFailsOver) {
        if (coordinatorFailsOver) {
            fixture.failOver();
            assertThat(client.fetchOffsets()).hasSize(2);
        }

        fixture.connection = abandoned;

        assertThat(deleteGroup()).isEqualTo(LATE);
        assertThat(client.fetchOffsets()).containsExactly(1L, 2L);
    }

    @Test
    void offsetDeletionRemovesNothingIfOneTopicHasLaterCommit() {
        fixture.connection = abandoned;

        assertThat(deleteOffsets("earlier", "later")).isEqualTo(LATE);
        assertThat(client.fetchOffsets()).containsExactly(1L, 2L);

        assertThat(deleteOffsets("earlier")).isEqualTo(Errors.NONE);
        assertThat(client.fetchOffsets()).containsExactly(2L);
    }

    @ParameterizedTest
    @CsvSource({"1, false, -1", "0, true, 2"})
    void offsetDeletionIgnoresOnlyLaterCommitsOfAnotherPartition(
            int committedIndex, boolean refused, long expectedOffset) {
        events.commitOffset(1, 0);
        FakeRequestSource admin = fixture.openConnection();
        fixture.openConnection();
        events.commitOffset(2, committedIndex);

        fixture.connection = admin;

        assertThat(deleteOffsets("events")).isEqualTo(refused ? LATE : Errors.NONE);
        assertThat(events.fetchOffsets(0)).containsExactly(expectedOffset);
    }

    @Test
    void commitDoesNotRestoreDeletedGroup() {
        assertThat(deleteGroup()).isEqualTo(Errors.NONE);

        fixture.connection = abandoned;

        assertThat(events.commitOffset(1, 0)).isEqualTo(LATE);
        assertThat(fixture.listGroups()).isEmpty();
    }

    @Test
    void consumersWithoutMembershipCommitTheirOwnPartitionsInTurn() {
        List<FakeRequestSource> connections = List.of(fixture.openConnection(), fixture.openConnection());

        for (int offset = 0; offset < 4; offset++) {
            fixture.connection = connections.get(offset % 2);
            assertThat(events.commitOffset(offset, offset % 2)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void commitOfMemberKeepsItsLaterCommit() {
        int epoch = joinGroup("first");
        assertThat(commitAsMember("first", epoch, 20)).isEqualTo(Errors.NONE);

        fixture.connection = abandoned;

        assertThat(commitAsMember("first", epoch, 10)).isEqualTo(LATE);
        assertThat(events.fetchOffsets(0)).containsExactly(20L);
    }

    @Test
    void nextOwnerOfPartitionCommitsAndHeartbeatsOnConnectionsThatAreOlderThanItsPredecessorsCommit() {
        FakeRequestSource commitConnection = fixture.openConnection();
        FakeRequestSource joinConnection = fixture.openConnection();
        fixture.openConnection();
        assertThat(commitAsMember("first", joinGroup("first"), 10)).isEqualTo(Errors.NONE);
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first").setMemberEpoch(-1));

        for (int offset = 20; offset <= 21; offset++) {
            fixture.connection = joinConnection;
            int epoch = joinGroup("second");
            fixture.connection = commitConnection;
            assertThat(commitAsMember("second", epoch, offset)).isEqualTo(Errors.NONE);
        }
    }

    @Test
    void offsetResetKeepsCommitOfMemberThatHasLeft() {
        commitAsMember("first", joinGroup("first"), 20);
        fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", "first").setMemberEpoch(-1));

        fixture.connection = abandoned;

        assertThat(events.commitOffset(10, 0)).isEqualTo(LATE);
        assertThat(events.fetchOffsets(0)).containsExactly(20L);
    }

    @Test
    void leaveKeepsMemberThatHasJoinedAgain() {
        int epoch = joinGroup("first");

        fixture.connection = abandoned;

        assertThat(fixture.getHeartbeatError(
                        CoordinatorFixture.createJoin("billing", "first").setMemberEpoch(-1)))
                .isEqualTo(LATE);
        fixture.openConnection();
        assertThat(commitAsMember("first", epoch, 1)).isEqualTo(Errors.NONE);
    }

    @Test
    void classicJoinDoesNotCountAsRejoinOfItsMember() {
        ClassicMember member = new ClassicMember(fixture, 9);
        fixture.awaitResponse(member.joinAndSync());
        ClassicMember copy = new ClassicMember(fixture, 9);
        copy.memberId = member.memberId;
        copy.topicNames = List.of("earlier");

        fixture.connection = abandoned;

        assertThat(fixture.awaitResponse(copy.sendJoin()).errorCode()).isEqualTo(LATE.code());
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
    }

    /** A generation is stored only with its assignment, so the next coordinator uses its number again. */
    @Test
    void syncDoesNotAssignRepeatedGeneration() {
        ClassicMember leader = new ClassicMember(fixture, 9);
        fixture.awaitResponse(leader.joinAndSync());
        FakeRequestSource firstConnection = fixture.connection;
        var lostJoin = fixture.awaitResponse(leader.sendJoin());
        fixture.failOver();
        assertThat(client.fetchOffsets()).hasSize(2);
        FakeRequestSource secondConnection = fixture.openConnection();
        var join = fixture.awaitResponse(leader.sendJoin());
        assertThat(join.generationId()).isEqualTo(lostJoin.generationId());

        fixture.connection = firstConnection;
        leader.assignor = _ -> List.of(0);
        var lateSync = fixture.awaitResponse(leader.sendSync(lostJoin));
        fixture.connection = secondConnection;
        leader.assignor = _ -> List.of(0, 1);
        var sync = fixture.awaitResponse(leader.sendSync(join));

        assertThat(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(sync.assignment()))
                        .partitions())
                .hasSize(2);
        assertThat(lateSync.errorCode()).isNotZero();
    }

    private int joinGroup(String memberId) {
        var response = fixture.callHeartbeat(CoordinatorFixture.createJoin("billing", memberId));
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
        return response.memberEpoch();
    }

    private Errors commitAsMember(String memberId, int epoch, long offset) {
        return fixture.awaitResponse(events.sendCommit(
                events.createCommit(offset, 0).setMemberId(memberId).setGenerationIdOrMemberEpoch(epoch), 9));
    }

    private Errors deleteGroup() {
        DeleteGroupsResponseData response =
                fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);
        return Errors.forCode(response.results().find("billing").errorCode());
    }

    private OffsetClient createClient(String topicName) {
        return new OffsetClient(fixture, "billing", topicName, fixture.createTopic(topicName, 1));
    }

    private Errors deleteOffsets(String... topicNames) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        for (String name : topicNames) {
            request.topics()
                    .add(new OffsetDeleteRequestTopic()
                            .setName(name)
                            .setPartitions(List.of(new OffsetDeleteRequestPartition())));
        }
        return Errors.forCode(fixture.<OffsetDeleteResponseData>call(request, 0).errorCode());
    }
}
