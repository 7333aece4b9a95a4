package io.epochlog.simulator.client;

import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** The connections of one Kafka client, and its view of a topic's leaders, which it refreshes only after errors. */
public final class SimulatedClient {
    private static final long WATCHDOG_INTERVAL_MS = 100;
    private static final long WATCHDOG_TIMEOUT_MS = 1_500;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final String topicName;
    private final Map<Integer, BrokerConnection> connections = new HashMap<>();
    private final Map<Integer, KnownLeader> leaders = new HashMap<>();
    private int refreshesInFlight;
    private long lastRefreshMs;
    private int lastFailedBrokerId = -1;
    private long copyArrivalMs;
    private boolean unreliable;
    private @Nullable String softwareName;

    public SimulatedClient(SimulatedCluster cluster, String topicName) {
        this.cluster = cluster;
        this.topicName = topicName;
        simulation = cluster.getSimulation();
        cluster.addStopListener(nodeId -> {
            BrokerConnection connection = connections.get(nodeId);
            if (connection != null && simulation.getRandom().nextInt(4) > 0) {
                simulation.scheduleMs(1, connection::abort);
            }
        });
    }

    /** Makes each new connection begin with an ApiVersions request that has {@code name}. */
    void setSoftwareName(String name) {
        softwareName = name;
    }

    /** Sets whether messages are sometimes delayed by seconds, and connections sometimes reset. */
    public void setUnreliable(boolean unreliable) {
        this.unreliable = unreliable;
    }

    /**
     * Models the brokers' watchdogs, which reset the connections of a frozen broker. A transaction takes several requests in series, and
     * without the resets each of them could wait for its own timeout. An unreliable client gets none.
     */
    void startWatchdogResets(BooleanSupplier isRunning) {
        for (int brokerId : cluster.getBrokerIds()) {
            if (simulation.getNode(brokerId).getPauseDurationMs() > WATCHDOG_TIMEOUT_MS
                    && !unreliable
                    && connections.containsKey(brokerId)) {
                connections.get(brokerId).abort();
            }
        }
        if (isRunning.getAsBoolean()) {
            simulation.scheduleMs(WATCHDOG_INTERVAL_MS, () -> startWatchdogResets(isRunning));
        }
    }

    /** Ends every connection, as a restart of the application does. */
    public void closeConnections() {
        new TreeMap<>(connections).values().forEach(BrokerConnection::abort);
        connections.clear();
    }

    /**
     * Java and librdkafka open a connection of their own to a group's new coordinator. An unreliable client reuses the one that it has, like
     * other libraries, whose commits the coordinator must then refuse.
     */
    void reconnectToCoordinator(int brokerId) {
        BrokerConnection previous = unreliable ? null : connections.remove(brokerId);
        if (previous != null) {
            int failedBrokerId = lastFailedBrokerId;
            previous.abort();
            lastFailedBrokerId = failedBrokerId;
        }
    }

    /** Like stock clients, prefers a broker whose connection has not just failed. */
    public int pickBrokerId() {
        List<Integer> brokerIds = cluster.getBrokerIds().stream()
                .filter(id -> id != lastFailedBrokerId)
                .toList();
        return brokerIds.get(simulation.getRandom().nextInt(brokerIds.size()));
    }

    /** Returns the presumed leader; without one, it starts a refresh. */
    public @Nullable KnownLeader findLeader(int partitionIndex) {
        KnownLeader leader = leaders.get(partitionIndex);
        if (leader == null || leader.brokerId() < 0) {
            refreshMetadata();
            return null;
        }
        return leader;
    }

    /** Like stock clients, ignores news of an older epoch. */
    public void updateLeader(int partitionIndex, int brokerId, int epoch) {
        if (epoch >= 0) {
            leaders.merge(
                    partitionIndex,
                    new KnownLeader(brokerId, epoch),
                    (known, added) -> added.epoch() >= known.epoch() ? added : known);
        }
    }

    public void refreshMetadata() {
        if (refreshesInFlight > 0 && simulation.getNowMs() - lastRefreshMs < 200) {
            return;
        }
        refreshesInFlight++;
        lastRefreshMs = simulation.getNowMs();
        MetadataRequestData request = new MetadataRequestData()
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topicName)));
        this.<MetadataResponseData>sendRequest(pickBrokerId(), request, 12, response -> {
            refreshesInFlight--;
            if (response != null) {
                response.topics()
                        .forEach(topic -> topic.partitions()
                                .forEach(partition -> updateLeader(
                                        partition.partitionIndex(), partition.leaderId(), partition.leaderEpoch())));
            }
        });
    }

    @SuppressWarnings("unchecked")
    public <R extends ApiMessage> void sendRequest(
            int brokerId, ApiMessage request, int version, ResponseHandler<R> handler) {
        BrokerConnection connection = connections.get(brokerId);
        SimulatedBroker broker = cluster.findBroker(brokerId);
        if (connection != null && !unreliable && broker != null && !broker.equals(connection.getBroker())) {
            // A restarted host resets a half-open connection at its first use, and a stock client then reconnects.
            simulation.scheduleMs(1, connection::abort);
            connection = null;
        }
        if (connection == null || connection.isClosed()) {
            if (broker == null) {
                simulation.scheduleMs(1, () -> handler.handleResponse(null));
                return;
            }
            connection =
                    new BrokerConnection(simulation, broker, this::drawDelayNanos, () -> lastFailedBrokerId = brokerId);
            connections.put(brokerId, connection);
            if (softwareName != null) {
                connection.sendRequest(
                        new ApiVersionsRequestData()
                                .setClientSoftwareName(softwareName)
                                .setClientSoftwareVersion("1"),
                        (short) 3,
                        _ -> {});
            }
        }
        sendFirstShardRequestAtRandom(connection);
        connection.sendRequest(request, (short) version, (ResponseHandler<ApiMessage>) handler);
        if (unreliable && simulation.getRandom().nextInt(50) == 0) {
            simulation.scheduleMs(simulation.getRandom().nextInt(5), connection::abort);
        }
    }

    /** Returns when the last of the delayed copies so far arrives. */
    long getCopyArrivalMs() {
        return copyArrivalMs;
    }

    /** At times sends a copy of {@code request} that is delayed until the client has timed out, and has gone on to later requests. */
    void sendDelayedCopyAtRandom(int brokerId, ApiMessage request, int version) {
        if (unreliable && hasOpenConnection(brokerId) && simulation.getRandom().nextInt(6) == 0) {
            sendAbandonedRequest(brokerId, request, version);
        }
    }

    /** Sends {@code request} with a delay, and disconnects. Does nothing without a connection. */
    void sendAbandonedRequest(int brokerId, ApiMessage request, int version) {
        if (hasOpenConnection(brokerId)) {
            BrokerConnection connection = Objects.requireNonNull(connections.get(brokerId));
            long delayMs =
                    simulation.getRandom().nextLong(simulation.getRandom().nextBoolean() ? 100 : 1_000);
            copyArrivalMs = Math.max(copyArrivalMs, simulation.getNowMs() + delayMs);
            connection.delayArrivals(TimeUnit.MILLISECONDS.toNanos(delayMs));
            connection.sendRequest(request, (short) version, _ -> {});
            connection.abort();
        }
    }

    /**
     * Sends {@code request} through a proxy that holds it for {@code delayMs}, and the client's disconnect for {@code delayMs} longer. Does
     * nothing without a connection.
     */
    public void sendHeldRequest(int brokerId, ApiMessage request, int version, long delayMs) {
        if (hasOpenConnection(brokerId)) {
            BrokerConnection connection = Objects.requireNonNull(connections.get(brokerId));
            connection.delayArrivals(TimeUnit.MILLISECONDS.toNanos(delayMs));
            connection.sendRequest(request, (short) version, _ -> {});
            connection.delayArrivals(TimeUnit.MILLISECONDS.toNanos(2 * delayMs));
            connection.abort();
        }
    }

    private boolean hasOpenConnection(int brokerId) {
        return connections.containsKey(brokerId) && !connections.get(brokerId).isClosed();
    }

    private long drawDelayNanos() {
        RandomGenerator random = simulation.getRandom();
        return unreliable && random.nextInt(200) == 0
                ? random.nextLong(2_500_000_000L)
                : random.nextLong(50_000, 1_000_000);
    }

    /** Moves a connection back to shard 0, briefly or for long, so that faults also meet moves and requests that span shards. */
    private void sendFirstShardRequestAtRandom(BrokerConnection connection) {
        RandomGenerator random = simulation.getRandom();
        if (connection.getBroker().runtimes().size() > 1 && random.nextInt(100) == 0) {
            connection.sendRequest(
                    random.nextInt(8) == 0 ? new DescribeClusterRequestData() : new ApiVersionsRequestData(),
                    (short) 0,
                    _ -> {});
        }
    }

    /** A partition's leader in one epoch. */
    public record KnownLeader(int brokerId, int epoch) {}
}
