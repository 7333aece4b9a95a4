package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.FeatureVersion;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and departures in a stable classic group of static members, each of which owns one partition. */
class StaticRestartTest {
    private static final int MEMBER_COUNT = 200;
    private static final int MAX_MEMBER_BYTES = 400;

    private CoordinatorFixture fixture;
    private List<ClassicMember> members;
    private List<List<TopicPartition>> assignments;

    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V3, FeatureVersion.V4})
    void simultaneousRestartsLogEachMemberAtMostThreeTimes(int featureVersion) {
        formGroup(CoordinatorFixture.SETTINGS, featureVersion, 9);
        long initialBytes = fixture.log.getSizeBytes();

        members.stream().map(StaticRestartTest::restartMember).toList().forEach(fixture::awaitResponse);

        assertThat(fixture.log.getSizeBytes() - initialBytes).isLessThan(3 * initialBytes);
        assertGroupSurvivesFailover();
    }

    @Test
    void singleRestartOrDepartureLogsOneMember() {
        formGroup(CoordinatorFixture.SETTINGS, FeatureVersion.V4, 9);
        long initialBytes = fixture.log.getSizeBytes();
        ClassicMember fencedMember = new ClassicMember(fixture, 9);
        fencedMember.instanceId = members.getLast().instanceId;
        fencedMember.memberId = members.getLast().memberId;

        fixture.awaitResponse(restartMember(members.getLast()));
        assertThat(members.get(1).leaveGroup()).isEqualTo(Errors.NONE);

        assertThat(fixture.log.getSizeBytes() - initialBytes).isLessThan(2 * MAX_MEMBER_BYTES);
        failOverAndAwaitLoad();
        fixture.simulation.runForMs(100);
        assertThat(fencedMember.sendHeartbeat()).isEqualTo(Errors.FENCED_INSTANCE_ID);
        assertThat(members.get(1).sendHeartbeat()).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
        assertThat(members.getLast().sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    }

    /** A follower that missed the advance of the log start loads from an earlier one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartsSurviveCompactions(boolean loadsFromEarlierStart) {
        formGroup(CoordinatorFixture.SMALL_LOG_SETTINGS, FeatureVersion.V4, 9);
        for (int round = 0; round < 6; round++) {
            long earlierStartOffset = fixture.log.startOffset;
            members.stream().map(StaticRestartTest::restartMember).toList().forEach(fixture::awaitResponse);
            if (loadsFromEarlierStart) {
                fixture.leader.endLeadership();
                fixture.log.startOffset = earlierStartOffset;
            }
            assertGroupSurvivesFailover();
        }
        assertThat(fixture.getCount("group_compactions_total")).isPositive();
    }

    @Test
    void finalizationBetweenTwoRestartsInOneWriteKeepsLaterMember() {
        formGroup(CoordinatorFixture.SETTINGS, FeatureVersion.V3, 9);
        fixture.leader.commitsSuspended = true;
        CompletableFuture<?> blockingRestart = restartMember(members.get(1));
        fixture.simulation.runForMs(100);
        ClassicMember predecessor = new ClassicMember(fixture, 9);
        predecessor.instanceId = members.getLast().instanceId;
        CompletableFuture<?> earlierJoin = predecessor.sendJoin();
        fixture.simulation.runForMs(100);
        setFeatureVersion(FeatureVersion.V4);
        CompletableFuture<?> laterRestart = restartMember(members.getLast());
        fixture.simulation.runForMs(100);
        fixture.leader.commitsSuspended = false;
        List.of(blockingRestart, earlierJoin, laterRestart).forEach(fixture::awaitResponse);

        assertGroupSurvivesFailover();
    }

    @ParameterizedTest
    @CsvSource({"5, false", "9, true"})
    void restartedLeaderRunsNoAssignor(int version, boolean expectedToSkipAssignment) {
        formGroup(CoordinatorFixture.SETTINGS, FeatureVersion.V4, version);
        ClassicMember leader = members.getFirst();
        for (int restartIndex = 0; restartIndex < 2; restartIndex++) {
            String previousId = leader.memberId;
            leader.memberId = "";
            JoinGroupResponseData response = fixture.awaitResponse(leader.sendJoin());

            assertThat(response.skipAssignment()).isEqualTo(expectedToSkipAssignment);
            assertThat(response.leader()).isEqualTo(expectedToSkipAssignment ? leader.memberId : previousId);
            assertThat(response.members()).hasSize(expectedToSkipAssignment ? MEMBER_COUNT : 0);
            fixture.failOver();
        }
    }

    @Test
    void onlyLastRestartWithPreferredProtocolStartsRebalance() {
        formGroup(CoordinatorFixture.SETTINGS, FeatureVersion.V4, 9);
        members.forEach(member -> member.protocolNames = List.of("cooperative-sticky", "range"));
        members.subList(1, MEMBER_COUNT).forEach(member -> fixture.awaitResponse(restartMember(member)));
        assertThat(members.getLast().sendHeartbeat()).isEqualTo(Errors.NONE);

        members.getFirst().memberId = "";
        CompletableFuture<JoinGroupResponseData> join = members.getFirst().sendJoin();

        assertThat(members.getLast().sendHeartbeat()).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        members.subList(1, MEMBER_COUNT).stream()
                .map(ClassicMember::sendJoin)
                .toList()
                .forEach(fixture::awaitResponse);
        assertThat(fixture.awaitResponse(join).protocolName()).isEqualTo("cooperative-sticky");
    }

    private void formGroup(GroupSettings settings, int featureVersion, int apiVersion) {
        fixture = CoordinatorFixture.startCoordinator(1, settings);
        setFeatureVersion(featureVersion);
        fixture.createTopic("events", MEMBER_COUNT);
        members = IntStream.range(0, MEMBER_COUNT)
                .mapToObj(index -> {
                    ClassicMember member = new ClassicMember(fixture, apiVersion);
                    member.instanceId = "host-" + index;
                    return member;
                })
                .toList();
        assignments = members.stream().map(ClassicMember::joinAndSync).toList().stream()
                .map(fixture::awaitResponse)
                .toList();
    }

    private void setFeatureVersion(int featureVersion) {
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(featureVersion)));
    }

    private static CompletableFuture<List<TopicPartition>> restartMember(ClassicMember member) {
        member.memberId = "";
        return member.joinAndSync();
    }

    /** A loading coordinator accepts every heartbeat. */
    private void failOverAndAwaitLoad() {
        long loadCount = fixture.getCount("group_loads_total");
        fixture.failOver();
        fixture.simulation.runUntil(() -> fixture.getCount("group_loads_total") > loadCount, 30_000);
    }

    private void assertGroupSurvivesFailover() {
        failOverAndAwaitLoad();
        for (int index = 0; index < MEMBER_COUNT; index++) {
            ClassicMember member = members.get(index);
            assertThat(member.generationId).isOne();
            assertThat(member.sendHeartbeat()).isEqualTo(Errors.NONE);
            byte[] assignment = fixture.awaitResponse(member.sendSync(new JoinGroupResponseData()))
                    .assignment();
            assertThat(ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(assignment))
                            .partitions())
                    .isEqualTo(assignments.get(index));
        }
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }
}
