package io.epochlog.metadata;

/**
 * R16: the end of a restored log, which the abandoned history can have replaced or decided differently.
 *
 * @param stableOffset the records below it were known to be committed, and their transactions to be decided
 * @param openOffset the first offset of the oldest transaction without a marker, or the log end
 * @param lastEpoch the log's last epoch, which a leader's history can have pruned while the bucket still has its records
 */
public record UnsettledTail(long stableOffset, long openOffset, int lastEpoch) {
    /** The saved high watermark lags. But no clean election can have replaced a record that every replica had, up to {@code sharedEndOffset}. */
    public UnsettledTail excludeSharedRecords(long sharedEndOffset) {
        return new UnsettledTail(Math.max(stableOffset, Math.min(sharedEndOffset, openOffset)), openOffset, lastEpoch);
    }
}
