package io.epochlog.kafka.session;

import io.epochlog.kafka.operator.ClientName;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Measures clients against their quotas.  Confined to the state thread. */
final class QuotaMeters {
    /** A client may be this far ahead of its rate. */
    static final long BURST_MS = 1_000;

    /** As in Kafka, a debt is forgotten after this long without a charge. */
    private static final long DEBT_WINDOW_MS = 11_000;

    private static final long SWEEP_INTERVAL_MS = 10_000;

    /** Clients choose their IDs, so the oldest entries beyond this number are dropped. */
    private static final int MAX_METER_COUNT = 50_000;

    private final BrokerContext context;

    /** The quota of the clients {@code sharers}, with a {@code rate} per second. A new rate is a new quota, which starts unused. */
    record Quota(QuotaEntity sharers, QuotaType type, double rate) {}

    QuotaMeters(BrokerContext context) {
        this.context = context;
    }

    Map<QuotaEntity, Map<String, String>> getDefinitions() {
        return context.getImage().getSecurity().getQuotas();
    }

    @Nullable
    Quota findQuota(ClientName client, QuotaType type) {
        for (QuotaEntity entity :
                QuotaEntity.streamMatches(client.userName(), client.clientId()).toList()) {
            String value = getDefinitions().getOrDefault(entity, Map.of()).get(type.getKey());
            if (value != null) {
                return new Quota(
                        entity.resolveDefaults(client.userName(), client.clientId()),
                        type,
                        type.convertToRate(Double.parseDouble(value)));
            }
        }
        return null;
    }

    /**
     * Returns for how long the client has to pause.
     *
     * @param pauseEnforced false if the client can avoid that pause, so that others inherit at most {@link #DEBT_WINDOW_MS} of it
     */
    int chargeQuota(Quota quota, long amount, boolean pauseEnforced) {
        return getLedger()
                .chargeQuota(quota, amount, pauseEnforced, context.getLoop().getEventMs());
    }

    /**
     * Returns when a request that has served no pause may start, which is {@link #BURST_MS} ago for an unused quota. A {@code
     * newConnection} takes over the earliest abandoned time.
     */
    long scheduleStart(Quota quota, boolean newConnection) {
        return getLedger().scheduleStart(quota, newConnection, context.getLoop().getEventMs());
    }

    /** Keeps a result of {@link #scheduleStart} for a later connection, so that a client which reconnects does not start over. */
    void abandonStart(Quota quota, long startMs) {
        getLedger().abandonStart(quota, startMs);
    }

    private Ledger getLedger() {
        return context.shards().getSharedState().getQuotaLedger();
    }

    private static final class Debt {
        final Queue<Long> abandonedStartTimesMs = new PriorityQueue<>(1);

        /** When the quota's rate will have covered all that was charged to it. */
        double repaymentMs;

        long chargeMs;
        long latestStartMs = Long.MIN_VALUE;

        /** The last charge or {@link Ledger#scheduleStart}. */
        long accessMs;

        Debt(long nowMs) {
            repaymentMs = (double) nowMs;
            chargeMs = nowMs;
            accessMs = nowMs;
        }

        boolean isObsolete(long nowMs) {
            return repaymentMs <= nowMs || nowMs - accessMs >= DEBT_WINDOW_MS;
        }
    }

    /** The use of quotas on all shards of a broker. Only one that is overdrawn or partly used has an entry. Thread-safe. */
    static final class Ledger {
        private final SequencedMap<Quota, Debt> debts = new LinkedHashMap<>();

        private long sweepMs;

        private synchronized int chargeQuota(Quota quota, long amount, boolean pauseEnforced, long nowMs) {
            if (nowMs - sweepMs >= SWEEP_INTERVAL_MS) {
                sweepMs = nowMs;
                debts.values().removeIf(debt -> debt.isObsolete(nowMs));
            }
            Debt debt = findDebt(quota, nowMs);
            if (debt == null) {
                debt = new Debt(nowMs);
            } else if (nowMs - debt.chargeMs >= DEBT_WINDOW_MS) {
                debt.repaymentMs = (double) nowMs;
            }
            double repaymentMs = debt.repaymentMs + 1e3 * (double) amount / quota.rate();
            debt.repaymentMs = pauseEnforced
                    ? repaymentMs
                    : Math.max(debt.repaymentMs, Math.min(repaymentMs, (double) (nowMs + DEBT_WINDOW_MS)));
            debt.chargeMs = nowMs;
            debt.accessMs = nowMs;
            debts.putLast(quota, debt);
            if (debts.size() > MAX_METER_COUNT) {
                debts.pollFirstEntry();
            }
            return (int) Math.max(0, repaymentMs - (double) (nowMs + BURST_MS));
        }

        /** Starts are at most {@link #DEBT_WINDOW_MS} apart, so a debt whose clients have left delays nobody for longer. */
        private synchronized long scheduleStart(Quota quota, boolean newConnection, long nowMs) {
            Debt debt = findDebt(quota, nowMs);
            if (debt == null) {
                return nowMs - BURST_MS;
            }
            debt.accessMs = nowMs;
            long dueMs = (long) (debt.repaymentMs - BURST_MS);
            Long abandonedMs = newConnection ? debt.abandonedStartTimesMs.poll() : null;
            if (abandonedMs != null) {
                return Math.min(dueMs, abandonedMs);
            }
            long startMs = Math.min(dueMs, Math.max(debt.chargeMs, debt.latestStartMs) + DEBT_WINDOW_MS);
            debt.latestStartMs = Math.max(debt.latestStartMs, startMs);
            return startMs;
        }

        private synchronized void abandonStart(Quota quota, long startMs) {
            Debt debt = debts.get(quota);
            if (debt != null) {
                debt.abandonedStartTimesMs.add(startMs);
            }
        }

        private @Nullable Debt findDebt(Quota quota, long nowMs) {
            Debt debt = debts.get(quota);
            return debt == null || debt.isObsolete(nowMs) ? null : debt;
        }
    }
}
