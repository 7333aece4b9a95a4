package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the producer files that take too long to write in a checkpoint. Such a file is durable before a WAL entry or a
 * checkpoint names it, and its creator ends with {@link #deleteFile} or {@link #deleteFileIfUnused}. State thread only.
 */
public final class ProducerFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ProducerFiles.class);

    private final StoreContext context;
    private final StoreJournal journal;
    private final FileIdAllocator fileIds;

    /** Runs on a disk thread. The files that the log had at its submission exist until it ends. */
    public interface Task<T> {
        T writeRuns(SegmentReader reader, ProducerRunWriter writer) throws IOException, DamagedDataException;
    }

    public ProducerFiles(StoreContext context, StoreJournal journal, FileIdAllocator fileIds) {
        this.context = context;
        this.journal = journal;
        this.fileIds = fileIds;
    }

    public long allocateFileId() {
        return fileIds.allocateFileId();
    }

    public ProducerRunWriter createWriter(PartitionId partitionId) {
        return new ProducerRunWriter(
                context.disk(),
                context.settings(),
                context.metrics(),
                partitionId,
                journal.getState().getFeatureVersion(),
                fileIds::allocateFileId);
    }

    /**
     * Runs {@code task}, syncs the file of its result, and deletes its other files.
     *
     * @param onFailure gets the damage, or null after another failure
     */
    public <T> void writeInBackground(
            PartitionId partitionId,
            Task<T> task,
            Function<T, @Nullable ProducerRun> fileOfResult,
            Consumer<T> onSuccess,
            Consumer<@Nullable DamagedDataException> onFailure) {
        Task<T> syncingTask = (reader, writer) -> {
            T result = task.writeRuns(reader, writer);
            ProducerRun file = fileOfResult.apply(result);
            if (file != null) {
                syncFile(file.getPath(partitionId));
            }
            return result;
        };
        executeTask(
                context.threads().getProducerWorker(),
                partitionId,
                syncingTask,
                result -> Stream.ofNullable(fileOfResult.apply(result)).toList(),
                onSuccess,
                onFailure);
    }

    /** Like {@link #writeInBackground}, on {@code worker} and without a sync. */
    <T> void executeTask(
            DiskThreads.Worker worker,
            PartitionId partitionId,
            Task<T> task,
            Function<T, List<ProducerRun>> filesOfResult,
            Consumer<T> onSuccess,
            Consumer<@Nullable DamagedDataException> onFailure) {
        ProducerRunWriter writer = createWriter(partitionId);
        worker.thread().execute(() -> {
            try {
                T result = task.writeRuns(worker.segmentReader(), writer);
                filesOfResult
                        .apply(result)
                        .forEach(file -> writer.getCreatedPaths().remove(file.getPath(partitionId)));
                context.loop().execute(() -> onSuccess.accept(result));
            } catch (DamagedDataException e) {
                context.loop().execute(() -> onFailure.accept(e));
            } catch (IOException | TransientReadException e) {
                LOG.warn("Cannot write the producer state of partition={}: {}", partitionId, e.toString());
                context.loop().execute(() -> onFailure.accept(null));
            } catch (RuntimeException e) {
                context.threads()
                        .getFailureGuard()
                        .containFailure("write the producer state of partition=" + partitionId, e);
                context.loop().execute(() -> onFailure.accept(null));
            }
            writer.getCreatedPaths().forEach(this::deletePath);
        });
    }

    /** Blocks, so only disk threads call it. */
    public void syncFile(String path) throws IOException {
        try (DiskFile file = context.disk().open(path)) {
            FileIo.syncFile(file, path);
        }
        FileIo.syncDirectory(context.disk(), DataDirectory.LOGS);
    }

    /** Deletion evidence: this process created {@code file}, and never passed it to a log. */
    public void deleteFile(PartitionId partitionId, @Nullable ProducerRun file) {
        if (file != null) {
            context.threads().executeAfterReads(() -> deletePath(file.getPath(partitionId)));
        }
    }

    /** Call after passing {@code file} to its log. The next checkpoint deletes it unless it names it. */
    public void deleteFileIfUnused(PartitionId partitionId, @Nullable ProducerRun file) {
        if (file != null) {
            journal.getState().addOfferedFile(file.getPath(partitionId), partitionId);
            journal.getCheckpointer().requestCleanup();
        }
    }

    private void deletePath(String path) {
        try {
            context.disk().delete(path);
        } catch (IOException e) {
            LOG.warn("Cannot delete path={}, which stays until a restart: {}", path, e.toString());
        }
    }
}
