package io.epochlog.testkit;

import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The links between nodes. Connections are reliable and FIFO, like TCP: faults delay messages or end the stream. */
public final class SimulatedNetwork {
    /** Time after which a connection attempt that got no response ends as {@link CloseReason#CLOSED}. */
    public static final long CONNECT_TIMEOUT_MS = 3_000;

    /** The minimum retransmission timeout of Linux. */
    private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

    /** Linux retransmits an unanswered SYN after this time. */
    private static final long SYN_RETRANSMISSION_MS = 1_000;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private final Set<Link> blockedLinks = new HashSet<>();
    private final Set<Link> refusedLinks = new HashSet<>();
    private final Map<Link, Double> corruptionRates = new HashMap<>();
    private final Map<Integer, Double> lossRates = new HashMap<>();
    private final Map<Integer, Integer> maxMessageBytes = new HashMap<>();
    private final Map<Link, Long> linkDelaysNanos = new HashMap<>();
    private final Map<Link, Long> connectDelaysNanos = new HashMap<>();
    private long minDelayNanos = 50_000;
    private long maxDelayNanos = 500_000;
    private long bytesPerSecond = Long.MAX_VALUE;
    private long deliveredMessageCount;

    SimulatedNetwork(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Sets the range of the one-way delay. */
    public void setDelayNanos(long minDelayNanos, long maxDelayNanos) {
        this.minDelayNanos = minDelayNanos;
        this.maxDelayNanos = maxDelayNanos;
    }

    /** Adds {@code delayNanos} to each message that {@code sourceId} sends to {@code targetId}. */
    public void setLinkDelayNanos(int sourceId, int targetId, long delayNanos) {
        linkDelaysNanos.put(new Link(sourceId, targetId), delayNanos);
    }

    /** Adds to the duration of each later TCP connect of {@code sourceId} to {@code targetId}, which ignores link delays. */
    public void setConnectDelayNanos(int sourceId, int targetId, long delayNanos) {
        connectDelaysNanos.put(new Link(sourceId, targetId), delayNanos);
    }

    /** Limits each direction of each connection, so that a large message delays those behind it. */
    public void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Holds what {@code sourceId} sends to {@code targetId}. No connection between them can be established. */
    public void blockLink(int sourceId, int targetId) {
        blockedLinks.add(new Link(sourceId, targetId));
    }

    /** Blocks both directions. */
    public void partition(int firstId, int secondId) {
        blockLink(firstId, secondId);
        blockLink(secondId, firstId);
    }

    /** Delivers what {@link #blockLink} held. Call {@link #resetConnections} first to lose it instead. */
    public void unblockLink(int sourceId, int targetId) {
        blockedLinks.remove(new Link(sourceId, targetId));
        connections.forEach(SimulatedConnection::scheduleDelivery);
    }

    public void unblockAllLinks() {
        blockedLinks.clear();
        connections.forEach(SimulatedConnection::scheduleDelivery);
    }

    /** Closes the connections between two nodes and loses a suffix of the messages in flight. */
    public void resetConnections(int firstId, int secondId) {
        findConnections(firstId, secondId).forEach(SimulatedConnection::reset);
    }

    /** Ends the connections between two nodes with a FIN in each direction, as a TCP proxy does when it stops. */
    public void closeConnections(int firstId, int secondId) {
        findConnections(firstId, secondId).forEach(SimulatedConnection::enqueueEndOfStream);
    }

    /** Refuses all later connections between two nodes, as a firewall with a reject rule does. */
    public void refuseConnections(int firstId, int secondId) {
        refusedLinks.addAll(List.of(new Link(firstId, secondId), new Link(secondId, firstId)));
    }

    /** Closes and refuses the connections between {@code nodeId} and {@code peerIds} until the result is run. */
    public Runnable stopProxy(int nodeId, List<Integer> peerIds) {
        for (int peerId : peerIds) {
            refuseConnections(nodeId, peerId);
            closeConnections(nodeId, peerId);
        }
        return () -> peerIds.forEach(
                peerId -> refusedLinks.removeAll(List.of(new Link(nodeId, peerId), new Link(peerId, nodeId))));
    }

    /** Holds the segments of the existing connections between two nodes until the result is run. New connections work. */
    public Runnable suspendConnections(int firstId, int secondId) {
        List<SimulatedConnection> suspendedConnections = findConnections(firstId, secondId);
        suspendedConnections.forEach(connection -> connection.setSuspended(true));
        return () -> suspendedConnections.forEach(connection -> connection.setSuspended(false));
    }

    /** Makes the existing connections between two nodes silent forever. New connections work. */
    public void blackholeConnections(int firstId, int secondId) {
        findConnections(firstId, secondId).forEach(SimulatedConnection::blackhole);
    }

    /** Flips one bit in this fraction of the messages that {@code sourceId} sends to {@code targetId}. */
    public void setCorruptionRate(int sourceId, int targetId, double rate) {
        corruptionRates.put(new Link(sourceId, targetId), rate);
    }

    public void clearCorruptionRates() {
        corruptionRates.clear();
    }

    /** Delays this fraction of the messages from and to {@code nodeId} by a retransmission timeout. */
    public void setPacketLossRate(int nodeId, double rate) {
        lossRates.put(nodeId, rate);
    }

    /** A larger message from or to {@code nodeId} silences its direction of the connection, as behind a wrong MTU. */
    public void setMaxMessageBytes(int nodeId, int sizeBytes) {
        maxMessageBytes.put(nodeId, sizeBytes);
    }

    int getMaxMessageBytes(int nodeId) {
        return maxMessageBytes.getOrDefault(nodeId, Integer.MAX_VALUE);
    }

    public long getDeliveredMessageCount() {
        return deliveredMessageCount;
    }

    /** Returns the bytes that were sent but have not arrived, to check flow control. */
    public long getInFlightBytes() {
        return connections.stream()
                .mapToLong(SimulatedConnection::getInFlightBytes)
                .sum();
    }

    PeerConnection connect(
            SimulatedShard shard,
            int targetId,
            int targetShardIndex,
            Endpoint endpoint,
            PeerService service,
            PeerListener listener) {
        SimulatedConnection client = new SimulatedConnection(simulation, shard, targetId, service);
        client.setListener(listener);
        connections.add(client);
        long deadlineMs = simulation.getNowMs() + CONNECT_TIMEOUT_MS;
        simulation.scheduleNanos(
                drawDelayNanos() + connectDelaysNanos.getOrDefault(new Link(client.getLocalNodeId(), targetId), 0L),
                () -> attemptHandshake(client, targetShardIndex, endpoint, service, deadlineMs));
        return client;
    }

    void handleProcessStop(SimulatedProcess process, boolean notifiesPeers) {
        for (SimulatedConnection connection : List.copyOf(connections)) {
            if (connection.getProcess().equals(process)) {
                connection.abort(notifiesPeers);
            }
        }
        if (notifiesPeers) {
            long deadlineMs = simulation.getNowMs() + ExitReport.SEND_TIMEOUT_MS;
            process.getExitRecipientIds()
                    .forEach(targetId -> simulation.scheduleNanos(
                            3 * drawDelayNanos()
                                    + getLinkDelayNanos(process.getExitReport().nodeId(), targetId),
                            () -> attemptExitReport(process.getExitReport(), targetId, deadlineMs)));
        }
    }

    private void attemptExitReport(ExitReport report, int targetId, long deadlineMs) {
        SimulatedProcess target = simulation.getNode(targetId).findProcess();
        if (isBlocked(report.nodeId(), targetId) || isBlocked(targetId, report.nodeId())) {
            if (simulation.getNowMs() + SYN_RETRANSMISSION_MS < deadlineMs) {
                simulation.scheduleMs(SYN_RETRANSMISSION_MS, () -> attemptExitReport(report, targetId, deadlineMs));
            }
        } else if (target != null && !refusedLinks.contains(new Link(report.nodeId(), targetId))) {
            target.deliverExitReport(report);
        }
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    boolean isBlocked(int sourceId, int targetId) {
        return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(sourceId, targetId));
    }

    void applyCorruption(int sourceId, int targetId, ByteBuffer frame) {
        Double rate = corruptionRates.isEmpty() ? null : corruptionRates.get(new Link(sourceId, targetId));
        if (rate != null && random.nextDouble() < rate) {
            // Most bytes are in batches, which have their own CRC. The offsets follow them.
            int distance = random.nextInt(random.nextInt(4) == 0 ? frame.limit() : Math.min(frame.limit(), 16));
            int index = frame.limit() - 1 - distance;
            frame.put(index, (byte) (frame.get(index) ^ (1 << random.nextInt(Byte.SIZE))));
        }
    }

    long drawDelayNanos() {
        return random.nextLong(minDelayNanos, maxDelayNanos + 1);
    }

    long getLinkDelayNanos(int sourceId, int targetId) {
        return linkDelaysNanos.isEmpty() ? 0 : linkDelaysNanos.getOrDefault(new Link(sourceId, targetId), 0L);
    }

    long drawRetransmissionNanos(int sourceId, int targetId) {
        double rate = lossRates.getOrDefault(sourceId, 0.0) + lossRates.getOrDefault(targetId, 0.0);
        return rate > 0 && random.nextDouble() < rate ? RETRANSMISSION_TIMEOUT_NANOS : 0;
    }

    long computeTransferNanos(int sizeBytes) {
        return TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
    }

    int drawSurvivorCount(int messageCount) {
        return random.nextInt(messageCount + 1);
    }

    void recordDelivery(int sizeBytes) {
        deliveredMessageCount++;
        simulation.recordTrace(sizeBytes);
    }

    private void attemptHandshake(
            SimulatedConnection client, int targetShardIndex, Endpoint endpoint, PeerService service, long deadlineMs) {
        int sourceId = client.getLocalNodeId();
        SimulatedNode target = simulation.getNode(client.getRemoteNodeId());
        if (client.isClosed()) {
            removeConnection(client);
        } else if (target.isPowered()
                && !isBlocked(sourceId, target.getNodeId())
                && !isBlocked(target.getNodeId(), sourceId)) {
            SimulatedProcess process = target.findProcessAt(endpoint);
            SimulatedShard shard = process == null ? null : process.findShard(targetShardIndex);
            if (process == null || refusedLinks.contains(new Link(sourceId, target.getNodeId()))) {
                client.failHandshake(CloseReason.REFUSED);
            } else if (shard == null) {
                client.failHandshake(CloseReason.CLOSED);
            } else {
                SimulatedConnection server = new SimulatedConnection(simulation, shard, sourceId, service);
                if (server.getProtocolVersion() == client.getProtocolVersion()) {
                    connections.add(server);
                    server.accept(client, service);
                    if (service == PeerService.CONTROL) {
                        client.getProcess().getExitRecipientIds().add(target.getNodeId());
                    }
                } else {
                    // The target changed its release after the client had encoded its first messages.
                    client.failHandshake(CloseReason.CLOSED);
                }
            }
        } else if (simulation.getNowMs() >= deadlineMs) {
            client.failHandshake(CloseReason.CLOSED);
        } else {
            simulation.scheduleMs(
                    SYN_RETRANSMISSION_MS,
                    () -> attemptHandshake(client, targetShardIndex, endpoint, service, deadlineMs));
        }
    }

    private List<SimulatedConnection> findConnections(int firstId, int secondId) {
        Set<Link> links = new HashSet<>(List.of(new Link(firstId, secondId), new Link(secondId, firstId)));
        return connections.stream()
                .filter(end -> links.contains(new Link(end.getLocalNodeId(), end.getRemoteNodeId())))
                .toList();
    }

    private record Link(int sourceId, int targetId) {}
}
