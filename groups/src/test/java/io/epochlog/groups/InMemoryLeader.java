package io.epochlog.groups;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.LeaderListener;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.api.PartitionLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One leadership of an {@link InMemoryLog}, with controls for its commits and failures. */
public final class InMemoryLeader {
    private static final int COMMIT_DELAY_MS = 3;

    public final PartitionLeader adapter = PartialFakes.adaptTo(PartitionLeader.class, this);
    boolean commitsSuspended;
    boolean confirmed = true;
    boolean unreadableLogReported;

    /** Returns the status with which the next append fails, or null. */
    public Supplier<AppendResult.Status> appendFault = () -> null;

    private final EventLoop loop;
    private final PartitionId partitionId;
    private final InMemoryLog log;
    private final List<LeaderListener> listeners = new ArrayList<>();
    private boolean serving = true;
    private boolean ended;

    InMemoryLeader(EventLoop loop, PartitionId partitionId, InMemoryLog log) {
        this.loop = loop;
        this.partitionId = partitionId;
        this.log = log;
    }

    public long computeTakeoverNanos(long nowNanos) {
        return nowNanos;
    }

    public void reportUnreadableLog() {
        unreadableLogReported = true;
    }

    void setServing(boolean newServing) {
        serving = newServing;
        if (!serving) {
            List.copyOf(listeners).forEach(listener -> listener.handleInterruption(adapter));
        }
    }

    public void endLeadership() {
        ended = true;
        setServing(false);
    }

    public PartitionId getPartitionId() {
        return partitionId;
    }

    public PartitionLog getLog() {
        return PartialFakes.adaptTo(PartitionLog.class, log);
    }

    public boolean hasEnded() {
        return ended;
    }

    public void recordCoordinatorRequest() {
        // Only the load balancer reads the count.
    }

    public boolean isServing() {
        return serving;
    }

    public void addListener(LeaderListener listener) {
        listeners.add(listener);
    }

    public void removeListener(LeaderListener listener) {
        listeners.remove(listener);
    }

    public void append(ByteBuffer batch, Consumer<AppendResult> callback) {
        AppendResult.Status fault = serving ? appendFault.get() : AppendResult.Status.NOT_LEADER;
        if (fault == null) {
            scheduleCommit(log.appendBatch(batch), callback);
            return;
        }
        if (fault == AppendResult.Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND) {
            log.appendBatch(batch);
        }
        callback.accept(new AppendResult(fault, -1));
    }

    public void confirmLeadership(Consumer<Boolean> callback) {
        loop.scheduleMs(1, () -> callback.accept(confirmed && !ended));
    }

    public void advanceLogStart(long offset) {
        Invariants.checkState(
                offset <= log.highWatermark, "offset=%d is above highWatermark=%d", offset, log.highWatermark);
        log.advanceStart(offset);
    }

    private void scheduleCommit(long offset, Consumer<AppendResult> callback) {
        loop.scheduleMs(COMMIT_DELAY_MS, () -> {
            if (!serving) {
                callback.accept(new AppendResult(AppendResult.Status.NOT_LEADER, -1));
            } else if (commitsSuspended) {
                scheduleCommit(offset, callback);
            } else {
                log.committedOffset = Math.max(log.committedOffset, offset + 1);
                log.highWatermark = log.committedOffset;
                callback.accept(new AppendResult(AppendResult.Status.COMMITTED, offset));
            }
        });
    }
}
