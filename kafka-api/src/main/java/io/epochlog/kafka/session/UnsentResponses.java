package io.epochlog.kafka.session;

import io.epochlog.runtime.MemoryAccount;

/**
 * Charges the responses of one connection that the kernel has not taken to the {@link MemoryBudget}. A connection whose last large
 * response left quickly can overflow into a share that slow readers cannot fill. Confined to the state thread.
 */
public final class UnsentResponses {
    private static final int MAX_MEDIUM_RESPONSE_BYTES = 2 << 20;

    /** A fast reader holds more than {@link #MAX_MEDIUM_RESPONSE_BYTES} for at most this long. */
    private static final long MAX_FAST_TRANSFER_MS = 250;

    private final BrokerContext context;
    private long sizeBytes;
    private long largeSinceMs;
    private boolean fastReader;

    /** Whether the latest large response was admitted to the share of fast readers. */
    private boolean usesFastShare;

    UnsentResponses(BrokerContext context) {
        this.context = context;
    }

    /** Returns the share that a further Fetch response with {@code recordBytes} would use. */
    public MemoryAccount selectAccount(long recordBytes) {
        return selectAccount(recordBytes, isLarge(sizeBytes) ? usesFastShare : needsFastShare(recordBytes));
    }

    /** Returns whether a Fetch response with {@code recordBytes} has to reserve them first. */
    public boolean mustReserveResponse(long recordBytes) {
        return recordBytes > MemoryBudget.MIN_FETCH_BYTES && isExhausted(selectAccount(recordBytes), recordBytes);
    }

    /** Call before a Fetch response is sent. One that the kernel takes at once is never reported as unsent. */
    public void recordResponse(long recordBytes) {
        if (isLarge(recordBytes) && !isLarge(sizeBytes)) {
            usesFastShare = needsFastShare(recordBytes);
            fastReader = true;
        }
    }

    /** Returns whether other responses wait for the share that these bytes use. */
    boolean isDelayingOthers() {
        return sizeBytes > 0 && selectAccount(sizeBytes, usesFastShare).getReservationCount() > 0;
    }

    void setSizeBytes(long newSizeBytes) {
        long previousBytes = sizeBytes;
        sizeBytes = newSizeBytes;
        MemoryAccount previousAccount = selectAccount(previousBytes, usesFastShare);
        if (isLarge(newSizeBytes) && !isLarge(previousBytes)) {
            largeSinceMs = context.getLoop().getMonotonicMs();
        } else if (isLarge(previousBytes) && !isLarge(newSizeBytes)) {
            fastReader = context.getLoop().getMonotonicMs() - largeSinceMs <= MAX_FAST_TRANSFER_MS;
        }
        context.budget().responses().addBytes(newSizeBytes - previousBytes);
        // Adding first grants no reservation for bytes that are still unsent.
        selectAccount(newSizeBytes, usesFastShare).addBytes(newSizeBytes);
        previousAccount.addBytes(-previousBytes);
    }

    /** Ordinary responses have their own share, so that they never wait for consumers of very large records. */
    private MemoryAccount selectAccount(long responseBytes, boolean fast) {
        MemoryBudget budget = context.budget();
        if (!isLarge(responseBytes)) {
            return budget.mediumResponses();
        }
        return fast ? budget.fastLargeResponses() : budget.largeResponses();
    }

    private boolean needsFastShare(long recordBytes) {
        return fastReader && isExhausted(context.budget().largeResponses(), recordBytes);
    }

    private static boolean isExhausted(MemoryAccount account, long recordBytes) {
        return account.getUsedBytes() > 0
                && (recordBytes > account.getFreeBytes() || account.getReservationCount() > 0);
    }

    private static boolean isLarge(long responseBytes) {
        return responseBytes > MAX_MEDIUM_RESPONSE_BYTES;
    }
}
