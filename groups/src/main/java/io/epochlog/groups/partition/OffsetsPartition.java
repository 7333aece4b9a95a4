package io.epochlog.groups.partition;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.LeaderListener;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.order.RequestOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of an offsets partition: starts sessions until the leadership ends, and holds requests briefly while one
 * loads, since some clients back off for a second after an error. Confined to the state thread.
 */
public final class OffsetsPartition implements LeaderListener, CoordinatorPartitionSession.Listener {
    private static final int LOAD_WAIT_MS = 500;

    private final EventLoop loop;
    private final GroupThread thread;
    private final PartitionLeader leader;
    private final RequestOrder order;
    private List<PendingRequest<?>> waitingRequests = new ArrayList<>();
    private @Nullable Timer waitTimer;
    private @Nullable CoordinatorPartitionSession session;

    OffsetsPartition(EventLoop loop, GroupThread thread, PartitionLeader leader) {
        this.loop = loop;
        this.thread = thread;
        this.leader = leader;
        order = new RequestOrder(loop, thread.getStamps(), leader.computeTakeoverNanos(loop.getMonotonicNanos()));
    }

    void start() {
        leader.addListener(this);
        startSession();
    }

    public PartitionId getPartitionId() {
        return leader.getPartitionId();
    }

    boolean hasEnded() {
        return leader.hasEnded();
    }

    public void submitRequest(PendingRequest<?> request) {
        leader.recordCoordinatorRequest();
        if (!leader.isServing()) {
            request.fail(Errors.NOT_COORDINATOR);
        } else if (session != null && session.isLoaded()) {
            session.submitRequest(request);
        } else {
            waitingRequests.add(request);
            if (waitTimer == null) {
                waitTimer =
                        loop.scheduleMs(LOAD_WAIT_MS, () -> failWaitingRequests(Errors.COORDINATOR_LOAD_IN_PROGRESS));
            }
        }
    }

    @Override
    public void handleCommit(PartitionLeader source) {
        // Sessions learn of commits through their append callbacks.
    }

    /** Members cannot heartbeat meanwhile, so the coordinator partition must not keep its session timeouts running. */
    @Override
    public void handleInterruption(PartitionLeader source) {
        if (session != null) {
            session.close("the leadership was interrupted");
        }
        failWaitingRequests(Errors.NOT_COORDINATOR);
    }

    @Override
    public void handleLoaded() {
        takeWaitingRequests().forEach(this::submitRequest);
    }

    @Override
    public void handleClosed() {
        session = null;
        scheduleSession();
    }

    private void scheduleSession() {
        loop.scheduleMs(thread.getSettings().reloadBackoffMs(), this::startSession);
    }

    private void startSession() {
        if (leader.hasEnded()) {
            leader.removeListener(this);
        } else if (leader.isServing()) {
            session = new CoordinatorPartitionSession(loop, thread, leader, order, this);
            session.startLoad();
        } else {
            scheduleSession();
        }
    }

    private void failWaitingRequests(Errors error) {
        takeWaitingRequests().forEach(request -> request.fail(error));
    }

    private List<PendingRequest<?>> takeWaitingRequests() {
        if (waitTimer != null) {
            waitTimer.cancel();
            waitTimer = null;
        }
        List<PendingRequest<?>> requests = waitingRequests;
        waitingRequests = new ArrayList<>();
        return requests;
    }
}
