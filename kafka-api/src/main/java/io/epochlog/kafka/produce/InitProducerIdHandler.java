package io.epochlog.kafka.produce;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayDeque;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * InitProducerId: assigns IDs from blocks that the controller allocates. Every request gets a new ID, also one that names
 * an earlier ID: stock idempotent producers increment their epoch locally. A block is requested before it is needed, so
 * that producers can start while the controllers are down. Confined to the state thread.
 */
public final class InitProducerIdHandler {
    private static final long RETRY_DELAY_MS = 1_000;

    private final BrokerContext context;
    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>();
    private long nextProducerId;
    private long remainingIdCount;
    private long blockSize;
    private boolean allocating;

    public InitProducerIdHandler(BrokerContext context) {
        this.context = context;
        context.controller().addMetadataListener(update -> {
            // R16: controllers that were restored from a backup can have issued the block twice.
            if (update.image().getGeneration() != update.previousImage().getGeneration()) {
                remainingIdCount = 0;
            }
            allocateIfLow();
        });
        context.getLoop().repeatEveryMs(RETRY_DELAY_MS, this::allocateIfLow);
    }

    /** Returns an unused ID that has {@code remainder} modulo {@code modulus}, or -1 until the next block has arrived. */
    public long takeProducerId(int modulus, int remainder) {
        long usedCount = Math.floorMod(remainder - nextProducerId, modulus) + 1L;
        long producerId = usedCount <= remainingIdCount ? nextProducerId + usedCount - 1 : -1;
        nextProducerId += usedCount;
        remainingIdCount = Math.max(0, remainingIdCount - usedCount);
        allocateIfLow();
        return producerId;
    }

    /** Answers a request without a transactional ID. */
    public void handleRequest(Exchange exchange) {
        waitingExchanges.addLast(exchange);
        assignProducerIds();
    }

    private void assignProducerIds() {
        while (remainingIdCount > 0 && !waitingExchanges.isEmpty()) {
            remainingIdCount--;
            Exchange exchange = waitingExchanges.removeFirst();
            long producerId = ProducerIdOwnership.bindId(
                    nextProducerId++, exchange.getSession().getAuthentication().findAuthenticatedPrincipal());
            exchange.sendResponse(new InitProducerIdResponseData().setProducerId(producerId));
        }
        allocateIfLow();
    }

    /** The new block replaces the rest of the current one. */
    private void allocateIfLow() {
        if ((remainingIdCount == 0 || remainingIdCount < blockSize / 2) && !allocating) {
            allocating = true;
            context.sendToController(new ControllerRequest.AllocateProducerIds(), 0, this::handleAllocation);
        }
    }

    private void handleAllocation(ControllerReply reply) {
        allocating = false;
        if (reply instanceof ControllerReply.ProducerIdBlock block) {
            // kafka-ts takes ID 0 for none, and retries its first batch under another ID.
            nextProducerId = Math.max(1, block.firstProducerId());
            blockSize = block.count();
            remainingIdCount = block.firstProducerId() + blockSize - nextProducerId;
            assignProducerIds();
            return;
        }
        while (!waitingExchanges.isEmpty()) {
            sendError(waitingExchanges.removeFirst(), Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }
    }

    private static void sendError(Exchange exchange, Errors error) {
        exchange.sendResponse(
                new InitProducerIdResponseData().setErrorCode(error.code()).setProducerEpoch((short) -1));
    }
}
