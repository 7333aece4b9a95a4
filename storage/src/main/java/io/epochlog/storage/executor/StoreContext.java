package io.epochlog.storage.executor;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.CpuSaturation;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.StorageMetrics;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.file.ActiveFiles;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.transaction.OutcomeCache;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** What the parts of a running store share, and their way to run disk work. Call its methods on the state thread. */
public record StoreContext(
        EventLoop loop,
        BatchingDelay batchingDelay,
        CpuSaturation cpuSaturation,
        Disk disk,
        StorageSettings settings,
        DiskThreads threads,
        StorageMetrics metrics,
        ActiveFiles activeFiles,
        OutcomeCache outcomeCache) {
    private static final Logger LOG = LoggerFactory.getLogger(StoreContext.class);
    public static final int ATTEMPTS_PER_WARNING = 100;

    /** Disk work that can be repeated after a failure. */
    public interface WriteTask<T> {
        T run() throws IOException;
    }

    /** Disk work that reads segments. */
    public interface ReadTask<T> {
        T run(SegmentReader reader) throws DamagedDataException;
    }

    /** Runs {@code task} on {@code thread} until it succeeds, as it does once a full disk has space again. */
    public <T> void writeWithRetry(EventLoop thread, WriteTask<T> task, Consumer<T> onSuccess) {
        thread.execute(() -> attemptWrite(thread, task, onSuccess, 0));
    }

    /** Runs a read that appends or a truncation wait for. It is repeated after a transient failure. */
    public <T> void readInBackground(
            PartitionId partitionId, ReadTask<T> task, Consumer<T> onSuccess, Consumer<DamagedDataException> onDamage) {
        readInBackground(partitionId, ReadPriority.PRODUCER, task, onSuccess, onDamage, null);
    }

    /**
     * Runs {@code task} on the partition's reader thread, and then one of the callbacks on the state thread. Without {@code
     * onTransientFailure}, the task is repeated after such a failure, and an unexpected exception stops the process.
     */
    public <T> void readInBackground(
            PartitionId partitionId,
            ReadPriority priority,
            ReadTask<T> task,
            Consumer<T> onSuccess,
            Consumer<DamagedDataException> onDamage,
            @Nullable Runnable onTransientFailure) {
        DiskThreads.Reader reader = threads.getReader(partitionId);
        Runnable read = () -> {
            try {
                T result = task.run(reader.segmentReader());
                loop.execute(() -> onSuccess.accept(result));
            } catch (DamagedDataException e) {
                loop.execute(() -> onDamage.accept(e));
            } catch (RuntimeException e) {
                if (e instanceof TransientReadException || onTransientFailure == null) {
                    throw e;
                }
                threads.getFailureGuard().containFailure("read partition=" + partitionId, e);
                loop.execute(onTransientFailure);
            }
        };
        reader.queue()
                .submitRead(priority, read, onTransientFailure == null ? null : () -> loop.execute(onTransientFailure));
    }

    private <T> void attemptWrite(EventLoop thread, WriteTask<T> task, Consumer<T> onSuccess, long attemptCount) {
        try {
            T result = task.run();
            loop.execute(() -> onSuccess.accept(result));
        } catch (IOException | TransientReadException e) {
            metrics.failedWrites.increment();
            if (attemptCount % ATTEMPTS_PER_WARNING == 0) {
                LOG.atLevel(attemptCount == 0 ? Level.WARN : Level.ERROR)
                        .log(
                                "A write to the data directory failed, attemptCount={}; retrying every {} ms: {}",
                                attemptCount + 1,
                                settings.retryDelayMs(),
                                e.toString());
            }
            thread.scheduleMs(settings.retryDelayMs(), () -> attemptWrite(thread, task, onSuccess, attemptCount + 1));
        }
    }
}
