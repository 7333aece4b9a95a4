package io.epochlog.groups.transaction;

import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.transaction.ProducerRegistration.Cause;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.replication.transaction.TransactionRequest;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * T23: a hidden topic can return, so it needs its markers, but no transactional ID waits for them. Until a postponed marker is
 * committed, its producer ID begins no other transaction in that partition. Confined to the group thread.
 */
final class PostponedMarkers {
    /** Of the heap that the registrations may take. */
    private static final int MAX_HEAP_PERCENT = 25;

    private final RecordTable<PostponedMarker.Key, PostponedMarker> table;
    private final TransactionHost host;

    PostponedMarkers(RecordTable<PostponedMarker.Key, PostponedMarker> table, TransactionHost host) {
        this.table = table;
        this.host = host;
    }

    void resumeMarkers() {
        for (PostponedMarker marker : List.copyOf(table.getValues())) {
            if (marker.identityUnique() || marker.forcedEpoch() >= host.getLastForcedEpoch()) {
                sendMarker(marker);
            } else {
                // The election can have removed the marker's completion, and a later transaction with that identity.
                table.putValue(marker.getKey(), null);
            }
        }
    }

    /** Takes over the markers of the registration's decided transaction. Returns false if they exceed the heap limit. */
    boolean tryPostpone(ProducerRegistration known, List<PartitionId> partitionIds) {
        if (partitionIds.isEmpty()) {
            return true;
        }
        Transaction decided = Objects.requireNonNull(known.transaction());
        List<PostponedMarker> markers = partitionIds.stream()
                .map(partitionId -> new PostponedMarker(
                        known.transactionalId(),
                        decided.withPartitions(List.of(partitionId)),
                        known.findHandoverCause(decided.producer()) == Cause.END_REQUEST,
                        known.forcedEpoch()))
                .toList();
        if (table.getHeapBytes() + markers.size() * markers.getFirst().estimateHeapBytes()
                > host.getMaxHeapBytes() * MAX_HEAP_PERCENT / 100) {
            return false;
        }
        for (PostponedMarker marker : markers) {
            table.putValue(marker.getKey(), marker);
            sendMarker(marker);
        }
        return true;
    }

    /** A batch would otherwise join the earlier transaction, which is still open in that partition. */
    void checkNonePostponed(long producerId, List<PartitionId> partitionIds) {
        if (partitionIds.stream().anyMatch(id -> table.findValue(new PostponedMarker.Key(producerId, id)) != null)) {
            throw Errors.CONCURRENT_TRANSACTIONS.exception();
        }
    }

    /** Returns null unless the request's producer has a postponed marker in that partition. */
    @Nullable
    TransactionReply findOutcome(TransactionRequest.Resolve request) {
        PostponedMarker marker =
                table.findValue(new PostponedMarker.Key(request.producer().producerId(), request.partitionId()));
        if (marker == null || !marker.transaction().producer().equals(request.producer())) {
            return null;
        }
        Transaction decided = marker.transaction();
        // A forced election can have opened an earlier transaction with that identity again.
        if (request.reason() == TransactionRequest.Reason.FORCED_ELECTION
                && !marker.identityUnique()
                && !decided.isFirstOfIdentity()) {
            return new TransactionReply(Status.NO_TRANSACTION, 0);
        }
        return new TransactionReply(
                decided.outcome() == Transaction.Outcome.COMMITTED ? Status.COMMITTED : Status.ABORTED,
                decided.number());
    }

    private void sendMarker(PostponedMarker marker) {
        host.sendMarkers(marker.transaction(), false, _ -> table.putValue(marker.getKey(), null));
    }
}
