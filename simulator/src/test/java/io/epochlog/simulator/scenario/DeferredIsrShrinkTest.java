package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader removes a failed follower from its idle partitions late, if there are many. Times are virtual. */
final class DeferredIsrShrinkTest {
    private static final int PARTITION_COUNT = 100;

    private final ClusterScenario scenario =
            new ClusterScenario(3, Collections.nCopies(PARTITION_COUNT, List.of(A, B, C)));
    private List<Integer> deferredIndexes = List.of();

    @BeforeEach
    void killFollower() {
        scenario.runForMs(1_000);
        scenario.getNode(C).kill();
        scenario.runForMs(1_500);
        deferredIndexes = listPartitionIndexes(state -> state.findIsrMember(C) != null);
        assertThat(deferredIndexes).hasSize(PARTITION_COUNT - 64);
    }

    @Test
    void completesWithinTenSecondsWithoutRequests() {
        scenario.runForMs(9_500);

        assertThat(listPartitionIndexes(state -> state.findIsrMember(C) != null))
                .isEmpty();
        assertThat(scenario.cluster.getCount("isr_deferred_shrinks_total")).isEqualTo(deferredIndexes.size());
    }

    @Test
    void appendEndsTheDeferralOfItsPartitionOnly() {
        long startMs = scenario.simulation.getNowMs();

        assertThat(scenario.connectClient(A)
                        .produceBatch(deferredIndexes.getFirst(), KafkaTestClient.createBatch(7, 0, 1)))
                .isEqualTo("offset=0");

        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(100);
        assertThat(listPartitionIndexes(state -> state.findIsrMember(C) != null))
                .isEqualTo(deferredIndexes.subList(1, deferredIndexes.size()));
    }

    @Test
    void returningFollowerDoesNotWaitForTheDeferral() {
        scenario.startBrokers(C);
        scenario.runForMs(3_000);

        assertThat(listPartitionIndexes(scenario.getImage()::areAllReplicasInSync))
                .hasSize(PARTITION_COUNT);
    }

    @Test
    void successorCommitsItsEpochsWithoutTheFailedMember() {
        scenario.getNode(A).kill();
        scenario.startBrokers(C);

        scenario.waitUntil(() -> deferredIndexes.stream()
                .allMatch(index -> scenario.isEpochCommitted(B, new PartitionId(TOPIC_ID, index))));
    }

    private List<Integer> listPartitionIndexes(Predicate<PartitionState> condition) {
        return IntStream.range(0, PARTITION_COUNT)
                .filter(index -> condition.test(
                        Objects.requireNonNull(scenario.getImage().findPartition(new PartitionId(TOPIC_ID, index)))))
                .boxed()
                .toList();
    }
}
