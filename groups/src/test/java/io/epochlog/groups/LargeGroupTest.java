package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * One of the fleet's groups. Virtual time excludes computation, so each phase also prints its real duration, which bounds
 * the group thread's CPU time. The system properties {@code groups.members}, {@code groups.topics} and {@code
 * groups.partitions} change the size, and {@code groups.commits} the number of commits of each member.
 */
class LargeGroupTest {
    private static final int MEMBER_COUNT = Integer.getInteger("groups.members", 10_000);
    private static final int TOPIC_COUNT = Integer.getInteger("groups.topics", 10);
    private static final int PARTITION_COUNT = Integer.getInteger("groups.partitions", 40_000);
    private static final int COMMIT_COUNT = Integer.getInteger("groups.commits", 6);

    private final CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
    private final List<String> topicNames =
            IntStream.range(0, TOPIC_COUNT).mapToObj(index -> "events-" + index).toList();

    @BeforeEach
    void createTopics() {
        topicNames.forEach(name -> fixture.createTopic(name, PARTITION_COUNT / TOPIC_COUNT));
    }

    @Test
    void assignsAndServesConsumerProtocolGroup() {
        SimulatedGroup group = new SimulatedGroup(fixture, "billing");
        long assignmentMs = measurePhase("KIP-848 assignment", () -> {
            for (int index = 0; index < MEMBER_COUNT; index++) {
                fixture.simulation.scheduleMs(
                        fixture.simulation.getRandom().nextInt(5_000), () -> group.addMember(topicNames));
            }
            fixture.simulation.runForMs(5_000);
            group.awaitBalance(PARTITION_COUNT, 60_000);
        });
        assertThat(assignmentMs).isLessThan(20_000);

        long changeCount = group.assignmentChangeCount;
        measurePhase("commits and heartbeats", () -> {
            group.members.forEach(member -> fixture.simulation.scheduleMs(
                    fixture.simulation.getRandom().nextInt(5_000), () -> member.commitEveryMs(5_000)));
            // A member's interval begins with the response to its previous commit.
            fixture.simulation.runForMs(5_000L * COMMIT_COUNT * 31 / 30);
        });
        assertThat(group.commitCount).isGreaterThanOrEqualTo((long) COMMIT_COUNT * MEMBER_COUNT);

        measurePhase("load of " + fixture.log.getSizeBytes() + " bytes", () -> {
            fixture.failOver();
            fixture.simulation.runUntil(() -> fixture.getCount("group_loads_total") == 2, 5_000);
        });
        fixture.simulation.runForMs(7_000);
        assertThat(group.assignmentChangeCount).isEqualTo(changeCount);
    }

    @Test
    void assignsClassicGroup() {
        List<CompletableFuture<List<TopicPartition>>> assignments = new ArrayList<>();
        long assignmentMs = measurePhase("classic assignment", () -> {
            for (int index = 0; index < MEMBER_COUNT; index++) {
                ClassicMember member = new ClassicMember(fixture, 9);
                member.topicNames = topicNames;
                fixture.simulation.scheduleMs(
                        fixture.simulation.getRandom().nextInt(5_000), () -> assignments.add(member.joinAndSync()));
            }
            fixture.simulation.runForMs(5_000);
            assignments.forEach(fixture::awaitResponse);
        });
        assertThat(assignmentMs).isLessThan(7_000);
        assertThat(assignments.stream().map(CompletableFuture::join).distinct().count())
                .isEqualTo(MEMBER_COUNT);
        assertThat(fixture.log.largestBatchBytes).isLessThan(1 << 20);
    }

    private long measurePhase(String name, Runnable phase) {
        long virtualStartMs = fixture.simulation.getNowMs();
        long realStartNanos = System.nanoTime();
        phase.run();
        long virtualMs = fixture.simulation.getNowMs() - virtualStartMs;
        System.out.printf(
                "%s: %d ms virtual, %d ms real%n", name, virtualMs, (System.nanoTime() - realStartNanos) / 1_000_000);
        return virtualMs;
    }
}
