package io.epochlog.kafka.produce;

import io.epochlog.kafka.session.Authentication;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.ProducerIdOwners;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * InitProducerId: assigns IDs from blocks that the controller allocates. Every request gets a new ID, also one that names
 * an earlier ID: stock idempotent producers increment their epoch locally. A block is requested before it is needed, so
 * that producers can start while the controllers are down. Confined to the state thread.
 */
public final class InitProducerIdHandler {
    private static final long RETRY_DELAY_MS = 1_000;

    private final BrokerContext context;
    private final ProducerIdOwnership ownership;
    private final ArrayDeque<Exchange> waitingExchanges = new ArrayDeque<>();
    private long nextProducerId;
    private long remainingIdCount;
    private long blockSize;
    private boolean allocating;

    public InitProducerIdHandler(BrokerContext context, ProducerIdOwnership ownership) {
        this.ownership = ownership;
        this.context = context;
        context.controller().addMetadataListener(update -> {
            // R16: controllers that were restored from a backup can have issued the block twice.
            if (update.image().getGeneration() != update.previousImage().getGeneration()) {
                remainingIdCount = 0;
            }
            discardBlockBeforeBinding();
            allocateIfLow();
        });
        context.getLoop().repeatEveryMs(RETRY_DELAY_MS, this::allocateIfLow);
    }

    /**
     * Returns an unused ID for the client that has {@code remainder} modulo {@code modulus}, or -1 until the next block and the principal's index have arrived.
     *
     * @throws PolicyViolationException if no ID can be bound to the principal
     */
    public long takeProducerId(Authentication authentication, int modulus, int remainder) {
        Integer tag = ownership.findTag(authentication);
        if (tag == null) {
            requestIndex(authentication, null);
            return -1;
        }
        long tagValue = ProducerIdTags.encodeTag(tag);
        long usedCount = Math.floorMod(remainder - tagValue - nextProducerId, modulus) + 1L;
        long untaggedId = nextProducerId + usedCount - 1;
        if (tagValue != 0 && !ProducerIdTags.canAddTag(untaggedId)) {
            throw createRefusal(
                    "the controller's counter, producerId=" + untaggedId + ", leaves no bits for a principal");
        }
        boolean available = usedCount <= remainingIdCount;
        nextProducerId += usedCount;
        remainingIdCount = Math.max(0, remainingIdCount - usedCount);
        allocateIfLow();
        return available ? untaggedId + tagValue : -1;
    }

    /** Returns a thread-safe test for the IDs that belong to the client's principal. */
    public LongPredicate createOwnerTest(Authentication authentication) {
        return ownership.createOwnerTest(authentication);
    }

    /** Answers a request without a transactional ID. */
    public void handleRequest(Exchange exchange) {
        Authentication authentication = exchange.getSession().getAuthentication();
        Runnable assignment = () -> {
            waitingExchanges.addLast(exchange);
            assignProducerIds();
        };
        if (ownership.findTag(authentication) != null) {
            assignment.run();
            return;
        }
        try {
            requestIndex(authentication, assignment);
        } catch (PolicyViolationException _) {
            sendError(exchange, Errors.POLICY_VIOLATION);
        }
    }

    private void assignProducerIds() {
        while (remainingIdCount > 0 && !waitingExchanges.isEmpty()) {
            Exchange exchange = waitingExchanges.removeFirst();
            try {
                long producerId = takeProducerId(exchange.getSession().getAuthentication(), 1, 0);
                if (producerId < 0) {
                    sendError(exchange, Errors.COORDINATOR_LOAD_IN_PROGRESS);
                } else {
                    exchange.sendResponse(new InitProducerIdResponseData().setProducerId(producerId));
                }
            } catch (PolicyViolationException _) {
                sendError(exchange, Errors.POLICY_VIOLATION);
            }
        }
        allocateIfLow();
    }

    private void requestIndex(Authentication authentication, @Nullable Runnable callback) {
        if (!ownership.requestIndex(authentication, callback)) {
            throw createRefusal("principalCount=" + ProducerIdOwners.MAX_PRINCIPAL_COUNT
                    + " have had producers, which is the limit; use one of those principals");
        }
    }

    private PolicyViolationException createRefusal(String reason) {
        context.refusals().recordRefusal(RefusalLog.Kind.AUTHORIZATION, () -> "refused a producer ID: " + reason);
        return new PolicyViolationException(reason);
    }

    /** The tag of an ID from such a block would be taken for a hash. */
    private void discardBlockBeforeBinding() {
        if (nextProducerId < ownership.getFirstProducerId()) {
            remainingIdCount = 0;
        }
    }

    /** The new block replaces the rest of the current one. */
    private void allocateIfLow() {
        // P4: a producer with such an ID counts as one of a release before 0.4.0, and gets more refusals.
        boolean predatesFinalization = nextProducerId < context.getImage().getFirstFlaggedProducerId();
        if ((remainingIdCount == 0 || remainingIdCount < blockSize / 2 || predatesFinalization) && !allocating) {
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
            discardBlockBeforeBinding();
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
