package io.epochlog.server.client;

import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.runtime.Mailbox;
import io.epochlog.server.loop.IoLoop;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Takes responses from the state thread to the sockets of one loop. The state thread's own sockets are written at once.
 * A network thread gets them in a {@link ResponseBatch} after each phase of the state thread, through a short queue: further responses
 * wait unencoded in the response queue, where they grow. Confined to the state thread.
 */
final class ResponseSender {
    /** Holds a Fetch response with the clients' default of 1 MiB for a partition. */
    private static final int STATE_BATCH_BYTES = 1280 * 1024;

    private static final int NETWORK_BATCH_BYTES = 256 * 1024;

    /** The {@link Mailbox} cost of a batch without its responses. It bounds the number of buffers in flight. */
    private static final int BATCH_COST = 16;

    /** A response with records wakes a consumer, which sends its next request at once. A smaller one is an acknowledgement. */
    private static final int MIN_RECORDS_BYTES = 1024;

    private static final int RECORDS_COST = 4;

    private final IoLoop stateLoop;
    private final @Nullable Mailbox toNetworkLoop;
    private final Queue<ResponseBatch> idleBatches = new ConcurrentLinkedQueue<>();
    private @Nullable ResponseBatch openBatch;

    /** {@code toNetworkLoop} is null if the state thread carries the sockets. */
    ResponseSender(IoLoop stateLoop, @Nullable Mailbox toNetworkLoop) {
        this.stateLoop = stateLoop;
        this.toNetworkLoop = toNetworkLoop;
    }

    void addResponse(ClientSocket socket, ResponseFrame response, int maxSizeBytes) {
        List<byte[]> blocks = maxSizeBytes > ResponseBacklog.SLICE_BYTES ? response.encodeSharedBlocks() : null;
        if (blocks == null) {
            selectBatch(maxSizeBytes).addResponse(socket, response, maxSizeBytes);
        } else if (toNetworkLoop == null) {
            flushResponses();
            socket.writeSharedBlocks(blocks);
        } else {
            // Later responses need a batch that follows this task.
            openBatch = null;
            toNetworkLoop.execute(() -> socket.writeSharedBlocks(blocks));
        }
        if (toNetworkLoop != null) {
            toNetworkLoop.addCost(
                    (maxSizeBytes < MIN_RECORDS_BYTES ? 1 : RECORDS_COST) + maxSizeBytes / Mailbox.BYTES_PER_COST_UNIT);
        }
    }

    void flushResponses() {
        if (toNetworkLoop == null && openBatch != null) {
            openBatch.writeResponses();
        }
    }

    private ResponseBatch selectBatch(int maxSizeBytes) {
        if (openBatch == null || (toNetworkLoop != null && !openBatch.hasSpace(maxSizeBytes))) {
            openBatch = toNetworkLoop == null ? new ResponseBatch(STATE_BATCH_BYTES) : submitEmptyBatch(toNetworkLoop);
        }
        return openBatch;
    }

    /** The mailbox sends at the flush, so the batch can be filled until then, and precedes any request to close. */
    private ResponseBatch submitEmptyBatch(Mailbox mailbox) {
        ResponseBatch batch =
                Objects.requireNonNullElseGet(idleBatches.poll(), () -> new ResponseBatch(NETWORK_BATCH_BYTES));
        stateLoop.executeAtFlush(() -> openBatch = null);
        mailbox.execute(() -> {
            batch.prefetchSockets();
            batch.writeResponses();
            if (idleBatches.size() <= ClientLoop.MAX_COST_IN_FLIGHT / BATCH_COST) {
                idleBatches.add(batch);
            }
        });
        mailbox.addCost(BATCH_COST);
        return batch;
    }
}
