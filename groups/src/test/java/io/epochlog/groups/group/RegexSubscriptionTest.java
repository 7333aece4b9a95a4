package io.epochlog.groups.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.groups.SimulatedGroup;
import io.epochlog.groups.api.TopicFilter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RegexSubscriptionTest {
    private static final TopicFilter DENY_SECRET = name -> !name.startsWith("secret");

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final Uuid eventsId = fixture.createTopic("events", 2);
    private final Uuid secretId = fixture.createTopic("secret", 4);
    private final SimulatedGroup group = new SimulatedGroup(fixture, "billing");

    @Test
    void followsAclChangesAlsoAcrossFailover() {
        fixture.filtersByMemberId.put("member-0", DENY_SECRET);
        SimulatedGroup.Member member = group.addMember(request -> request.setSubscribedTopicRegex(".*"));
        fixture.createTopic("secret-2", 1);
        fixture.simulation.runForMs(5_000);
        assertThat(member.partitions)
                .extracting(SimulatedGroup.Partition::topicId)
                .containsExactly(eventsId, eventsId);
        assertThat(group.assignmentChangeCount).isOne();

        fixture.filtersByMemberId.clear();
        group.awaitBalance(7, 2_000);

        fixture.failOver();
        fixture.filtersByMemberId.put("member-0", DENY_SECRET);
        group.awaitBalance(2, 2_000);
    }

    @Test
    void neverAssignsDeniedTopicThatAnotherMemberResolved() {
        group.addMember(request -> request.setSubscribedTopicRegex(".*"));
        group.awaitBalance(6, 2_000);
        fixture.filtersByMemberId.put("member-1", DENY_SECRET);
        SimulatedGroup.Member restricted = group.addMember(request -> request.setSubscribedTopicRegex(".*"));

        for (int elapsedMs = 1; elapsedMs < 20_000; elapsedMs++) {
            if (elapsedMs % 4_321 == 0) {
                fixture.failOver();
            }
            fixture.simulation.runForMs(1);
            assertThat(restricted.partitions)
                    .noneMatch(partition -> partition.topicId().equals(secretId));
        }
        assertThat(group.isBalanced(2)).isTrue();
        restricted.leaveGroup(-1);
        group.awaitBalance(6, 2_000);
    }

    @Test
    void keepsRestrictionOfSilentMemberAfterFailoverUntilItExpires() {
        fixture.filtersByMemberId.put("member-1", DENY_SECRET);
        SimulatedGroup.Member unrestricted = group.addMember(request -> request.setSubscribedTopicRegex(".*"));
        SimulatedGroup.Member restricted = group.addMember(request -> request.setSubscribedTopicRegex(".*"));
        group.awaitBalance(2, 5_000);

        restricted.crash();
        fixture.failOver();
        fixture.simulation.runForMs(10_000);
        assertThat(unrestricted.partitions)
                .extracting(SimulatedGroup.Partition::topicId)
                .containsExactly(eventsId);
        group.awaitBalance(6, 40_000);
    }

    @ParameterizedTest
    @MethodSource("listCostlyRegexes")
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void refusesCostlyRegex(String regex) {
        assertThat(fixture.getHeartbeatError(
                        CoordinatorFixture.createJoin("billing", "member").setSubscribedTopicRegex(regex)))
                .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION);
        assertThat(fixture.listGroups()).isEmpty();
    }

    static List<String> listCostlyRegexes() {
        return List.of(
                "([a-z]{1,1000}){1,1000}",
                "((a{1000}){1000}){1000}",
                "(((a{100})*){100}){100}",
                "(a{1000})\\Q\\E{1000}",
                "(" + "a?".repeat(120) + "){1,1000}",
                "a{1000}".repeat(500),
                "(".repeat(501) + ")".repeat(501),
                "(".repeat(16_000) + ")".repeat(16_000),
                "(?i)" + (char) 0x1c80,
                "(?i)[B-\\x{1044e}]",
                "\\pL".repeat(1_000),
                "a{999999999}");
    }

    @Test
    void acceptsLargestRegexesAndLongAlternation() {
        List<String> regexes = List.of(
                "(?:a?){1000}c{0,490}events",
                "(".repeat(500) + "events" + ")".repeat(500),
                "events(-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12})?",
                IntStream.range(0, 290).mapToObj(index -> index + "-topic|").collect(Collectors.joining()) + "events");
        for (String regex : regexes) {
            SimulatedGroup regexGroup = new SimulatedGroup(fixture, "group-" + regexes.indexOf(regex));
            regexGroup.addMember(request -> request.setSubscribedTopicRegex(regex));
            regexGroup.awaitBalance(2, 2_000);
        }
    }

    @Test
    void servesOtherGroupsWhileMatchingManyTopics() {
        for (int index = 0; index < 300; index++) {
            fixture.createTopic("a".repeat(240) + index, 1);
        }
        group.addMember(request -> request.setSubscribedTopicRegex("events|b{1000}c{1000}d{900}"));
        fixture.simulation.runForMs(20);

        assertThat(new OffsetClient(fixture, "other", "events", eventsId).commitOffset(1, 0))
                .isEqualTo(Errors.NONE);
        fixture.simulation.runForMs(100);
        assertThat(group.assignmentChangeCount).isZero();
        group.awaitBalance(2, 2_000);
    }
}
