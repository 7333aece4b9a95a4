package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartitionInfo;

/** Observes a cluster through its metrics, the admin API and the command line. Confined to the test's thread. */
public final class ClusterControl {
    private final ClusterFixture fixture;

    public ClusterControl(ClusterFixture fixture) {
        this.fixture = fixture;
    }

    public static void waitUntil(String expectation, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(StockClients.TIMEOUT, condition))
                .as("%s within %s", expectation, StockClients.TIMEOUT)
                .isTrue();
    }

    /** Runs an epochlog command in this JVM. */
    public CommandResult runCommand(String... arguments) {
        return fixture.runCommandInJvm(arguments);
    }

    /** P2: requires complete ISRs and identical replicas, and returns the number of compared records. */
    public long verifyReplicas() {
        fixture.getCluster().waitUntilHealthy();
        return runCommand("cluster", "verify", "--json")
                .assertSuccess()
                .parseJson()
                .get("compared_record_count")
                .asLong();
    }

    /** Requires all controllers to be running. */
    public long sumControllerMetric(String name) {
        return fixture.getCluster().getControllers().stream()
                .mapToLong(node -> fixture.readMetric(node.id(), name))
                .sum();
    }

    /** Waits until all controllers have caught up and agree on the active one, and returns its ID. */
    public int waitForActiveController() {
        List<NodeSpec> controllers = fixture.getCluster().getControllers();
        Set<Long> leaderIds = new HashSet<>();
        waitUntil("the controllers agree on a leader", () -> {
            leaderIds.clear();
            controllers.forEach(node -> leaderIds.add(fixture.readMetric(node.id(), "raft_leader_id")));
            return leaderIds.size() == 1
                    && !leaderIds.contains(-1L)
                    && sumControllerMetric("raft_caught_up") == controllers.size();
        });
        return Math.toIntExact(leaderIds.iterator().next());
    }

    /** Returns the leader of each partition of {@code topic}, or -1. */
    public List<Integer> fetchLeaderIds(String topic) {
        return fetchPartitions(topic).stream().map(ClusterControl::getLeaderId).toList();
    }

    /** Waits until every broker leads its share of {@code topic}, so that a fault of any broker affects leaders. */
    public void waitForPreferredLeaders(String topic) {
        waitUntil(
                "every partition has its preferred leader and a complete ISR",
                () -> fetchPartitions(topic).stream()
                        .allMatch(partition -> getLeaderId(partition)
                                        == partition.replicas().getFirst().id()
                                && partition.isr().size()
                                        == partition.replicas().size()));
    }

    /** Starts a stopped broker and waits for its registration. */
    public void startBroker(int brokerId) {
        fixture.getCluster().startNode(brokerId);
        waitForRegistration(brokerId);
    }

    void waitForRegistration(int brokerId) {
        waitUntil("broker " + brokerId + " is live", () -> {
            CommandResult result = runCommand("broker", "list", "--json");
            return result.exitCode() == 0
                    && result.parseJson()
                            .valueStream()
                            .anyMatch(row -> row.get("id").asInt() == brokerId
                                    && row.get("live").asBoolean());
        });
    }

    /** Stops all of {@code nodeIds} before the first one exits, so that none reacts to the failure of another. */
    public void killTogether(List<Integer> nodeIds) {
        nodeIds.forEach(fixture.getCluster()::pauseNode);
        nodeIds.forEach(fixture.getCluster()::killNode);
    }

    private List<TopicPartitionInfo> fetchPartitions(String topic) {
        try (Admin admin = fixture.getCluster().createAdmin()) {
            return admin.describeTopics(List.of(topic))
                    .allTopicNames()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .get(topic)
                    .partitions();
        }
    }

    private static int getLeaderId(TopicPartitionInfo partition) {
        return partition.leader() == null ? -1 : partition.leader().id();
    }

    /** Has the effect of a reboot of a stopped broker's host. */
    public void deleteProofFile(int brokerId) throws IOException {
        deleteProofFile(brokerId, "wal");
    }

    /** {@code storeName} is {@code wal} for a broker and {@code raft} for a controller. */
    public void deleteProofFile(int nodeId, String storeName) throws IOException {
        Path dataDirectory = fixture.getCluster().getDirectory().getDataDirectory(nodeId);
        UUID pathHash =
                UUID.nameUUIDFromBytes(dataDirectory.toRealPath().toString().getBytes(StandardCharsets.UTF_8));
        Files.delete(Path.of(
                System.getenv().getOrDefault("RUNTIME_DIRECTORY", "/dev/shm"),
                "epochlog-" + Files.getAttribute(dataDirectory, "unix:uid"),
                nodeId + "-" + pathHash + "." + storeName));
    }
}
