package io.epochlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class QuarantineCatalogTest {
    @Test
    void reportsFileOfHiddenTopicAsProblem() {
        InMemoryCluster cluster = new InMemoryCluster();
        cluster.hidden = true;
        ClusterView view = ClusterView.connect(
                (broker, request) -> request instanceof OperatorRequest.ListQuarantineFiles
                        ? new OperatorResponse.QuarantineFiles(List.of("truncated." + new UUID(1, 1) + "-0.5.batches"))
                        : cluster.sendRequest(broker, request),
                List.of(new Endpoint("host", 1)));
        QuarantineCatalog catalog = new QuarantineCatalog(view, new QuarantineCatalog.Selection());

        catalog.visitPartitions((_, _, _) -> {});

        assertThat(catalog.getProblems()).singleElement().asString().contains(InMemoryCluster.HIDDEN_NAME, "undelete");
    }
}
