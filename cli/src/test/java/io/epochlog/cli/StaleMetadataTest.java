package io.epochlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.cluster.ClusterVerifyCommand;
import io.epochlog.cli.cluster.ClusterVerifyCommand.Report;
import io.epochlog.cli.cluster.ClusterVerifyCommand.Status;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.partition.ForceElectionCommand;
import io.epochlog.cli.quarantine.QuarantineCatalog;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A command asks a broker that reaches no controller. */
final class StaleMetadataTest {
    private static final String CAUSE = "no controller answered";

    private final InMemoryCluster cluster = new InMemoryCluster();

    @Test
    void verificationIsIncomplete() {
        Report report = ClusterVerifyCommand.verifyTopics(connectToStaleBroker(), List.of());

        assertThat(report.status()).isEqualTo(Status.INCOMPLETE);
        assertThat(report.comparedRecordCount()).isEqualTo(3_000);
        assertThat(report.formatText()).contains(CAUSE);
    }

    @Test
    void quarantineIsNeitherListedNorRestored() {
        assertThatThrownBy(() -> new QuarantineCatalog(connectToStaleBroker(), new QuarantineCatalog.Selection()))
                .hasMessageContaining(CAUSE);
    }

    @Test
    void forcedElectionDoesNotReportThatNoPartitionIsOffline() {
        assertThatThrownBy(() -> new ForceElectionCommand().electSelectedLeaders(connectToStaleBroker()))
                .hasMessageContaining(CAUSE);
    }

    @Test
    void staleBrokerDoesNotReplaceFailedBootstrapBroker() {
        ClusterView view = cluster.connectView();
        cluster.unreachableBrokerIds.add(1);
        cluster.staleBrokerIds.addAll(List.of(2, 3));
        assertThatThrownBy(view::fetchAllTopics).hasMessageContaining("no answer from broker 1");

        cluster.staleBrokerIds.remove(3);
        assertThat(view.fetchAllTopics()).hasSize(1);
    }

    private ClusterView connectToStaleBroker() {
        cluster.staleBrokerIds.add(1);
        return cluster.connectView();
    }
}
