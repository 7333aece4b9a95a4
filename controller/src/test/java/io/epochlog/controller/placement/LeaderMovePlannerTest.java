package io.epochlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LeaderMovePlannerTest {
    private static final UUID TOPIC_ID = new UUID(1, 1);
    private static final int SOURCE_ID = 0;

    private final List<LeaderMovePlanner.Candidate> candidates = new ArrayList<>();
    private final Map<Integer, Long> loads = new TreeMap<>();

    @Test
    void movesAWholeBlockRatherThanALargerPartOfAnother() {
        List.of(1, 1, 2, 2).forEach(followerId -> addPartition(20, followerId));
        List.of(1, 3, 1, 3).forEach(followerId -> addPartition(5, followerId, 2));
        loads.putAll(Map.of(1, 50L, 2, 50L, 3, 50L));

        assertThat(planMoves(80, 90, 100)).isEqualTo(Map.of(4, 2, 5, 2, 6, 2, 7, 2));
    }

    @Test
    void emptiesASplitBlockBeforeItSplitsAnother() {
        IntStream.range(0, 12).forEach(index -> addPartition(10, 1 + index % 2));
        loads.putAll(Map.of(1, 50L, 2, 50L));

        assertThat(planMoves(80, 90, 100).keySet().stream()
                        .map(index -> index / 4)
                        .distinct())
                .hasSize(1);
        assertThat(loads).isEqualTo(Map.of(0, 80L, 1, 70L, 2, 70L));
    }

    @Test
    void keepsAPartitionThatWouldOverloadAnyBroker() {
        addPartition(300, 1, 2);
        IntStream.range(0, 3).forEach(_ -> addPartition(10, 1, 2));
        loads.putAll(Map.of(1, 40L, 2, 40L));

        assertThat(planMoves(140, 150, 100)).containsOnlyKeys(1, 2, 3);
    }

    @Test
    void sharesTheExcessWithFollowersThatAreAtTheTarget() {
        IntStream.range(0, 16).forEach(_ -> addPartition(10, 1));
        loads.put(1, 100L);

        assertThat(planMoves(100, 105, 100)).hasSize(3);
        assertThat(loads).isEqualTo(Map.of(0, 130L, 1, 130L));
    }

    @Test
    void randomPlansUseOnlyFollowersAndNeverRaiseTheMaximum() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 200; iteration++) {
            candidates.clear();
            loads.clear();
            IntStream.range(0, 60)
                    .forEach(_ -> addPartition(random.nextInt(15, 40), random.nextInt(1, 4), random.nextInt(4, 7)));
            IntStream.range(1, 7).forEach(brokerId -> loads.put(brokerId, random.nextLong(500, 1_300)));
            long previousMax = Collections.max(loads.values());
            int maxMoveCount = random.nextInt(1, 30);

            assertThat(planMoves(1_040, 1_080, maxMoveCount))
                    .hasSizeBetween(1, maxMoveCount)
                    .allSatisfy((index, receiverId) ->
                            assertThat(candidates.get(index).followerIds()).contains(receiverId));
            assertThat(Collections.max(loads.values())).isLessThan(previousMax);
        }
    }

    private void addPartition(long load, Integer... followerIds) {
        candidates.add(new LeaderMovePlanner.Candidate(
                new PartitionId(TOPIC_ID, candidates.size()), load, List.of(followerIds)));
        loads.merge(SOURCE_ID, load, Long::sum);
    }

    /** Returns the receivers by partition index. */
    private Map<Integer, Integer> planMoves(long targetLoad, long maxLoad, int maxMoveCount) {
        return new LeaderMovePlanner(SOURCE_ID, candidates, loads, _ -> SOURCE_ID)
                .planMoves(targetLoad, maxLoad, maxMoveCount).entrySet().stream()
                        .collect(Collectors.toMap(move -> move.getKey().index(), Map.Entry::getValue));
    }
}
