package io.epochlog.broker;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.EventLoop;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares a broker's stop. It drains its leaderships, a few at a time. Then the controller treats the broker as failed while it still runs, so clients get the new
 * leaders in its refusals, and commits do not wait for it while it is removed from ISRs. No safety rule depends on this:
 * the process may end at any time. Confined to the state thread.
 */
final class GracefulStop {
    private static final Logger LOG = LoggerFactory.getLogger(GracefulStop.class);
    private static final long STEP_TIMEOUT_MS = 2_000;
    private static final long DRAIN_TIMEOUT_MS = 8_000;
    private static final long POLL_INTERVAL_MS = 50;

    /** How long clients can still learn the new leaders from this broker after it has left the ISRs. */
    private static final long REDIRECT_MS = 500;

    /** Each disconnected client asks another broker for metadata, so connections close in steps, over 2 s at most. */
    private static final int MAX_DISCONNECT_STEP_COUNT = 40;

    private static final int MIN_DISCONNECTS_PER_STEP = 25;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final ShardSet shards;
    private final Runnable portCloser;
    private final Runnable onReady;

    GracefulStop(EventLoop loop, ControllerChannel controller, ShardSet shards, Runnable portCloser, Runnable onReady) {
        this.loop = loop;
        this.controller = controller;
        this.shards = shards;
        this.portCloser = portCloser;
        this.onReady = onReady;
    }

    void start() {
        BrokerIncarnation identity = controller.getIdentity();
        if (identity == null) {
            onReady.run();
            return;
        }
        sendRequest(
                new ControllerRequest.SetDraining(identity.brokerId(), true),
                () -> awaitDrain(identity, loop.getMonotonicMs() + DRAIN_TIMEOUT_MS));
    }

    private void sendRequest(ControllerRequest request, Runnable onSuccess) {
        controller.sendRequest(request, STEP_TIMEOUT_MS, reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                LOG.warn("Stopping without a handover: {}", failure.message());
                onReady.run();
            } else {
                onSuccess.run();
            }
        });
    }

    private void awaitDrain(BrokerIncarnation identity, long deadlineMs) {
        countPartitions((image, state) -> isMovePending(image, state, identity), pendingCount -> {
            if (pendingCount > 0 && loop.getMonotonicMs() < deadlineMs) {
                loop.scheduleMs(POLL_INTERVAL_MS, () -> awaitDrain(identity, deadlineMs));
            } else {
                sendRequest(
                        new ControllerRequest.StopBroker(identity),
                        () -> awaitIsrRemoval(identity, loop.getMonotonicMs() + STEP_TIMEOUT_MS));
            }
        });
    }

    /** Each shard has applied the current image by the time of {@code callback}. */
    private void countPartitions(BiPredicate<MetadataImage, PartitionState> condition, LongConsumer callback) {
        shards.sumOverShards(
                shard -> {
                    MetadataImage image = shard.getController().getImage();
                    return shard.getStore().listPartitions().stream()
                            .map(image::findPartition)
                            .filter(state -> state != null && condition.test(image, state))
                            .count();
                },
                callback);
    }

    /** No leadership can move while the whole cluster stops. */
    private static boolean isMovePending(MetadataImage image, PartitionState state, BrokerIncarnation identity) {
        return identity.equals(state.leader())
                && state.isr().stream()
                        .filter(image::isLive)
                        .anyMatch(member -> !Objects.requireNonNull(image.findBroker(member.brokerId()))
                                .draining());
    }

    private void awaitIsrRemoval(BrokerIncarnation identity, long deadlineMs) {
        countPartitions((image, state) -> isRemovalPending(image, state, identity), pendingCount -> {
            if (pendingCount > 0 && loop.getMonotonicMs() < deadlineMs) {
                loop.scheduleMs(POLL_INTERVAL_MS, () -> awaitIsrRemoval(identity, deadlineMs));
            } else {
                LOG.info("Broker {} has handed over and stops, with pendingIsrCount={}", identity, pendingCount);
                loop.scheduleMs(REDIRECT_MS, () -> {
                    portCloser.run();
                    disconnectClients(MIN_DISCONNECTS_PER_STEP, MAX_DISCONNECT_STEP_COUNT);
                });
            }
        });
    }

    private void disconnectClients(int disconnectCount, int remainingStepCount) {
        int countPerShard = Math.ceilDiv(disconnectCount, shards.getShards().size());
        shards.sumOverShards(shard -> shard.closeSessions(countPerShard), openCount -> {
            if (openCount <= MIN_DISCONNECTS_PER_STEP || remainingStepCount == 0) {
                onReady.run();
            } else {
                int nextCount = (int) Math.max(MIN_DISCONNECTS_PER_STEP, openCount / remainingStepCount);
                loop.scheduleMs(POLL_INTERVAL_MS, () -> disconnectClients(nextCount, remainingStepCount - 1));
            }
        });
    }

    /** R4: a member leaves the ISR only if two live ones remain, which is not so when the whole cluster stops. */
    private static boolean isRemovalPending(MetadataImage image, PartitionState state, BrokerIncarnation identity) {
        return state.isr().contains(identity)
                && state.isr().stream().filter(image::isLive).count() >= 2;
    }
}
