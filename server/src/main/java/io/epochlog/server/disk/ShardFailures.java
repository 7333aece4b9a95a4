package io.epochlog.server.disk;

import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.file.DataDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards above 0 whose I/O errors have ended a broker's latest processes. A disk can pass the test write and fail in each
 * recovery, which would keep the other shards down too. Each start deletes the record and only another such error restores it, so a
 * restart for any other reason tries every shard again. Thread-safe.
 */
public final class ShardFailures {
    /** One error can be transient, and a restart then costs less than an offline shard. */
    static final int MAX_FAILURE_COUNT = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFailures.class);

    /** The process must end also if the disk of shard 0 hangs. */
    private static final long WRITE_TIMEOUT_MS = 500;

    private final Path file;

    /** One entry for each failure. */
    private final List<Integer> shardIndexes;

    private boolean recorded;

    private ShardFailures(Path file, List<Integer> shardIndexes) {
        this.file = file;
        this.shardIndexes = shardIndexes;
    }

    /** Reads and deletes the record in the directory of shard 0. Losing it only repeats a start, so damaged lines are ignored. */
    static ShardFailures consumeRecord(Path firstDirectory) throws IOException {
        Path file = firstDirectory.resolve(DataDirectory.SHARD_FAILURES);
        List<Integer> shardIndexes = new ArrayList<>();
        if (Files.exists(file)) {
            Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
                    .filter(line -> line.matches("[1-9][0-9]?"))
                    .forEach(line -> shardIndexes.add(Integer.valueOf(line)));
            Files.delete(file);
        }
        return new ShardFailures(file, shardIndexes);
    }

    synchronized boolean hasFailedRepeatedly(int shardIndex) {
        return Collections.frequency(shardIndexes, shardIndex) >= MAX_FAILURE_COUNT;
    }

    /** Call before {@code failure}, of a thread of that shard, ends the process. Only the first I/O error of a process counts. */
    public synchronized void recordFailure(int shardIndex, Throwable failure) {
        if (recorded || !isDiskFailure(failure)) {
            return;
        }
        recorded = true;
        shardIndexes.add(shardIndex);
        LOGGER.error(
                "The disk of shardIndex={} stops the broker, failureCount={}; from failureCount={} on, it starts without that shard",
                shardIndex,
                Collections.frequency(shardIndexes, shardIndex),
                MAX_FAILURE_COUNT);
        String text = shardIndexes.stream().map(index -> index + "\n").collect(Collectors.joining());
        var _ = DiskProbe.runProbe(file, WRITE_TIMEOUT_MS, () -> Files.writeString(file, text));
    }

    private static boolean isDiskFailure(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> cause instanceof IOException || cause instanceof DamagedDataException);
    }
}
