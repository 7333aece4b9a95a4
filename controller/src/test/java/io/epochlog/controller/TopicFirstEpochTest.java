package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicFirstEpochTest {
    @ParameterizedTest
    @ValueSource(ints = {FeatureVersion.V2, FeatureVersion.V3})
    void storesFirstEpochOfRecreatedTopicFromVersion3(int featureVersion) {
        TestCluster cluster =
                new TestCluster(1, 3, TestCluster.WITHOUT_BALANCING.withInitialFeatureVersion(featureVersion));
        cluster.createTopic("t", 1);
        cluster.sendRequest(new ControllerRequest.DeleteTopic(
                cluster.getImage().findTopic("t").id()));
        cluster.createTopic("t", 1);
        int epoch = cluster.getImage().findTopic("t").partitions().getFirst().epoch();
        assertThat(epoch).isPositive();
        cluster.killBrokers(1);
        cluster.startBrokers(1);

        MetadataImage snapshot =
                MetadataImage.EMPTY.applyRecords(1, cluster.getImage().toRecords());
        assertThat(List.of(cluster.getImage(), cluster.getBroker(1).client.getImage(), snapshot))
                .extracting(image -> image.findTopic("t").firstEpoch())
                .containsOnly(featureVersion >= FeatureVersion.V3 ? epoch : 0);
    }
}
