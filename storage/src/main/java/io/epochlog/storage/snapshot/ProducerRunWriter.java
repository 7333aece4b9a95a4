package io.epochlog.storage.snapshot;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.StorageMetrics;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.ProducerIdRanges;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongSupplier;

/** Streams producer entries into new runs of one log. The caller makes them durable. Confined to one thread; blocks. */
public final class ProducerRunWriter {
    private static final int BLOCKS_PER_WRITE = 64;

    /** Bounds the dirty pages of a large file, whose writeback would delay the syncs of the WAL. */
    private static final int WRITEBACK_BYTES = 8 << 20;

    private final Disk disk;
    private final PartitionId partitionId;
    private final ProducerRunPolicy policy;
    private final LongSupplier fileIds;
    private final Metrics.Counter writtenEntries;
    private final List<String> createdPaths = new ArrayList<>();

    public ProducerRunWriter(
            Disk disk,
            StorageSettings settings,
            StorageMetrics metrics,
            PartitionId partitionId,
            int featureVersion,
            LongSupplier fileIds) {
        this.partitionId = partitionId;
        this.fileIds = fileIds;
        this.disk = disk;
        policy = new ProducerRunPolicy(settings, featureVersion);
        writtenEntries = metrics.writtenProducerEntries;
    }

    public ProducerRunPolicy getPolicy() {
        return policy;
    }

    /** Includes the files of intermediate and incomplete runs. */
    public List<String> getCreatedPaths() {
        return createdPaths;
    }

    /** Returns runs in files that hold the state of {@code runs} followed by {@code changes}. */
    public List<ProducerRun> addChanges(List<ProducerRun> runs, Collection<ProducerEntry> changes, long offset)
            throws IOException, DamagedDataException {
        int keptCount = policy.countKeptRuns(runs, changes.size());
        List<ProducerRun> result = new ArrayList<>(runs.subList(0, keptCount));
        ProducerCursor entries =
                new ProducerMergeCursor(disk, partitionId, runs.subList(keptCount, runs.size()), changes);
        ProducerRun run = writeRun(entries, offset, 0);
        if (run.entryCount() > 0) {
            result.add(run);
        }
        return result;
    }

    /** Writes a whole snapshot for {@link LogSnapshot}. A small one stays in memory. */
    public ProducerRun writeTransferableRun(ProducerCursor entries, long offset)
            throws IOException, DamagedDataException {
        return writeRun(entries, offset, policy.getMaxInlineEntryCount());
    }

    /** Creates a file only if there are more than {@code maxInMemoryCount} entries. */
    public ProducerRun writeRun(ProducerCursor entries, long offset, long maxInMemoryCount)
            throws IOException, DamagedDataException {
        long fileId = fileIds.getAsLong();
        ProducerBlocks.Builder blocks = new ProducerBlocks.Builder(offset, policy.featureVersion());
        ProducerIdRanges.Builder ids = new ProducerIdRanges.Builder();
        long entryCount = 0;
        int writtenBlockCount = 0;
        for (ProducerEntry entry = entries.readEntry(); entry != null; entry = entries.readEntry()) {
            blocks.addEntry(entry);
            ids.addRange(entry.getProducerId(), entry.getProducerId());
            if (++entryCount > maxInMemoryCount && blocks.getBlockCount() - writtenBlockCount >= BLOCKS_PER_WRITE) {
                writeBlocks(fileId, writtenBlockCount, blocks.takeBlocks());
                writtenBlockCount = blocks.getBlockCount();
            }
        }
        blocks.completeBlock();
        writtenEntries.add(entryCount);
        boolean inMemory = entryCount <= maxInMemoryCount;
        if (!inMemory) {
            writeBlocks(fileId, writtenBlockCount, blocks.takeBlocks());
        }
        return new ProducerRun(
                offset,
                fileId,
                blocks.getBlockCount(),
                entryCount,
                ids.buildRanges(ProducerIdRanges.MAX_RANGE_COUNT),
                inMemory ? blocks.takeBlocks() : null);
    }

    public void writeBlocks(long fileId, int firstIndex, ByteBuffer blocks) throws IOException {
        String path = ProducerRun.getPath(partitionId, fileId);
        if (firstIndex == 0) {
            createdPaths.add(path);
        }
        long position = (long) firstIndex * ProducerBlocks.BLOCK_BYTES;
        try (DiskFile file = disk.open(path)) {
            file.write(blocks.duplicate(), position);
            if (position / WRITEBACK_BYTES != (position + blocks.remaining()) / WRITEBACK_BYTES) {
                FileIo.syncFile(file, path);
            }
        }
    }
}
