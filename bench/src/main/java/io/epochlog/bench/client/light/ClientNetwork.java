package io.epochlog.bench.client.light;

import io.epochlog.bench.client.RunContext;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The connections and the timer of one light client. Owned by its event loop. */
final class ClientNetwork {
    /** A client time that never arrives. */
    static final long NEVER = Long.MAX_VALUE;

    private static final long ORIGIN_NANOS = System.nanoTime();

    private final RunContext context;
    private final EventLoop eventLoop;
    private final NetworkSettings settings;
    private final String clientId;
    private final List<Node> bootstrapNodes = new ArrayList<>();
    private final Map<Integer, Node> brokers = new HashMap<>();
    /** Keyed as in the Java client: by node ID, negative for bootstrap, counting down from the maximum for coordinators. */
    private final Map<Integer, BrokerConnection> connections = new HashMap<>();

    private Runnable poll = () -> {};
    private @Nullable Future<?> wakeup;
    private long wakeupTimeUs = NEVER;
    private int disconnectCount;
    private boolean isStopped;

    ClientNetwork(RunContext context, EventLoop eventLoop, NetworkSettings settings, String clientId) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.settings = settings;
        this.clientId = clientId;
        for (String address : context.bootstrapServers().strip().split("\\s*,\\s*", -1)) {
            bootstrapNodes.add(new Node(-1 - bootstrapNodes.size(), Utils.getHost(address), Utils.getPort(address)));
        }
    }

    /** Returns the client time: monotonic, positive, and independent of the start of the load. */
    static long getTimeUs() {
        return (System.nanoTime() - ORIGIN_NANOS) / 1000;
    }

    RunContext getContext() {
        return context;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    NetworkSettings getSettings() {
        return settings;
    }

    String getClientId() {
        return clientId;
    }

    /** Increases whenever a connection fails, which is a reason to refresh the metadata. */
    int getDisconnectCount() {
        return disconnectCount;
    }

    void start(Runnable clientPoll) {
        poll = clientPoll;
        pollNow();
    }

    /** Ends polling. Responses to requests in flight are still handled. */
    void stop() {
        isStopped = true;
    }

    void pollNow() {
        if (!isStopped) {
            runGuarded(poll);
        }
    }

    /** Runs client code. An exception is fatal to the client, as it is when a Java client throws. */
    void runGuarded(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    void fail(Throwable cause) {
        if (!isStopped) {
            isStopped = true;
            context.errors().report("a light client", cause);
        }
    }

    /** Returns whether {@code timeUs} has come, and otherwise arranges a poll no later than then. */
    boolean isDue(long timeUs) {
        long nowUs = getTimeUs();
        if (timeUs <= nowUs) {
            return true;
        }
        schedulePoll(timeUs);
        return false;
    }

    /** Only the earliest requested time is kept, so every poll requests again what it still waits for. */
    void schedulePoll(long timeUs) {
        if (timeUs < wakeupTimeUs && !isStopped) {
            if (wakeup != null) {
                wakeup.cancel(false);
            }
            wakeupTimeUs = timeUs;
            wakeup = eventLoop.schedule(this::handleWakeup, timeUs - getTimeUs(), TimeUnit.MICROSECONDS);
        }
    }

    /** Returns the time at which to retry after {@code failureCount} earlier consecutive failures. */
    long computeRetryTimeUs(int failureCount) {
        return getTimeUs() + 1000 * settings.retryBackoff().backoff(failureCount);
    }

    void replaceBrokers(List<Node> nodes) {
        brokers.clear();
        nodes.forEach(this::addBroker);
    }

    void addBroker(Node node) {
        brokers.put(node.id(), node);
    }

    /** Returns the connection to a broker, connected or not, or null if its address is unknown. */
    @Nullable
    BrokerConnection findConnection(int nodeId) {
        Node node = brokers.get(nodeId);
        return node == null ? null : getConnection(nodeId, node);
    }

    BrokerConnection getCoordinatorConnection(Node node) {
        return getConnection(Integer.MAX_VALUE - node.id(), node);
    }

    /**
     * Returns the ready connection with the fewest requests in flight. If none is ready, returns null and makes sure
     * that a connection attempt is under way or scheduled.
     */
    @Nullable
    BrokerConnection selectLeastLoaded() {
        List<Node> candidates = new ArrayList<>(brokers.isEmpty() ? bootstrapNodes : brokers.values());
        Collections.shuffle(candidates, ThreadLocalRandom.current());
        List<BrokerConnection> existing = candidates.stream()
                .flatMap(node -> Stream.ofNullable(connections.get(node.id())))
                .toList();
        Optional<BrokerConnection> ready = existing.stream()
                .filter(BrokerConnection::isReady)
                .min(Comparator.comparingInt(BrokerConnection::getInFlightCount));
        if (ready.isEmpty() && existing.stream().noneMatch(BrokerConnection::isConnecting)) {
            candidates.stream()
                    .map(node -> getConnection(node.id(), node))
                    .min(Comparator.comparingLong(BrokerConnection::getReconnectTimeUs))
                    .orElseThrow()
                    .ensureReady();
        }
        return ready.orElse(null);
    }

    void handleDisconnect() {
        disconnectCount++;
        pollNow();
    }

    private BrokerConnection getConnection(int key, Node node) {
        BrokerConnection connection = connections.get(key);
        if (connection == null) {
            connection = new BrokerConnection(this, node);
            connections.put(key, connection);
        }
        connection.setNode(node);
        return connection;
    }

    private void handleWakeup() {
        wakeup = null;
        wakeupTimeUs = NEVER;
        pollNow();
    }
}
