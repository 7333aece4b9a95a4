package io.epochlog.replication.call;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Takes each request of a {@link CallProtocol} to its broker, which can be this one. Other brokers' requests arrive on shard 0. Confined to the state thread. */
public final class CallChannel<Q, R> {
    private static final long REVIEW_INTERVAL_MS = 100;
    private static final long RELAY_DELAY_MS = 500;
    private static final int MAX_RELAY_COUNT = 3;

    /** How long a call waits for relays after its own link has failed. A relay can be frozen. */
    private static final long RELAY_TIMEOUT_MS = 1_000;

    private final NodeRuntime runtime;
    private final ControllerChannel controller;
    private final CallProtocol<Q, R> protocol;
    private final ToIntFunction<Q> router;
    private final CallProtocol.Handler<Q, R> handler;
    private final Map<Integer, CallLink<Q, R>> linksByBrokerId = new TreeMap<>();

    /** The brokers whose last direct call got no reply. */
    private final Set<Integer> unresponsiveBrokerIds = new HashSet<>();

    private boolean reviewScheduled;

    /** {@code router} returns the broker that a request is for according to the current metadata, or -1. */
    public CallChannel(
            NodeRuntime runtime,
            ControllerChannel controller,
            CallProtocol<Q, R> protocol,
            ToIntFunction<Q> router,
            CallProtocol.Handler<Q, R> handler) {
        this.runtime = runtime;
        this.controller = controller;
        this.protocol = protocol;
        this.router = router;
        this.handler = handler;
        runtime.network().listen(protocol.service(), Responder::new);
    }

    /** Returns the broker ID of the partition's live leader, or -1. */
    public static int findLiveLeader(MetadataImage image, @Nullable PartitionId partitionId) {
        PartitionState state = partitionId == null ? null : image.findPartition(partitionId);
        BrokerIncarnation leader = state == null ? null : state.leader();
        return leader != null && image.isLive(leader) ? leader.brokerId() : -1;
    }

    /** The callback runs exactly once, never inside the call. */
    public void sendRequest(Q request, Consumer<R> callback) {
        routeRequest(
                request, true, reply -> callback.accept(Objects.requireNonNullElse(reply, protocol.failureReply())));
    }

    /** {@code callback} gets null if no reply of the destination arrives. */
    private void routeRequest(Q request, boolean mayUseRelays, Consumer<@Nullable R> callback) {
        int brokerId = router.applyAsInt(request);
        if (brokerId < 0) {
            runtime.loop().execute(() -> callback.accept(null));
        } else if (brokerId == runtime.nodeId()) {
            runtime.loop()
                    .execute(() -> handler.handleRequest(
                            request, reply -> runtime.loop().execute(() -> callback.accept(reply))));
        } else {
            new RemoteCall(request, brokerId, callback).sendDirectly(mayUseRelays);
        }
    }

    private CallLink<Q, R> getOrOpenLink(int brokerId) {
        CallLink<Q, R> link = linksByBrokerId.get(brokerId);
        BrokerState broker = Objects.requireNonNull(controller.getImage().findBroker(brokerId));
        if (link != null && !link.getPeer().equals(broker.identity())) {
            // A process that ended with its host has not closed the connection.
            link.close();
        }
        if (link == null || link.isClosed()) {
            link = new CallLink<>(runtime, protocol, broker);
            linksByBrokerId.put(brokerId, link);
        }
        return link;
    }

    /** Neither hop of a relayed call has a fallback, so it does not rely on an idle link. */
    private CallLink<Q, R> getOrOpenRelayLink(int brokerId) {
        CallLink<Q, R> link = linksByBrokerId.get(brokerId);
        if (link != null) {
            link.closeIfIdle(RELAY_TIMEOUT_MS);
        }
        return getOrOpenLink(brokerId);
    }

    private void scheduleReview() {
        if (!reviewScheduled) {
            reviewScheduled = true;
            runtime.loop().scheduleMs(REVIEW_INTERVAL_MS, this::reviewCalls);
        }
    }

    /** A frozen broker closes no connection, so its calls are given up as soon as they are for another broker. */
    private void reviewCalls() {
        reviewScheduled = false;
        linksByBrokerId.forEach((brokerId, link) -> {
            link.closeIfSilent();
            link.failDirectCalls(request -> router.applyAsInt(request) != brokerId);
            if (link.hasCalls()) {
                scheduleReview();
            }
        });
    }

    /**
     * Two live brokers can be cut off from each other, so a call is repeated through other brokers if its link is silent, or has
     * failed before. The first reply of the destination completes it.
     */
    private final class RemoteCall {
        private final Q request;
        private final int brokerId;
        private final Consumer<@Nullable R> callback;
        private int openAttemptCount = 1;
        private boolean completed;

        RemoteCall(Q request, int brokerId, Consumer<@Nullable R> callback) {
            this.request = request;
            this.brokerId = brokerId;
            this.callback = callback;
        }

        void sendDirectly(boolean mayUseRelays) {
            CallLink<Q, R> link = mayUseRelays ? getOrOpenLink(brokerId) : getOrOpenRelayLink(brokerId);
            link.sendRequest(request, false, this::handleDirectResult);
            scheduleReview();
            if (mayUseRelays) {
                relayIfUnresponsive(link);
            }
        }

        private void handleDirectResult(@Nullable R reply) {
            if (reply != null) {
                unresponsiveBrokerIds.remove(brokerId);
            } else if (router.applyAsInt(request) != brokerId) {
                completeCall(null);
            } else {
                unresponsiveBrokerIds.add(brokerId);
            }
            handleResult(reply);
            if (!completed) {
                runtime.loop().scheduleMs(RELAY_TIMEOUT_MS, () -> completeCall(null));
            }
        }

        private void relayIfUnresponsive(CallLink<Q, R> link) {
            if (completed) {
                return;
            }
            long remainingMs = RELAY_DELAY_MS - link.getSilenceMs();
            if (remainingMs > 0 && !unresponsiveBrokerIds.contains(brokerId)) {
                runtime.loop().scheduleMs(remainingMs, () -> relayIfUnresponsive(link));
                return;
            }
            List<Integer> relayIds = controller.getImage().getBrokers().stream()
                    .filter(BrokerState::live)
                    .map(broker -> broker.identity().brokerId())
                    .filter(id -> id != brokerId && id != runtime.nodeId())
                    .collect(Collectors.toCollection(ArrayList::new));
            Collections.shuffle(relayIds, runtime.random());
            for (int relayId : relayIds.subList(0, Math.min(MAX_RELAY_COUNT, relayIds.size()))) {
                openAttemptCount++;
                getOrOpenRelayLink(relayId).sendRequest(request, true, this::handleResult);
            }
            scheduleReview();
        }

        private void handleResult(@Nullable R reply) {
            openAttemptCount--;
            if (reply != null || openAttemptCount == 0) {
                completeCall(reply);
            }
        }

        private void completeCall(@Nullable R reply) {
            if (!completed) {
                completed = true;
                callback.accept(reply);
            }
        }
    }

    private final class Responder implements PeerListener {
        private final PeerConnection connection;

        Responder(PeerConnection connection) {
            this.connection = connection;
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            CallProtocol.Frame frame = connection.decodeMessage(CallProtocol.Frame.CODEC, bytes);
            long callId = frame.callId();
            Q request = protocol.requestCodec().decode(frame.body());
            if (frame.relayed()) {
                routeRequest(request, false, reply -> sendReply(callId, reply));
            } else {
                handler.handleRequest(request, reply -> sendReply(callId, reply));
            }
        }

        private void sendReply(long callId, @Nullable R reply) {
            ByteBuffer body = reply == null
                    ? ByteBuffer.allocate(0)
                    : protocol.replyCodec().encode(reply);
            connection.sendMessage(CallProtocol.Frame.CODEC, new CallProtocol.Frame(callId, false, body));
        }

        @Override
        public void handleClose(CloseReason reason) {
            // The sender repeats its requests.
        }
    }
}
