package io.epochlog.replication.append;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult.Status;
import io.epochlog.storage.common.Prefetch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One leader's decided batches, which wait for the high watermark and are answered in arrival order. It is a linked list
 * whose nodes all leaders share through a {@link Pool}, so that an append allocates nothing and writes to recently used
 * memory. Confined to the state thread.
 */
public final class AcknowledgementQueue {
    private final Pool pool;
    private @Nullable Node first;
    private @Nullable Node last;

    /** An answer that is due once the log is committed up to {@code requiredOffset}. */
    public static final class Node {
        private long producerId;
        private long requiredOffset;
        private long arrivalMs;
        private Status status = Status.COMMITTED;
        private long baseOffset;
        private boolean sequenceReused;
        private @Nullable AppendCallback callback;
        private @Nullable Node next;

        public long getProducerId() {
            return producerId;
        }

        public long getRequiredOffset() {
            return requiredOffset;
        }

        public Status getStatus() {
            return status;
        }

        public void setResult(Status newStatus, long newBaseOffset, boolean newSequenceReused) {
            status = newStatus;
            baseOffset = newBaseOffset;
            sequenceReused = newSequenceReused;
        }

        public AppendCallback getCallback() {
            return Objects.requireNonNull(callback);
        }
    }

    /** A bounded stack of unused nodes. */
    public static final class Pool {
        private static final int MAX_NODE_COUNT = 16_384;

        private @Nullable Node top;
        private int nodeCount;

        public void prefetchNode() {
            Prefetch.loadObject(top);
        }

        private Node acquireNode() {
            Node node = top;
            if (node == null) {
                return new Node();
            }
            top = node.next;
            nodeCount--;
            node.next = null;
            return node;
        }

        private void releaseNode(Node node) {
            if (nodeCount < MAX_NODE_COUNT) {
                node.callback = null;
                node.next = top;
                top = node;
                nodeCount++;
            }
        }
    }

    public AcknowledgementQueue(Pool pool) {
        this.pool = pool;
    }

    public boolean isEmpty() {
        return first == null;
    }

    /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
    public long getOldestArrivalMs() {
        return first == null ? Long.MAX_VALUE : first.arrivalMs;
    }

    public boolean hasAnswerDue(long highWatermark) {
        return first != null && first.requiredOffset <= highWatermark;
    }

    /** Loads the first node at {@code depth} 0, and else its callback. */
    public void prefetchFirstNode(int depth) {
        Prefetch.loadObject(depth == 0 || first == null ? first : first.callback);
    }

    /** Adds a node, whose result the caller sets. */
    public Node addNode(AppendCallback callback, long producerId, long requiredOffset, long arrivalMs) {
        Node node = pool.acquireNode();
        node.callback = callback;
        node.producerId = producerId;
        node.requiredOffset = requiredOffset;
        node.arrivalMs = arrivalMs;
        if (last == null) {
            first = node;
        } else {
            last.next = node;
        }
        last = node;
        return node;
    }

    /** Runs the callbacks that are due, which may change this queue. */
    public void answerCommitted(long highWatermark) {
        while (hasAnswerDue(highWatermark)) {
            Node node = removeFirst();
            node.getCallback().handleResult(node.status, node.baseOffset, node.sequenceReused);
            pool.releaseNode(node);
        }
    }

    /** Removes all nodes, without answering them. */
    public List<Node> removeAll() {
        List<Node> nodes = new ArrayList<>();
        while (first != null) {
            nodes.add(removeFirst());
        }
        return nodes;
    }

    private Node removeFirst() {
        Node node = Objects.requireNonNull(first);
        first = node.next;
        if (first == null) {
            last = null;
        }
        return node;
    }
}
