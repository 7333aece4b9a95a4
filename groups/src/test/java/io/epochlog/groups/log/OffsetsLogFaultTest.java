package io.epochlog.groups.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.groups.SimulatedGroup;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.replication.api.AppendResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded faults against an offsets log with 200-byte batches, so that most writes span batches and compaction is frequent. */
class OffsetsLogFaultTest {
    private static final int PARTITION_COUNT = 30;
    private static final int PARTITIONS_PER_COMMIT = 5;
    private static final List<AppendResult.Status> APPEND_FAULTS = List.of(
            AppendResult.Status.DISK_FULL,
            AppendResult.Status.NOT_ENOUGH_REPLICAS,
            AppendResult.Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND);

    /** Commits rising offsets to fixed sets of partitions, and checks that each set is read whole and never regresses. */
    private static final class Workload {
        final CoordinatorFixture fixture;
        final OffsetClient client;
        final RandomGenerator random;
        final long[] lowerBounds = new long[PARTITION_COUNT / PARTITIONS_PER_COMMIT];
        final List<CompletableFuture<?>> commits = new ArrayList<>();
        long nextOffset;

        Workload(long seed) {
            fixture = CoordinatorFixture.startCoordinator(seed, CoordinatorFixture.SMALL_LOG_SETTINGS);
            client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", PARTITION_COUNT));
            random = fixture.simulation.getRandom();
            Arrays.fill(lowerBounds, -1);
        }

        /** The last sets are committed rarely, so that only compaction keeps their records in the log. */
        void sendCommit() {
            int setIndex = random.nextInt(random.nextInt(20) == 0 ? lowerBounds.length : 2);
            long offset = nextOffset++;
            commits.add(client.sendCommit(client.createCommit(offset, listPartitions(setIndex)), 10)
                    .thenAccept(error -> {
                        assertThat(error)
                                .isIn(Errors.NONE, Errors.NOT_COORDINATOR, Errors.COORDINATOR_LOAD_IN_PROGRESS);
                        if (error == Errors.NONE) {
                            lowerBounds[setIndex] = Math.max(lowerBounds[setIndex], offset);
                        }
                    }));
        }

        void runRound() {
            fixture.leader.appendFault =
                    () -> random.nextInt(60) == 0 ? APPEND_FAULTS.get(random.nextInt(APPEND_FAULTS.size())) : null;
            for (int count = random.nextInt(40); count > 0; count--) {
                sendCommit();
                fixture.simulation.runForMs(random.nextInt(12));
            }
            fixture.leader.endLeadership();
            if (random.nextBoolean()) {
                fixture.log.dropUncommittedBatches();
            }
            fixture.electLeader();
            commits.forEach(fixture::awaitResponse);
            commits.clear();
            verifyOffsets();
        }

        void verifyOffsets() {
            awaitLoad(fixture);
            for (int setIndex = 0; setIndex < lowerBounds.length; setIndex++) {
                List<Long> offsets = client.fetchOffsets(listPartitions(setIndex));
                assertThat(offsets).containsOnly(offsets.getFirst());
                assertThat(offsets.getFirst())
                        .as("offset of set %d", setIndex)
                        .isGreaterThanOrEqualTo(lowerBounds[setIndex]);
                lowerBounds[setIndex] = offsets.getFirst();
            }
        }

        static int[] listPartitions(int setIndex) {
            return IntStream.range(setIndex * PARTITIONS_PER_COMMIT, (setIndex + 1) * PARTITIONS_PER_COMMIT)
                    .toArray();
        }
    }

    @Test
    void keepsAcknowledgedCommitsThroughFaults() {
        long compactionCount = 0;
        long incompleteWriteCount = 0;
        for (long seed = 0; seed < 20; seed++) {
            Workload workload = new Workload(seed);
            for (int round = 0; round < 30; round++) {
                workload.runRound();
            }
            compactionCount += workload.fixture.getCount("group_compactions_total");
            incompleteWriteCount += workload.fixture.getCount("group_incomplete_writes_total");
            assertThat(workload.fixture.getCount("group_unexpected_errors_total"))
                    .isZero();
            assertThat(workload.fixture.log.largestBatchBytes).isLessThan(300);
        }
        assertThat(compactionCount).isGreaterThan(100);
        assertThat(incompleteWriteCount).isGreaterThan(100);
    }

    @Test
    void checkerDetectsLogStartPastLiveRecords() {
        Workload workload = new Workload(1);
        workload.sendCommit();
        workload.commits.forEach(workload.fixture::awaitResponse);
        workload.fixture.log.advanceStart(workload.fixture.log.endOffset);
        workload.fixture.restartBroker();
        assertThatThrownBy(workload::verifyOffsets)
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("offset of set");
    }

    @Test
    void sameSeedWritesSameLog() {
        assertThat(runMembershipChanges(3).log.contentHash).isEqualTo(runMembershipChanges(3).log.contentHash);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5})
    void loadsSameGroupFromAnyEarlierLogStart(long seed) {
        CoordinatorFixture fixture = runMembershipChanges(seed);
        assertThat(fixture.getCount("group_compactions_total")).isPositive();
        String expected = describeGroup(fixture);
        long compactedStartOffset = fixture.log.startOffset;
        for (long startOffset = Math.max(0, compactedStartOffset - 60);
                startOffset <= compactedStartOffset;
                startOffset++) {
            fixture.log.startOffset = startOffset;
            fixture.restartBroker();
            assertThat(describeGroup(fixture))
                    .as("group from startOffset=%d", startOffset)
                    .isEqualTo(expected);
        }
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }

    @Test
    void logStaysBoundedForMonthOfCommits() {
        CoordinatorFixture fixture =
                CoordinatorFixture.startCoordinator(1, GroupSettings.DEFAULTS.withOffsetsLog(1, 10_000, 50_000));
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 2));
        client.commitOffset(7, 1);
        long commitCount = Duration.ofDays(30).dividedBy(Duration.ofSeconds(5));
        for (long offset = 0; offset < commitCount; offset++) {
            fixture.send(client.createCommit(offset, 0), 9, _ -> {});
            fixture.simulation.runForMs(5_000);
            if (offset % 1_000 == 0) {
                fixture.log.discardBatchesBelowStart();
                assertThat(fixture.log.getSizeBytes()).isLessThan(52_000);
            }
        }
        fixture.restartBroker();
        assertThat(client.fetchOffsets(0, 1)).containsExactly(commitCount - 1, 7L);
    }

    /** Joins and leaves with failovers in mid-rebalance; the members are silent afterwards, but still in the group. */
    private static CoordinatorFixture runMembershipChanges(long seed) {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(seed, CoordinatorFixture.SMALL_LOG_SETTINGS);
        fixture.createTopic("events", PARTITION_COUNT);
        RandomGenerator random = fixture.simulation.getRandom();
        SimulatedGroup group = new SimulatedGroup(fixture, "billing");
        for (int round = 0; round < 40; round++) {
            if (group.members.size() < 2 || random.nextInt(8) >= group.members.size()) {
                group.addMember(List.of("events"));
            } else {
                group.members.get(random.nextInt(group.members.size())).leaveGroup(-1);
            }
            fixture.simulation.runForMs(random.nextInt(400));
            if (random.nextBoolean()) {
                fixture.log.dropUncommittedBatches();
                fixture.failOver();
            }
        }
        group.awaitBalance(PARTITION_COUNT, 60_000);
        fixture.simulation.runForMs(3_000);
        List.copyOf(group.members).forEach(SimulatedGroup.Member::crash);
        fixture.simulation.runForMs(500);
        return fixture;
    }

    private static void awaitLoad(CoordinatorFixture fixture) {
        for (int attempt = 0;
                fixture.<ListGroupsResponseData>call(new ListGroupsRequestData(), 5)
                                .errorCode()
                        != 0;
                attempt++) {
            assertThat(attempt).isLessThan(20);
        }
    }

    private static String describeGroup(CoordinatorFixture fixture) {
        awaitLoad(fixture);
        ConsumerGroupDescribeResponseData response =
                fixture.call(new ConsumerGroupDescribeRequestData().setGroupIds(List.of("billing")), 1);
        ConsumerGroupDescribeResponseData.DescribedGroup group =
                response.groups().getFirst();
        assertThat(group.groupState()).isEqualTo("Stable");
        group.members().sort(Comparator.comparing(ConsumerGroupDescribeResponseData.Member::memberId));
        for (ConsumerGroupDescribeResponseData.Member member : group.members()) {
            member.assignment().topicPartitions().forEach(topic -> Collections.sort(topic.partitions()));
            member.targetAssignment().topicPartitions().forEach(topic -> Collections.sort(topic.partitions()));
        }
        return group.toString();
    }
}
