package io.epochlog.groups;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiMessage;

/** A consumer process of either protocol, whose application can be slow to poll and to run its rebalance callbacks. */
public abstract class SimulatedConsumer {
    private static final long POLL_INTERVAL_MS = 50;

    final OwnershipSimulation group;
    final String instanceId;
    /** Topic names, or one regular expression that ends with an asterisk. */
    public List<String> subscription;

    public LongSupplier processingDelayMs = () -> 0;
    String memberId = "";
    public List<TopicPartition> ownedPartitions = List.of();
    /** Omits the owned partitions whose topic was no longer subscribed when they were assigned. */
    List<TopicPartition> fetchedPartitions = List.of();

    private boolean requestInFlight;
    private boolean stopped;

    SimulatedConsumer(OwnershipSimulation group, String instanceId, List<String> subscription) {
        this.group = group;
        this.instanceId = instanceId;
        this.subscription = subscription;
    }

    /** Called while no request is in flight. */
    abstract void sendNextRequest();

    abstract void sendLeave();

    final void runPollLoop() {
        if (!requestInFlight) {
            sendNextRequest();
        }
        scheduleMs(POLL_INTERVAL_MS, this::runPollLoop);
    }

    public final void stopProcess(boolean sendsLeave) {
        stopped = true;
        group.consumers.remove(this);
        if (sendsLeave) {
            sendLeave();
        }
    }

    final String findRegex() {
        return subscription.getFirst().endsWith("*") ? subscription.getFirst() : null;
    }

    final List<String> listSubscribedTopics() {
        return findRegex() == null
                ? subscription
                : group.topicIds.keySet().stream()
                        .filter(name -> name.matches(findRegex()))
                        .toList();
    }

    final void setOwnedPartitions(List<TopicPartition> partitions) {
        List<String> topics = listSubscribedTopics();
        ownedPartitions = partitions;
        fetchedPartitions = partitions.stream()
                .filter(partition -> topics.contains(partition.topic()) || fetchedPartitions.contains(partition))
                .toList();
        group.assertAtMostOneOwner();
    }

    final long getNowMs() {
        return group.fixture.simulation.getNowMs();
    }

    final void scheduleMs(long delayMs, Runnable task) {
        group.fixture.simulation.scheduleMs(delayMs, () -> {
            if (!stopped) {
                task.run();
            }
        });
    }

    final <T extends ApiMessage> void sendRequest(ApiMessage request, int version, Consumer<T> callback) {
        requestInFlight = true;
        group.<T>sendRequest(
                request,
                version,
                response -> scheduleMs(1, () -> {
                    requestInFlight = false;
                    callback.accept(response);
                }));
    }

    @Override
    public String toString() {
        return "\n" + getClass().getSimpleName() + " memberId=" + memberId + " instanceId=" + instanceId
                + " subscription=" + subscription + " ownedPartitions=" + ownedPartitions;
    }
}
