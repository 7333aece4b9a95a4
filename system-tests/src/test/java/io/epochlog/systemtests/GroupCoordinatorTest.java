package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.GroupAssignment;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock consumers in the situations in which Kafka's group state machine needs the coordinator's guards. */
@Tag("long")
class GroupCoordinatorTest {
    private static final int PARTITION_COUNT = 6;
    private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);
    /** Empty while the first member is to block in its assignor, or in its revocation callback. */
    private static final Semaphore ASSIGNOR_PERMITS = new Semaphore(1);

    private static final Semaphore REVOCATION_PERMITS = new Semaphore(1);

    @RegisterExtension
    static final ClusterFixture FIXTURE = new ClusterFixture(ClusterSpec.DEFAULTS
            .withControllerCount(1)
            .withSettings(Map.of("group.consumer.session.timeout.ms", "6000", "group.offsets.partitions", "1")));

    private final StockClients clients = FIXTURE.getClients();
    private final Map<TopicPartition, Member> owners = new ConcurrentHashMap<>();
    private final Set<TopicPartition> sharedPartitions = ConcurrentHashMap.newKeySet();
    private final List<Member> members = new ArrayList<>();

    @AfterEach
    void stopMembers() {
        ASSIGNOR_PERMITS.release();
        REVOCATION_PERMITS.release();
        members.forEach(member -> member.running = false);
        members.forEach(member -> member.completion.join());
        assertThat(sharedPartitions).as("partitions with two owners").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"assigning", "revoking"})
    void migratesDuringRebalanceWithOneOwnerPerPartition(String name) throws Exception {
        Semaphore permits = name.equals("assigning") ? ASSIGNOR_PERMITS : REVOCATION_PERMITS;
        clients.createTopic(name, PARTITION_COUNT);
        startClassicMember(name);
        waitForOwnerCount(1);
        permits.drainPermits();
        Member second = startClassicMember(name);
        assertThat(Polling.waitUntil(StockClients.TIMEOUT, permits::hasQueuedThreads))
                .isTrue();
        if (name.equals("assigning")) {
            second.running = false;
            startClassicMember(name);
            Thread.sleep(Duration.ofSeconds(1));
        }

        members.add(new Member(name, Map.of("group.id", name, "group.protocol", "consumer")));
        Thread.sleep(OBSERVATION_PERIOD);
        permits.release();
        waitForOwnerCount(3);
    }

    @Test
    void doesNotWaitForDepartedMemberAfterCoordinatorPause() throws Exception {
        String name = clients.createTopic("leaving", PARTITION_COUNT);
        startClassicMember(name);
        Member leaving = startClassicMember(name);
        waitForOwnerCount(2);
        int coordinatorId = describeGroup(name).coordinator().id();

        ASSIGNOR_PERMITS.drainPermits();
        leaving.running = false;
        leaving.completion.join();
        FIXTURE.getCluster().pauseNode(coordinatorId);
        Thread.sleep(Duration.ofSeconds(2));
        FIXTURE.getCluster().resumeNode(coordinatorId);
        ASSIGNOR_PERMITS.release();

        waitForOwnerCount(1);
    }

    @Test
    void refusesCostlyRegexAndOversizedCommitWithoutCreatingGroup() throws Exception {
        String name = clients.createTopic("refused", 1);
        Map<String, Object> settings = Map.of("group.id", name, "group.protocol", "consumer");
        try (var subscriber = clients.createConsumer(settings);
                var committer = clients.createConsumer(settings);
                Admin admin = clients.createAdmin()) {
            subscriber.subscribe(new SubscriptionPattern("([a-z]{1,1000}){1,1000}"));
            assertThatThrownBy(() -> subscriber.poll(StockClients.TIMEOUT)).hasMessageContaining("is too large");
            assertThatThrownBy(() -> committer.commitSync(
                            Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(0, "x".repeat(5_000)))))
                    .isInstanceOf(OffsetMetadataTooLarge.class);

            assertThat(admin.listGroups().all().get())
                    .noneMatch(group -> group.groupId().equals(name));
        }
    }

    @Test
    void expiresMembersWhoseIdsConcatenateToEqualStrings() throws Exception {
        Map<String, String> memberIdsByGroupId = Map.of("timer", "key-0", "timer-key", "0");
        clients.fetchCommittedOffsets("timer");
        for (NodeSpec broker : FIXTURE.getCluster().getBrokers()) {
            try (WireClient client = new WireClient(broker.host(), Objects.requireNonNull(broker.kafkaPort()))) {
                for (var entry : memberIdsByGroupId.entrySet()) {
                    ConsumerGroupHeartbeatRequestData join = new ConsumerGroupHeartbeatRequestData()
                            .setGroupId(entry.getKey())
                            .setMemberId(entry.getValue())
                            .setRebalanceTimeoutMs(1_000)
                            .setSubscribedTopicNames(List.of("absent"))
                            .setTopicPartitions(List.of());
                    client.sendRequest(
                            new ConsumerGroupHeartbeatRequest.Builder(join).build(),
                            ConsumerGroupHeartbeatResponse.class);
                }
            }
        }
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> memberIdsByGroupId.keySet().stream()
                                .allMatch(groupId ->
                                        describeGroup(groupId).members().isEmpty())))
                .isTrue();
    }

    private ConsumerGroupDescription describeGroup(String groupId) {
        try (Admin admin = clients.createAdmin()) {
            return admin.describeConsumerGroups(List.of(groupId))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .get(groupId);
        }
    }

    /** The session timeout exceeds that of the test, so only LeaveGroup can remove the member. */
    private Member startClassicMember(String name) {
        members.add(new Member(
                name,
                Map.of(
                        "group.id",
                        name,
                        "session.timeout.ms",
                        300_000,
                        "heartbeat.interval.ms",
                        200,
                        "partition.assignment.strategy",
                        BlockingAssignor.class.getName())));
        return members.getLast();
    }

    private void waitForOwnerCount(int ownerCount) {
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT,
                        () -> owners.size() == PARTITION_COUNT
                                && Set.copyOf(owners.values()).size() == ownerCount))
                .as("owners=%s", owners)
                .isTrue();
    }

    /** Instantiated by the consumer. */
    public static final class BlockingAssignor extends CooperativeStickyAssignor {
        @Override
        public GroupAssignment assign(Cluster metadata, GroupSubscription subscriptions) {
            ASSIGNOR_PERMITS.acquireUninterruptibly();
            ASSIGNOR_PERMITS.release();
            return super.assign(metadata, subscriptions);
        }
    }

    private final class Member implements ConsumerRebalanceListener {
        private final CompletableFuture<Void> completion;
        private volatile boolean running = true;

        private Member(String topic, Map<String, Object> settings) {
            completion = CompletableFuture.runAsync(
                    () -> {
                        try (var consumer = clients.createConsumer(settings)) {
                            consumer.subscribe(List.of(topic), this);
                            while (running) {
                                consumer.poll(StockClients.POLL_TIMEOUT);
                            }
                        }
                    },
                    task -> Thread.ofPlatform().daemon().start(task));
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            partitions.stream()
                    .filter(partition -> owners.put(partition, this) != null)
                    .forEach(sharedPartitions::add);
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            REVOCATION_PERMITS.acquireUninterruptibly();
            REVOCATION_PERMITS.release();
            partitions.forEach(partition -> owners.remove(partition, this));
        }
    }
}
