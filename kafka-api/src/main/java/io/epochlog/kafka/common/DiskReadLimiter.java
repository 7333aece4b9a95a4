package io.epochlog.kafka.common;

import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.ReadPriority;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of the disk reads in progress for clients. Reads start in order. Confined to the state thread. */
public final class DiskReadLimiter {
    /** Charged for smaller reads too, which bounds their number. */
    private static final int MIN_CHARGE_BYTES = 256 * 1024;

    private static final int MIN_RESPONSE_BYTES = 512 * 1024;

    private final long maxBytes;
    private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();
    private long reservedBytes;
    private boolean starting;
    private int responseCount;

    public DiskReadLimiter(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Starts {@code read} once {@code sizeBytes} are free, or no other read is in progress. It gets a task that releases
     * them, which it must run exactly once.
     */
    public void submitRead(int sizeBytes, Consumer<Runnable> read) {
        waitingReads.addLast(new WaitingRead(Math.max(sizeBytes, MIN_CHARGE_BYTES), read));
        startWaitingReads();
    }

    /** Counts a response that holds records while it waits for disk reads (1), or one that no longer does (-1). */
    public void addWaitingResponses(int count) {
        responseCount += count;
    }

    /** Returns the size up to which a waiting response may grow. Together they stay near the limit of the reads. */
    public long getResponseShareBytes() {
        return Math.max(MIN_RESPONSE_BYTES, maxBytes / Math.max(1, responseCount));
    }

    /** Reads committed batches from {@code offset}. The result is empty if the read fails. */
    public void readCommitted(
            Supplier<@Nullable PartitionLog> logLookup, long offset, int maxReadBytes, Consumer<ByteBuffer> callback) {
        submitRead(maxReadBytes, release -> {
            Consumer<ByteBuffer> completion = batches -> {
                release.run();
                callback.accept(batches);
            };
            PartitionLog log = logLookup.get();
            if (log != null && offset >= log.getLogStartOffset() && offset < log.getHighWatermark()) {
                log.read(
                        offset,
                        log.getHighWatermark(),
                        maxReadBytes,
                        ReadPriority.CONSUMER,
                        result -> completion.accept(result.getBatchesOrEmpty()));
            } else {
                completion.accept(ByteBuffer.allocate(0));
            }
        });
    }

    private void startWaitingReads() {
        if (starting) {
            return;
        }
        starting = true;
        while (!waitingReads.isEmpty()
                && (reservedBytes == 0
                        || reservedBytes + waitingReads.getFirst().sizeBytes() <= maxBytes)) {
            WaitingRead next = waitingReads.removeFirst();
            reservedBytes += next.sizeBytes();
            next.read().accept(() -> {
                reservedBytes -= next.sizeBytes();
                startWaitingReads();
            });
        }
        starting = false;
    }

    private record WaitingRead(int sizeBytes, Consumer<Runnable> read) {}
}
