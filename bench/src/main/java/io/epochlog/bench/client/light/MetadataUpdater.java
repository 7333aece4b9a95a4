package io.epochlog.bench.client.light;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/**
 * Refreshes one client's metadata on request, after a disconnect, after an error of any partition and at {@code metadata.max.age.ms}. The backoff between
 * refreshes grows while they bring no new leader epoch, and with each disconnect while one is due. Owned by the client's event loop.
 */
final class MetadataUpdater {
    private final ClientNetwork network;
    private final MetadataCache cache;
    private final Semaphore requestPermits;
    private final List<String> topicNames;
    /** Applies the current snapshot to the client's partitions and returns whether any epoch changed. */
    private final BooleanSupplier applySnapshot;

    private MetadataSnapshot snapshot = MetadataSnapshot.EMPTY;
    private Set<Uuid> assignedTopicIds = Set.of();
    private boolean isRequested = true;
    private boolean isInFlight;
    private int permitCount;
    private int handledDisconnectCount;
    private int unchangedCount;
    private int failureCount;
    private long backoffEndUs;
    private long expiryTimeUs = ClientNetwork.NEVER;

    /** A request in flight holds one of {@code requestPermits} for each of its topics. Clients may share them. Without {@code topicNames},
     * it requests the assigned topics by ID, as the Java consumer does for a {@code SubscriptionPattern}.
     */
    MetadataUpdater(
            ClientNetwork network,
            MetadataCache cache,
            Semaphore requestPermits,
            List<String> topicNames,
            BooleanSupplier applySnapshot) {
        this.network = network;
        this.cache = cache;
        this.requestPermits = requestPermits;
        this.topicNames = topicNames;
        this.applySnapshot = applySnapshot;
    }

    MetadataSnapshot getSnapshot() {
        return snapshot;
    }

    /** Returns whether the brokers and all named topics are known. */
    boolean hasAllTopics() {
        return !snapshot.getBrokers().isEmpty();
    }

    void setAssignedTopics(Set<Uuid> topicIds) {
        if (topicNames.isEmpty()) {
            isRequested |= !assignedTopicIds.containsAll(topicIds);
            assignedTopicIds = topicIds;
        }
    }

    void requestUpdate() {
        isRequested = true;
    }

    /** Returns the leader's connection, or null after requesting a refresh if the leader is unknown. */
    @Nullable
    BrokerConnection findLeaderConnection(PartitionLeader leader) {
        BrokerConnection connection = network.findConnection(leader.getNodeId());
        isRequested |= connection == null;
        return connection;
    }

    /** Call last in a poll, so that it sees the poll's requests for a refresh. */
    void poll() {
        if (handledDisconnectCount != network.getDisconnectCount()) {
            handledDisconnectCount = network.getDisconnectCount();
            if (isRequested && !isInFlight && backoffEndUs <= ClientNetwork.getTimeUs()) {
                backoffEndUs = network.computeRetryTimeUs(failureCount++);
            }
            isRequested = true;
        }
        if (isInFlight || !network.isDue(isRequested ? backoffEndUs : expiryTimeUs)) {
            return;
        }
        permitCount = Math.max(1, topicNames.size() + assignedTopicIds.size());
        BrokerConnection connection =
                requestPermits.availablePermits() >= permitCount ? network.selectLeastLoaded() : null;
        if (connection == null || !requestPermits.tryAcquire(permitCount)) {
            network.schedulePoll(network.computeRetryTimeUs(0));
        } else {
            isInFlight = true;
            connection.sendRaw(
                    topicNames.isEmpty()
                            ? MetadataRequest.Builder.forTopicIds(assignedTopicIds)
                            : MetadataRequest.Builder.forTopicNames(topicNames, false),
                    this::handleResponse,
                    () -> finishAttempt(false));
        }
    }

    private void handleResponse(ByteBuffer body, short version) {
        MetadataSnapshot received = cache.decodeResponse(body, version);
        isRequested = received.getTopicCount() < topicNames.size()
                || !received.containsTopics(assignedTopicIds)
                || received.getBrokers().isEmpty();
        if (!received.getBrokers().isEmpty()) {
            network.replaceBrokers(received.getBrokers());
        }
        if (!isRequested) {
            snapshot = received.addEarlierTopics(snapshot);
            expiryTimeUs =
                    ClientNetwork.getTimeUs() + 1000 * network.getSettings().metadataMaxAgeMs();
        }
        failureCount = 0;
        finishAttempt(!isRequested && applySnapshot.getAsBoolean());
        isRequested |= received.hasPartitionError();
    }

    private void finishAttempt(boolean hasChanged) {
        isInFlight = false;
        requestPermits.release(permitCount);
        unchangedCount = hasChanged ? 0 : unchangedCount + 1;
        backoffEndUs = network.computeRetryTimeUs(Math.max(0, unchangedCount - 1));
    }
}
