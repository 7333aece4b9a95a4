package io.epochlog.systemtests.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How long this JVM's threads were runnable without a core. A stall with a similar delay comes from starved clients
 * rather than from the cluster, whose nodes log their own event loop stalls. It never changes a test's result.
 */
final class RunQueueDelay {
    private final Map<Path, Long> startDelaysNanos = readDelaysNanos();

    /** Returns the largest total delay of one thread since construction. */
    long measureMaxDelayMs() {
        return readDelaysNanos().entrySet().stream()
                        .mapToLong(entry -> entry.getValue() - startDelaysNanos.getOrDefault(entry.getKey(), 0L))
                        .max()
                        .orElse(0)
                / 1_000_000;
    }

    private static Map<Path, Long> readDelaysNanos() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.collect(Collectors.toMap(thread -> thread, RunQueueDelay::readDelayNanos, Math::max));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long readDelayNanos(Path thread) {
        try {
            return Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
        } catch (IOException e) {
            // The thread exited after the directory listing.
            return 0;
        }
    }
}
