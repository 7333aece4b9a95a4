package io.epochlog.server.client;

import io.epochlog.kafka.session.ResponseFrame;
import io.epochlog.server.loop.IoLoop;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Takes responses from the state thread to the sockets of one loop. The state thread's own sockets are written at once.
 * A network thread gets one {@link ResponseBatch} per phase of the state thread, through a short queue: further responses
 * wait unencoded in the response queue, where they grow. Confined to the state thread.
 */
final class ResponseSender {
    private final IoLoop stateLoop;
    private final @Nullable HandOff toNetworkLoop;
    private final Queue<ResponseBatch> idleBatches = new ConcurrentLinkedQueue<>();
    private @Nullable ResponseBatch openBatch;

    /** {@code toNetworkLoop} is null if the state thread carries the sockets. */
    ResponseSender(IoLoop stateLoop, @Nullable HandOff toNetworkLoop) {
        this.stateLoop = stateLoop;
        this.toNetworkLoop = toNetworkLoop;
    }

    void addResponse(ClientSocket socket, ResponseFrame response, int maxSizeBytes) {
        if (openBatch == null) {
            openBatch = toNetworkLoop == null ? new ResponseBatch() : submitEmptyBatch(toNetworkLoop);
        }
        openBatch.addResponse(socket, response, maxSizeBytes);
    }

    void flushResponses() {
        if (toNetworkLoop == null && openBatch != null) {
            openBatch.writeResponses();
        }
    }

    /** The hand-off takes effect at the flush, so the batch can be filled until then, and precedes any request to close. */
    private ResponseBatch submitEmptyBatch(HandOff handOff) {
        ResponseBatch batch = Objects.requireNonNullElseGet(idleBatches.poll(), ResponseBatch::new);
        stateLoop.executeAtFlush(() -> openBatch = null);
        handOff.submitTask(() -> {
            batch.writeResponses();
            if (idleBatches.size() <= HandOff.MAX_BATCHES_IN_FLIGHT) {
                idleBatches.add(batch);
            }
        });
        return batch;
    }
}
