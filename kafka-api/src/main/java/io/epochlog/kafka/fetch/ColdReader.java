package io.epochlog.kafka.fetch;

import io.epochlog.kafka.session.MemoryBudget;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one Fetch response that are not cached. It reserves their memory once, so it never waits while it
 * holds some, and then reads in rounds, each within the space that the previous rounds left. Confined to the state thread.
 */
final class ColdReader {
    private static final int MAX_READS_PER_ROUND = 16;

    /** Many consumers that replay at once share the budget, down to this size each. */
    private static final int MIN_SHARE_BYTES = 1 << 20;

    private final MemoryAccount account;
    private final ReplayThrottle throttle;
    private final Iterator<FetchCursor> cursors;

    /** Keeps its batch also if a later cursor's read completes first and fills the response. */
    private final FetchCursor firstCursor;

    private final int maxBytes;
    private final int reservedBytes;
    private final Runnable onCompletion;
    private MemoryAccount.@Nullable Reservation reservation;
    private long heldBytes;

    /** The space that the reads in progress may fill. */
    private long requestedBytes;

    private int readCount;
    private boolean responseFull;
    private boolean closed;

    /** {@code onCompletion} runs once the first of the {@code cursors} hold up to {@code responseBytes}, or one batch. */
    ColdReader(
            MemoryAccount account,
            ReplayThrottle throttle,
            List<FetchCursor> cursors,
            int responseBytes,
            Runnable onCompletion) {
        this.account = account;
        this.throttle = throttle;
        this.cursors = cursors.iterator();
        firstCursor = cursors.getFirst();
        this.onCompletion = onCompletion;
        long shareBytes = Math.max(MIN_SHARE_BYTES, account.getLimitBytes() / (account.getReservationCount() + 2));
        maxBytes = (int) Math.min(responseBytes, shareBytes);
        long neededBytes = cursors.stream()
                .mapToLong(cursor -> Math.max(cursor.getMaxBytes(), MemoryBudget.MIN_DISK_READ_BYTES))
                .sum();
        reservedBytes = (int) Math.max(MemoryBudget.MIN_DISK_READ_BYTES, Math.min(neededBytes, maxBytes));
    }

    void startReads() {
        reservation = account.reserveBytes(reservedBytes, _ -> throttle.executeWhenAllowed(this::startRound));
    }

    /** Frees the memory, once no read is in progress. Results that arrive later are dropped. */
    void closeReader() {
        closed = true;
        if (readCount == 0) {
            Objects.requireNonNull(reservation).releaseBytes();
        }
    }

    /** A disk read transfers whole chunks, so none is started for the last half of a response. */
    private void startRound() {
        if (closed) {
            return;
        }
        int maxReadCount = Math.min(MAX_READS_PER_ROUND, reservedBytes / MemoryBudget.MIN_DISK_READ_BYTES);
        while (cursors.hasNext()
                && !responseFull
                && readCount < maxReadCount
                && 2 * (heldBytes + requestedBytes) < maxBytes) {
            FetchCursor cursor = cursors.next();
            PartitionLog log = cursor.findReadableLog();
            if (log != null) {
                int readBytes = (int) Math.min(cursor.getMaxBytes(), maxBytes - heldBytes - requestedBytes);
                readCount++;
                requestedBytes += readBytes;
                // Only the decrease of the lag is charged, so any number of groups catches up at any write rate.
                long newBytes = cursor.countNewBytes(log);
                throttle.chargeBytes(readBytes);
                log.getCompaction()
                        .readRecords(
                                cursor.getOffset(),
                                cursor.getEndOffset(log),
                                readBytes,
                                result -> findAborts(cursor, log, result, aborts -> {
                                    readCount--;
                                    requestedBytes -= readBytes;
                                    throttle.chargeBytes(Math.max(
                                                    0,
                                                    result.getBatchesOrEmpty().remaining() - newBytes)
                                            - readBytes);
                                    handleResult(cursor, result, aborts);
                                }));
            }
        }
        if (readCount == 0) {
            onCompletion.run();
        }
    }

    /** Finds the aborted transactions that the consumer must skip. The callback gets null after a failure. */
    private static void findAborts(
            FetchCursor cursor,
            PartitionLog log,
            ReadResult result,
            Consumer<@Nullable List<TransactionRange>> callback) {
        if (cursor.isReadCommitted() && result instanceof ReadResult.Batches read) {
            log.getTransactions().findAborts(read.batches(), callback);
        } else {
            callback.accept(List.of());
        }
    }

    private void handleResult(FetchCursor cursor, ReadResult result, @Nullable List<TransactionRange> aborts) {
        ByteBuffer batches = result.getBatchesOrEmpty();
        if (closed) {
            closeReader();
            return;
        }
        if (cursor.findServingLeader() != null) {
            if (!batches.hasRemaining() || aborts == null) {
                // Retention overtook the read, or the data is damaged. The consumer's retry finds out which.
                cursor.setError(Errors.KAFKA_STORAGE_ERROR);
            } else if (heldBytes == 0 || cursor.equals(firstCursor) || heldBytes + batches.remaining() <= maxBytes) {
                heldBytes += batches.remaining();
                cursor.holdRead(result, aborts);
            } else {
                responseFull = true;
            }
        }
        if (readCount == 0) {
            startRound();
        }
    }
}
