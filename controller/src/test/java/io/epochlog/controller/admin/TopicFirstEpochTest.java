package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TopicFirstEpochTest {
    @Test
    void keepsFirstEpochOfRecreatedTopicThroughChangeOfDefaults() {
        TestCluster cluster = new TestCluster(3);
        cluster.createTopic("t", 1);
        cluster.sendRequest(new ControllerRequest.DeleteTopic(
                cluster.getImage().findTopic("t").id()));
        cluster.createTopic("t", 1);
        int epoch = cluster.getImage().findTopic("t").partitions().getFirst().epoch();
        assertThat(epoch).isPositive();
        assertThat(cluster.getError(new ControllerRequest.AlterClusterSettings(
                        Map.of("log.retention.ms", "86400000"), List.of(), false)))
                .isEqualTo(ControllerError.NONE);
        cluster.killBrokers(1);
        cluster.startBrokers(1);

        MetadataImage snapshot =
                MetadataImage.EMPTY.applyRecords(1, cluster.getImage().toRecords());
        assertThat(List.of(cluster.getImage(), cluster.getBroker(1).client.getImage(), snapshot))
                .extracting(image -> image.findTopic("t").firstEpoch())
                .containsOnly(epoch);
    }
}
