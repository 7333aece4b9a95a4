package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.metadata.LogPosition;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A partition with six replicas changes leader four times within two seconds. The brokers cannot reach each other
 * meanwhile, and each leader is killed once it has synced new records, so each leaves a tail that no other replica has.
 */
@Tag("long")
@Tag("timed")
class RapidLeaderChangeTest {
    private static final List<Integer> BROKER_IDS = List.of(0, 1, 2, 3, 4, 5);
    private static final int LEADER_CHANGE_COUNT = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

    @Order(1)
    @RegisterExtension
    final NamespaceNetwork network = new NamespaceNetwork(ClusterSpec.DEFAULTS.withBrokerCount(BROKER_IDS.size()));

    @Order(2)
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(network.createSpec());

    private final ClusterControl control = new ClusterControl(fixture);
    private final Map<Integer, ReplicaProbe> liveReplicas = new TreeMap<>();
    private final Map<Integer, LogPosition> tailEndsByDeadLeader = new LinkedHashMap<>();
    private final List<Long> changeTimesMs = new ArrayList<>();

    @AfterEach
    void closeProbes() throws IOException {
        for (ReplicaProbe probe : liveReplicas.values()) {
            probe.close();
        }
    }

    @Test
    void truncatesTailsOfFourDeadLeaders() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        // The producers must find each new leader within a fraction of a second.
        Map<String, String> workload = new HashMap<>(VerifiedLoad.ONE_PARTITION);
        workload.putAll(Map.of("producer.retry.backoff.ms", "10", "producer.retry.backoff.max.ms", "20"));
        try (VerifiedLoad load = new VerifiedLoad(fixture, workload)) {
            control.waitForPreferredLeaders(load.getTopic());
            for (NodeSpec broker : cluster.getBrokers()) {
                liveReplicas.put(broker.id(), new ReplicaProbe(broker, load.getTopic()));
            }
            int firstLeaderId = control.fetchLeaderIds(load.getTopic()).getFirst();
            load.assertFailover("four leader changes", () -> killLeaders(firstLeaderId));
            long elapsedMs = changeTimesMs.getLast() - changeTimesMs.getFirst();
            ReplicaState survivor = liveReplicas.values().iterator().next().fetchState();
            System.out.printf(
                    "%d leader changes within %d ms; dead leaders end at %s; a survivor's history is %s%n",
                    changeTimesMs.size(), elapsedMs, tailEndsByDeadLeader, survivor.history());
            load.assertFailover("return of the dead leaders", () -> {
                cluster.startCluster();
                cluster.waitUntilHealthy();
            });
            load.verifyHistory();

            assertThat(tailEndsByDeadLeader.values())
                    .extracting(LogPosition::epoch)
                    .hasSize(LEADER_CHANGE_COUNT)
                    .doesNotHaveDuplicates();
            assertThat(tailEndsByDeadLeader.keySet())
                    .allSatisfy(brokerId -> assertThat(fixture.readMetric(brokerId, "truncations_total"))
                            .isPositive());
            assertThat(survivor.history())
                    .as("the survivors never saw the three epochs in between")
                    .noneMatch(entry -> tailEndsByDeadLeader.values().stream()
                            .skip(1)
                            .anyMatch(tailEnd -> tailEnd.epoch() == entry.epoch()));
            assertThat(elapsedMs)
                    .as("ms from the first to the fourth leader change")
                    .isLessThanOrEqualTo(2_000);
        }
    }

    private void killLeaders(int firstLeaderId) throws IOException {
        Map<Integer, ProcessHandle> processes = new TreeMap<>();
        BROKER_IDS.forEach(id -> processes.put(
                id,
                ProcessHandle.of(fixture.getCluster().getPid(id).orElseThrow()).orElseThrow()));
        fetchStates();
        isolateBrokers(firstLeaderId);
        int leaderId = firstLeaderId;
        while (tailEndsByDeadLeader.size() < LEADER_CHANGE_COUNT) {
            int currentId = leaderId;
            LogPosition tailEnd =
                    pollUntilPresent("a tail on broker " + leaderId, () -> findUnreplicatedTail(currentId));
            // The launcher's killNode would also wait for the exit.
            Objects.requireNonNull(processes.get(leaderId)).destroyForcibly();
            Objects.requireNonNull(liveReplicas.remove(leaderId)).close();
            tailEndsByDeadLeader.put(leaderId, tailEnd);
            leaderId = pollUntilPresent(
                    "an epoch after " + tailEnd.epoch(),
                    () -> fetchStates().entrySet().stream()
                            .filter(entry ->
                                    entry.getValue().history().getLast().epoch() > tailEnd.epoch())
                            .map(Map.Entry::getKey)
                            .findFirst());
            changeTimesMs.add(System.nanoTime() / 1_000_000);
        }
        network.restoreLinks();
    }

    /**
     * Stops replication, and lets the leader commit what all followers hold before it loses their acknowledgements. A producer
     * whose unacknowledged batch is in the next leader's log waits for its commit (P4), and writes no further tail.
     */
    private void isolateBrokers(int leaderId) {
        network.dropPackets(new NamespaceNetwork.Links(List.of(leaderId), BROKER_IDS));
        long replicatedEndOffset = fetchStates().values().stream()
                .mapToLong(ReplicaState::logEndOffset)
                .min()
                .orElseThrow();
        ReplicaProbe leader = Objects.requireNonNull(liveReplicas.get(leaderId));
        pollUntilPresent(
                "highWatermark=" + replicatedEndOffset + " on broker " + leaderId,
                () -> Optional.of(leader.fetchState()).filter(state -> state.highWatermark() >= replicatedEndOffset));
        network.dropBetween(BROKER_IDS, BROKER_IDS);
    }

    /** Returns the leader's durable position if it includes records of the leader's epoch that no follower holds. */
    private Optional<LogPosition> findUnreplicatedTail(int leaderId) {
        Map<Integer, ReplicaState> states = fetchStates();
        ReplicaState leader = Objects.requireNonNull(states.remove(leaderId));
        int epoch = leader.history().getLast().epoch();
        long sharedEndOffset = states.values().stream()
                .filter(follower -> follower.history().getLast().epoch() == epoch)
                .mapToLong(ReplicaState::logEndOffset)
                .reduce(leader.history().getLast().startOffset(), Math::max);
        return Optional.of(leader.durablePosition())
                .filter(position -> position.epoch() == epoch && position.offset() > sharedEndOffset);
    }

    private Map<Integer, ReplicaState> fetchStates() {
        Map<Integer, ReplicaState> states = new TreeMap<>();
        liveReplicas.forEach((brokerId, probe) -> states.put(brokerId, probe.fetchState()));
        return states;
    }

    private <T> T pollUntilPresent(String expectation, Supplier<Optional<T>> probe) {
        return Polling.pollUntil(VerifiedLoad.STALL_LIMIT, POLL_INTERVAL, probe, Optional::isPresent)
                .orElseThrow(() -> new AssertionError("expected " + expectation + " among " + fetchStates()));
    }
}
