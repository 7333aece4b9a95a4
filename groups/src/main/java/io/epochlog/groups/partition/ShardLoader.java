package io.epochlog.groups.partition;

import io.epochlog.groups.log.LiveRecords;
import io.epochlog.groups.log.OffsetsLogFormat;
import io.epochlog.groups.log.ShardLog;
import io.epochlog.groups.log.ShardTables;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.metadata.PartitionId;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a shard from the batches of its log, and owns it afterwards. Confined to the group thread. */
final class ShardLoader {
    private final GroupThread thread;
    private final LiveRecords liveRecords = new LiveRecords();
    private final OffsetStore offsets = new OffsetStore();
    private final ShardTables tables = ShardTables.createEmpty();
    private final OffsetsLogFormat.Decoder decoder;
    private long logSizeBytes;
    private @Nullable Shard shard;

    ShardLoader(GroupThread thread) {
        this.thread = thread;
        this.decoder = new OffsetsLogFormat.Decoder(
                liveRecords::applyRecord,
                offsets::applyChange,
                tables.listTables(),
                thread.getMetrics().incompleteWrites());
    }

    void addBatches(ByteBuffer batches) {
        logSizeBytes += batches.remaining();
        decoder.decodeBatches(batches);
    }

    void startShard(PartitionId partitionId, ShardLog log) {
        shard = new Shard(thread, partitionId, log, liveRecords, offsets, tables, logSizeBytes);
        shard.start();
    }

    Shard getShard() {
        return Objects.requireNonNull(shard);
    }

    void closeShard() {
        if (shard != null) {
            shard.close();
        }
    }
}
