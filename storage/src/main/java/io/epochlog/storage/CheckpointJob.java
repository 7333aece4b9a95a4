package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One checkpoint. The constructor captures the changed logs on the state thread. Disk threads then run {@link
 * #writeLogs}, {@link #syncLogs} and {@link #commitCheckpoint} in that order, the first two in disjoint shares.
 */
final class CheckpointJob {
    private final StoreContext context;
    private final Checkpoint previous;
    private final CacheView view;
    private final long metadataIndex;
    private final boolean allPartitionsDamaged;
    private final List<PartitionId> damagedPartitions;
    private final List<PartitionId> deletedPartitions = new ArrayList<>();
    private final List<CapturedLog> capturedLogs = new ArrayList<>();

    /** A log as of the checkpoint's WAL boundary. */
    static final class CapturedLog {
        private final LogState log;
        private final LogImage image;
        private final CachedBatches batches;
        private LogFlush.@Nullable Result result;

        CapturedLog(LogState log) {
            this.log = log;
            image = log.beginCheckpoint();
            batches = log.getCachedBatches().shareFrom(image.storedLog().getEndOffset());
        }

        LogState getLog() {
            return log;
        }

        LogFlush.Result getResult() {
            return Objects.requireNonNull(result);
        }
    }

    CheckpointJob(StoreContext context, Checkpoint previous, StoreState state, CacheView view) {
        this.context = context;
        this.previous = previous;
        this.view = view;
        metadataIndex = state.getMetadataIndex();
        allPartitionsDamaged = state.areAllPartitionsDamaged();
        damagedPartitions = state.listDamagedPartitions();
        for (LogState log : state.takeDirtyLogs()) {
            if (log.isDeleted()) {
                deletedPartitions.add(log.getPartitionId());
            } else {
                capturedLogs.add(new CapturedLog(log));
            }
        }
    }

    List<CapturedLog> getCapturedLogs() {
        return capturedLogs;
    }

    /** After an {@link IOException}, a repeated call continues with the log that failed. */
    void writeLogs(DiskThreads.Worker worker, int shareIndex, int shareCount) throws IOException {
        for (int index = shareIndex; index < capturedLogs.size(); index += shareCount) {
            CapturedLog captured = capturedLogs.get(index);
            if (captured.result == null) {
                captured.result = new LogFlush(context, worker, captured.image, previous.number() + 1)
                        .writeFiles(captured.batches, view);
            }
        }
    }

    /** Runs after all writes, so that the file system commits its journal once and not for each file. */
    void syncLogs(int shareIndex, int shareCount) {
        for (int index = shareIndex; index < capturedLogs.size(); index += shareCount) {
            capturedLogs.get(index).getResult().unsyncedPaths().forEach(path -> FileIo.syncPath(context.disk(), path));
        }
    }

    Checkpoint commitCheckpoint(WalCursor walCursor) throws IOException {
        Map<PartitionId, LogImage> images = new LinkedHashMap<>();
        previous.logs().forEach(image -> images.put(image.partitionId(), image));
        deletedPartitions.forEach(images::remove);
        capturedLogs.forEach(captured ->
                images.put(captured.image.partitionId(), captured.getResult().image()));
        Checkpoint checkpoint = new Checkpoint(
                previous.number() + 1,
                walCursor,
                metadataIndex,
                allPartitionsDamaged,
                damagedPartitions,
                List.copyOf(images.values()));
        FileIo.syncDirectory(context.disk(), DataDirectory.LOGS);
        Checkpoint.FORMAT.writeFile(context.disk(), DataDirectory.CHECKPOINT, checkpoint);
        return checkpoint;
    }
}
