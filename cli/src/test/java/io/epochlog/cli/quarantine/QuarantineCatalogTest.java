package io.epochlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.network.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class QuarantineCatalogTest {
    @Test
    void reportsOfflineShardAsProblem() {
        InMemoryCluster cluster = new InMemoryCluster();
        cluster.shardCount = 2;
        cluster.offlineShardIndexesByBroker = Map.of(3, List.of(1));
        ClusterView view = ClusterView.connect(
                (broker, request) -> request instanceof OperatorRequest.ListQuarantineFiles
                        ? new OperatorResponse.QuarantineFiles(List.of())
                        : cluster.sendRequest(broker, request),
                List.of(new Endpoint("host", 1)));

        QuarantineCatalog catalog = new QuarantineCatalog(view, new QuarantineCatalog.Selection());
        catalog.visitPartitions((_, _, _) -> {});

        assertThat(catalog.getProblems()).containsExactly("cannot read a quarantine: shard 1 of broker 3 is offline");
    }

    @Test
    void scansATieredLogFromBeforeItsLocalStart() {
        InMemoryCluster cluster = new InMemoryCluster();
        cluster.config = new TopicConfig(Map.of("remote.storage.enable", "true"));
        cluster.logs.get(1).startOffset = 300;
        List<Long> startOffsets = new ArrayList<>();

        new QuarantineCatalog(connectWithFile(cluster), new QuarantineCatalog.Selection())
                .visitPartitions((_, _, quarantine) ->
                        startOffsets.add(quarantine.getLeaderLog().logStartOffset()));

        assertThat(startOffsets).containsExactly(0L);
    }

    @Test
    void reportsFileOfHiddenTopicAsProblem() {
        InMemoryCluster cluster = new InMemoryCluster();
        cluster.hidden = true;
        ClusterView view = connectWithFile(cluster);
        QuarantineCatalog catalog = new QuarantineCatalog(view, new QuarantineCatalog.Selection());

        catalog.visitPartitions((_, _, _) -> {});

        assertThat(catalog.getProblems()).singleElement().asString().contains(InMemoryCluster.HIDDEN_NAME, "undelete");
    }

    private static ClusterView connectWithFile(InMemoryCluster cluster) {
        return ClusterView.connect(
                (broker, request) -> request instanceof OperatorRequest.ListQuarantineFiles
                        ? new OperatorResponse.QuarantineFiles(List.of("truncated." + new UUID(1, 1) + "-0.5.batches"))
                        : cluster.sendRequest(broker, request),
                List.of(new Endpoint("host", 1)));
    }
}
