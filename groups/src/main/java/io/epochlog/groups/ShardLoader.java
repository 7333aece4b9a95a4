package io.epochlog.groups;

import io.epochlog.groups.offsets.OffsetStore;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Builds a shard from the batches of its log, and owns it afterwards. Confined to the group thread. */
final class ShardLoader {
    private final GroupThread thread;
    private final LiveRecords liveRecords = new LiveRecords();
    private final OffsetStore offsets = new OffsetStore();
    private final OffsetsLogFormat.Decoder decoder;
    private long logSizeBytes;
    private @Nullable Shard shard;

    ShardLoader(GroupThread thread) {
        this.thread = thread;
        this.decoder = new OffsetsLogFormat.Decoder(
                liveRecords::applyRecord,
                offsets::applyChange,
                thread.getMetrics().incompleteWrites());
    }

    void addBatches(ByteBuffer batches) {
        logSizeBytes += batches.remaining();
        decoder.decodeBatches(batches);
    }

    void startShard(int partitionIndex, ShardLog log) {
        shard = new Shard(thread, partitionIndex, log, liveRecords, offsets, logSizeBytes);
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
