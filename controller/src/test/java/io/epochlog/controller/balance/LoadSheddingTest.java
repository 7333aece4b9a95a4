package io.epochlog.controller.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestBroker;
import io.epochlog.controller.TestCluster;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.runtime.FeatureVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Brokers report the load that each test defines for the partitions that they lead. Times are virtual. */
final class LoadSheddingTest {
    private static final int PARTITIONS_PER_BROKER = 24;
    private static final int LARGE_MEMBER_COUNT = 10_000;
    private static final String SHED_LEADERSHIPS = "controller_shed_leaderships_total";

    private final Map<PartitionId, Integer> memberCounts = new HashMap<>();
    private final Set<Integer> fullBrokerIds = new HashSet<>();
    private IntToLongFunction waitMsByBrokerId = _ -> 0;
    private ToLongFunction<PartitionId> loadByPartition = _ -> 1_000;
    private TestCluster cluster;
    private UUID dataTopicId;
    private UUID offsetsTopicId;

    @Test
    void coordinatorShedsItsPartitionsOnceAlsoThroughAControllerFailover() {
        startCluster(10, List.of(List.of(1, 2, 3)));
        List<List<Integer>> assignments =
                listDataPartitions().stream().map(PartitionState::replicas).toList();
        PartitionId groupId = addGroup(0, LARGE_MEMBER_COUNT);

        runLoad(15);

        assertThat(countLedPartitions(1)).isZero();
        assertThat(IntStream.rangeClosed(2, 10).mapToLong(this::countLedPartitions))
                .allMatch(count -> count <= PARTITIONS_PER_BROKER * 1.2);
        assertThat(cluster.getError(new ControllerRequest.ElectPreferredLeader(new PartitionId(
                        dataTopicId,
                        assignments.stream().map(List::getFirst).toList().indexOf(1)))))
                .isEqualTo(ControllerError.NO_ELIGIBLE_LEADER);
        List<PartitionState> shedPartitions = listDataPartitions();

        cluster.failOverController();
        runLoad(150);

        assertThat(listDataPartitions()).isEqualTo(shedPartitions);
        assertThat(shedPartitions).extracting(PartitionState::replicas).isEqualTo(assignments);
        assertThat(cluster.getLeaderId(groupId)).isEqualTo(1);
    }

    @Test
    void failureMovesAGroupOnceAndNotToAnotherCoordinator() {
        startCluster(10, List.of(List.of(1, 2, 3), List.of(2, 4, 5)));
        PartitionId groupId = addGroup(0, LARGE_MEMBER_COUNT);
        addGroup(1, LARGE_MEMBER_COUNT);
        runLoad(15);

        cluster.killBrokers(1);
        int epoch = cluster.getPartition(groupId).epoch();
        runLoad(2);
        assertThat(countLedPartitions(3)).as("the successor sheds at once").isLessThan(PARTITIONS_PER_BROKER);
        cluster.startBrokers(1);
        runLoad(40);

        assertThat(cluster.getLeaderId(groupId)).isEqualTo(3);
        assertThat(cluster.getPartition(groupId).epoch()).isEqualTo(epoch);
        assertThat(listSheddingIds()).containsExactly(2, 3);
        assertThat(listDataPartitions())
                .filteredOn(partition -> partition.replicas().getFirst() == 1)
                .allMatch(partition -> partition.leader().brokerId() == 1);
        assertThat(countLedPartitions(3)).isLessThan(PARTITIONS_PER_BROKER / 2);
    }

    @Test
    void groupStaysWithTheSuccessorOfADrainedBroker() {
        startCluster(3, List.of(List.of(1, 2, 3), List.of(2, 1, 3)));
        PartitionId groupId = addGroup(0, LARGE_MEMBER_COUNT);
        addGroup(1, LARGE_MEMBER_COUNT);
        runLoad(3);

        cluster.sendRequest(new ControllerRequest.SetDraining(1, true));
        runLoad(3);
        cluster.sendRequest(new ControllerRequest.SetDraining(1, false));
        runLoad(20);

        assertThat(cluster.getLeaderId(groupId)).isEqualTo(3);
    }

    @Test
    void separatesLargeGroupsThatPreferOneBroker() {
        startCluster(3, List.of(List.of(1, 2, 3), List.of(1, 2, 3), List.of(1, 2, 3), List.of(1, 2, 3)));
        List<PartitionId> groupIds = IntStream.range(0, 4)
                .mapToObj(index -> addGroup(index, LARGE_MEMBER_COUNT))
                .toList();

        runLoad(60);

        assertThat(groupIds.stream().map(cluster::getLeaderId)).containsExactlyInAnyOrder(1, 1, 2, 3);
        assertThat(cluster.getControllerCount(SHED_LEADERSHIPS)).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"3, 10000, 5", "10, 3000, 5", "10, 10000, 4"})
    void keepsLeadersInSmallClusterForSmallGroupAndBeforeFinalization(
            int brokerCount, int memberCount, int featureVersion) {
        startCluster(brokerCount, featureVersion, List.of(List.of(1, 2, 3)));
        addGroup(0, memberCount);

        runLoad(20);

        assertThat(listSheddingIds()).isEmpty();
        assertThat(countLedPartitions(1)).isEqualTo(PARTITIONS_PER_BROKER);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void busyBrokerKeepsNoPartitionOfTheCoordinator(boolean loadBeginsLater) {
        startCluster(12, List.of(List.of(1, 2, 3)));
        ToLongFunction<PartitionId> unevenLoad =
                partitionId -> cluster.getPartition(partitionId).replicas().getFirst() == 4 ? 1_300 : 1_000;
        loadByPartition = loadBeginsLater ? _ -> 0 : unevenLoad;
        addGroup(0, LARGE_MEMBER_COUNT);
        runLoad(15);
        assertThat(countLedPartitions(4) > PARTITIONS_PER_BROKER).isEqualTo(loadBeginsLater);

        loadByPartition = unevenLoad;
        runLoad(30);

        assertThat(countLedPartitions(1)).isLessThanOrEqualTo(2);
        assertThat(countLedPartitions(4)).isLessThanOrEqualTo(PARTITIONS_PER_BROKER + (loadBeginsLater ? 1 : 0));
    }

    @Test
    void leadershipsReturnWhenTheGroupHasEnded() {
        startCluster(5, List.of(List.of(1, 2, 3)));
        addGroup(0, LARGE_MEMBER_COUNT);
        runLoad(15);
        assertThat(countLedPartitions(1)).as("the others take 20% more").isBetween(4L, 9L);

        memberCounts.clear();
        runLoad(320);

        assertThat(listSheddingIds()).isEmpty();
        assertThat(countLedPartitions(1)).isEqualTo(PARTITIONS_PER_BROKER);
    }

    @Test
    void slowBrokerShedsUntilItIsFastAndEachRepeatedMarkLastsLonger() {
        startCluster(10, List.of(List.of(1, 2, 3)));
        waitMsByBrokerId = brokerId -> brokerId == 5 && countLedPartitions(5) > 16 ? 2_000 : 20;

        runLoad(20);
        assertThat(countLedPartitions(5)).isBetween(10L, 16L);
        long movedCount = cluster.getControllerCount(SHED_LEADERSHIPS);
        runLoad(100);
        assertThat(cluster.getControllerCount(SHED_LEADERSHIPS)).isEqualTo(movedCount);

        runLoad(60);
        assertThat(cluster.getControllerCount(SHED_LEADERSHIPS)).isEqualTo(2 * movedCount);
        runLoad(180);
        assertThat(cluster.getControllerCount(SHED_LEADERSHIPS)).isEqualTo(2 * movedCount);
    }

    @ParameterizedTest
    @CsvSource({
        // overloaded brokers, their wait, that of the others, full, expected marks
        "10, 5000, 0, false, 0",
        "5, 5000, 0, false, 0",
        "2, 5000, 2000, false, 0",
        "2, 5000, 300, false, 0",
        "4, 5000, 100, false, 2",
        "10, 0, 0, true, 0",
        "4, 0, 0, true, 2"
    })
    void overloadDoesNotCascade(int overloadedCount, long waitMs, long otherWaitMs, boolean full, int expectedCount) {
        startCluster(10, List.of(List.of(1, 2, 3)));
        waitMsByBrokerId = brokerId -> brokerId <= overloadedCount ? waitMs : otherWaitMs;
        IntStream.rangeClosed(1, full ? overloadedCount : 0).forEach(fullBrokerIds::add);

        runLoad(40);

        assertThat(listSheddingIds()).hasSize(expectedCount);
        assertThat(IntStream.rangeClosed(1, overloadedCount).mapToLong(this::countLedPartitions))
                .allMatch(count -> count <= PARTITIONS_PER_BROKER);
    }

    @Test
    void allMarksTogetherHaveOneLimitInABusyCluster() {
        startCluster(10, List.of(List.of(1, 2, 3), List.of(2, 3, 4)));
        addGroup(0, LARGE_MEMBER_COUNT);
        addGroup(1, LARGE_MEMBER_COUNT);
        waitMsByBrokerId = brokerId -> brokerId >= 9 ? 5_000 : 100;

        runLoad(60);

        assertThat(listSheddingIds()).containsExactly(1, 2, 9, 10);
        assertThat(IntStream.rangeClosed(1, 10).mapToLong(this::countLedPartitions))
                .allMatch(count -> count <= PARTITIONS_PER_BROKER * 1.2);
    }

    @Test
    void briefOutageOfAReceiverMovesOnlyItsOwnPartitions() {
        startCluster(10, List.of(List.of(1, 2, 3)));
        addGroup(0, LARGE_MEMBER_COUNT);
        runLoad(15);
        long movedCount = cluster.getControllerCount(SHED_LEADERSHIPS);

        cluster.sendRequest(new ControllerRequest.SetDraining(5, true));
        runLoad(40);

        assertThat(cluster.getControllerCount(SHED_LEADERSHIPS)).isEqualTo(movedCount);
        assertThat(countLedPartitions(1)).isZero();
    }

    @Test
    void briefOverloadMovesNothing() {
        startCluster(3, List.of(List.of(1, 2, 3)));
        for (int count = 0; count < 5; count++) {
            waitMsByBrokerId = brokerId -> brokerId == 1 ? 3_000 : 20;
            runLoad(3);
            waitMsByBrokerId = _ -> 20;
            runLoad(6);
        }
        assertThat(cluster.getControllerCount(SHED_LEADERSHIPS)).isZero();
    }

    @Test
    void fullBrokerKeepsOnlyItsLargestGroup() {
        startCluster(3, List.of(List.of(1, 2, 3), List.of(1, 2, 3)));
        PartitionId smallId = addGroup(0, 10);
        PartitionId largestId = addGroup(1, 300);
        fullBrokerIds.add(1);

        runLoad(10);

        assertThat(countLedPartitions(1)).isZero();
        assertThat(cluster.getLeaderId(smallId)).isNotEqualTo(1);
        assertThat(cluster.getLeaderId(largestId)).isEqualTo(1);
    }

    /** A new group or transactional ID cannot connect to its coordinator otherwise. */
    @Test
    void fullBrokerKeepsNoOffsetsPartitionWithFewMembersOrNone() {
        startCluster(3, List.of(List.of(1, 2, 3), List.of(1, 2, 3)));
        PartitionId smallId = addGroup(0, 10);
        fullBrokerIds.add(1);

        runLoad(10);

        assertThat(cluster.getLeaderId(smallId)).isIn(2, 3);
        assertThat(cluster.getLeaderId(new PartitionId(offsetsTopicId, 1))).isIn(2, 3);
    }

    /** The controller cannot tell whether these members are what has filled the broker. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void newGroupsOfLargestOffsetsPartitionReachACoordinator() {
        startCluster(3, List.of(List.of(1, 2, 3)));
        PartitionId groupId = addGroup(0, 300);
        fullBrokerIds.add(1);
        runLoad(60);
        if (!listSheddingIds().equals(List.of(1))) {
            throw new IllegalStateException("sheddingIds=" + listSheddingIds());
        }

        assertThat(cluster.getLeaderId(groupId)).isIn(2, 3);
    }

    /** After 2 s, broker 3 is not marked yet. In the last case it is marked, and has refused nothing for 20 s. */
    @ParameterizedTest
    @CsvSource({"2, 0", "10, 0", "10, 20"})
    void busyGroupFailsOverToAnotherCoordinatorInsteadOfFullBroker(int fullSeconds, int recoveredSeconds) {
        startCluster(3, List.of(List.of(1, 3, 2), List.of(2, 1, 3)));
        PartitionId groupId = addGroup(0, 1_100);
        addGroup(1, 1_100);
        fullBrokerIds.add(3);
        runLoad(fullSeconds);
        fullBrokerIds.clear();
        runLoad(recoveredSeconds);

        cluster.killBrokers(1);
        runLoad(2);

        assertThat(cluster.getLeaderId(groupId)).isEqualTo(2);
    }

    @Test
    void busyGroupReturnsFromFullBrokerThatWasTheBestCandidate() {
        startCluster(3, List.of(List.of(1, 3, 2)));
        cluster.sendRequest(new ControllerRequest.SetDraining(2, true));
        PartitionId groupId = addGroup(0, 1_100);
        fullBrokerIds.add(3);
        runLoad(10);

        cluster.killBrokers(1);
        runLoad(5);
        assertThat(cluster.getLeaderId(groupId)).isEqualTo(3);
        cluster.startBrokers(1);
        runLoad(40);

        assertThat(cluster.getLeaderId(groupId)).isEqualTo(1);
    }

    private void startCluster(int brokerCount, List<List<Integer>> offsetsAssignments) {
        startCluster(brokerCount, FeatureVersion.LATEST, offsetsAssignments);
    }

    private void startCluster(int brokerCount, int featureVersion, List<List<Integer>> offsetsAssignments) {
        cluster =
                new TestCluster(1, brokerCount, ControllerSettings.DEFAULTS.withInitialFeatureVersion(featureVersion));
        dataTopicId = cluster.createTopic("events", brokerCount * PARTITIONS_PER_BROKER);
        offsetsTopicId = ((ControllerReply.TopicCreated) cluster.sendRequest(new ControllerRequest.CreateTopic(
                        cluster.createTopicId(),
                        Topic.OFFSETS_TOPIC_NAME,
                        -1,
                        -1,
                        offsetsAssignments,
                        Map.of(),
                        false)))
                .topicId();
        cluster.runForMs(5_000);
    }

    private PartitionId addGroup(int partitionIndex, int memberCount) {
        PartitionId partitionId = new PartitionId(offsetsTopicId, partitionIndex);
        memberCounts.put(partitionId, memberCount);
        return partitionId;
    }

    private void runLoad(int seconds) {
        for (int second = 0; second < seconds; second++) {
            cluster.brokers.values().stream()
                    .filter(broker -> broker.node.isRunning())
                    .forEach(this::sendReports);
            cluster.runForMs(ClientLoadReport.INTERVAL_MS);
        }
    }

    private void sendReports(TestBroker broker) {
        Map<PartitionId, Integer> ledCounts = new HashMap<>(memberCounts);
        ledCounts.keySet().removeIf(partitionId -> cluster.getLeaderId(partitionId) != broker.brokerId);
        broker.client.sendClientLoadReport(new ClientLoadReport(
                waitMsByBrokerId.applyAsLong(broker.brokerId),
                fullBrokerIds.contains(broker.brokerId),
                ledCounts,
                Long.MAX_VALUE));
        List<LoadReport.PartitionLoad> loads = IntStream.range(
                        0, listDataPartitions().size())
                .mapToObj(index -> new PartitionId(dataTopicId, index))
                .filter(partitionId -> cluster.getLeaderId(partitionId) == broker.brokerId)
                .map(partitionId -> new LoadReport.PartitionLoad(partitionId, loadByPartition.applyAsLong(partitionId)))
                .toList();
        broker.client.sendLoadReport(new LoadReport(loads.size(), loads));
    }

    private List<PartitionState> listDataPartitions() {
        return cluster.getImage().findTopic(dataTopicId).partitions();
    }

    private long countLedPartitions(int brokerId) {
        return listDataPartitions().stream()
                .filter(partition -> partition.leader().brokerId() == brokerId)
                .count();
    }

    private List<Integer> listSheddingIds() {
        return cluster.getImage().getBrokers().stream()
                .filter(BrokerState::shedding)
                .map(broker -> broker.identity().brokerId())
                .sorted()
                .toList();
    }
}
