package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.PreparedDrop;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.CheckpointWriter;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ReleasedSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint. The constructor captures the changed logs on the state thread. Disk threads then run {@link #planAdoption},
 * {@link #writeLogs}, {@link #syncLogs} and {@link #commitCheckpoint} in that order, the middle two on disjoint ranges.
 */
public final class CheckpointJob {
    private final StoreContext context;
    private final Checkpoint previous;
    private final CacheView view;

    private final int featureVersion;
    private final long metadataIndex;
    private final @Nullable ActivationStamp activation;
    private final boolean allPartitionsDamaged;
    private final List<PartitionId> damagedPartitions;
    private final Map<String, PartitionId> offeredFiles;
    private final List<PartitionId> deletedPartitions = new ArrayList<>();
    private final List<CapturedLog> capturedLogs = new ArrayList<>();

    private long batchBytes;
    private AdoptionPlan plan = AdoptionPlan.EMPTY;
    private Set<PartitionId> excludedFromAdoption = Set.of();
    private @Nullable Result result;

    /** The new checkpoint, and the files that only the previous one needs. */
    record Result(Checkpoint checkpoint, ObsoleteFiles obsoleteFiles) {}

    /** A log as of the checkpoint's WAL boundary. */
    static final class CapturedLog {
        private final LogState log;
        private final LogImage image;
        private final CachedBatches batches;
        private final @Nullable LogReplacement replacement;
        private final @Nullable PreparedDrop drop;
        private LogFlush.@Nullable Result result;

        CapturedLog(LogState log, int featureVersion) {
            this.log = log;
            image = log.beginCheckpoint();
            replacement = log.takeReplacement();
            PreparedDrop preparedDrop = log.takePreparedDrop(featureVersion);
            // A repaired start snapshot takes precedence over one that is derived from the previous.
            drop = replacement == null || replacement.prefix() == null ? preparedDrop : null;
            batches = log.getCachedBatches().shareFrom(image.storedLog().getEndOffset());
        }

        LogState getLog() {
            return log;
        }

        /** Call once the checkpoint is durable. The cache must not serve records that the segments no longer have. */
        void evictReplacedBatches() {
            if (replacement != null) {
                log.getCachedBatches()
                        .removeBelow(Math.min(
                                replacement.getChangedEndOffset(
                                        log.getCompaction().point()),
                                log.getStoredLog().getEndOffset()));
            }
        }

        LogFlush.Result getResult() {
            return Objects.requireNonNull(result);
        }
    }

    public CheckpointJob(StoreContext context, Checkpoint previous, StoreState state, CacheView view) {
        this.context = context;
        this.previous = previous;
        this.view = view;
        featureVersion = state.getFeatureVersion();
        metadataIndex = state.getMetadataIndex();
        activation = state.findActivation();
        allPartitionsDamaged = state.areAllPartitionsDamaged();
        damagedPartitions = state.listDamagedPartitions();
        offeredFiles = state.takeOfferedFiles();
        for (LogState log : state.takeDirtyLogs()) {
            if (log.isDeleted()) {
                deletedPartitions.add(log.getPartitionId());
            } else {
                CapturedLog captured = new CapturedLog(log, featureVersion);
                capturedLogs.add(captured);
                batchBytes += captured.batches.getCumulativeBytes(captured.batches.getCount())
                        - captured.batches.getCumulativeBytes(0);
            }
        }
    }

    public List<CapturedLog> getCapturedLogs() {
        return capturedLogs;
    }

    /** Returns the size of the batches that the checkpoint adds to segments. */
    long getBatchBytes() {
        return batchBytes;
    }

    /**
     * Selects among {@code walFiles} those to adopt. The one at {@code walCursor} stays, so that a WAL directory without
     * files always means damage. All batches are copied while the directory of the next extents has a bad inode.
     */
    AdoptionPlan planAdoption(List<WalFile> walFiles, WalCursor walCursor) throws IOException {
        long firstExtentId = featureVersion == FeatureVersion.V1
                ? (previous.number() + 1) << DataDirectory.FILE_COUNTER_BITS
                : Extent.FIRST_CONSECUTIVE_ID + previous.extentCount();
        excludedFromAdoption = AdoptionPlan.findExcludedLogs(
                capturedLogs.stream().map(captured -> captured.image).toList(),
                firstExtentId,
                context.settings().getSparseWalFileBytes());
        plan = AdoptionPlan.selectFiles(
                walFiles.stream()
                        .filter(file -> file.getEndAddress() < walCursor.address())
                        .toList(),
                capturedLogs.stream()
                        .filter(captured -> !excludedFromAdoption.contains(captured.image.partitionId()))
                        .map(captured -> new AdoptionPlan.LogBatches(
                                captured.image.partitionId().topicId(), captured.batches))
                        .toList(),
                context.settings().adoption(),
                firstExtentId);
        for (Extent extent : plan.getExtents()) {
            if (!FileIo.tryCreateDirectory(context.disk(), Extent.getDirectory(extent.fileId()))) {
                plan = AdoptionPlan.EMPTY;
                break;
            }
        }
        return plan;
    }

    /** After an {@link IOException}, a repeated call writes all these logs again, since any of their chunks can be unwritten. */
    public void writeLogs(DiskThreads.Worker worker, int firstIndex, int endIndex) throws IOException {
        try {
            flushLogs(worker, firstIndex, endIndex, true);
        } catch (IOException e) {
            if (!MediaErrors.isMediaError(e)) {
                throw e;
            }
            // Only the flush that has the failing segment can replace it by a new one.
            flushLogs(worker, firstIndex, endIndex, false);
        }
    }

    private void flushLogs(DiskThreads.Worker worker, int firstIndex, int endIndex, boolean batchesWrites)
            throws IOException {
        SegmentPolicy policy = new SegmentPolicy(context.settings(), featureVersion);
        ChunkWriteBatch writeBatch =
                new ChunkWriteBatch(context, worker.flushBuffers().chunks(), batchesWrites);
        for (CapturedLog captured : capturedLogs.subList(firstIndex, endIndex)) {
            PartitionId partitionId = captured.image.partitionId();
            AdoptionPlan logPlan = plan.getExtents().isEmpty() || excludedFromAdoption.contains(partitionId)
                    ? AdoptionPlan.EMPTY
                    : plan.selectForTopic(partitionId.topicId());
            captured.result = new LogFlush(context, worker, writeBatch, policy, captured.image, previous.number() + 1)
                    .writeFiles(
                            new SegmentAppender.Source(captured.batches, view, logPlan),
                            captured.replacement,
                            captured.drop);
        }
        writeBatch.submitWrites();
    }

    public void syncLogs(int firstIndex, int endIndex) {
        List<String> paths = new ArrayList<>();
        Set<String> directories = new LinkedHashSet<>();
        for (CapturedLog captured : capturedLogs.subList(firstIndex, endIndex)) {
            paths.addAll(captured.getResult().unsyncedPaths());
            directories.addAll(captured.getResult().unsyncedDirectories());
        }
        context.activeFiles().syncFiles(paths);
        directories.forEach(directory -> FileIo.syncDirectory(context.disk(), directory));
    }

    public Result commitCheckpoint(CheckpointWriter writer, WalCursor walCursor) throws IOException {
        if (result == null) {
            result = buildResult(walCursor);
        }
        FileIo.syncDirectory(context.disk(), DataDirectory.LOGS);
        writer.writeCheckpoint(result.checkpoint());
        Extent.moveFiles(context.disk(), result.checkpoint().newExtents());
        return result;
    }

    private Result buildResult(WalCursor walCursor) throws IOException {
        Map<PartitionId, LogImage> images = new LinkedHashMap<>();
        previous.logs().forEach(image -> images.put(image.partitionId(), image));
        ObsoleteFiles obsoleteFiles = new ObsoleteFiles();
        for (PartitionId partitionId : deletedPartitions) {
            LogImage deleted = images.remove(partitionId);
            if (deleted != null) {
                obsoleteFiles.addDeletedLog(deleted);
            }
        }
        for (CapturedLog captured : capturedLogs) {
            LogImage image = captured.getResult().image();
            obsoleteFiles.addChangedLog(
                    images.put(image.partitionId(), image),
                    captured.getResult().droppedSegments(),
                    captured.getResult().listWrittenSnapshots(),
                    image);
        }
        offeredFiles.forEach((path, partitionId) -> obsoleteFiles.addOfferedFile(path, images.get(partitionId)));
        List<ReleasedSegment> releasedSegments = new ArrayList<>(listUndeletedSegments());
        obsoleteFiles.getSegments().stream()
                .filter(released -> released.segment().hasExtents())
                .forEach(releasedSegments::add);
        long extentCount = featureVersion == FeatureVersion.V1
                ? 0
                : previous.extentCount() + plan.getExtents().size();
        return new Result(
                new Checkpoint(
                        previous.number() + 1,
                        walCursor,
                        metadataIndex,
                        allPartitionsDamaged,
                        damagedPartitions,
                        List.copyOf(images.values()),
                        plan.getExtents(),
                        releasedSegments,
                        featureVersion,
                        extentCount,
                        activation),
                obsoleteFiles);
    }

    /** {@link FileCleanup} deletes released segments in order, so this checks only up to the first that still exists. Blocks. */
    private List<ReleasedSegment> listUndeletedSegments() throws IOException {
        List<ReleasedSegment> segments = previous.releasedSegments();
        int deletedCount = 0;
        while (deletedCount < segments.size()
                && !FileIo.isAccessible(
                        context.disk(), segments.get(deletedCount).getPath())) {
            deletedCount++;
        }
        return segments.subList(deletedCount, segments.size());
    }
}
