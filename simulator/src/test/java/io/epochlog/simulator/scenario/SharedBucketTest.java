package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.TieredScenario.DROPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.ClusterCopy;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S18: a copy of a cluster that uses the original's bucket. The checkers watch the original. */
final class SharedBucketTest {
    private static final long OBSERVATION_MS = 5_000;

    private final TieredScenario tiered = new TieredScenario(DROPS);
    private final ClusterScenario scenario = tiered.scenario;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatPurgesTopicDeletesNothingOfIdleOriginal(boolean recovered) {
        ClusterCopy copy = copyAfterDrops();
        startCopy(copy, recovered);
        purgeTopic(copy.getCluster());
        for (int attempt = 0; attempt < 10; attempt++) {
            assertThat(claimBucket(copy.getCluster())).isInstanceOf(OperatorResponse.ClaimPending.class);
        }
        scenario.runForMs(OBSERVATION_MS);

        tiered.produceBatches(30);
        tiered.awaitDrops(A, B, C);
        tiered.assertRecordsAreReadable(0);
        assertThat(listProblems(scenario.cluster)).singleElement().asString().contains("so this one deletes nothing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void originalKeepsObjectsOfCopyUntilItClaimsTheBucket(boolean recovered) {
        ClusterCopy copy = copyAfterDrops();
        List<String> sharedKeys = tiered.listKeys(".data");
        startCopy(copy, recovered);
        scenario.waitUntil(() -> tiered.bucket.getObjects().keySet().stream().anyMatch(key -> key.endsWith(".reader")));
        purgeTopic(scenario.cluster);
        scenario.runForMs(OBSERVATION_MS);

        assertThat(claimBucket(scenario.cluster)).isInstanceOf(OperatorResponse.ClaimPending.class);
        assertThat(listProblems(copy.getCluster()))
                .singleElement()
                .asString()
                .contains("uploads, drops and deletes nothing", "cluster claim-bucket");
        copy.stopNodes();
        scenario.runForMs(OBSERVATION_MS);
        assertThat(tiered.listKeys(".data")).isEqualTo(sharedKeys);

        assertThat(claimBucket(scenario.cluster)).isInstanceOf(OperatorResponse.Success.class);
        scenario.waitUntil(() -> tiered.listKeys(".data").isEmpty());
        assertThat(listProblems(scenario.cluster)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyDeletesNothingOfStoppedOriginalThatHasAdvanced(boolean recovered) {
        ClusterCopy copy = copyAfterDrops();
        tiered.produceBatches(30);
        tiered.awaitDrops(A, B, C);
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).kill());
        startCopy(copy, recovered);
        purgeTopic(copy.getCluster());
        scenario.runForMs(OBSERVATION_MS);

        scenario.cluster.startAllNodes();
        tiered.produceBatches(30);
        tiered.awaitDrops(A, B, C);
        tiered.assertRecordsAreReadable(0);
    }

    @Test
    void recoveredCopyReadsWhatOriginalHasUploadedSince() {
        ClusterCopy copy = copyAfterDrops();
        tiered.produceBatches(30);
        tiered.awaitDrops(A, B, C);
        tiered.awaitCompleteBucket();
        startCopy(copy, true);

        assertThat(copy.getCluster().getImage().getRemote().getPointer(Scenario.PARTITION_ID))
                .isEqualTo(tiered.getPointer().withTimestampBounds(List.of()));
        KafkaTestClient client = connectCopyLeader(copy);
        scenario.waitUntil(() -> client.fetchRecords(590, -1).startsWith("offsets=[590,"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyDoesNotAdoptOtherRecordsOfEqualEpoch(boolean recoveredAfterwards) {
        ClusterCopy copy = copyAfterDrops();
        SimulatedCluster other = copy.getCluster();
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).losePower());
        scenario.cluster.startAllNodes();
        tiered.produceBatches(5);
        tiered.awaitDrops(A, B, C);
        int epoch = scenario.getState().epoch();
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).kill());
        scenario.checker.getBucketChecker().setSuspended(true);
        // Otherwise the copy would find the marker at once, and leave its epoch.
        other.findObjectStore().setStopped(true);
        startCopy(copy, false);
        assertThat(Objects.requireNonNull(other.getImage().findPartition(Scenario.PARTITION_ID))
                        .epoch())
                .isEqualTo(epoch);
        KafkaTestClient client = connectCopyLeader(copy);
        for (int sequence = 300; sequence < 400; sequence += TieredScenario.BATCH_RECORD_COUNT) {
            assertThat(client.produceBatch(0, TieredScenario.createBatch(sequence, number -> number + 1)))
                    .isEqualTo("offset=" + sequence);
        }

        other.findObjectStore().setStopped(false);
        if (recoveredAfterwards) {
            CompletableFuture<?> recovery = other.startRecovery(101, Set.of(), 10_000);
            scenario.waitUntil(recovery::isDone);
            other.endRecovery();
            scenario.waitUntil(other::isHealthy);
        }
        assertThat(claimBucket(other)).isInstanceOf(OperatorResponse.Success.class);
        scenario.waitUntil(() -> other.getRunningBrokers().stream()
                .allMatch(broker -> broker.findLog(Scenario.PARTITION_ID).getLogStartOffset() == 400));

        KafkaTestClient reader = connectCopyLeader(copy);
        assertThat(listProblems(other)).isEmpty();
        // Each record of the original has its offset as its timestamp.
        assertThat(reader.listOffset(320)).isEqualTo("offset=319");
        assertThat(reader.listOffset(100)).isEqualTo("offset=100");
    }

    @Test
    void restartAndRecoveryOfOneClusterNeedNoCommand() {
        tiered.produceBatches(10);
        tiered.awaitDrops(A, B, C);
        scenario.cluster
                .listNodeIds()
                .forEach(nodeId -> scenario.getNode(nodeId).losePower());
        scenario.cluster.startAllNodes();
        tiered.produceBatches(10);
        tiered.awaitDrops(A, B, C);
        scenario.cluster.restoreControllers(Map.of());
        scenario.waitUntil(scenario.cluster.startRecovery(101, Set.of(), 10_000)::isDone);
        scenario.cluster.endRecovery();
        scenario.waitUntil(scenario.cluster::isHealthy);

        tiered.produceBatches(10);
        tiered.awaitDrops(A, B, C);
        tiered.awaitCompleteBucket();
        tiered.assertRecordsAreReadable(0);
        assertThat(listProblems(scenario.cluster)).isEmpty();
    }

    private ClusterCopy copyAfterDrops() {
        tiered.produceBatches(30);
        tiered.awaitDrops(A, B, C);
        tiered.awaitCompleteBucket();
        return new ClusterCopy(scenario.cluster, 2);
    }

    private void startCopy(ClusterCopy copy, boolean recovered) {
        copy.startNodes(recovered);
        scenario.waitUntil(copy.getCluster()::isHealthy);
    }

    private void purgeTopic(SimulatedCluster cluster) {
        CompletableFuture<ControllerReply> reply = new CompletableFuture<>();
        cluster.sendRequest(A, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID, true), reply::complete);
        scenario.waitUntil(reply::isDone);
        assertThat(reply.join()).isNotInstanceOf(ControllerReply.Failure.class);
    }

    /** Makes the requests of {@code cluster claim-bucket}. */
    private OperatorResponse claimBucket(SimulatedCluster cluster) {
        OperatorResponse response = connectClient(cluster, A).callOperator(new OperatorRequest.ClaimBucket());
        if (response instanceof OperatorResponse.ClaimPending(long remainingMs)) {
            scenario.runForMs(remainingMs);
            return connectClient(cluster, A).callOperator(new OperatorRequest.ClaimBucket());
        }
        return response;
    }

    private static List<String> listProblems(SimulatedCluster cluster) {
        return cluster.getBrokerIds().stream()
                .map(brokerId ->
                        connectClient(cluster, brokerId).callOperator(new OperatorRequest.ListBucketProblems()))
                .flatMap(response -> ((OperatorResponse.BucketProblems) response).problems().stream())
                .distinct()
                .toList();
    }

    private static KafkaTestClient connectCopyLeader(ClusterCopy copy) {
        SimulatedBroker leader = copy.getCluster().getRunningBrokers().stream()
                .filter(broker -> broker.findLeader(Scenario.PARTITION_ID) != null)
                .findFirst()
                .orElseThrow();
        return connectClient(copy.getCluster(), leader.getBrokerId());
    }

    private static KafkaTestClient connectClient(SimulatedCluster cluster, int brokerId) {
        SimulatedBroker broker = Objects.requireNonNull(cluster.findBroker(brokerId));
        return new KafkaTestClient(cluster.getSimulation(), broker.runtime().loop(), broker.node()::openSession);
    }
}
