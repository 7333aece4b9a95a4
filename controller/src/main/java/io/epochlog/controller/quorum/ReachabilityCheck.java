package io.epochlog.controller.quorum;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.raft.MetadataLog;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a controller that misses a broker suspect itself first. It asks its standbys which brokers they hear, and
 * passes the leadership of the log to one that hears more. Brokers that have really failed therefore cause no change of
 * controller. Runs while the controller leads the log, and is confined to the state thread.
 */
public final class ReachabilityCheck {
    private static final Logger LOG = LoggerFactory.getLogger(ReachabilityCheck.class);

    private static final long QUERY_INTERVAL_MS = 100;

    /** Controllers notice a broker's failure or return at slightly different times. */
    private static final int MIN_CONSECUTIVE_ANSWERS = 3;

    /** A new leader reads the brokers' resent proposals before their heartbeats. Its failure detector has a longer grace period. */
    private static final long ACTIVATION_DELAY_MS = 1_000;

    private static final long RETRY_INTERVAL_MS = 1_000;
    private static final long SINGLE_BROKER_BACKOFF_MS = 60_000;

    private final NodeRuntime runtime;
    private final MetadataLog log;
    private final Supplier<MetadataImage> imageSource;
    private final Supplier<Set<Integer>> contactSource;
    private final Metrics.Counter resignationCounter;
    private final Map<Integer, Standby> standbys = new TreeMap<>();
    private long nextQueryMs = Long.MIN_VALUE;
    private long backoffEndMs = Long.MIN_VALUE;

    public ReachabilityCheck(
            NodeRuntime runtime,
            MetadataLog log,
            Supplier<MetadataImage> imageSource,
            Supplier<Set<Integer>> contactSource,
            Metrics.Counter resignationCounter) {
        this.runtime = runtime;
        this.log = log;
        this.imageSource = imageSource;
        this.contactSource = contactSource;
        this.resignationCounter = resignationCounter;
    }

    /** If {@code linkCongested} although the predecessor has just resigned, the congestion follows the leadership, or all share it. */
    public void runTick(Map<Integer, Endpoint> voters, boolean linkCongested) {
        long nowMs = runtime.loop().getMonotonicMs();
        if (nowMs < nextQueryMs) {
            return;
        }
        nextQueryMs = nowMs + QUERY_INTERVAL_MS;
        if (!isMissingBrokers() || (linkCongested && nowMs < backoffEndMs)) {
            closeConnections();
            return;
        }
        voters.forEach((nodeId, endpoint) -> {
            if (nodeId != runtime.nodeId()) {
                standbys.computeIfAbsent(nodeId, _ -> new Standby(nodeId, endpoint, nowMs))
                        .sendQuery(nowMs);
            }
        });
    }

    /** {@code followsResignation} means that the predecessor missed brokers. One broker with a lossy link must not keep that going. */
    public void handleActivation(boolean followsResignation) {
        long nowMs = runtime.loop().getMonotonicMs();
        nextQueryMs = nowMs + ACTIVATION_DELAY_MS;
        if (followsResignation) {
            backoffEndMs = nowMs + SINGLE_BROKER_BACKOFF_MS;
        }
    }

    public void closeConnections() {
        List.copyOf(standbys.values()).forEach(Standby::closeConnection);
    }

    private boolean isMissingBrokers() {
        return countMissingBrokers(contactSource.get()) > (runtime.loop().getMonotonicMs() < backoffEndMs ? 1 : 0);
    }

    private long countMissingBrokers(Set<Integer> contactIds) {
        return imageSource.get().getBrokers().stream()
                .filter(broker -> !contactIds.contains(broker.identity().brokerId()))
                .count();
    }

    private final class Standby implements PeerListener {
        private final int nodeId;
        private final PeerConnection connection;
        private long lastAnswerMs;
        private boolean answerPending;
        private int betterAnswerCount;

        Standby(int nodeId, Endpoint endpoint, long nowMs) {
            this.nodeId = nodeId;
            lastAnswerMs = nowMs;
            connection = runtime.network().connect(nodeId, endpoint, PeerService.CONTROL, this);
        }

        void sendQuery(long nowMs) {
            if (!answerPending) {
                answerPending = true;
                connection.sendMessage(BrokerMessage.CODEC, new BrokerMessage.Ping(null, true));
            } else if (nowMs - lastAnswerMs > RETRY_INTERVAL_MS) {
                closeConnection();
            }
        }

        void closeConnection() {
            connection.close();
            standbys.remove(nodeId);
        }

        /** An earlier release answers with its status, and is never asked to take over. */
        @Override
        public void handleMessage(ByteBuffer bytes) {
            if (!(connection.decodeMessage(ControllerMessage.CODEC, bytes)
                    instanceof ControllerMessage.Contacts contacts)) {
                return;
            }
            answerPending = false;
            lastAnswerMs = runtime.loop().getMonotonicMs();
            long localMissingCount = countMissingBrokers(contactSource.get());
            long remoteMissingCount = countMissingBrokers(new HashSet<>(contacts.brokerIds()));
            betterAnswerCount = remoteMissingCount < localMissingCount ? betterAnswerCount + 1 : 0;
            if (betterAnswerCount >= MIN_CONSECUTIVE_ANSWERS
                    && !log.listFailedPeerIds().contains(nodeId)) {
                LOG.warn(
                        "Controller {} misses {} brokers, and passes the leadership to controller {}, which misses {}",
                        runtime.nodeId(),
                        localMissingCount,
                        nodeId,
                        remoteMissingCount);
                resignationCounter.increment();
                nextQueryMs = lastAnswerMs + RETRY_INTERVAL_MS;
                closeConnections();
                log.transferLeadership(nodeId);
            }
        }

        @Override
        public void handleClose(CloseReason reason) {
            closeConnection();
        }
    }
}
