package io.epochlog.groups;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits the encoded groups that the listings of one broker hold. The oldest listing is never refused, so concurrent ones cannot
 * all fail. Confined to the state thread.
 */
final class ListingMemory {
    static final long MAX_BYTES = 64 << 20;

    private final SequencedSet<Account> holders = new LinkedHashSet<>();
    private long usedBytes;

    /** The part of one listing. */
    final class Account {
        private long sizeBytes;

        boolean tryAddBytes(long addedBytes) {
            if (addedBytes == 0) {
                return true;
            }
            if (usedBytes + addedBytes > MAX_BYTES
                    && !holders.isEmpty()
                    && !holders.getFirst().equals(this)) {
                return false;
            }
            holders.add(this);
            sizeBytes += addedBytes;
            usedBytes += addedBytes;
            return true;
        }

        long getSizeBytes() {
            return sizeBytes;
        }

        void releaseBytes() {
            holders.remove(this);
            usedBytes -= sizeBytes;
            sizeBytes = 0;
        }
    }

    Account openAccount() {
        return new Account();
    }
}
