package io.epochlog.replication.transaction;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The account of one shard's Produce requests that wait for a coordinator. They hold memory that all producers share, so above a
 * limit, those that have waited for longer than a healthy coordinator takes get a retriable error. The verification continues,
 * and the retry needs no other one if that succeeds. Confined to the state thread.
 */
final class VerificationWaits {
    /** A quarter of the default memory for large requests. */
    private static final long MAX_HELD_BYTES = 4 << 20;

    private static final long MIN_WAIT_MS = 200;

    /** Bounds the unanswered {@code Verify} requests, whose number does not follow from the bytes. */
    private static final int MAX_VERIFICATION_COUNT = 10_000;

    private final EventLoop loop;
    private final Metrics.Counter refusalCounter;
    private final SequencedMap<TransactionalBatch.Request, RequestWait> waitsByRequest = new LinkedHashMap<>();
    private long heldBytes;
    private int verificationCount;
    private boolean checkScheduled;

    /** The batches of one producer ID and partition that wait for one {@code Verify}. */
    interface Waiter {
        long getStartMs();

        /** Calls {@link #removeBatch} for each of them. Returns their number. */
        int refuseBatches();
    }

    private static final class RequestWait {
        private final long startMs;
        private final List<Waiter> waiters = new ArrayList<>(1);
        private int batchCount;

        RequestWait(long startMs) {
            this.startMs = startMs;
        }
    }

    VerificationWaits(EventLoop loop, Metrics metrics) {
        this.loop = loop;
        refusalCounter = metrics.createCounter(
                "transaction_wait_refusals_total",
                "Transactional batches that got a retriable error because too many waited for coordinators.");
    }

    /** Returns false if the batch must get a retriable error instead. Otherwise {@link #endVerification} must follow. */
    boolean tryBeginVerification() {
        if (verificationCount >= MAX_VERIFICATION_COUNT) {
            refusalCounter.increment();
            return false;
        }
        verificationCount++;
        return true;
    }

    void endVerification() {
        verificationCount--;
    }

    /** {@code waiter} already holds {@code batch}, and can be told to refuse it inside the call. */
    void addBatch(TransactionalBatch batch, Waiter waiter) {
        RequestWait wait = waitsByRequest.computeIfAbsent(batch.request(), request -> {
            heldBytes += request.sizeBytes();
            return new RequestWait(loop.getMonotonicMs());
        });
        wait.waiters.add(waiter);
        wait.batchCount++;
        if (heldBytes > MAX_HELD_BYTES && loop.getMonotonicMs() - waiter.getStartMs() >= MIN_WAIT_MS) {
            refusalCounter.add(waiter.refuseBatches());
        }
        scheduleCheck();
    }

    void removeBatch(TransactionalBatch batch) {
        if (--Objects.requireNonNull(waitsByRequest.get(batch.request())).batchCount == 0) {
            waitsByRequest.remove(batch.request());
            heldBytes -= batch.request().sizeBytes();
        }
    }

    private void scheduleCheck() {
        if (!checkScheduled && heldBytes > MAX_HELD_BYTES) {
            checkScheduled = true;
            loop.scheduleMs(Math.max(0, computeRemainingWaitMs()), this::refuseOldestRequest);
        }
    }

    private long computeRemainingWaitMs() {
        return waitsByRequest.firstEntry().getValue().startMs + MIN_WAIT_MS - loop.getMonotonicMs();
    }

    private void refuseOldestRequest() {
        if (heldBytes > MAX_HELD_BYTES && computeRemainingWaitMs() <= 0) {
            for (Waiter waiter : List.copyOf(waitsByRequest.firstEntry().getValue().waiters)) {
                refusalCounter.add(waiter.refuseBatches());
            }
        }
        checkScheduled = false;
        scheduleCheck();
    }
}
