package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchRoutesTest {
    private int ownerIndex = 1;

    @Test
    void ownerChangesOnlyOnceItsBatchesHaveResults() {
        TestCluster cluster = new TestCluster();
        Topic topic = cluster.createTopic("events", 2);
        BatchRoutes routes = new BatchRoutes((_, _) -> ownerIndex);
        routes.updateTopic(topic);
        assertThat(routes.acquireOwner(0)).isEqualTo(1);
        assertThat(routes.acquireOwner(0)).isEqualTo(1);

        ownerIndex = 2;
        cluster.moveLeader(topic, 0, 2);
        routes.updateTopic(cluster.controller.getImage().findTopic(topic.id()));

        assertThat(routes.acquireOwner(1)).isEqualTo(2);
        for (int count = 0; count < 2; count++) {
            assertThat(routes.acquireOwner(0)).isEqualTo(BatchRoutes.CHANGING);
            routes.releaseOwner(0);
        }
        assertThat(routes.acquireOwner(0)).isEqualTo(2);
        assertThat(List.of(-1, 2, Integer.MAX_VALUE)).noneMatch(routes::hasPartition);
    }
}
