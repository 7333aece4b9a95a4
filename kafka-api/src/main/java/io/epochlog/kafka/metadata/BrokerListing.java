package io.epochlog.kafka.metadata;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.SessionRegistry;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which brokers a client knows. A broker can fail and return within a second, whereas clients expect Kafka's nine.
 * Confined to the state thread.
 */
final class BrokerListing {
    private static final long FAILED_BROKER_RETENTION_MS = 10_000;

    /** After a failure all consumers ask at once, and each request must not scan all sessions. */
    private static final long CLIENT_KEY_CACHE_TIME_MS = 1_000;

    private final EventLoop loop;
    private final SessionRegistry sessions;

    /** {@link Long#MAX_VALUE} for a live broker, since a response can precede the update that reports its failure. */
    private final Map<Integer, Long> lastLiveTimesMs = new HashMap<>();

    private List<BrokerListing> shardListings = List.of();

    /** The other shards read it, since a client's connections can be on any of them. */
    private volatile Set<ClientKey> dataClientKeys = Set.of();

    private long keysExpiryMs = Long.MIN_VALUE;
    private long listedImageIndex = -1;

    /** Those of the image at {@code listedImageIndex}. */
    private List<BrokerState> liveBrokers = List.of();

    /** What the connections of one client have in common. It has hash codes, so that a cached key keeps no long string in memory. */
    private record ClientKey(String addressAndId, int softwareHash) {
        ClientKey(Session session) {
            this(
                    session.getGroupClient().getClientKey(),
                    session.getProfile().getSoftware().hashCode());
        }
    }

    BrokerListing(EventLoop loop, SessionRegistry sessions) {
        this.loop = loop;
        this.sessions = sessions;
    }

    void linkShards(List<BrokerListing> listings) {
        shardListings = listings;
        if (listings.size() > 1) {
            loop.repeatEveryMs(CLIENT_KEY_CACHE_TIME_MS, this::updateDataClientKeys);
        }
    }

    /**
     * Lists the live brokers, or all of them while none is live, as after a pause of the whole cluster. librdkafka forgets
     * every broker that a response omits, and would have none left to ask.
     *
     * <p>librdkafka can deadlock if it forgets a broker while it validates a position there, so its consumers keep a failed
     * broker until their partitions have moved. Admin clients do not, because they wait for every listed broker.
     * A transactional producer keeps it too: it fails a transaction if it forgets the group's coordinator during a
     * TxnOffsetCommit.
     */
    List<BrokerState> listBrokers(MetadataImage image, Session session, boolean namesTopics) {
        if (image.getIndex() != listedImageIndex) {
            listedImageIndex = image.getIndex();
            List<BrokerState> current =
                    image.getBrokers().stream().filter(BrokerState::live).toList();
            // The same instance lets each response find its encoding without comparing the elements.
            liveBrokers = current.equals(liveBrokers) ? liveBrokers : current;
        }
        List<BrokerState> brokers = liveBrokers;
        if (liveBrokers.isEmpty()) {
            brokers = List.copyOf(image.getBrokers());
        } else if (liveBrokers.size() < image.getBrokers().size() && keepsFailedBrokers(session, namesTopics)) {
            brokers = image.getBrokers().stream()
                    .filter(broker -> broker.live() || hasFailedRecently(broker))
                    .toList();
        }
        session.getMetadataRequestState().setListedBrokerCount(brokers.size());
        return brokers;
    }

    /** An admin client can share a consumer's key, but it names no topics when it refreshes its brokers. */
    private boolean keepsFailedBrokers(Session session, boolean namesTopics) {
        return !session.getProfile().hasBehavior(ClientBehavior.TOLERATES_OMITTED_BROKERS)
                && (isDataConnection(session) || (namesTopics && isDataClient(new ClientKey(session))));
    }

    private static boolean isDataConnection(Session session) {
        return session.getConsumerState().isConsumer()
                || session.getMetadataRequestState().isCoordinatorClient();
    }

    private boolean isDataClient(ClientKey key) {
        if (loop.getMonotonicMs() >= keysExpiryMs) {
            updateDataClientKeys();
        }
        return shardListings.stream().anyMatch(listing -> listing.dataClientKeys.contains(key));
    }

    private void updateDataClientKeys() {
        keysExpiryMs = loop.getMonotonicMs() + CLIENT_KEY_CACHE_TIME_MS;
        dataClientKeys = sessions.listSessions().stream()
                .filter(session -> isDataConnection(session)
                        && !session.getProfile().hasBehavior(ClientBehavior.TOLERATES_OMITTED_BROKERS))
                .map(ClientKey::new)
                .collect(Collectors.toSet());
    }

    void handleMetadataUpdate(MetadataUpdate update) {
        boolean brokerReturned = false;
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutBroker(BrokerState broker)) {
                BrokerState previous =
                        update.previousImage().findBroker(broker.identity().brokerId());
                boolean wasLive = previous != null && previous.live();
                brokerReturned |= broker.live() && !wasLive;
                if (broker.live() || wasLive) {
                    lastLiveTimesMs.put(
                            broker.identity().brokerId(), broker.live() ? Long.MAX_VALUE : loop.getMonotonicMs());
                }
            }
        }
        if (brokerReturned) {
            disconnectUninformedClients(update.image());
        }
    }

    private boolean hasFailedRecently(BrokerState broker) {
        return lastLiveTimesMs.getOrDefault(broker.identity().brokerId(), Long.MIN_VALUE)
                > loop.getMonotonicMs() - FAILED_BROKER_RETENTION_MS;
    }

    /**
     * A Java client before 4.0 never returns to its bootstrap servers, so one that knows at most half of the brokers could lose
     * all of them in one failure. A disconnect makes it ask again.
     */
    private void disconnectUninformedClients(MetadataImage image) {
        long liveCount = image.getBrokers().stream().filter(BrokerState::live).count();
        for (Session session : sessions.listSessions()) {
            if (session.getProfile().hasBehavior(ClientBehavior.ABANDONS_BOOTSTRAP_SERVERS)
                    && session.getMetadataRequestState().getListedBrokerCount() <= liveCount / 2) {
                session.closeAfterRequests();
            }
        }
    }
}
