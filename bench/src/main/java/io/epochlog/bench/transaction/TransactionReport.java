package io.epochlog.bench.transaction;

import io.epochlog.bench.measure.LatencySummary;
import java.util.Locale;

/** {@code latency} is from begin to commit. The record count includes the warm-up. */
public record TransactionReport(
        LatencySummary latency,
        double transactionsPerSecond,
        double transactionsPerBrokerCpuSecond,
        long verifiedRecordCount) {
    public String formatText() {
        return String.format(
                Locale.ROOT,
                "%.0f transactions/s, %.0f per broker CPU-second; begin to commit p50=%.1f ms p99=%.1f ms max=%.1f ms; %d records verified",
                transactionsPerSecond,
                transactionsPerBrokerCpuSecond,
                latency.p50Ms(),
                latency.p99Ms(),
                latency.maxMs(),
                verifiedRecordCount);
    }
}
