package io.epochlog.groups.common;

import io.epochlog.runtime.Metrics;

/** The counters of a broker's transaction coordinators. */
public record TransactionMetrics(Metrics.Counter commits, Metrics.Counter aborts, Metrics.Counter timeouts) {
    public static TransactionMetrics createIn(Metrics metrics) {
        return new TransactionMetrics(
                metrics.createCounter(
                        "transaction_commits_total", "Transactions that this broker committed as their coordinator."),
                metrics.createCounter(
                        "transaction_aborts_total", "Transactions that this broker aborted as their coordinator."),
                metrics.createCounter(
                        "transaction_timeouts_total", "Transactions that exceeded their transaction.timeout.ms."));
    }
}
