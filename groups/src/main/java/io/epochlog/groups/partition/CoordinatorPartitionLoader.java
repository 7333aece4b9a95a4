package io.epochlog.groups.partition;

import io.epochlog.groups.log.CoordinatorPartitionLog;
import io.epochlog.groups.log.CoordinatorPartitionTables;
import io.epochlog.groups.log.LiveRecords;
import io.epochlog.groups.log.OffsetsLogFormat;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.order.RequestOrder;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a coordinator partition from the batches of its log, and owns it afterwards. Confined to the group thread. */
final class CoordinatorPartitionLoader {
    private final GroupThread thread;
    private final RequestOrder order;
    private final LiveRecords liveRecords = new LiveRecords();
    private final OffsetStore offsets = new OffsetStore();
    private final CoordinatorPartitionTables tables = CoordinatorPartitionTables.createEmpty();
    private final OffsetsLogFormat.Decoder decoder;
    private long logSizeBytes;
    private @Nullable CoordinatorPartition coordinatorPartition;

    CoordinatorPartitionLoader(GroupThread thread, RequestOrder order) {
        this.thread = thread;
        this.order = order;
        this.decoder = new OffsetsLogFormat.Decoder(
                liveRecords::applyRecord,
                offsets::applyChange,
                liveRecords::applyMemberChange,
                tables.listTables(),
                thread.getMetrics().incompleteWrites());
    }

    void addBatches(ByteBuffer batches) {
        logSizeBytes += batches.remaining();
        decoder.decodeBatches(batches);
    }

    void startCoordinatorPartition(PartitionId partitionId, CoordinatorPartitionLog log) {
        coordinatorPartition =
                new CoordinatorPartition(thread, partitionId, log, order, liveRecords, offsets, tables, logSizeBytes);
        coordinatorPartition.start();
    }

    CoordinatorPartition getCoordinatorPartition() {
        return Objects.requireNonNull(coordinatorPartition);
    }

    void closeCoordinatorPartition() {
        if (coordinatorPartition != null) {
            coordinatorPartition.close();
        }
    }
}
