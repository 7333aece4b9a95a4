package io.epochlog.server.disk;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an operation on a disk that can fail or hang. */
final class DiskProbe {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskProbe.class);

    private DiskProbe() {}

    /** Returns nothing if {@code probe} fails or exceeds {@code timeoutMs}. Its thread is then left behind. */
    static <T> Optional<T> runProbe(Path path, long timeoutMs, Callable<T> probe) {
        FutureTask<T> task = new FutureTask<>(probe);
        Thread.ofPlatform().daemon().name("disk-probe").start(task);
        try {
            return Optional.of(task.get(timeoutMs, TimeUnit.MILLISECONDS));
        } catch (ExecutionException | TimeoutException failure) {
            LOGGER.error(
                    "Cannot use path={}: {}",
                    path,
                    Objects.requireNonNullElse(failure.getCause(), failure).toString());
            return Optional.empty();
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while probing path=" + path, interruption);
        }
    }
}
