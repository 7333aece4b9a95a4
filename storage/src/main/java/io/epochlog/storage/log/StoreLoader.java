package io.epochlog.storage.log;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.CheckpointWriter;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.manifest.ManifestReader;
import io.epochlog.storage.reader.HistoryRepair;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.wal.WalEntry;
import io.epochlog.storage.wal.WalFrames;
import io.epochlog.storage.wal.WalReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds the state of a store from its checkpoint and WAL, and finds damage. Blocks, and never modifies a file. */
public final class StoreLoader implements WalFrames.EntryHandler {
    private static final Logger LOG = LoggerFactory.getLogger(StoreLoader.class);
    private static final int PROGRESS_INTERVAL_LOGS = 1_000;

    private final ByteBuffer batchHeader = ByteBuffer.allocate(TransactionBatches.MARKER_SIZE_BYTES);
    private final Set<PartitionId> repairedPartitions = new TreeSet<>();
    private final Disk disk;
    private final ManifestReader manifest;
    private final Checkpoint checkpoint;
    private final StoreState state;
    private final TailCache cache;
    private final WalReader walReader;
    private final WalCursor walEnd;
    private final boolean unattributedDamage;

    public StoreLoader(Disk disk, DirectoryIdentity identity, StorageSettings settings) throws IOException {
        this.disk = disk;
        manifest = new ManifestReader(disk, identity.getChecksumSalt());
        Checkpoint storedCheckpoint = readCheckpoint();
        checkpoint = repairHistories(
                storedCheckpoint != null
                        ? storedCheckpoint
                        : Checkpoint.createEmpty(manifest.hasManifest() ? FeatureVersion.V2 : FeatureVersion.V1));
        state = new StoreState(checkpoint);
        List.copyOf(repairedPartitions).forEach(this::recordRepair);
        cache = new TailCache(disk, settings, checkpoint.walCursor().address());
        walReader = new WalReader(disk, identity.getChecksumSalt(), cache);
        walReader.enableSalvage(() -> getState().getFeatureVersion() >= FeatureVersion.V2);
        walEnd = walReader.readFrames(checkpoint.walCursor(), this);
        unattributedDamage = storedCheckpoint == null
                || walReader.detectDamage(walEnd)
                || (isLastWalFileRequired(identity) && walReader.isLastFileMissing(walEnd));
        if (unattributedDamage) {
            state.markAllPartitionsDamaged();
        }
        // From version 2, reads and the scrub find a missing file, so that start-up does not depend on the amount of
        // data.
        if (state.getFeatureVersion() == FeatureVersion.V1) {
            checkAllFiles();
        }
    }

    /** Prepares the directory for the next checkpoint. Unlike the other methods, it can write. */
    public CheckpointWriter createCheckpointWriter() throws IOException {
        return new CheckpointWriter(disk, manifest.createWriter());
    }

    /** A new WAL, or one that was restarted after a loss, may not have its first file yet. Neither claims any data. */
    private boolean isLastWalFileRequired(DirectoryIdentity identity) {
        return identity.clusterId() != null && !state.areAllPartitionsDamaged();
    }

    private void checkAllFiles() throws IOException {
        int checkedLogCount = 0;
        Set<String> logPaths = listLogPaths();
        for (LogState log : state.getLogs()) {
            checkFiles(log, logPaths);
            if (++checkedLogCount % PROGRESS_INTERVAL_LOGS == 0) {
                LOG.info(
                        "Checked the files of {} of {} logs",
                        checkedLogCount,
                        state.getLogs().size());
            }
        }
    }

    public Checkpoint getCheckpoint() {
        return checkpoint;
    }

    public StoreState getState() {
        return state;
    }

    public TailCache getCache() {
        return cache;
    }

    public WalReader getWalReader() {
        return walReader;
    }

    public WalCursor getWalEnd() {
        return walEnd;
    }

    /** Returns whether the checkpoint or synced WAL frames were found lost, so that the state is an earlier one. */
    public boolean hasUnattributedDamage() {
        return unattributedDamage;
    }

    /** Returns the extents that a crash just after the checkpoint left in the WAL directory. */
    public List<Extent> listUnmovedExtents() {
        return checkpoint.newExtents().stream()
                .filter(extent -> walReader.getFiles().contains(extent.walFile()))
                .toList();
    }

    public int getRepairCount() {
        return repairedPartitions.size();
    }

    @Override
    public void handleAppend(
            PartitionId partitionId, long highWatermark, long appendTimeMs, long address, long endAddress) {
        LogState log = state.getLogForUpdate(partitionId);
        for (long batchAddress = address; batchAddress < endAddress; ) {
            long remainingBytes = endAddress - batchAddress;
            cache.getView()
                    .readBytes(batchAddress, batchHeader, 0, (int) Math.min(remainingBytes, batchHeader.capacity()));
            int sizeBytes = BatchHeader.getBatchSize(batchHeader, 0);
            long baseOffset = BatchHeader.getBaseOffset(batchHeader, 0);
            if (sizeBytes < BatchHeader.SIZE_BYTES
                    || sizeBytes > remainingBytes
                    || baseOffset != log.getLogEndOffset()) {
                throw new MalformedDataException("a batch with baseOffset=" + baseOffset + " and sizeBytes=" + sizeBytes
                        + " does not continue partition=" + partitionId + " at logEndOffset=" + log.getLogEndOffset());
            }
            if (HistoryRepair.reconcileWithBatch(
                    log.getHistory(), BatchHeader.getLeaderEpoch(batchHeader, 0), baseOffset)) {
                recordRepair(partitionId);
            }
            log.getCachedBatches().addBatch(batchHeader, 0, batchAddress, appendTimeMs);
            log.trackTransaction(batchHeader, 0);
            batchAddress += sizeBytes;
        }
        log.advanceHighWatermark(highWatermark);
    }

    @Override
    public void handleEntry(WalEntry entry) {
        state.applyEntry(entry instanceof WalEntry.SetCompaction change ? omitLostProgress(change) : entry);
    }

    /**
     * The result of a pass or prefix copy is in a checkpoint, which a damaged manifest or a copy of a running broker's files can lack.
     * Such work is repeated. Only the progress that an empty log adopts describes the WAL's batches.
     */
    private WalEntry omitLostProgress(WalEntry.SetCompaction change) {
        LogState log = state.getLogForUpdate(change.partitionId());
        return log.getLogEndOffset() == log.getLogStartOffset()
                ? change
                : new WalEntry.SetCompaction(
                        change.partitionId(),
                        change.state().omitProgressSince(log.getCompaction()),
                        change.highWatermark());
    }

    private @Nullable Checkpoint readCheckpoint() throws IOException {
        try {
            return manifest.hasManifest()
                    ? manifest.readCheckpoint()
                    : Checkpoint.FORMAT.readFile(disk, DataDirectory.CHECKPOINT);
        } catch (DamagedDataException e) {
            LOG.error("Damaged checkpoint: {}", e.getMessage());
            return null;
        }
    }

    private Checkpoint repairHistories(Checkpoint original) {
        List<LogImage> images = new ArrayList<>();
        for (LogImage image : original.logs()) {
            List<EpochEntry> history = HistoryRepair.reconcileHistory(image.history(), image.storedLog());
            if (!history.equals(image.history())) {
                repairedPartitions.add(image.partitionId());
            }
            images.add(image.withContent(history, image.storedLog()));
        }
        return original.withLogs(images, original.releasedSegments());
    }

    /** A repair cannot restore lost empty epochs, so the replica is reported as damaged (R8). */
    private void recordRepair(PartitionId partitionId) {
        LOG.warn("Repaired the epoch history of partition={} from its batch headers", partitionId);
        repairedPartitions.add(partitionId);
        state.applyEntry(new WalEntry.MarkDamaged(partitionId));
    }

    private Set<String> listLogPaths() throws IOException {
        Set<String> paths = new HashSet<>();
        disk.listDirectory(DataDirectory.LOGS).forEach(name -> paths.add(DataDirectory.LOGS + "/" + name));
        listUnmovedExtents().forEach(extent -> paths.add(Extent.getPath(extent.fileId())));
        return paths;
    }

    private void checkFiles(LogState log, Set<String> logPaths) throws IOException {
        PartitionId partitionId = log.getPartitionId();
        for (Segment segment : log.getStoredLog().segments()) {
            checkFileSize(partitionId, segment.getPath(partitionId), segment.truncated() ? 1 : segment.sizeBytes());
            for (long extentId : segment.extentIds()) {
                // A truncated segment may no longer need the extent, so only a read can tell.
                if (!segment.truncated() && !logPaths.contains(Extent.getPath(extentId))) {
                    LOG.error("Damaged log: path={} is missing", Extent.getPath(extentId));
                    state.applyEntry(new WalEntry.MarkDamaged(partitionId));
                }
            }
        }
        for (ProducerRun run : log.getStoredLog().startProducers().listRuns()) {
            if (run.content() == null) {
                checkFileSize(
                        partitionId, run.getPath(partitionId), (long) run.blockCount() * ProducerBlocks.BLOCK_BYTES);
            }
        }
    }

    private void checkFileSize(PartitionId partitionId, String path, long expectedBytes) throws IOException {
        if (FileIo.getFileSize(disk, path) < expectedBytes) {
            LOG.error("Damaged log: path={} is missing or shorter than expectedBytes={}", path, expectedBytes);
            state.applyEntry(new WalEntry.MarkDamaged(partitionId));
        }
    }
}
