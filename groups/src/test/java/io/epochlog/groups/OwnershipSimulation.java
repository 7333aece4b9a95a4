package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiMessage;

/** One group of {@link SimulatedConsumer}s, its topics and its network. Checks who owns each partition. */
public final class OwnershipSimulation {
    static final String GROUP_ID = "billing";
    /** Exceeds two KIP-848 session timeouts, for a crashed member and for the successor that waited for its instance ID. */
    private static final long CONVERGENCE_TIME_MS = 120_000;

    public final CoordinatorFixture fixture;
    public final RandomGenerator random;
    final List<SimulatedConsumer> consumers = new ArrayList<>();
    final Map<String, Uuid> topicIds = new TreeMap<>();
    final Map<Uuid, String> topicNames = new TreeMap<>();
    final Map<String, Integer> partitionCounts = new TreeMap<>();
    public double messageLossProbability;

    public OwnershipSimulation(long seed) {
        fixture = CoordinatorFixture.startCoordinator(seed, CoordinatorFixture.SETTINGS);
        random = fixture.simulation.getRandom();
    }

    /** Creates the topic if it does not exist. */
    public void addPartitions(String topicName, int addedCount) {
        int count = partitionCounts.merge(topicName, addedCount, Integer::sum);
        if (count == addedCount) {
            topicIds.put(topicName, fixture.createTopic(topicName, count));
            topicNames.put(topicIds.get(topicName), topicName);
        } else {
            fixture.applyRecords(CoordinatorFixture.describeTopic(
                    fixture.getImage().findTopic(topicName).id(), topicName, count));
        }
    }

    /** Runs {@code task} between the topic's deletion and its undeletion. */
    public void runWhileHidden(String topicName, Runnable task) {
        int partitionCount = partitionCounts.remove(topicName);
        Topic topic = fixture.hideTopic(topicName, 1);
        task.run();
        fixture.undeleteTopic(topic, topicName);
        partitionCounts.put(topicName, partitionCount);
    }

    List<TopicPartition> listPartitions(Collection<String> names) {
        return names.stream()
                .distinct()
                .flatMap(name -> IntStream.range(0, partitionCounts.getOrDefault(name, 0))
                        .mapToObj(index -> new TopicPartition(name, index)))
                .toList();
    }

    public <T extends SimulatedConsumer> T startConsumer(T consumer) {
        consumers.add(consumer);
        consumer.runPollLoop();
        return consumer;
    }

    public void runForMs(long durationMs) {
        fixture.simulation.runForMs(durationMs);
    }

    /** {@code callback} receives null if the request or its response is lost. */
    <T extends ApiMessage> void sendRequest(ApiMessage request, int version, Consumer<T> callback) {
        if (random.nextDouble() < messageLossProbability) {
            callback.accept(null);
        } else {
            fixture.<T>send(
                    request,
                    version,
                    response -> callback.accept(random.nextDouble() < messageLossProbability ? null : response));
        }
    }

    void assertAtMostOneOwner() {
        assertThat(consumers.stream().flatMap(consumer -> consumer.fetchedPartitions.stream()))
                .as(this::describeState)
                .doesNotHaveDuplicates();
    }

    public void assertExactlyOneOwnerAfterConvergence() {
        runForMs(CONVERGENCE_TIME_MS);
        assertThat(consumers.stream()
                        .flatMap(consumer -> consumer.ownedPartitions.stream()
                                .filter(partition ->
                                        consumer.listSubscribedTopics().contains(partition.topic()))))
                .as(this::describeState)
                .containsExactlyInAnyOrderElementsOf(listPartitions(consumers.stream()
                        .flatMap(consumer -> consumer.listSubscribedTopics().stream())
                        .toList()));
        assertThat(fixture.getCount("group_unexpected_errors_total")).isZero();
    }

    private String describeState() {
        return "nowMs=" + fixture.simulation.getNowMs() + " consumers=" + consumers;
    }
}
