package io.epochlog.kafka.session;

import io.epochlog.kafka.operator.ClientName;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Measures clients against their quotas.  Confined to the state thread. */
final class QuotaMeters {
    /** A client may be this far ahead of its rate. */
    static final long BURST_MS = 1_000;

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

    /** Returns for how long the client has to pause. */
    int chargeQuota(Quota quota, long amount) {
        return context.shards()
                .getSharedState()
                .getQuotaLedger()
                .chargeQuota(quota, amount, context.getLoop().getEventMs());
    }

    /** The use of quotas on all shards of a broker. Only one that is overdrawn or partly used has an entry. Thread-safe. */
    static final class Ledger {
        /** When each quota's rate will have covered all that was charged to it. */
        private final SequencedMap<Quota, Double> repaymentTimesMs = new LinkedHashMap<>();

        private long sweepMs;

        private synchronized int chargeQuota(Quota quota, long amount, long nowMs) {

            if (nowMs - sweepMs >= SWEEP_INTERVAL_MS) {
                sweepMs = nowMs;
                repaymentTimesMs.values().removeIf(timeMs -> timeMs <= nowMs);
            }
            double repaymentMs = Math.max((double) nowMs, repaymentTimesMs.getOrDefault(quota, (double) nowMs))
                    + 1e3 * (double) amount / quota.rate();
            repaymentTimesMs.putLast(quota, repaymentMs);
            if (repaymentTimesMs.size() > MAX_METER_COUNT) {
                repaymentTimesMs.pollFirstEntry();
            }
            return (int) Math.max(0, repaymentMs - (double) (nowMs + BURST_MS));
        }
    }
}
