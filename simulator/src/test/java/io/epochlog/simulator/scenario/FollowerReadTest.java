package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.PARTITION_ID;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** F1 to F5. Broker A leads, and each of the replicas A, B and C has its own rack. */
final class FollowerReadTest {
    private static final String REFUSAL = "NOT_LEADER_OR_FOLLOWER";
    private static final String ALL_RECORDS = "offsets=[0, 1, 2]";
    private static final String NO_RECORDS = "offsets=[]";
    private static final String REDIRECTION = "replica=" + B;

    /** With five brokers, a majority can persist a change that A and B miss. */
    private ClusterScenario scenario = createScenario(5, NodeSettings.FIXED_LEADERS, Map.of());

    @Test
    void leaderRedirectsOnlyValidatingConsumersOfAnotherRack() {
        scenario.commitRecords(A, 3);
        int epoch = scenario.getState().epoch();

        assertThat(fetchRecords(connectConsumer(A, B), 0)).isEqualTo(REDIRECTION);
        assertThat(fetchRecords(connectConsumer(A, A), 0)).isEqualTo(ALL_RECORDS);
        assertThat(fetchRecords(scenario.connectClient(A), 0)).isEqualTo(ALL_RECORDS);
        assertThat(connectConsumer(A, B).fetchRecords(0, -1, -1)).isEqualTo(ALL_RECORDS);
        assertThat(connectConsumer(A, B).fetchRecords(0, epoch, epoch)).isEqualTo(ALL_RECORDS);
        assertThat(fetchRecords(connectConsumer(A, B), 4)).isEqualTo("OFFSET_OUT_OF_RANGE");
    }

    @Test
    void leaderRedirectsNoClientThatCanStallAtAFollower() {
        scenario.commitRecords(A, 3);

        for (String softwareName : List.of("librdkafka", "confluent-kafka-python", "kgo", "sarama")) {
            KafkaTestClient consumer = scenario.connectClient(A);
            consumer.rack = NodeSettings.getRack(B);
            consumer.sendSoftwareName(softwareName);
            assertThat(fetchRecords(consumer, 0)).as(softwareName).isEqualTo(ALL_RECORDS);
        }
    }

    @Test
    void leaderServesAConsumerThatReturnsForAGrowingPeriod() {
        scenario.commitRecords(A, 3);
        KafkaTestClient consumer = connectConsumer(A, B);

        for (long backoffMs : List.of(2_000, 4_000, 8_000)) {
            assertThat(fetchRecords(consumer, 0)).isEqualTo(REDIRECTION);
            assertThat(fetchRecords(consumer, 0)).isEqualTo(ALL_RECORDS);
            scenario.runForMs(backoffMs - 100);
            assertThat(fetchRecords(consumer, 0)).isEqualTo(ALL_RECORDS);
            scenario.runForMs(100);
        }

        assertThat(fetchRecords(consumer, 0)).isEqualTo(REDIRECTION);
        assertThat(fetchRecords(consumer, 2)).isEqualTo(ALL_RECORDS);
        scenario.runForMs(2_000);
        assertThat(fetchRecords(consumer, 2)).isEqualTo(REDIRECTION);
    }

    @Test
    void drainingFollowerGetsNoConsumers() {
        scenario.commitRecords(A, 3);
        scenario.callController(A, new ControllerRequest.SetDraining(B, true));

        assertLeaderServesRackOfB();
    }

    @Test
    void followerOutsideTheIsrGetsNoConsumers() {
        scenario.getNode(B).stallLoops("wal", 10_000);
        scenario.sendRecords(A, 3);
        scenario.waitUntil(() -> scenario.getHighWatermark(A) == 3);

        assertLeaderServesRackOfB();
    }

    @Test
    void compactedTopicStaysWithTheLeader() {
        scenario = createScenario(3, NodeSettings.FIXED_LEADERS, Map.of("cleanup.policy", "compact"));

        assertThat(fetchRecords(connectConsumer(A, B), 0)).isEqualTo(NO_RECORDS);
        assertThat(fetchRecords(connectConsumer(B, B), 0)).isEqualTo(REFUSAL);
    }

    @Test
    void followersServeOnlyOnceTheUpgradeIsFinalized() {
        NodeSettings defaults = NodeSettings.FIXED_LEADERS;
        NodeSettings settings = new NodeSettings(
                defaults.storage(),
                defaults.replication(),
                defaults.kafkaApi(),
                defaults.controller().withInitialFeatureVersion(FeatureVersion.V3),
                defaults.raft());
        scenario = createScenario(3, settings, Map.of());
        scenario.commitRecords(A, 3);
        assertLeaderServesRackOfB();

        scenario.callController(A, new ControllerRequest.FinalizeUpgrade());

        assertThat(fetchRecords(connectConsumer(A, B), 0)).isEqualTo(REDIRECTION);
        assertThat(fetchRecords(connectConsumer(B, B), 0)).isEqualTo(ALL_RECORDS);
    }

    @Test
    void followerServesEverythingThatWasCommittedBeforeTheRequest() {
        scenario.commitRecords(A, 3);
        assertThat(scenario.getHighWatermark(B)).isZero();

        KafkaTestClient consumer = connectConsumer(B, B);
        consumer.maxWaitMs = 0;

        assertThat(fetchRecords(consumer, 0)).isEqualTo(ALL_RECORDS);
    }

    @Test
    void followerWithholdsUncommittedRecords() {
        scenario.getNode(C).stallLoops("wal", 500);
        scenario.sendRecords(A, 3);
        scenario.waitUntil(() -> scenario.getLog(B).getLogEndOffset() == 3);

        assertThat(fetchRecords(connectConsumer(B, B), 0)).isEqualTo(NO_RECORDS);
    }

    @Test
    void followerServesOnlyItsRackAndItsEpoch() {
        scenario.commitRecords(A, 3);
        int epoch = scenario.getState().epoch();
        KafkaTestClient consumer = connectConsumer(B, B);
        assertThat(fetchRecords(consumer, 0)).isEqualTo(ALL_RECORDS);

        assertThat(consumer.fetchRecords(0, -1, epoch + 1)).isEqualTo("UNKNOWN_LEADER_EPOCH");
        assertThat(fetchRecords(consumer, 0)).isEqualTo(ALL_RECORDS);
        assertThat(consumer.fetchRecords(0, epoch, epoch)).isEqualTo(REFUSAL);
        assertThat(connectConsumer(B, B).fetchRecords(0, -1, -1)).isEqualTo(REFUSAL);
        assertThat(fetchRecords(connectConsumer(B, C), 0)).isEqualTo(REFUSAL);
    }

    @Test
    void followerLeavesPositionsOutOfRangeToTheLeader() {
        scenario.commitRecords(A, 3);

        assertThat(fetchRecords(connectConsumer(B, B), 3)).isEqualTo(NO_RECORDS);
        assertThat(fetchRecords(connectConsumer(B, B), 4)).isEqualTo(REFUSAL);
        assertThat(fetchRecords(connectConsumer(B, B), -1)).isEqualTo(REFUSAL);
    }

    @Test
    void followerLeavesPositionsBeforeAGapToTheLeader() {
        scenario = createScenario(3, NodeSettings.FIXED_LEADERS, Map.of());
        scenario.commitRecords(A, 3);
        scenario.getNode(C).kill();
        scenario.waitUntil(() -> scenario.listIsr().equals(List.of(A, B)));
        scenario.commitRecords(A, 2);
        scenario.forceElection(2, C, A, B);
        scenario.recoverBrokers(A, B);
        int leaderId = scenario.getLeaderId();
        scenario.commitRecords(leaderId, 1);
        long offset = scenario.getState().getGaps().getMinRecordOffset();
        assertThat(leaderId).isNotEqualTo(B);

        assertThat(fetchRecords(connectConsumer(B, B), 5)).isEqualTo(REFUSAL);
        assertThat(fetchRecords(connectConsumer(B, B), offset)).isEqualTo("offsets=[" + offset + "]");
    }

    @Test
    void followerOfAnUncommittedEpochReportsNoStaleHighWatermark() {
        scenario.commitRecords(A, 3);
        List.of(B, C).forEach(brokerId -> scenario.getNode(brokerId).stallLoops("wal", 700));
        scenario.getNode(A).kill();
        scenario.waitUntil(() -> scenario.getLeaderId() > A
                && scenario.getLog(B + C - scenario.getLeaderId())
                                .getEndPosition()
                                .epoch()
                        == scenario.getState().epoch());
        int followerId = B + C - scenario.getLeaderId();
        assertThat(scenario.getHighWatermark(scenario.getLeaderId())).isZero();

        assertThat(fetchRecords(connectConsumer(followerId, followerId), 0)).isEqualTo(REFUSAL);
    }

    @Test
    void followerWithoutTheMetadataServesNoHiddenRecord() {
        scenario = createScenario(3, NodeSettings.FIXED_LEADERS, Map.of("undelete.retention.ms", "86400000"));
        scenario.commitRecords(A, 3);
        scenario.commitRecords(A, 1);
        KafkaTestClient consumer = connectConsumer(B, B);
        assertThat(fetchRecords(consumer, 0)).isEqualTo("offsets=[0, 1, 2, 3]");
        scenario.partitionNode(B, SimulatedCluster.CONTROLLER_IDS);

        deleteRecords(3);

        assertThat(fetchRecords(consumer, 0)).isEqualTo(REFUSAL);
        assertThat(fetchRecords(consumer, 3)).isEqualTo("offsets=[3]");
    }

    @Test
    void leaseInFlightCoversNoLaterRequest() {
        scenario.commitRecords(A, 3);
        scenario.simulation.getNetwork().setLinkDelayNanos(A, B, TimeUnit.MILLISECONDS.toNanos(150));
        KafkaTestClient earlierConsumer = connectConsumer(B, B);
        earlierConsumer.sendFetch(0, -1, scenario.getState().epoch());
        // The leader's probe has returned, and its lease has not arrived.
        scenario.runForMs(170);

        deleteRecords(3);

        assertThat(fetchRecords(connectConsumer(B, B), 0)).isEqualTo(REFUSAL);
        assertThat(earlierConsumer.receiveFetchResult()).isEqualTo(ALL_RECORDS);
    }

    @Test
    void deposedLeaderGrantsNoLeaseAfterTheTopicsDeletion() {
        scenario.commitRecords(A, 3);
        int epoch = scenario.getState().epoch();
        KafkaTestClient consumer = connectConsumer(B, B);
        assertThat(fetchRecords(consumer, 0)).isEqualTo(ALL_RECORDS);
        scenario.partitionNode(A, List.of(C));
        List.of(A, B).forEach(brokerId -> scenario.partitionNode(brokerId, SimulatedCluster.CONTROLLER_IDS));

        assertThat(scenario.callController(C, new ControllerRequest.DeleteTopic(TOPIC_ID, true)))
                .isInstanceOf(ControllerReply.Success.class);

        assertThat(scenario.isEpochCommitted(A, PARTITION_ID)).isTrue();
        assertThat(consumer.fetchRecords(0, -1, epoch)).isEqualTo(REFUSAL);
    }

    @Test
    void waitingRequestEndsWhenTheFollowerLosesItsLeader() {
        KafkaTestClient consumer = startLongPoll();
        long startMs = scenario.simulation.getNowMs();

        scenario.simulation.getNetwork().partition(A, B);

        assertThat(consumer.receiveFetchResult()).isEqualTo(REFUSAL);
        assertThat(scenario.simulation.getNowMs() - startMs).isLessThan(2_000);
    }

    @Test
    void waitingRequestGetsACommitPromptly() {
        KafkaTestClient consumer = startLongPoll();
        scenario.commitRecords(A, 3);
        long commitMs = scenario.simulation.getNowMs();

        assertThat(consumer.receiveFetchResult()).isEqualTo(ALL_RECORDS);
        assertThat(scenario.simulation.getNowMs() - commitMs).isLessThan(20);
    }

    private static ClusterScenario createScenario(
            int brokerCount, NodeSettings settings, Map<String, String> topicSettings) {
        return new ClusterScenario(brokerCount, List.of(List.of(A, B, C)), settings.withRacks(true), topicSettings);
    }

    /** Connects to {@code brokerId} from the rack of broker {@code neighborId}. */
    private KafkaTestClient connectConsumer(int brokerId, int neighborId) {
        KafkaTestClient client = scenario.connectClient(brokerId);
        client.rack = NodeSettings.getRack(neighborId);
        client.sendSoftwareName("apache-kafka-java");
        return client;
    }

    private String fetchRecords(KafkaTestClient consumer, long offset) {
        return consumer.fetchRecords(offset, -1, scenario.getState().epoch());
    }

    private KafkaTestClient startLongPoll() {
        KafkaTestClient consumer = connectConsumer(B, B);
        consumer.maxWaitMs = 10_000;
        consumer.sendFetch(0, -1, scenario.getState().epoch());
        scenario.runForMs(300);
        return consumer;
    }

    private void deleteRecords(long offset) {
        scenario.checker.getDeletionChecker().recordDeletionRequest(PARTITION_ID, offset);
        assertThat(scenario.connectClient(A).deleteRecords(offset)).isEqualTo("logStartOffset=" + offset);
    }

    private void assertLeaderServesRackOfB() {
        assertThat(fetchRecords(connectConsumer(A, B), 0)).isEqualTo(ALL_RECORDS);
        assertThat(fetchRecords(connectConsumer(B, B), 0)).isEqualTo(REFUSAL);
    }
}
