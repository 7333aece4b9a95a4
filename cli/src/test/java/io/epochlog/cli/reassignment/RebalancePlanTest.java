package io.epochlog.cli.reassignment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.metadata.control.Assignment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RebalancePlanTest {
    private final InMemoryCluster cluster = new InMemoryCluster();

    @BeforeEach
    void addShards() {
        cluster.shardCount = 2;
        cluster.shardIndexes = List.of(1, 1, 1);
    }

    @Test
    void balancedShardsNeedNoMove() {
        assertThat(createPlan(Map.of()).partitions()).isEmpty();
    }

    @Test
    void movesReplicaOffOfflineShard() {
        cluster.offlineShardIndexesByBroker = Map.of(3, List.of(1));

        RebalancePlan plan = createPlan(Map.of());

        assertThat(plan.listShardRequests().getFirst().targetsByPartition().values())
                .containsExactly(new Assignment(List.of(1, 2, 3), List.of(1, 1, 0)));
        assertThat(plan.formatText()).contains("0,1 -> 1,0", "changes 1 partitions");
        assertThat(plan.copyBytes()).isEqualTo(42);
        assertThatThrownBy(() -> plan.requireCompletion(cluster.connectView().fetchConfirmedTopics()))
                .hasMessageContaining("1 of 1 partitions");
    }

    @Test
    void shardLimitEmptiesHigherShards() {
        assertThat(createPlan(Map.of(2, 1)).partitions().getFirst().shardsAfter())
                .containsExactly(1, 0, 1);
        assertThatThrownBy(() -> createPlan(Map.of(2, 0))).hasMessageContaining("--shard-limit has count=0");
        assertThatThrownBy(() -> createPlan(Map.of(9, 1))).hasMessageContaining("9");
    }

    private RebalancePlan createPlan(Map<Integer, Integer> shardLimitsByBrokerId) {
        return RebalancePlan.createPlan(cluster.connectView(), 16, shardLimitsByBrokerId);
    }
}
