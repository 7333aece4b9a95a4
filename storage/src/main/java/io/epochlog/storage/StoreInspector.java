package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.quarantine.QuarantineReader;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.wal.WalEntry;
import io.epochlog.storage.wal.WalFrames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of a stopped broker's data directory, as recovery would find it. Never modifies or creates a file.
 * Confined to one thread; every method blocks.
 */
public final class StoreInspector {
    /** A broker's directory has at least one of these files. */
    public static final List<String> IDENTITY_PATHS = List.of(DataDirectory.IDENTITY, IdentityFiles.COPY_PATH);

    private static final int READ_BYTES = 1 << 20;

    private final Disk disk;
    private final DirectoryIdentity identity;
    private final StoreLoader loader;
    private final SegmentReader segmentReader;

    /** One replica. The high watermark is the last persisted one, which can be lower than the broker's was. */
    public record LogSummary(
            PartitionId partitionId,
            long logStartOffset,
            long highWatermark,
            long logEndOffset,
            long sizeBytes,
            int segmentCount,
            List<EpochEntry> history) {}

    /**
     * One entry of the WAL.
     *
     * @param partitionId null for an entry about the whole store
     */
    public record WalRecord(String type, @Nullable PartitionId partitionId, String details) {}

    private StoreInspector(Disk disk, StorageSettings settings) throws IOException {
        this.disk = disk;
        identity = IdentityFiles.readIdentity(disk);
        loader = new StoreLoader(disk, identity, settings);
        segmentReader = new SegmentReader(disk, null, loader.listUnmovedExtents());
    }

    /** Reads the checkpoint and the WAL. Throws {@link OperatorException} if the directory is not a broker's. */
    public static StoreInspector open(Disk disk) throws IOException {
        return open(disk, StorageSettings.DEFAULTS);
    }

    /** Like {@link #open(Disk)}; {@code settings} only determine the size of memory allocations. */
    public static StoreInspector open(Disk disk, StorageSettings settings) throws IOException {
        return new StoreInspector(disk, settings);
    }

    public int getNodeId() {
        return identity.nodeId();
    }

    /** Returns what the broker would report at its next start. */
    public DiskReport getDiskReport() {
        return loader.getState().createDiskReport(identity, loader.getWalEnd(), List.of(), false);
    }

    /** Returns the logs, sorted by partition. */
    public List<LogSummary> listLogs() {
        return loader.getState().getLogs().stream()
                .sorted(Comparator.comparing(LogState::getPartitionId))
                .map(log -> new LogSummary(
                        log.getPartitionId(),
                        log.getLogStartOffset(),
                        log.getHighWatermark(),
                        log.getLogEndOffset(),
                        log.getSizeBytes(),
                        log.getStoredLog().segments().size(),
                        log.getHistory().getEntries()))
                .toList();
    }

    /**
     * Passes each batch, committed or not, from the one that contains {@code startOffset} or the log start, until {@code
     * visitor} returns false. Throws {@link IOException} at the first damaged one.
     */
    public void visitBatches(PartitionId partitionId, long startOffset, Predicate<ByteBuffer> visitor)
            throws IOException {
        LogState log = loader.getState().findLog(partitionId);
        if (log == null) {
            throw new IOException("the data directory has no log of partition=" + partitionId);
        }
        for (long offset = Math.max(startOffset, log.getLogStartOffset()); offset < log.getLogEndOffset(); ) {
            ByteBuffer batches = readBatches(log, offset);
            for (int position = 0;
                    position < batches.limit();
                    position += BatchHeader.getBatchSize(batches, position)) {
                // Replay keeps the damaged batches of a salvaged WAL frame in the cache.
                if (!BatchHeader.isIntactBatch(batches, position)) {
                    throw new IOException("cannot read offset=" + BatchHeader.getBaseOffset(batches, position)
                            + ": the batch fails its CRC");
                }
                if (!visitor.test(batches.slice(position, BatchHeader.getBatchSize(batches, position)))) {
                    return;
                }
            }
            offset = BatchHeader.findEndOffset(batches);
        }
    }

    /** Passes the WAL entries after the checkpoint, in order. */
    public void visitWalEntries(Consumer<WalRecord> visitor) throws IOException {
        loader.getWalReader().readFrames(loader.getCheckpoint().walCursor(), new WalFrames.EntryHandler() {
            @Override
            public void handleAppend(
                    PartitionId partitionId, long highWatermark, long appendTimeMs, long address, long endAddress) {
                ByteBuffer batches = loader.getCache().getView().copyBytes(address, (int) (endAddress - address));
                visitor.accept(new WalRecord(
                        "Append",
                        partitionId,
                        "baseOffset=" + BatchHeader.getBaseOffset(batches, 0) + " endOffset="
                                + BatchHeader.findEndOffset(batches)
                                + " epoch=" + BatchHeader.getLeaderEpoch(batches, 0) + " sizeBytes=" + batches.limit()
                                + " highWatermark=" + highWatermark + " appendTimeMs=" + appendTimeMs));
            }

            @Override
            public void handleEntry(WalEntry entry) {
                visitor.accept(describeEntry(entry));
            }
        });
    }

    /** Returns the sorted names of the quarantine files. {@link QuarantineReader} reads them. */
    public List<String> listQuarantineFiles() throws IOException {
        return disk.listDirectory(DataDirectory.QUARANTINE);
    }

    private ByteBuffer readBatches(LogState log, long offset) throws IOException {
        ByteBuffer cached = log.readCached(loader.getCache().getView(), offset, log.getLogEndOffset(), READ_BYTES);
        try {
            return cached != null
                    ? cached
                    : segmentReader.readBatches(
                            log.getPartitionId(), log.getStoredLog(), offset, Long.MAX_VALUE, READ_BYTES);
        } catch (DamagedDataException e) {
            throw new IOException("cannot read offset=" + offset + ": " + e.getMessage(), e);
        }
    }

    private static WalRecord describeEntry(WalEntry entry) {
        String type = entry.getClass().getSimpleName();
        return switch (entry) {
            case WalEntry.StartEpoch start -> new WalRecord(type, start.partitionId(), "epoch=" + start.epoch());
            case WalEntry.Truncate truncate ->
                new WalRecord(type, truncate.partitionId(), "position=" + truncate.position());
            case WalEntry.AdvanceLogStart advance ->
                new WalRecord(type, advance.partitionId(), "offset=" + advance.offset());
            case WalEntry.InstallSnapshot install ->
                new WalRecord(
                        type,
                        install.partitionId(),
                        "offset=" + install.snapshot().offset());
            case WalEntry.SetCompaction change ->
                new WalRecord(type, change.partitionId(), change.state().toString());
            case WalEntry.EndAppend end -> new WalRecord(type, null, "endOffset=" + end.endOffset());
            case WalEntry.DeleteLog delete -> new WalRecord(type, delete.partitionId(), "");
            case WalEntry.MarkDamaged mark -> new WalRecord(type, mark.partitionId(), "");
            case WalEntry.RaiseFeatureVersion raise ->
                new WalRecord(type, null, "featureVersion=" + raise.featureVersion());
            case WalEntry.RecordMetadataIndex record ->
                new WalRecord(type, null, "metadataIndex=" + record.metadataIndex());
            case WalEntry.BeginIncarnation begin -> new WalRecord(type, null, "incarnation=" + begin.incarnation());
        };
    }
}
