package io.epochlog.server.loop;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The time for which one thread has been runnable without a core. It stays 0 on a kernel without schedstat. Thread-safe. */
final class RunQueueClock {
    private static final Logger LOGGER = LoggerFactory.getLogger(RunQueueClock.class);

    /** Three decimal numbers: the CPU time, the wait in nanoseconds, and the number of time slices. */
    private final byte[] line = new byte[64];

    private @Nullable RandomAccessFile file;
    private long waitNanos;

    /** Call on the thread to measure. */
    synchronized void openFile() {
        try {
            file = new RandomAccessFile("/proc/thread-self/schedstat", "r");
        } catch (IOException failure) {
            LOGGER.debug("The batching delay cannot count the wait for a core", failure);
        }
    }

    /** Returns the last value again once the file is closed or unreadable. */
    synchronized long readWaitNanos() {
        if (file != null) {
            try {
                file.seek(0);
                String text = new String(line, 0, Math.max(0, file.read(line)), StandardCharsets.US_ASCII);
                waitNanos = Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
            } catch (IOException | IndexOutOfBoundsException | NumberFormatException failure) {
                LOGGER.debug("Cannot read schedstat", failure);
                closeFile();
            }
        }
        return waitNanos;
    }

    synchronized void closeFile() {
        try (var _ = file) {
            file = null;
        } catch (IOException _) {
            // Linux frees the descriptor even if close fails.
        }
    }
}
