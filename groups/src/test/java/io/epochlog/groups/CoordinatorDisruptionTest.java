package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups stay intact and visible through a coordinator's pause, a failover and the limit on members' memory. */
class CoordinatorDisruptionTest {
    private static final GroupSettings SETTINGS = new GroupSettings(
            1, 1_000, 1_800_000, 300, 45_000, 3_000, 500, 1_000_000, 4 << 20, 2, 100, 1 << 20, 1 << 20);

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, SETTINGS);
    private final ClassicMember member = new ClassicMember(fixture, 9);

    @Test
    void excludesOwnPauseFromSessionTimeouts() {
        fixture.awaitResponse(member.joinAndSync());
        fixture.node.pause();
        fixture.simulation.runForMs(50_000);
        fixture.node.resume();
        fixture.simulation.runForMs(40_000);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);

        fixture.simulation.runForMs(45_100);
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
    }

    @ParameterizedTest
    @CsvSource({"cooperative-sticky, NONE", "custom, INCONSISTENT_GROUP_PROTOCOL"})
    void checksAssignorAgainstAllProtocolsOfLoadedMembers(String protocolName, Errors expectedError) {
        member.protocolNames = List.of("range", "cooperative-sticky");
        fixture.awaitResponse(member.joinAndSync());
        fixture.failOver();
        ClassicMember added = new ClassicMember(fixture, 9);
        added.protocolNames = List.of(protocolName);

        assertThat(fixture.awaitResponse(added.sendJoin()).errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
        assertThat(member.sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        fixture.awaitResponse(member.joinAndSync());
        assertThat(fixture.awaitResponse(added.sendJoin()).errorCode()).isEqualTo(expectedError.code());
    }

    @Test
    void admitsOnlyClassicMembersWhoseRecordFitsMemoryLimit() {
        List<CompletableFuture<Short>> errorCodes = Stream.generate(() -> new ClassicMember(fixture, 3))
                .limit(10)
                .map(added -> {
                    added.subscriptionUserData = new byte[42_000];
                    return added.sendJoin().thenCompose(join -> syncIfAdmitted(added, join));
                })
                .toList();

        assertThat(errorCodes.stream().map(fixture::awaitResponse).map(Errors::forCode))
                .containsOnly(Errors.NONE, Errors.GROUP_MAX_SIZE_REACHED);
        assertThat(fixture.getCount("group_resets_total")).isZero();
    }

    /** Before the upgrade is finalized, a next leader that answers no query can run an earlier release. */
    @Test
    void failsListingOfMovedPartitionBriefly() {
        fixture.awaitResponse(member.joinAndSync());
        fixture.moveLeadershipToOtherBroker();

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);

        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NOT_COORDINATOR);
        fixture.simulation.runForMs(2_100);
        assertThat(fixture.listGroups()).isEmpty();
    }

    /** Both the previous and the next leader may have answered without the partition's groups. */
    @Test
    void failsListingBrieflyAfterLosingPartitionBeforeItsLoad() {
        fixture.awaitResponse(member.joinAndSync());
        fixture.restartBroker();
        fixture.moveLeadershipToOtherBroker();

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);

        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NOT_COORDINATOR);
        fixture.simulation.runForMs(2_100);
        assertThat(fixture.<ListGroupsResponseData>call(new ListGroupsRequestData(), 5)
                        .errorCode())
                .isZero();
    }

    /** The next leader lists the group too. */
    @Test
    void refusesListingOfMovedPartitionToClientThatWouldRepeatItsGroups() {
        fixture.awaitResponse(member.joinAndSync());
        fixture.clientMergesListings = false;
        fixture.moveLeadershipToOtherBroker();
        fixture.simulation.runForMs(1_000);

        ListGroupsResponseData response = fixture.call(new ListGroupsRequestData(), 5);

        assertThat(response.groups()).isEmpty();
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void continuesSessionTimeoutOnlyOfMemberThatWasSilentSinceEarlierFailover() {
        fixture.callHeartbeat(CoordinatorFixture.createJoin("departed", "first"));
        var heartbeat = CoordinatorFixture.createJoin("returned", "second");
        heartbeat.setMemberEpoch(fixture.callHeartbeat(heartbeat).memberEpoch());
        fixture.failOver();
        fixture.simulation.runForMs(31_000);
        assertThat(fixture.getHeartbeatError(heartbeat)).isEqualTo(Errors.NONE);

        fixture.restartBroker();
        fixture.simulation.runForMs(14_000);
        assertThat(listEmptyGroupIds()).isEmpty();
        fixture.simulation.runForMs(2_000);
        assertThat(listEmptyGroupIds()).containsExactly("departed");
        fixture.simulation.runForMs(28_000);
        assertThat(listEmptyGroupIds()).containsExactly("departed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesSessionTimeoutOnlyOfSilentClassicMember(boolean compactsLog) {
        CoordinatorFixture smallFixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SMALL_LOG_SETTINGS);
        smallFixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        OffsetClient auditClient =
                new OffsetClient(smallFixture, "audit", "events", smallFixture.createTopic("events", 1));
        List<ClassicMember> members = Stream.of("departed", "returned", "restarted")
                .map(groupId -> {
                    ClassicMember member = new ClassicMember(smallFixture, 9);
                    member.groupId = groupId;
                    member.instanceId = "host";
                    smallFixture.awaitResponse(member.joinAndSync());
                    return member;
                })
                .toList();
        smallFixture.failOver();
        smallFixture.simulation.runForMs(31_000);
        assertThat(members.get(1).sendHeartbeat()).isEqualTo(Errors.NONE);
        members.getLast().memberId = "";
        smallFixture.awaitResponse(members.getLast().joinAndSync());
        long silenceEndOffset = smallFixture.log.endOffset;
        while (compactsLog && smallFixture.log.startOffset < silenceEndOffset) {
            assertThat(auditClient.commitOffset(1, 0)).isEqualTo(Errors.NONE);
        }
        Supplier<List<String>> stableGroupIds = () -> smallFixture.listGroups().stream()
                .filter(group -> group.groupState().equals("Stable"))
                .map(ListedGroup::groupId)
                .toList();

        smallFixture.restartBroker();
        smallFixture.simulation.runForMs(14_000);
        assertThat(stableGroupIds.get()).hasSize(3);
        smallFixture.simulation.runForMs(2_000);
        assertThat(stableGroupIds.get()).containsExactlyInAnyOrder("returned", "restarted");
        smallFixture.simulation.runForMs(28_000);
        assertThat(stableGroupIds.get()).containsExactlyInAnyOrder("returned", "restarted");
    }

    private List<String> listEmptyGroupIds() {
        return fixture.listGroups().stream()
                .filter(group -> group.groupState().equals("Empty"))
                .map(ListedGroup::groupId)
                .toList();
    }

    private static CompletableFuture<Short> syncIfAdmitted(ClassicMember joined, JoinGroupResponseData join) {
        return join.errorCode() == Errors.NONE.code()
                ? joined.sendSync(join).thenApply(response -> response.errorCode())
                : CompletableFuture.completedFuture(join.errorCode());
    }
}
