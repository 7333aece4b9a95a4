package io.epochlog.storage.executor;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FailureGuard;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.common.StorageMetrics;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.FlushBuffers;
import io.epochlog.storage.file.ReadQueue;
import io.epochlog.storage.reader.SegmentReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** The store's threads. They are separate so that no slow operation delays a WAL write or a read. */
public final class DiskThreads {
    private final FailureGuard failureGuard;
    private final EventLoop walThread;
    private final Worker maintenanceWorker;
    private final Worker producerWorker;
    private final List<Worker> expiryWorkers = new ArrayList<>();
    private final List<Worker> writers = new ArrayList<>();
    private final List<Reader> readers = new ArrayList<>();

    /** A thread, and the segment reader and buffers that only it uses. */
    public record Worker(EventLoop thread, SegmentReader segmentReader, FlushBuffers flushBuffers) {}

    /** A reader thread's queue, and the segment reader that only its tasks use. */
    public record Reader(ReadQueue queue, SegmentReader segmentReader) {}

    public DiskThreads(NodeRuntime runtime, StorageSettings settings, StorageMetrics metrics) {
        Function<String, Worker> startWorker = name -> new Worker(
                runtime.threads().startBackgroundLoop(name),
                new SegmentReader(runtime.disk(), metrics.indexRebuilds, List.of()),
                new FlushBuffers(runtime.disk()));
        failureGuard = new FailureGuard(runtime.loop(), runtime.metrics());
        walThread = runtime.threads().startLoop("wal");
        maintenanceWorker = startWorker.apply("storage-maintenance");
        producerWorker = startWorker.apply("storage-producers");
        for (int index = 0; index < settings.writerThreadCount(); index++) {
            writers.add(startWorker.apply("segment-writer-" + index));
        }
        for (int index = 0; index < settings.readerThreadCount(); index++) {
            Worker worker = startWorker.apply("segment-reader-" + index);
            ReadQueue queue = new ReadQueue(worker.thread(), settings.retryDelayMs(), metrics.transientReadFailures);
            readers.add(new Reader(queue, worker.segmentReader()));
            expiryWorkers.add(startWorker.apply("storage-expiry-" + index));
        }
    }

    /** Returns the guard for jobs that only read, or that write files which no checkpoint names yet. */
    public FailureGuard getFailureGuard() {
        return failureGuard;
    }

    public EventLoop getWalThread() {
        return walThread;
    }

    /** Returns the worker that preallocates, verifies, quarantines and deletes files. */
    public Worker getMaintenanceWorker() {
        return maintenanceWorker;
    }

    public EventLoop getMaintenanceThread() {
        return maintenanceWorker.thread();
    }

    /** Returns the worker that merges and exports producer snapshots, and compacts logs. One task can take many seconds. */
    public Worker getProducerWorker() {
        return producerWorker;
    }

    /** Returns the workers that read expired segments before their drop. One task can take several seconds. */
    public List<Worker> getExpiryWorkers() {
        return expiryWorkers;
    }

    public List<Worker> getWriters() {
        return writers;
    }

    public Reader getReader(PartitionId partitionId) {
        return readers.get(Math.floorMod(partitionId.topicId().hashCode() + partitionId.index(), readers.size()));
    }

    /** Runs {@code task} on the maintenance thread after all reads submitted so far, so that it can delete their files. */
    public void executeAfterReads(Runnable task) {
        Runnable chain = () ->
                producerWorker.thread().execute(() -> getMaintenanceThread().execute(task));
        for (Worker worker : expiryWorkers) {
            Runnable next = chain;
            chain = () -> worker.thread().execute(next);
        }
        for (Reader reader : readers) {
            Runnable next = chain;
            chain = () -> reader.queue().executeAfterReads(next);
        }
        chain.run();
    }
}
