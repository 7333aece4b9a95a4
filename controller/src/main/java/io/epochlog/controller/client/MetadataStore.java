package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage.Delta;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.node.NodeRuntime;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R16: persists a broker's metadata, from which the controllers' can be checked and recovered. Confined to the state
 * thread, which only collects references: a thread of its own encodes and writes. Nothing is written at feature version 1.
 */
final class MetadataStore {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataStore.class);
    private static final long MAX_PENDING_BYTES = 8 << 20;
    private static final long RETRY_DELAY_MS = 500;
    private static final long FILE_CHECK_INTERVAL_MS = 500;

    private final EventLoop loop;
    private final EventLoop diskLoop;
    private final MetadataFile file;
    private final Runnable writeListener;
    private final Metrics.Counter failureCounter;
    private MetadataFile.Content content;
    /** The changes since the last write began, or null if the next one must write the whole image. */
    private @Nullable List<Delta> pendingDeltas;

    private long pendingBytes;
    private List<Runnable> pendingCallbacks = new ArrayList<>();
    private long persistedBarrier;
    private long persistedIndex;

    /** No later image has raised a partition's {@code minLogStartOffset}. */
    private long logStartIndex;

    /** Limits the syncs for expiries to one between two periodic ones. */
    private boolean expiryFlushAllowed = true;

    private boolean dirty;
    private boolean writing;
    private boolean failing;
    private boolean checking;

    /** Reads the file, which blocks. {@code writeListener} runs after each successful write. */
    MetadataStore(NodeRuntime runtime, Runnable writeListener) {
        this.writeListener = writeListener;
        loop = runtime.loop();
        diskLoop = runtime.threads().startLoop("metadata");
        failureCounter = runtime.metrics()
                .createCounter("metadata_write_failures_total", "Failed writes of the broker's copy of the metadata.");
        file = new MetadataFile(runtime.disk());
        content = file.readContent();
        logStartIndex = getImage().getIndex();
        // After a crash of the process, the end of the file may be only in the page cache.
        persistedBarrier = hasImage() ? 0 : MetadataReport.NO_IMAGE;
        loop.repeatEveryMs(FILE_CHECK_INTERVAL_MS, this::checkFile);
        // The first write opens the file, which the periodic check needs.
        dirty = hasImage();
    }

    boolean hasImage() {
        return getImage().getFeatureVersion() >= FeatureVersion.V2;
    }

    /** Like the other getters, includes what is not durable yet. */
    MetadataImage getImage() {
        return content.image();
    }

    /** Returns the lowest generation that this broker accepts. */
    int getGeneration() {
        return Math.max(content.promisedGeneration(), getImage().getGeneration());
    }

    LostLogs getLostLogs() {
        return content.lostLogs();
    }

    /** Returns the last barrier that is known to be durable. */
    long getPersistedBarrier() {
        return persistedBarrier;
    }

    /** Returns the index of the last image that is known to be durable, or 0. */
    long getPersistedIndex() {
        return persistedIndex;
    }

    /** Returns the index of an image that has all current log starts. */
    long getLogStartIndex() {
        return logStartIndex;
    }

    void putChange(DecodedChange change) {
        MetadataImage image = change.getImage();
        if (change.raisesLogStart()) {
            logStartIndex = image.getIndex();
        }
        List<Delta> deltas = change.deltas();
        if (deltas == null || pendingDeltas == null || pendingBytes > MAX_PENDING_BYTES) {
            pendingDeltas = null;
        } else {
            pendingDeltas.addAll(deltas);
            pendingBytes += deltas.stream()
                    .mapToLong(delta -> delta.records().remaining())
                    .sum();
        }
        putContent(new MetadataFile.Content(image, content.promisedGeneration(), content.lostLogs()));
    }

    void promiseGeneration(int generation) {
        putContent(new MetadataFile.Content(content.image(), generation, content.lostLogs()));
    }

    void putLostLogs(LostLogs lostLogs) {
        if (!lostLogs.equals(content.lostLogs())) {
            putContent(new MetadataFile.Content(content.image(), content.promisedGeneration(), lostLogs));
        }
    }

    /** Runs {@code callback} once all earlier changes are durable, or inside this call if there is no image to write. */
    void awaitDurable(Runnable callback) {
        if (!hasImage()) {
            callback.run();
            return;
        }
        pendingCallbacks.add(callback);
        putContent(content);
    }

    <T> void computeOnDiskThread(Supplier<T> computation, Consumer<T> callback) {
        diskLoop.execute(() -> {
            T result = computation.get();
            loop.execute(() -> callback.accept(result));
        });
    }

    /** Changes that nobody waits for are written only by this periodic call, so that they take no sync from a failover. */
    void runTick() {
        expiryFlushAllowed = true;
        flushChanges();
    }

    private void flushChanges() {
        if (!dirty || writing || !hasImage()) {
            return;
        }
        MetadataFile.Content writtenContent = content;
        List<Delta> deltas = pendingDeltas;
        List<Runnable> callbacks = pendingCallbacks;
        pendingDeltas = new ArrayList<>();
        pendingBytes = 0;
        pendingCallbacks = new ArrayList<>();
        dirty = false;
        writing = true;
        diskLoop.execute(() -> {
            try {
                file.writeContent(writtenContent, deltas);
                loop.execute(() -> completeWrite(writtenContent.image(), callbacks));
            } catch (IOException e) {
                loop.execute(() -> retryWrite(e, callbacks));
            }
        });
    }

    private void checkFile() {
        if (!checking) {
            checking = true;
            computeOnDiskThread(file::isLost, lost -> {
                checking = false;
                if (lost) {
                    LOG.warn("{} was deleted or replaced; writing it again", MetadataFile.PATH);
                    dirty = true;
                    flushChanges();
                }
            });
        }
    }

    private void putContent(MetadataFile.Content newContent) {
        content = newContent;
        dirty = true;
        flushIfAwaited();
    }

    private void flushIfAwaited() {
        if (!pendingCallbacks.isEmpty() || getImage().getHistory().lastBarrier() > persistedBarrier) {
            flushChanges();
        } else if (expiryFlushAllowed && !writing && logStartIndex > persistedIndex) {
            expiryFlushAllowed = false;
            flushChanges();
        }
    }

    private void completeWrite(MetadataImage writtenImage, List<Runnable> callbacks) {
        writing = false;
        failing = false;
        persistedBarrier = Math.max(persistedBarrier, writtenImage.getHistory().lastBarrier());
        persistedIndex = writtenImage.getIndex();
        writeListener.run();
        callbacks.forEach(Runnable::run);
        flushIfAwaited();
    }

    /** The retry writes a new file from memory, so it is safe also after a failed sync. */
    private void retryWrite(IOException failure, List<Runnable> callbacks) {
        failureCounter.increment();
        if (!failing) {
            LOG.warn(
                    "Cannot write {}; retrying every {} ms: {}", MetadataFile.PATH, RETRY_DELAY_MS, failure.toString());
        }
        failing = true;
        pendingCallbacks.addAll(0, callbacks);
        loop.scheduleMs(RETRY_DELAY_MS, () -> {
            writing = false;
            dirty = true;
            flushChanges();
        });
    }
}
