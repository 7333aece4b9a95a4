package io.epochlog.kafka.common;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The high watermarks at which deletions up to the high watermark were refused. Under continuous writes, each repetition would be
 * refused too. It may instead delete up to that offset, since all those records precede it. Confined to one shard.
 */
public final class RefusedDeletions {
    /** Java's backoff is at most about 1 s. A later request is likely to belong to another call. */
    private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** R15. */
    private static final int MAX_ENTRY_COUNT = 50_000;

    private final EventLoop loop;
    private final LinkedHashMap<Key, Refusal> refusals = new LinkedHashMap<>();

    /** Another client's request is no repetition, and expects a current offset. */
    private record Key(PartitionId partitionId, int epoch, int clientHash) {}

    private record Refusal(long highWatermark, long timeNanos) {}

    public RefusedDeletions(EventLoop loop) {
        this.loop = loop;
    }

    /** Call before the client can learn of the refusal. */
    public void addRefusal(PartitionLeader leader, int clientHash) {
        removeExpiredRefusals();
        refusals.putLast(
                new Key(leader.getPartitionId(), leader.getEpoch(), clientHash),
                new Refusal(leader.getLog().getHighWatermark(), loop.getMonotonicNanos()));
        if (refusals.size() > MAX_ENTRY_COUNT) {
            refusals.pollFirstEntry();
        }
    }

    /** Removes the client's refusal, and returns its high watermark unless it has followed {@code earliestSendNanos}. */
    public OptionalLong takeHighWatermark(PartitionLeader leader, int clientHash, long earliestSendNanos) {
        removeExpiredRefusals();
        Refusal refusal = refusals.remove(new Key(leader.getPartitionId(), leader.getEpoch(), clientHash));
        return refusal != null && refusal.timeNanos() <= earliestSendNanos
                ? OptionalLong.of(refusal.highWatermark())
                : OptionalLong.empty();
    }

    private void removeExpiredRefusals() {
        while (!refusals.isEmpty()
                && loop.getMonotonicNanos() - refusals.firstEntry().getValue().timeNanos() > MAX_AGE_NANOS) {
            refusals.pollFirstEntry();
        }
    }
}
