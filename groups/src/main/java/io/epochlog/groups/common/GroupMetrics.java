package io.epochlog.groups.common;

import io.epochlog.runtime.Metrics;

/** The metrics of the group coordinator. Thread-safe. */
public record GroupMetrics(
        TransactionMetrics transactions,
        Metrics.Counter loads,
        Metrics.Counter unloads,
        Metrics.Counter compactions,
        Metrics.Counter incompleteWrites,
        Metrics.Counter unexpectedErrors,
        Metrics.Counter limitRefusals,
        Metrics.Counter resets,
        Metrics.Histogram loadDuration) {
    public static GroupMetrics createIn(Metrics metrics) {
        return new GroupMetrics(
                TransactionMetrics.createIn(metrics),
                metrics.createCounter("group_loads_total", "Offsets partitions loaded by this coordinator."),
                metrics.createCounter(
                        "group_unloads_total", "Loaded offsets partitions dropped after a failure or a leader change."),
                metrics.createCounter("group_compactions_total", "Completed compactions of offsets partitions."),
                metrics.createCounter(
                        "group_incomplete_writes_total", "Interrupted multi-batch writes skipped while loading."),
                metrics.createCounter(
                        "group_unexpected_errors_total", "Group operations that threw an unexpected exception."),
                metrics.createCounter(
                        "group_limit_refusals_total", "Requests refused by a memory limit of the coordinator."),
                metrics.createCounter(
                        "group_resets_total", "Groups whose members were removed after an error or at a memory limit."),
                metrics.createHistogram("group_load_seconds", "Time to load an offsets partition."));
    }
}
