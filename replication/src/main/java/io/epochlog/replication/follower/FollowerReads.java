package io.epochlog.replication.follower;

import io.epochlog.metadata.OffsetGaps;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The consumers' reads of one {@link Follower}, from the first of them until its fetch ends or loses its connection. It has at most one
 * lease request in flight. Confined to the state thread.
 */
final class FollowerReads implements PartitionFollower {
    private final PartitionLog log;
    private final int epoch;
    private final LeaseChannel channel;
    private final int handle;
    private final Set<Listener> listeners = new LinkedHashSet<>();

    /** Those that the request in flight covers. It is empty without such a request. */
    private List<Waiter> coveredWaiters = List.of();
    /** F4: those that arrived after the request in flight, and need the next. */
    private List<Waiter> laterWaiters = new ArrayList<>();

    private long startOffset;
    private long earliestOffset = -1;
    private long notifiedHighWatermark;
    private boolean ended;

    private record Waiter(long offset, Consumer<Boolean> callback) {}

    FollowerReads(PartitionLog log, int epoch, LeaseChannel channel, int handle) {
        this.log = log;
        this.epoch = epoch;
        this.channel = channel;
        this.handle = handle;
        notifiedHighWatermark = log.getHighWatermark();
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public PartitionLog getLog() {
        return log;
    }

    /** Only the leader reads the bucket. */
    @Override
    public @Nullable RemoteLog getRemoteLog() {
        return null;
    }

    @Override
    public boolean isServing() {
        return !ended;
    }

    /** F3: a lease begins after the last gap. */
    @Override
    public OffsetGaps getGaps() {
        return OffsetGaps.NONE;
    }

    @Override
    public long getVisibleStartOffset() {
        return Math.max(startOffset, log.getLogStartOffset());
    }

    /** F3: librdkafka resets to this offset, so it is the leader's, and never the start of the local log. */
    @Override
    public long getEarliestOffset() {
        return earliestOffset;
    }

    @Override
    public boolean isLogStartCommitted() {
        return earliestOffset >= 0;
    }

    /** The leases already pace the responses, so no commit waits for later ones. */
    @Override
    public long getCommitLatencyMs() {
        return Integer.MAX_VALUE;
    }

    @Override
    public void addListener(Listener listener) {
        listeners.add(listener);
    }

    @Override
    public void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    @Override
    public void requestLease(long offset, Consumer<Boolean> callback) {
        if (ended) {
            callback.accept(false);
        } else {
            laterWaiters.add(new Waiter(offset, callback));
            sendRequestIfDue();
        }
    }

    /** {@code lease} is null if the leader has refused. */
    void handleAnswer(LeaderMessage.@Nullable ReadLease lease) {
        if (ended) {
            return;
        }
        boolean granted = lease != null && tryApplyLease(lease);
        List<Waiter> waiters = coveredWaiters;
        coveredWaiters = List.of();
        sendRequestIfDue();
        notifyIfCommitted();
        waiters.forEach(waiter -> waiter.callback().accept(granted && holdsPosition(waiter.offset())));
    }

    /** F5. */
    void notifyIfCommitted() {
        if (log.getHighWatermark() > notifiedHighWatermark) {
            notifiedHighWatermark = log.getHighWatermark();
            notifyListeners(listener -> listener.handleFollowerCommit(this));
        }
    }

    void endReads() {
        ended = true;
        List<Waiter> waiters = new ArrayList<>(coveredWaiters);
        waiters.addAll(laterWaiters);
        coveredWaiters = List.of();
        laterWaiters = List.of();
        waiters.forEach(waiter -> waiter.callback().accept(false));
        notifyListeners(Listener::handleFollowerEnd);
    }

    /** F2: a response then shows everything that was committed before its request. An ISR member holds that. */
    private boolean tryApplyLease(LeaderMessage.ReadLease lease) {
        // This log can have been compacted although the leader's was not.
        if (lease.highWatermark() > log.getLogEndOffset()
                || !log.getCompaction().getState().equals(CompactionState.NONE)) {
            return false;
        }
        log.advanceHighWatermark(lease.highWatermark());
        startOffset = Math.max(startOffset, lease.startOffset());
        earliestOffset = lease.earliestOffset();
        return true;
    }

    /** F3: the leader judges every other position. */
    private boolean holdsPosition(long offset) {
        return offset >= getVisibleStartOffset() && offset <= log.getHighWatermark();
    }

    private void sendRequestIfDue() {
        if (coveredWaiters.isEmpty() && !laterWaiters.isEmpty()) {
            coveredWaiters = laterWaiters;
            laterWaiters = new ArrayList<>();
            channel.sendRequest(handle, this);
        }
    }

    private void notifyListeners(Consumer<Listener> event) {
        for (Listener listener : List.copyOf(listeners)) {
            if (listeners.contains(listener)) {
                event.accept(listener);
            }
        }
    }
}
