package io.epochlog.kafka.session;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** What the shards of a broker must agree on at once. Everything else passes through their mailboxes. Thread-safe. */
public final class SharedState {
    private final AtomicLong lastConnectionId = new AtomicLong();
    private final AtomicInteger placedProducerCount = new AtomicInteger();
    private final QuotaMeters.Ledger quotaLedger = new QuotaMeters.Ledger();
    private final FloodControl.Signals floodSignals = new FloodControl.Signals();
    private final RefusedProducers refusedProducers = new RefusedProducers();
    private volatile long lastUnboundBatchMs = Long.MIN_VALUE / 2;

    /** Leaders tell a retry from a delayed copy by this number, so no two connections may have the same. */
    long allocateConnectionId() {
        return lastConnectionId.incrementAndGet();
    }

    /** Returns a number below {@code shardCount}, in rotation. */
    int selectProducerShard(int shardCount) {
        return Math.floorMod(placedProducerCount.incrementAndGet(), shardCount);
    }

    QuotaMeters.Ledger getQuotaLedger() {
        return quotaLedger;
    }

    FloodControl.Signals getFloodSignals() {
        return floodSignals;
    }

    RefusedProducers getRefusedProducers() {
        return refusedProducers;
    }

    /** Returns when this broker last saw a batch before producer IDs were bound to principals. It limits the effect of a wrong wall clock. */
    public long getLastUnboundBatchMs() {
        return lastUnboundBatchMs;
    }

    public void setLastUnboundBatchMs(long timeMs) {
        lastUnboundBatchMs = timeMs;
    }
}
