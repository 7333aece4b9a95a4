package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;
import java.util.List;

/**
 * The content of the {@code checkpoint} file: the state of the store after all WAL frames before {@code walCursor}.
 *
 * @param number increases by one with each checkpoint
 */
public record Checkpoint(
        long number,
        WalCursor walCursor,
        long metadataIndex,
        boolean allPartitionsDamaged,
        List<PartitionId> damagedPartitions,
        List<LogImage> logs) {
    static final MirroredRecord<Checkpoint> FORMAT =
            new MirroredRecord<>(0x454C4350, Codec.deriveFrom(Checkpoint.class));
    static final Checkpoint EMPTY = new Checkpoint(0, new WalCursor(0, 0, 0, 0), 0, false, List.of(), List.of());
}
