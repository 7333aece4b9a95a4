package io.epochlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterFinalizeUpgradeCommandTest {
    @Test
    void failsIfEarlierControllerReportsSuccessForItsOwnVersion() {
        InMemoryCluster cluster = new InMemoryCluster();
        ClusterView view = ClusterView.connect(
                (broker, request) -> switch (request) {
                    case OperatorRequest.FinalizeUpgrade _ -> new OperatorResponse.Success();
                    case OperatorRequest.DescribeFeatureVersion _ ->
                        new OperatorResponse.ClusterVersion(FeatureVersion.V2);
                    default -> cluster.sendRequest(broker, request);
                },
                List.of(new Endpoint("host", 1)));

        assertThatThrownBy(() -> ClusterFinalizeUpgradeCommand.finalizeUpgrade(view))
                .hasMessageContaining("featureVersion=2");
    }
}
