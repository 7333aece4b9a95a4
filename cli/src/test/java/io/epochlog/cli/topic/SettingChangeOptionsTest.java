package io.epochlog.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SettingChangeOptionsTest {
    @Test
    void asksNothingIfEveryPartitionLosesNoRecord() {
        assertThat(describeDeletions(3)).isNull();
    }

    @Test
    void doesNotTakeAnUncountedPartitionForOneWithoutDeletions() {
        assertThatThrownBy(() -> describeDeletions(4)).hasMessageContaining("1 partitions", "events-3");
    }

    /** Each of the three brokers counts one partition. */
    private static String describeDeletions(int partitionCount) {
        InMemoryCluster cluster = new InMemoryCluster();
        ClusterView view = ClusterView.connect(
                (broker, request) -> request instanceof OperatorRequest.PreviewSettings
                        ? new OperatorResponse.Deletions(
                                Map.of(),
                                Map.of("events", partitionCount),
                                Map.of("events", List.of(broker.port() - 1)))
                        : cluster.sendRequest(broker, request),
                List.of(new Endpoint("host", 1)));
        return SettingChangeOptions.describeDeletions(
                view, new OperatorRequest.PreviewSettings("events", Map.of("retention.ms", "1"), List.of()));
    }
}
