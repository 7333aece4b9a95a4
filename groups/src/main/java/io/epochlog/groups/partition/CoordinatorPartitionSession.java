package io.epochlog.groups.partition;

import io.epochlog.groups.log.CoordinatorPartitionLog;
import io.epochlog.groups.log.OffsetsLogFormat;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to load and serve an offsets partition. It ends with the first failed append or read, or the first
 * interruption of the leadership: the log's content is then uncertain, so the coordinator partition is discarded.
 * Confined to the state thread, except for {@link Link}.
 */
final class CoordinatorPartitionSession {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorPartitionSession.class);

    private final EventLoop loop;
    private final GroupThread thread;
    private final PartitionLeader leader;
    private final Listener listener;
    private final CoordinatorPartitionLoader loader;
    private final long startNanos;
    private final Set<PendingRequest<?>> pendingRequests = new LinkedHashSet<>();
    private boolean loaded;
    private boolean closed;

    interface Listener {
        void handleLoaded();

        void handleClosed();
    }

    /** The group thread's side of the session. */
    private final class Link implements CoordinatorPartitionLog {
        @Override
        public void appendBatches(List<ByteBuffer> batches, LongConsumer onCommitted) {
            thread.postToStateThread(() -> appendInOrder(
                    batches.iterator(), Long.MAX_VALUE, offset -> thread.postTask(() -> onCommitted.accept(offset))));
        }

        @Override
        public void advanceLogStart(long offset) {
            // R16: the copy omits the offsets of deleted topics, and a recovery may still undo such a deletion.
            postIfOpen(() -> thread.awaitStableMetadata(() -> {
                if (!closed) {
                    leader.advanceLogStart(offset);
                }
            }));
        }
    }

    CoordinatorPartitionSession(
            EventLoop loop, GroupThread thread, PartitionLeader leader, RequestOrder order, Listener listener) {
        this.loop = loop;
        this.thread = thread;
        this.leader = leader;
        this.listener = listener;
        this.loader = new CoordinatorPartitionLoader(thread, order);
        this.startNanos = loop.getMonotonicNanos();
    }

    /**
     * H25: commits an empty write and loads up to it. That write follows everything that an earlier leader or session
     * appended, so the coordinator partition sees the whole log, all of it committed, however stale the high watermark
     * was.
     */
    void startLoad() {
        thread.postTask(() -> {
            List<ByteBuffer> barrier = OffsetsLogFormat.encodeBatches(new byte[0], 1, loop.getWallClockMs());
            thread.postToStateThread(() -> appendInOrder(
                    barrier.iterator(),
                    Long.MAX_VALUE,
                    offset -> readLog(leader.getLog().getLogStartOffset(), offset + 1)));
        });
    }

    boolean isLoaded() {
        return loaded && !closed;
    }

    <T> void submitRequest(PendingRequest<T> request) {
        pendingRequests.add(request);
        thread.postTask(() -> loader.getCoordinatorPartition()
                .runOperation(
                        request,
                        response -> postIfOpen(() -> sendReply(request, false, () -> request.complete(response))),
                        error -> postIfOpen(() -> sendReply(request, true, () -> request.fail(error)))));
    }

    /** Fails the pending requests with a retriable error. Their writes may still commit. */
    void close(String reason) {
        if (closed) {
            return;
        }
        closed = true;
        if (loaded) {
            thread.getMetrics().unloads().increment();
            LOG.debug(
                    "Unloading offsets partition {}: {}",
                    leader.getPartitionId().index(),
                    reason);
        }
        thread.postTask(loader::closeCoordinatorPartition);
        listener.handleClosed();
        List<PendingRequest<?>> failedRequests = List.copyOf(pendingRequests);
        pendingRequests.clear();
        failedRequests.forEach(request -> request.fail(Errors.NOT_COORDINATOR));
    }

    private void sendReply(PendingRequest<?> request, boolean failed, Runnable reply) {
        pendingRequests.remove(request);
        if (request.isConfirmationRequired(failed)) {
            replyIfConfirmed(request, reply);
        } else {
            reply.run();
        }
    }

    /** R10: a deposed coordinator must not return offsets that its successor has replaced. */
    private void replyIfConfirmed(PendingRequest<?> request, Runnable reply) {
        leader.confirmLeadership(confirmed -> {
            if (confirmed) {
                reply.run();
            } else {
                request.fail(Errors.NOT_COORDINATOR);
            }
        });
    }

    /** Appends each batch only once the previous one is committed, since a refused batch does not stop later ones. */
    private void appendInOrder(Iterator<ByteBuffer> batches, long firstOffset, LongConsumer onCommitted) {
        if (closed) {
            return;
        }
        if (!batches.hasNext()) {
            onCommitted.accept(firstOffset);
            return;
        }
        leader.append(batches.next(), result -> {
            if (result.status() == AppendResult.Status.COMMITTED) {
                loop.execute(() -> appendInOrder(batches, Math.min(firstOffset, result.baseOffset()), onCommitted));
            } else {
                close("an append ended with " + result.status());
            }
        });
    }

    private void readLog(long offset, long endOffset) {
        if (offset >= endOffset) {
            thread.postTask(() -> {
                loader.startCoordinatorPartition(leader.getPartitionId(), new Link());
                postIfOpen(this::finishLoad);
            });
            return;
        }
        leader.getLog().read(offset, endOffset, thread.getSettings().maxBatchBytes(), ReadPriority.CONSUMER, result -> {
            if (closed) {
                return;
            }
            if (!(result instanceof ReadResult.Batches success)) {
                LOG.warn(
                        "Cannot read offsets partition {} at offset={}: {}",
                        leader.getPartitionId().index(),
                        offset,
                        result);
                leader.reportUnreadableLog();
                close("a read failed");
                return;
            }
            ByteBuffer batches = success.batches();
            long nextOffset = BatchHeader.findEndOffset(batches);
            thread.postTask(() -> {
                loader.addBatches(batches);
                postIfOpen(() -> readLog(nextOffset, endOffset));
            });
        });
    }

    private void finishLoad() {
        loaded = true;
        thread.getMetrics().loads().increment();
        thread.getMetrics().loadDuration().recordNanos(loop.getMonotonicNanos() - startNanos);
        listener.handleLoaded();
    }

    /** Called on the group thread. */
    private void postIfOpen(Runnable task) {
        thread.postToStateThread(() -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
