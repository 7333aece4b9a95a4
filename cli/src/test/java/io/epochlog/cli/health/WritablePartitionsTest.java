package io.epochlog.cli.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.broker.BrokerAwaitSafeStopCommand;
import io.epochlog.launcher.ClusterHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The metadata shows two live ISR members throughout. Broker 3 is not one of them. */
final class WritablePartitionsTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final InMemoryCluster cluster = new InMemoryCluster();

    @Test
    void leaderThatCanCommitIsWritable() {
        assertThat(fetchHealth().acceptsWrites()).isTrue();
        assertThat(findStopProblem()).isEmpty();
    }

    @Test
    void leaderThatCannotCommitIsNeitherHealthyNorSafe() {
        cluster.writable = false;
        assertThat(fetchHealth().readOnlyPartitions()).containsExactly("events-0");
        assertThat(findStopProblem()).get().asString().contains("events-0, whose leader cannot commit");
    }

    @Test
    void memberWithAFullDiskDoesNotMakeAStopSafe() {
        cluster.diskFullBrokerIds = List.of(2);
        assertThat(findStopProblem()).get().asString().contains("events-0 with 1 of min.insync.replicas=2");
    }

    @Test
    void fullDiskOfAnotherShardDoesNotAffectMember() {
        cluster.shardCount = 2;
        cluster.shardIndexes = List.of(1, 1, 1);
        cluster.diskFullBrokerIds = List.of(2);
        cluster.fullShardIndexesByBroker = Map.of(2, List.of(0));
        assertThat(findStopProblem()).isEmpty();
        assertThat(fetchHealth().readOnlyPartitions()).isEmpty();

        cluster.fullShardIndexesByBroker = Map.of(2, List.of(1));
        assertThat(findStopProblem()).isPresent();
        assertThat(fetchHealth().readOnlyPartitions()).containsExactly("events-0");
    }

    @Test
    void brokerThatClientsCannotReachIsNeitherHealthyNorSafe() {
        cluster.unreachableBrokerIds.add(1);
        assertThat(fetchHealth().missingBrokers()).containsExactly(1);
        assertThat(fetchHealth().offlinePartitions()).containsExactly("events-0");
        assertThat(findStopProblem()).get().asString().contains("events-0 with 1 of min.insync.replicas=2");
    }

    private ClusterHealth fetchHealth() {
        return new HealthQuery(cluster.connectView()).fetchReport(TIMEOUT).cluster();
    }

    private Optional<String> findStopProblem() {
        return BrokerAwaitSafeStopCommand.findProblem(cluster.connectView(), Set.of(3), TIMEOUT);
    }
}
