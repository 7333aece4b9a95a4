package io.epochlog.kafka.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.runtime.Mailbox;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Moves one connection to the shard where its requests cost least, and back to shard 0 for a request that only that one serves. A
 * connection moves once nothing is unanswered or unsent. Its session then ends, and a new one continues from its {@link ClientState},
 * so no timer or callback of the old shard can reach the new one. Confined to the session's shard.
 */
public final class SessionPlacement {
    /** The least time between two optional moves, and from a request for a coordinator or an administrative one to such a move. */
    static final long MOVE_INTERVAL_MS = 10_000;

    /** After one of the {@link #SETUP_APIS}. When a coordinator fails, its consumers must not all stay on shard 0. */
    private static final long RETURN_DELAY_MS = 1_000;

    /** A producer that names one shard in this many requests does not choose its partitions at random. */
    static final int PRODUCE_WINDOW_COUNT = 16;

    /** Clients send these while they connect, over any connection. */
    private static final List<ApiKeys> SETUP_APIS = List.of(
            ApiKeys.API_VERSIONS,
            ApiKeys.SASL_HANDSHAKE,
            ApiKeys.SASL_AUTHENTICATE,
            ApiKeys.FIND_COORDINATOR,
            ApiKeys.INIT_PRODUCER_ID);

    private static final List<ApiKeys> SHARD_APIS = List.of(
            ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.LIST_OFFSETS, ApiKeys.OFFSET_FOR_LEADER_EPOCH, ApiKeys.METADATA);

    private static final int NO_SHARD = -1;
    private static final int SEVERAL_SHARDS = -2;

    private final Session session;
    private final ShardRouter shards;

    /** The request that needs shard 0, and all that followed it. */
    private final List<ByteBuffer> heldFrames = new ArrayList<>(0);

    private int targetIndex = NO_SHARD;
    private long nextMoveMs = Long.MIN_VALUE;

    /** Whether a shard was chosen for the connection, rather than its being where it was accepted. */
    private boolean placed;

    private boolean mailboxFull;
    private int windowOwnerIndex = NO_SHARD;
    private int windowRequestCount;

    /** State that a handler keeps for a connection outside its session. */
    public interface MovableState {
        /** Removes the state of {@code session}, and returns the task that adds it on the shard {@code targetIndex}. */
        Runnable exportState(Session session, int targetIndex);
    }

    SessionPlacement(Session session) {
        this.session = session;
        shards = session.getContext().shards();
    }

    /** Notes the owner of a batch. Call only if {@link ShardRouter#isSharded}. */
    public void recordBatch(int ownerIndex) {
        windowOwnerIndex = windowOwnerIndex == NO_SHARD || windowOwnerIndex == ownerIndex ? ownerIndex : SEVERAL_SHARDS;
    }

    /** Ends a Produce request's calls of {@link #recordBatch}. On a connection that also fetches, the Fetch requests decide. */
    public void recordProduce() {
        if (++windowRequestCount < PRODUCE_WINDOW_COUNT) {
            return;
        }
        if (canMove() && session.getConsumerState().getFetchState() == null) {
            if (windowOwnerIndex >= 0) {
                tryStartMove(windowOwnerIndex);
            } else if (!placed) {
                tryStartMove(shards.listShards()
                        .get(shards.getSharedState()
                                .selectProducerShard(shards.listShards().size()))
                        .getIndex());
            }
        }
        windowOwnerIndex = NO_SHARD;
        windowRequestCount = 0;
    }

    public boolean isPlaced() {
        return placed;
    }

    /** Chooses a shard for the connection, unless it is too early for that. Returns whether it will move there. */
    @CanIgnoreReturnValue
    public boolean tryStartMove(int shardIndex) {
        if (!canMove()) {
            return false;
        }
        placed = true;
        if (shardIndex == shards.getOwnIndex()) {
            return false;
        }
        targetIndex = shardIndex;
        updateSession();
        return true;
    }

    /** Keeps a connection on shard 0 while it has requests that need it. */
    void recordRequest(Exchange exchange) {
        if (SHARD_APIS.stream().anyMatch(exchange::hasApiKey)) {
            return;
        }
        if (SETUP_APIS.stream().noneMatch(exchange::hasApiKey)) {
            nextMoveMs = session.getContext().getLoop().getEventMs() + MOVE_INTERVAL_MS;
        }
        if (heldFrames.isEmpty() && targetIndex != NO_SHARD) {
            targetIndex = NO_SHARD;
            placed = false;
            updateSession();
        }
    }

    boolean isHoldingRequests() {
        return !heldFrames.isEmpty();
    }

    /** Keeps {@code frame} undecoded for shard 0. */
    void holdRequest(ByteBuffer frame) {
        heldFrames.add(frame);
        targetIndex = 0;
        placed = false;
        updateSession();
    }

    void pauseWhileFull(Mailbox mailbox) {
        if (!mailboxFull
                && mailbox.deferIfFull(() -> {
                    mailboxFull = false;
                    updateSession();
                })) {
            mailboxFull = true;
            updateSession();
        }
    }

    /** Call when the session may have become idle. A separate task, because the caller can be the transport. */
    void scheduleMove() {
        if (targetIndex != NO_SHARD && session.isIdle()) {
            session.getContext().getLoop().execute(this::moveIfIdle);
        }
    }

    private boolean canMove() {
        return targetIndex == NO_SHARD
                && !session.isClosed()
                && session.getContext().getLoop().getEventMs() >= nextMoveMs
                && session.getAuthentication().findDialog() == null;
    }

    private void updateSession() {
        session.setPlacementPaused(mailboxFull || targetIndex != NO_SHARD);
        scheduleMove();
    }

    private void moveIfIdle() {
        if (targetIndex == NO_SHARD || !session.isIdle()) {
            return;
        }
        ShardRouter.Shard target = shards.getShard(targetIndex);
        SessionThrottle.Pause pause = session.exportPause();
        Runnable importTask = session.registry.exportState(session, targetIndex);
        session.releaseState();
        session.connection.moveToLoop(
                target.context().getLoop(),
                connection -> {
                    importTask.run();
                    Session successor = new Session(target, connection, session, pause);
                    SessionPlacement placement = successor.getPlacement();
                    placement.placed = placed;
                    placement.nextMoveMs = target.context().getLoop().getMonotonicMs()
                            + (heldFrames.isEmpty() ? MOVE_INTERVAL_MS : RETURN_DELAY_MS);
                    return successor;
                },
                heldFrames);
    }
}
