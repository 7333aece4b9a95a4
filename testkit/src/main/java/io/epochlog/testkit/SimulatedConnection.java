package io.epochlog.testkit;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.MessageFraming;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection, with the segments that it has sent and that have not arrived. */
final class SimulatedConnection implements PeerConnection {
    private static final byte POISON = (byte) 0xDB;
    private static final long PARTIAL_DELIVERY_INTERVAL_NANOS = 50_000_000;

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SimulatedShard shard;
    private final SimulatedProcess process;
    private final int remoteNodeId;
    private final int protocolVersion;
    private final MessageFraming framing;
    private final ArrayDeque<Segment> inFlight = new ArrayDeque<>();
    private @Nullable SimulatedConnection remoteEnd;
    private @Nullable PeerListener listener;
    private long transferEndNanos;
    private boolean closed;
    private boolean endOfStreamQueued;

    private boolean blackholed;
    private boolean suspended;
    private boolean deliveryScheduled;

    @SuppressWarnings("EnumOrdinal") // PeerService defines its ordinals as wire values.
    SimulatedConnection(Simulation simulation, SimulatedShard shard, int remoteNodeId, PeerService service) {
        this.simulation = simulation;
        this.network = simulation.getNetwork();
        this.shard = shard;
        process = shard.getProcess();
        this.remoteNodeId = remoteNodeId;
        protocolVersion = Math.min(
                process.getNode().getMaxProtocolVersion(),
                simulation.getNode(remoteNodeId).getMaxProtocolVersion());
        framing = new MessageFraming(protocolVersion, service.ordinal(), getLocalNodeId(), remoteNodeId);
    }

    @Override
    public int getRemoteNodeId() {
        return remoteNodeId;
    }

    @Override
    public int getProtocolVersion() {
        return protocolVersion;
    }

    @Override
    public void send(ByteBuffer message) {
        Invariants.checkState(
                message.remaining() <= PeerNetwork.MAX_MESSAGE_BYTES, "messageBytes=%d", message.remaining());
        if (message.remaining()
                > Math.min(network.getMaxMessageBytes(getLocalNodeId()), network.getMaxMessageBytes(remoteNodeId))) {
            blackhole();
        }
        if (!closed && !endOfStreamQueued) {
            ByteBuffer header = framing.encodeHeader(message);
            ByteBuffer frame = ByteBuffer.allocate(header.remaining() + message.remaining())
                    .put(header)
                    .put(message.duplicate())
                    .flip();
            network.applyCorruption(getLocalNodeId(), remoteNodeId, frame);
            enqueueSegment(frame);
        }
    }

    @Override
    public void close() {
        closed = true;
        enqueueEndOfStream();
    }

    int getLocalNodeId() {
        return process.getNode().getNodeId();
    }

    SimulatedProcess getProcess() {
        return process;
    }

    boolean isClosed() {
        return closed;
    }

    long getInFlightBytes() {
        return inFlight.stream()
                .mapToLong(segment ->
                        segment.message() == null ? 0 : segment.message().remaining())
                .sum();
    }

    void setListener(PeerListener listener) {
        this.listener = listener;
    }

    void accept(SimulatedConnection client, PeerService service) {
        remoteEnd = client;
        client.remoteEnd = this;
        shard.getLoop().execute(() -> {
            Function<PeerConnection, PeerListener> acceptor = shard.findAcceptor(service);
            if (acceptor == null) {
                close();
            } else {
                listener = acceptor.apply(this);
            }
        });
        Objects.requireNonNull(client.listener).handleConnect();
        client.scheduleDelivery();
    }

    void failHandshake(CloseReason reason) {
        network.removeConnection(this);
        shard.getLoop().scheduleNanos(network.drawDelayNanos(), () -> notifyClose(reason));
    }

    /** Ends this side because its process stopped. */
    void abort(boolean notifiesPeer) {
        closed = true;
        if (!endOfStreamQueued) {
            dropSuffix();
            if (notifiesPeer) {
                enqueueEndOfStream();
            }
        }
    }

    void reset() {
        if (remoteEnd != null && !endOfStreamQueued) {
            dropSuffix();
            enqueueEndOfStream();
        }
    }

    void blackhole() {
        if (remoteEnd != null) {
            blackholed = true;
            inFlight.clear();
            network.removeConnection(this);
        }
    }

    void setSuspended(boolean value) {
        suspended = value;
        scheduleDelivery();
    }

    void scheduleDelivery() {
        Segment next = inFlight.peek();
        if (next != null && remoteEnd != null && !deliveryScheduled && !suspended) {
            deliveryScheduled = true;
            long nowNanos = simulation.getNowNanos();
            long partialNanos =
                    Math.max(nowNanos, next.arrivalNanos() - next.transferNanos()) + PARTIAL_DELIVERY_INTERVAL_NANOS;
            if (partialNanos < next.arrivalNanos()) {
                simulation.scheduleNanos(partialNanos - nowNanos, this::deliverPartialSegment);
            } else {
                simulation.scheduleNanos(next.arrivalNanos() - nowNanos, this::deliverSegment);
            }
        }
    }

    private void dropSuffix() {
        int survivorCount = network.drawSurvivorCount(inFlight.size());
        while (inFlight.size() > survivorCount) {
            inFlight.removeLast();
        }
    }

    void enqueueEndOfStream() {
        if (!endOfStreamQueued) {
            endOfStreamQueued = true;
            enqueueSegment(null);
        }
    }

    private void enqueueSegment(@Nullable ByteBuffer message) {
        if (!blackholed) {
            long transferNanos = network.computeTransferNanos(message == null ? 0 : message.remaining());
            transferEndNanos = Math.max(transferEndNanos, simulation.getNowNanos()) + transferNanos;
            long delayNanos = network.drawDelayNanos()
                    + network.getLinkDelayNanos(getLocalNodeId(), remoteNodeId)
                    + network.drawRetransmissionNanos(getLocalNodeId(), remoteNodeId);
            inFlight.add(new Segment(transferEndNanos + delayNanos, transferNanos, message));
            scheduleDelivery();
        }
    }

    private void deliverPartialSegment() {
        deliveryScheduled = false;
        if (inFlight.isEmpty() || network.isBlocked(getLocalNodeId(), remoteNodeId)) {
            return;
        }
        SimulatedConnection receiver = Objects.requireNonNull(remoteEnd);
        receiver.shard.getLoop().execute(() -> {
            if (!receiver.closed) {
                Objects.requireNonNull(receiver.listener).handlePartialMessage();
            }
        });
        scheduleDelivery();
    }

    private void deliverSegment() {
        deliveryScheduled = false;
        if (inFlight.isEmpty() || network.isBlocked(getLocalNodeId(), remoteNodeId)) {
            return;
        }
        ByteBuffer message = inFlight.remove().message();
        if (message == null) {
            network.removeConnection(this);
        }
        Objects.requireNonNull(remoteEnd).receiveSegment(message);
        scheduleDelivery();
    }

    private void receiveSegment(@Nullable ByteBuffer message) {
        if (!process.isAlive()) {
            // A host that is up answers a segment for an unknown connection with a reset.
            if (process.getNode().isPowered()) {
                enqueueEndOfStream();
            } else if (message == null) {
                network.removeConnection(this);
            }
        } else if (message == null) {
            shard.getLoop().execute(() -> notifyClose(CloseReason.CLOSED));
        } else {
            shard.getLoop().execute(() -> notifyMessage(message));
        }
    }

    private void notifyMessage(ByteBuffer message) {
        if (closed) {
            return;
        }
        byte[] copy = new byte[message.remaining()];
        message.get(copy);
        network.recordDelivery(copy.length);
        try {
            ByteBuffer frame = ByteBuffer.wrap(copy);
            ByteBuffer content = framing.readMessage(frame);
            if (content == null || frame.hasRemaining()) {
                throw new MalformedDataException("the length in a frame of sizeBytes=" + copy.length + " is damaged");
            }
            Objects.requireNonNull(listener).handleMessage(content);
        } catch (MalformedDataException e) {
            notifyClose(CloseReason.CLOSED);
        }
        Arrays.fill(copy, POISON);
    }

    private void notifyClose(CloseReason reason) {
        if (!closed) {
            close();
            Objects.requireNonNull(listener).handleClose(reason);
        }
    }

    /** A message, or the end of the stream if {@code message} is null. */
    private record Segment(
            long arrivalNanos, long transferNanos, @Nullable ByteBuffer message) {}
}
