package io.epochlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.controller.admin.TopicOperations;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.PartitionIndex;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.InMemoryMetrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class ReplicaPlacerTest {
    @ParameterizedTest
    @CsvSource({
        // brokers, racks, brokers per host, topics, partitions per topic
        "3, 1, 3, 30, 1",
        "4, 1, 1, 50, 6",
        "9, 3, 1, 20, 45",
        "20, 1, 2, 200, 10",
        "90, 3, 1, 90, 444",
        "90, 3, 10, 2000, 3",
        "90, 1, 10, 4, 10000",
        "1000, 5, 4, 4, 10000"
    })
    void separatesBalancesAndBoundsPeers(
            int brokerCount, int rackCount, int brokersPerHost, int topicCount, int partitionCount) {
        WriteBatch batch = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
            int hostIndex = brokerId / brokersPerHost;
            addBroker(batch, brokerId, "rack" + hostIndex % rackCount, "host" + hostIndex, true);
        }
        Map<Integer, Set<Integer>> peers = new TreeMap<>();
        for (List<Integer> replicas : createTopics(batch, topicCount, partitionCount)) {
            assertThat(countDistinct(batch, replicas, BrokerProfile::rack)).isEqualTo(Math.min(3, rackCount));
            assertThat(countDistinct(batch, replicas, BrokerProfile::machine))
                    .isEqualTo(Math.min(3, brokerCount / brokersPerHost));
            replicas.forEach(brokerId ->
                    peers.computeIfAbsent(brokerId, _ -> new TreeSet<>()).addAll(replicas));
        }
        Collection<PartitionIndex.BrokerLoad> loads =
                batch.getState().getPartitionIndex().loads().values();
        IntSummaryStatistics leaders = loads.stream()
                .mapToInt(PartitionIndex.BrokerLoad::preferredCount)
                .summaryStatistics();
        IntSummaryStatistics replicas =
                loads.stream().mapToInt(load -> load.partitions().size()).summaryStatistics();
        IntSummaryStatistics peerCounts =
                peers.values().stream().mapToInt(ids -> ids.size() - 1).summaryStatistics();
        assertThat(leaders.getCount()).isEqualTo(brokerCount);
        assertThat(leaders.getMax() - leaders.getMin()).isLessThanOrEqualTo(1);
        assertThat((double) replicas.getMax()).isLessThanOrEqualTo(replicas.getAverage() * 1.03 + 3);
        assertThat(peerCounts.getMax()).isLessThanOrEqualTo(16);
        assertThat(peerCounts.getMin()).isGreaterThanOrEqualTo(Math.min(6, brokerCount - 1));
    }

    @Test
    void givesEachBlockOneSuccessorAndItsNeighborsOtherRacks() {
        WriteBatch batch = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < 90; brokerId++) {
            addBroker(batch, brokerId, "rack" + brokerId % 3, "host" + brokerId, true);
        }
        List<List<Integer>> assignments = createTopics(batch, 12, 3_240);

        Map<Integer, Map<Integer, Integer>> followerCountsByLeader = new TreeMap<>();
        for (int index = 0; index < assignments.size(); index++) {
            List<Integer> replicas = assignments.get(index);
            if (index % ReplicaPlacer.LEADER_BLOCK_SIZE > 0) {
                assertThat(replicas).isEqualTo(assignments.get(index - 1));
            } else if (index % 3_240 > 0) {
                assertThat(replicas.getFirst() % 3)
                        .isNotEqualTo(assignments.get(index - 1).getFirst() % 3);
            }
            for (int followerId : replicas.subList(1, 3)) {
                followerCountsByLeader
                        .computeIfAbsent(replicas.getFirst(), _ -> new TreeMap<>())
                        .merge(followerId, 1, Integer::sum);
            }
        }
        assertThat(followerCountsByLeader.values())
                .as("the spread of each broker's 432 leaderships")
                .allMatch(counts -> counts.size() >= 10 && Collections.max(counts.values()) <= 432 * 0.4);
    }

    @ParameterizedTest
    @CsvSource({
        // brokers, first partition index, added partitions, expected blocks
        "3, 0, 11, 0",
        "3, 0, 12, 3",
        "3, 0, 111, 27",
        "3, 6, 12, 0",
        "3, 6, 14, 3",
        "90, 0, 3333, 810"
    })
    void givesConsecutivePartitionsOneLeaderWhereTheTopicStaysEven(
            int brokerCount, int firstIndex, int count, int expectedBlockCount) {
        WriteBatch batch = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
            addBroker(batch, brokerId, "", "host" + brokerId, true);
        }
        ReplicaPlacer placer = new ReplicaPlacer(batch.getState(), 16, new SplittableRandom(1));
        List<List<Integer>> topic = new ArrayList<>(placer.placePartitions(0, firstIndex, 3));

        topic.addAll(placer.placePartitions(firstIndex, count, 3));

        assertThat(countLeaderBlocks(topic)).isEqualTo(expectedBlockCount);
        assertThat(topic.stream()
                        .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()))
                        .values())
                .hasSize(brokerCount)
                .allMatch(leaderCount -> Math.abs(leaderCount - (double) topic.size() / brokerCount) < 1);
    }

    @ParameterizedTest
    @CsvSource({
        // brokers, racks, consecutive partitions without a common replica
        "6, 1, 2",
        "7, 1, 2",
        "9, 3, 3",
        "10, 3, 3",
        "18, 3, 4",
        "30, 3, 4",
        "90, 3, 10",
        "90, 1, 10"
    })
    void givesAdjacentOffsetsPartitionsNoCommonReplica(int brokerCount, int rackCount, int disjointCount) {
        WriteBatch batch = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
            addBroker(batch, brokerId, "rack" + brokerId % rackCount, "host" + brokerId, true);
        }
        for (int seed = 0; seed < 20; seed++) {
            List<List<Integer>> topic =
                    new ReplicaPlacer(batch.getState(), 16, new SplittableRandom(seed)).placeOffsetsPartitions(50, 3);

            for (int index = 0; index + disjointCount <= topic.size(); index++) {
                assertThat(topic.subList(index, index + disjointCount).stream().flatMap(List::stream))
                        .doesNotHaveDuplicates();
            }
            assertThat(topic).allMatch(replicas -> countDistinct(batch, replicas, BrokerProfile::rack) == rackCount);
            assertThat(topic.stream()
                            .collect(Collectors.groupingBy(List::getFirst, Collectors.counting()))
                            .values())
                    .allMatch(leaderCount -> leaderCount <= Math.ceilDiv(50, brokerCount) + 1);
        }
    }

    @Test
    void keepsRacksDistinctWhenOneIsSmallAndFailed() {
        WriteBatch batch = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < 42; brokerId++) {
            addBroker(
                    batch, brokerId, brokerId < 2 ? "small" : "rack" + brokerId % 2, "host" + brokerId, brokerId >= 2);
        }
        assertThat(createTopics(batch, 3, 100))
                .allMatch(replicas ->
                        countDistinct(batch, replicas, BrokerProfile::rack) == 3 && replicas.getFirst() >= 2);
    }

    @Test
    void avoidsFailedBrokersWhereItCan() {
        WriteBatch batch = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < 5; brokerId++) {
            addBroker(batch, brokerId, "", "host" + brokerId, brokerId >= 2);
        }
        assertThat(createTopics(batch, 1, 30)).allMatch(replicas -> Collections.min(replicas) == 2);
    }

    /** Counts the aligned groups of four partitions that have one preferred leader. */
    static long countLeaderBlocks(List<List<Integer>> topic) {
        return IntStream.range(0, topic.size() / 4)
                .filter(block -> topic.subList(4 * block, 4 * block + 4).stream()
                                .map(List::getFirst)
                                .distinct()
                                .count()
                        == 1)
                .count();
    }

    public static void addBroker(WriteBatch batch, int brokerId, String rack, String host, boolean live) {
        Endpoint endpoint = new Endpoint(host, brokerId);
        UUID id = new UUID(0, brokerId);
        batch.addRecord(new ControllerRecord.PutEvidence(
                brokerId,
                new BrokerEvidence(
                        new BrokerEvidence.Registration(1, id, 1, id),
                        new BrokerEvidence.Losses(1, Map.of()),
                        false,
                        false)));
        batch.changeImage(new MetadataRecord.PutBroker(new BrokerState(
                new BrokerIncarnation(brokerId, 1), new BrokerProfile(endpoint, endpoint, rack, host), live, false)));
    }

    public static List<List<Integer>> createTopics(WriteBatch batch, int topicCount, int partitionCount) {
        SplittableRandom random = new SplittableRandom(1);
        TopicOperations topics = new TopicOperations(
                ControllerSettings.DEFAULTS.limits(),
                state -> new ReplicaPlacer(state, 16, random),
                (_, _) -> false,
                new LeaderElections(new ControllerMetrics(new InMemoryMetrics()), _ -> false, (_, _) -> false));
        for (int index = 0; index < topicCount; index++) {
            topics.createTopic(
                    batch,
                    new ControllerRequest.CreateTopic(
                            new UUID(random.nextLong(), index),
                            "t" + index,
                            partitionCount,
                            3,
                            List.of(),
                            Map.of(),
                            false));
        }
        return TestCluster.listPartitions(batch.getImage()).values().stream()
                .map(PartitionState::replicas)
                .toList();
    }

    private static long countDistinct(WriteBatch batch, List<Integer> replicas, Function<BrokerProfile, String> key) {
        return replicas.stream()
                .map(brokerId -> key.apply(batch.getBroker(brokerId).profile()))
                .distinct()
                .count();
    }
}
