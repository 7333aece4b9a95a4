package io.epochlog.simulator.client;

import io.epochlog.simulator.check.TransactionAttempt;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/** Sends the batches of one transaction for one partition without waiting between them, and retries them in order. */
final class TransactionalWrite {
    private final TransactionalActor actor;
    private final SimulatedClient client;
    private final TransactionAttempt attempt;
    private final int partitionIndex;
    private final NavigableMap<Integer, MemoryRecords> unacknowledgedBatches = new TreeMap<>();
    private final Consumer<Errors> onCompletion;
    private int inFlightCount;
    private boolean ended;

    TransactionalWrite(
            TransactionalActor actor,
            SimulatedClient client,
            TransactionAttempt attempt,
            int partitionIndex,
            List<MemoryRecords> batches,
            Consumer<Errors> onCompletion) {
        this.actor = actor;
        this.client = client;
        this.attempt = attempt;
        this.partitionIndex = partitionIndex;
        this.onCompletion = onCompletion;
        batches.forEach(batch -> unacknowledgedBatches.put(unacknowledgedBatches.size(), batch));
    }

    boolean isAcknowledged() {
        return unacknowledgedBatches.isEmpty();
    }

    /** The requests in flight still arrive. */
    void cancelRetries() {
        ended = true;
    }

    void sendBatches() {
        if (ended) {
            return;
        }
        SimulatedClient.KnownLeader leader = client.findLeader(partitionIndex);
        if (leader == null) {
            actor.retryAfterBackoff(this::sendBatches);
            return;
        }
        int version = actor.protocolVersion == 1 ? 10 : 12;
        inFlightCount = unacknowledgedBatches.size();
        client.sendDelayedCopyAtRandom(
                leader.brokerId(),
                actor.initialRequests.createProduce(
                        partitionIndex, unacknowledgedBatches.firstEntry().getValue()),
                version);
        unacknowledgedBatches.forEach((batchIndex, batch) -> client.<ProduceResponseData>sendRequest(
                leader.brokerId(),
                actor.initialRequests.createProduce(partitionIndex, batch),
                version,
                response -> handleResponse(batchIndex, response)));
    }

    private void handleResponse(int batchIndex, @Nullable ProduceResponseData response) {
        if (ended) {
            return;
        }
        if (response != null) {
            var result =
                    response.responses().iterator().next().partitionResponses().getFirst();
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.NONE) {
                actor.checker.recordAcknowledgement(attempt, partitionIndex, batchIndex, result.baseOffset());
            }
            boolean succeeded = error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER;
            if (succeeded) {
                unacknowledgedBatches.remove(batchIndex);
            }
            if (succeeded ? isAcknowledged() : !ProducerActor.RETRIABLE_ERRORS.contains(error)) {
                ended = true;
                onCompletion.accept(succeeded ? Errors.NONE : error);
                return;
            }
        }
        if (--inFlightCount == 0) {
            client.refreshMetadata();
            actor.retryAfterBackoff(this::sendBatches);
        }
    }
}
