package io.epochlog.storage.snapshot;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.producer.ProducerEntry;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Reads one {@link ProducerRun} through a buffer of a fixed size. */
public final class ProducerRunCursor implements ProducerCursor {
    private static final int BLOCKS_PER_READ = 32;

    private final Disk disk;
    private final PartitionId partitionId;
    private final ProducerRun run;
    private ByteBuffer blocks = ByteBuffer.allocate(0);
    private Iterator<ProducerEntry> entries = Collections.emptyIterator();
    private int blockIndex;

    public ProducerRunCursor(Disk disk, PartitionId partitionId, ProducerRun run) {
        this.disk = disk;
        this.partitionId = partitionId;
        this.run = run;
    }

    @Override
    public @Nullable ProducerEntry readEntry() throws DamagedDataException {
        if (!entries.hasNext() && blockIndex < run.blockCount()) {
            if (blockIndex % BLOCKS_PER_READ == 0) {
                blocks = run.readBlocks(disk, partitionId, blockIndex, BLOCKS_PER_READ);
            }
            entries = ProducerBlocks.parseBlock(blocks, run.offset(), blockIndex++)
                    .iterator();
        }
        return entries.hasNext() ? entries.next() : null;
    }
}
