package io.epochlog.broker;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.RecordFile;
import io.epochlog.runtime.node.NodeRuntime;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in {@code metadata/} that is replaced shortly after each change, and whose loss is tolerated. Confined to {@code loop}. */
final class BackgroundFile<T> {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundFile.class);
    private static final String DIRECTORY = "metadata";
    private static final long WRITE_DELAY_MS = 1_000;

    private final EventLoop loop;
    private final EventLoop diskLoop;
    private final Disk disk;
    private final String path;
    private final Codec<T> codec;
    private final Supplier<Iterable<T>> contentSource;
    private boolean dirty;
    private boolean writePending;

    /** {@code contentSource} returns the records, which a thread of this file reads. */
    BackgroundFile(
            NodeRuntime runtime, EventLoop loop, String name, Codec<T> codec, Supplier<Iterable<T>> contentSource) {
        this.loop = loop;
        disk = runtime.disk();
        path = DIRECTORY + "/" + name;
        diskLoop = runtime.threads().startLoop(name);
        this.codec = codec;
        this.contentSource = contentSource;
    }

    /** Passes the records to {@code consumer} if the file exists and is intact. Blocks. */
    void readContent(Consumer<T> consumer, String lossConsequence) {
        try {
            if (disk.exists(path) && !RecordFile.readRecords(disk, path, codec, consumer)) {
                throw new IOException("invalid checksum or length");
            }
        } catch (IOException e) {
            LOG.warn("Cannot read {}; {}: {}", path, lossConsequence, e.toString());
        }
    }

    /** The delay keeps this sync out of a failover. */
    void scheduleWrite() {
        dirty = true;
        if (!writePending) {
            writePending = true;
            loop.scheduleMs(WRITE_DELAY_MS, this::startWrite);
        }
    }

    private void startWrite() {
        Iterable<T> content = contentSource.get();
        dirty = false;
        diskLoop.execute(() -> {
            boolean written = tryWriteFile(content);
            loop.execute(() -> {
                writePending = false;
                if (dirty || !written) {
                    scheduleWrite();
                }
            });
        });
    }

    private boolean tryWriteFile(Iterable<T> content) {
        try {
            disk.createDirectories(DIRECTORY);
            RecordFile.replaceFile(disk, path, codec, content).close();
            return true;
        } catch (IOException e) {
            LOG.debug("Cannot write {}; retrying in {} ms: {}", path, WRITE_DELAY_MS, e.toString());
            return false;
        }
    }
}
