package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.setting.TopicConfig;
import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R12 for a group that has committed offsets in a topic, but no members at its deletion. */
class EmptyGroupRecreationTest {
    private static final int FIRST_EPOCH = 8;
    private static final long FIRST_OFFSET = 700;
    private static final long GROUP_EXPIRY_MS = 1_300_000;

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final OffsetClient client =
            new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
    private final ClassicMember member = new ClassicMember(fixture, 5);

    @BeforeEach
    void commitOffsets() {
        assertThat(client.commitOffset(5, 0, 1)).isEqualTo(Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberWhoseSessionExpiredBeforeDeletionResumesAtFirstOffset(boolean coordinatorRunsAtDeletion) {
        fixture.awaitResponse(member.joinAndSync());
        fixture.simulation.runForMs(2L * member.sessionTimeoutMs);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        if (!coordinatorRunsAtDeletion) {
            fixture.leader.endLeadership();
        }
        recreateTopic(FIRST_OFFSET);
        fixture.restartBroker();
        member.memberId = "";
        fixture.awaitResponse(member.joinAndSync());

        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET, FIRST_OFFSET);
    }

    @Test
    void consumerWithManualAssignmentResumesAtFirstOffsetAfterTwoRecreations() {
        recreateTopic(FIRST_OFFSET);
        assertThat(client.fetchOffsets(0, 1, 2)).containsExactly(FIRST_OFFSET, FIRST_OFFSET, -1L);

        recreateTopic(2 * FIRST_OFFSET);
        fixture.failOver();
        assertThat(client.fetchOffsets(0, 1)).containsExactly(2 * FIRST_OFFSET, 2 * FIRST_OFFSET);
    }

    @Test
    void expiredGroupIsUnlistedAndResumesAtFirstOffset() {
        recreateTopic(FIRST_OFFSET);
        fixture.simulation.runForMs(GROUP_EXPIRY_MS);

        assertThat(client.fetchOffsets(0)).containsExactly(FIRST_OFFSET);
        assertThat(client.fetchOffsets()).isEmpty();
        assertThat(fixture.listGroups()).isEmpty();
    }

    @Test
    void offsetResetOfOnePartitionKeepsFirstOffsetOfOther() {
        recreateTopic(FIRST_OFFSET);
        assertThat(client.commitOffsetWithEpoch(FIRST_OFFSET + 9, -1)).isEqualTo(Errors.NONE);
        fixture.failOver();

        assertThat(client.fetchOffsets()).containsExactly(FIRST_OFFSET + 9, FIRST_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, GROUP_EXPIRY_MS})
    void offsetDeleteRemovesFirstOffsetOfOnePartition(long pauseMs) {
        recreateTopic(FIRST_OFFSET);
        fixture.simulation.runForMs(pauseMs);
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId("billing");
        request.topics()
                .add(new OffsetDeleteRequestTopic()
                        .setName("events")
                        .setPartitions(List.of(new OffsetDeleteRequestPartition().setPartitionIndex(0))));
        OffsetDeleteResponseData response = fixture.call(request, 0);
        fixture.failOver();

        assertThat(response.errorCode()).isEqualTo(Errors.NONE.code());
        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, FIRST_OFFSET);
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, GROUP_EXPIRY_MS})
    void deleteGroupsRemovesFirstOffsets(long pauseMs) {
        recreateTopic(FIRST_OFFSET);
        fixture.simulation.runForMs(pauseMs);
        fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);
        fixture.failOver();
        fixture.awaitResponse(member.joinAndSync());

        assertThat(client.fetchOffsets(0, 1)).containsExactly(-1L, -1L);
    }

    private void recreateTopic(long firstOffset) {
        fixture.deleteTopicAndRecordName("events", firstOffset);
        fixture.createSuccessor("events", 2, FIRST_EPOCH, firstOffset, TopicConfig.DEFAULTS);
    }
}
