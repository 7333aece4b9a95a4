package io.epochlog.kafka.fetch;

import io.epochlog.kafka.session.MemoryBudget;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadResult;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of one Fetch response that are not cached. It reserves their memory once, so it never waits while it
 * holds some, and then reads in rounds, each within the space that the previous rounds left. It can outlive
 * its request, so that the next one for the same positions gets its results. Confined to the state thread.
 */
final class ColdReader {
    private static final int MAX_READS_PER_ROUND = 16;

    /** Many consumers that replay at once share the budget, down to this size each. */
    private static final int MIN_SHARE_BYTES = 1 << 20;

    private final EventLoop loop;
    private final MemoryAccount account;
    private final ReplayThrottle throttle;
    private final Iterator<FetchCursor> cursors;

    /** Keeps its batch also if a later cursor's read completes first and fills the response. */
    private final FetchCursor firstCursor;

    private final int maxBytes;
    private final int reservedBytes;
    private final Runnable onCompletion;
    private final Map<FetchCursor.ReadKey, CompletedRead> completedReads = new HashMap<>();
    private MemoryAccount.@Nullable Reservation reservation;
    private long heldBytes;

    /** The space that the reads in progress may fill. */
    private long requestedBytes;

    private int readCount;
    private boolean responseFull;
    private boolean completed;
    private boolean closed;

    /** {@code onCompletion} runs once up to {@code responseBytes}, or one batch, are read for the first of the {@code cursors}. */
    ColdReader(
            EventLoop loop,
            MemoryAccount account,
            ReplayThrottle throttle,
            List<FetchCursor> cursors,
            int responseBytes,
            Runnable onCompletion) {
        this.loop = loop;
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

    boolean isCompleted() {
        return completed;
    }

    /** Passes the results to those of {@code pendingCursors} that ask for the same read. Returns whether there were any. */
    boolean deliverResults(List<FetchCursor> pendingCursors) {
        boolean delivered = false;
        for (FetchCursor cursor : pendingCursors) {
            CompletedRead read = completedReads.remove(cursor.findReadKey());
            if (read != null) {
                delivered = true;
                cursor.holdRead(read);
            }
        }
        return delivered;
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
            FetchCursor.ReadKey key = cursor.findReadKey();
            if (key != null && cursor.isReadReady()) {
                PartitionLog log = key.replica().getLog();
                int readBytes = (int) Math.min(cursor.getMaxBytes(), maxBytes - heldBytes - requestedBytes);
                readCount++;
                requestedBytes += readBytes;
                // Only the decrease of the lag is charged, so any number of groups catches up at any write rate.
                long newBytes = cursor.countNewBytes(log);
                throttle.chargeBytes(readBytes);
                readRecords(cursor, key, readBytes, read -> {
                    readCount--;
                    requestedBytes -= readBytes;
                    throttle.chargeBytes(
                            Math.max(0, read.result().getBatchesOrEmpty().remaining() - newBytes) - readBytes);
                    handleResult(cursor, key, read);
                });
            }
        }
        if (readCount == 0) {
            completed = true;
            onCompletion.run();
        }
    }

    /** The callback never runs inside the call. */
    private void readRecords(
            FetchCursor cursor, FetchCursor.ReadKey key, int readBytes, Consumer<CompletedRead> callback) {
        PartitionLog log = key.replica().getLog();
        Consumer<CompletedRead> completion =
                key.filtered() ? read -> removeDeletedRecords(key, read, callback) : callback;
        if (cursor.findReadableLog() == null) {
            CompletedRead read = cursor.takeRemoteRecords(readBytes);
            loop.execute(() -> completion.accept(read));
            return;
        }
        log.getCompaction().readRecords(key.offset(), cursor.getEndOffset(log), readBytes, result -> {
            if (result == ReadResult.Failure.DAMAGED) {
                completion.accept(readUploadedCopy(key, cursor.getEndOffset(log), readBytes));
            } else if (key.readCommitted() && result instanceof ReadResult.Batches read) {
                log.getTransactions()
                        .findAborts(read.batches(), aborts -> completion.accept(new CompletedRead(result, aborts)));
            } else {
                completion.accept(new CompletedRead(result, List.of()));
            }
        });
    }

    /** S14: fails until the block is in memory, so that the other reads do not wait for the bucket. The consumer's retry then finds it. */
    private static CompletedRead readUploadedCopy(FetchCursor.ReadKey key, long endOffset, int readBytes) {
        RemoteLog remoteLog = key.replica().getRemoteLog();
        RemoteLog.Block block = remoteLog == null ? null : remoteLog.pollUploadedCopy(key.offset());
        return RemoteReader.readRecords(block, key.offset(), endOffset, readBytes, key.readCommitted());
    }

    private static void removeDeletedRecords(
            FetchCursor.ReadKey key, CompletedRead read, Consumer<CompletedRead> callback) {
        ByteBuffer batches = read.result().getBatchesOrEmpty();
        if (batches.hasRemaining()) {
            key.replica()
                    .getLog()
                    .getCompaction()
                    .removeRecordsBelow(
                            batches, key.offset(), result -> callback.accept(new CompletedRead(result, read.aborts())));
        } else {
            callback.accept(read);
        }
    }

    private void handleResult(FetchCursor cursor, FetchCursor.ReadKey key, CompletedRead read) {
        ByteBuffer batches = read.result().getBatchesOrEmpty();
        if (closed) {
            closeReader();
            return;
        }
        if (!batches.hasRemaining() || read.aborts() == null) {
            completedReads.put(key, CompletedRead.FAILED);
        } else if (heldBytes == 0 || cursor.equals(firstCursor) || heldBytes + batches.remaining() <= maxBytes) {
            heldBytes += batches.remaining();
            completedReads.put(key, read);
        } else {
            responseFull = true;
        }
        if (readCount == 0) {
            startRound();
        }
    }
}
