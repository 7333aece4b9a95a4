package io.epochlog.controller.common;

import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.raft.MetadataLog;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The operations of one activation. At most one log entry is in flight; the operations that arrive meanwhile form the
 * next one, so each entry is computed from committed state. Confined to the state thread.
 */
public final class WriteQueue {
    private static final Logger LOG = LoggerFactory.getLogger(WriteQueue.class);

    /** A failover takes about five round trips to the controller, and must end within 5 s. */
    private static final long SLOW_COMMIT_MS = 750;

    private static final int MAX_SMALL_ENTRY_RECORDS = 200;

    private final NodeRuntime runtime;
    private final MetadataLog log;
    private final Supplier<ControllerState> committedState;
    private final int batchRecordLimit;
    private final Deque<Consumer<WriteBatch>> operations = new ArrayDeque<>();
    private @Nullable InFlightEntry inFlight;
    private int slowCommitCount;
    private boolean flushScheduled;
    private boolean closed;

    public WriteQueue(
            NodeRuntime runtime, MetadataLog log, Supplier<ControllerState> committedState, int batchRecordLimit) {
        this.runtime = runtime;
        this.log = log;
        this.committedState = committedState;
        this.batchRecordLimit = batchRecordLimit;
    }

    /** Returns how many of the latest small entries in a row committed slowly. */
    public int getSlowCommitCount() {
        return slowCommitCount;
    }

    public void addOperation(Consumer<WriteBatch> operation) {
        operations.addLast(operation);
        scheduleFlush();
    }

    /** Returns a trigger that puts {@code operation} at the head of the queue, unless it is queued already. */
    public Runnable createTrigger(Consumer<WriteBatch> operation) {
        return new Runnable() {
            private boolean queued;

            @Override
            public void run() {
                if (!queued) {
                    queued = true;
                    operations.addFirst(batch -> {
                        queued = false;
                        operation.accept(batch);
                    });
                    scheduleFlush();
                }
            }
        };
    }

    /** Follows the replay of a committed entry. */
    public void handleCommit(LogEntry entry) {
        if (inFlight != null && inFlight.label() == entry.label()) {
            List<Runnable> callbacks = inFlight.callbacks();
            inFlight = null;
            runCallbacks(callbacks);
            scheduleFlush();
        }
    }

    /** Drops all operations and callbacks. Brokers resend to the next active controller. */
    public void close() {
        closed = true;
    }

    private void scheduleFlush() {
        if (!flushScheduled && inFlight == null && !operations.isEmpty()) {
            flushScheduled = true;
            runtime.loop().execute(this::flushOperations);
        }
    }

    private void flushOperations() {
        if (closed) {
            return;
        }
        long startMs = runtime.loop().getMonotonicMs();
        WriteBatch batch = new WriteBatch(committedState.get());
        while (!operations.isEmpty() && batch.getWorkCount() < batchRecordLimit) {
            operations.removeFirst().accept(batch);
        }
        flushScheduled = false;
        List<Runnable> callbacks = batch.getCommitCallbacks();
        if (!batch.getRecords().isEmpty()) {
            if (batch.getRecords().size() <= MAX_SMALL_ENTRY_RECORDS) {
                callbacks.add(() -> slowCommitCount =
                        runtime.loop().getMonotonicMs() - startMs > SLOW_COMMIT_MS ? slowCommitCount + 1 : 0);
            }
            inFlight = new InFlightEntry(runtime.random().nextLong(), callbacks);
            log.appendEntry(new LogEntry(inFlight.label(), batch.getRecords())
                    .encodeEntry(batch.getImage().getFeatureVersion()));
            LOG.debug(
                    "Proposed recordCount={} after {} ms of work",
                    batch.getRecords().size(),
                    runtime.loop().getMonotonicMs() - startMs);
        } else if (!callbacks.isEmpty()) {
            log.confirmLeadership(() -> runCallbacks(callbacks));
        }
        scheduleFlush();
    }

    private void runCallbacks(List<Runnable> callbacks) {
        if (!closed) {
            callbacks.forEach(Runnable::run);
        }
    }

    private record InFlightEntry(long label, List<Runnable> callbacks) {}
}
