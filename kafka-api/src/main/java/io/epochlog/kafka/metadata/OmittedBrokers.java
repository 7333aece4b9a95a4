package io.epochlog.kafka.metadata;

import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.EventLoop;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The failed brokers that Metadata responses have omitted, by librdkafka client. That client lists groups on the brokers that it
 * knows, and so misses those of a broker that has returned. It closes its bootstrap connection, so only its address and
 * {@code client.id} identify it. Confined to the state thread.
 */
public final class OmittedBrokers {
    /** The default {@code topic.metadata.refresh.interval.ms}. */
    private static final long RETENTION_MS = 300_000;

    private static final int MAX_CLIENT_COUNT = 10_000;

    private final EventLoop loop;
    private final SequencedMap<ClientKey, Omission> omissions = new LinkedHashMap<>();

    private record ClientKey(InetAddress address, int clientIdHash) {
        ClientKey(Session session) {
            this(session.getClientAddress(), Objects.hashCode(session.getClientId()));
        }
    }

    private record Omission(List<Integer> brokerIds, long connectionId, long timeMs) {}

    public OmittedBrokers(EventLoop loop) {
        this.loop = loop;
    }

    void recordResponse(Session session, MetadataImage image, List<BrokerState> listedBrokers) {
        if (!session.getLibrary().isLibrdkafkaClient()) {
            return;
        }
        ClientKey key = new ClientKey(session);
        Omission previous = findOmission(key);
        if (previous != null
                && previous.connectionId() != session.getConnectionId()
                && listedBrokers.stream()
                        .anyMatch(broker ->
                                previous.brokerIds().contains(broker.identity().brokerId()))) {
            // This can be another process, or a listing whose brokers are already selected.
            return;
        }
        if (listedBrokers.size() == image.getBrokers().size()) {
            omissions.remove(key);
            return;
        }
        List<Integer> brokerIds = image.getBrokers().stream()
                .filter(broker -> !broker.live())
                .map(broker -> broker.identity().brokerId())
                .toList();
        omissions.putLast(key, new Omission(brokerIds, session.getConnectionId(), loop.getMonotonicMs()));
        if (omissions.size() > MAX_CLIENT_COUNT) {
            omissions.pollFirstEntry();
        }
    }

    /**
     * Returns whether the client may not know a coordinator. The caller must then close the connection, since librdkafka requests
     * Metadata on each new one. It selects the brokers of a listing before it connects, so that listing is still incomplete.
     */
    public boolean checkListing(Session session, MetadataImage image) {
        ClientKey key = new ClientKey(session);
        Omission omission = session.getLibrary().isLibrdkafkaClient() ? findOmission(key) : null;
        Topic offsetsTopic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        if (omission == null || offsetsTopic == null) {
            return false;
        }
        boolean incomplete = offsetsTopic.partitions().stream()
                .anyMatch(partition -> partition.leader() != null
                        && image.isLive(partition.leader())
                        && omission.brokerIds().contains(partition.leader().brokerId()));
        if (incomplete && omission.connectionId() != session.getConnectionId()) {
            omissions.remove(key);
        }
        return incomplete;
    }

    private @Nullable Omission findOmission(ClientKey key) {
        Omission omission = omissions.get(key);
        return omission != null && loop.getMonotonicMs() - omission.timeMs() < RETENTION_MS ? omission : null;
    }
}
