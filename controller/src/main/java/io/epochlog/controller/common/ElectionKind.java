package io.epochlog.controller.common;

import io.epochlog.runtime.Metrics;

/** Why a partition gets a new epoch. */
public enum ElectionKind {
    CLEAN("controller_clean_elections_total", "Elections of a live ISR member after a failure (R7)."),
    PLANNED("controller_planned_elections_total", "Leader changes for balance, draining, handover or reassignment."),
    FENCE("controller_fenced_partitions_total", "Leaderless epochs that began a recovery election (R8)."),
    PROVEN("controller_proven_elections_total", "Recovery elections that a proven ISR member decided (R8)."),
    RECOVERY("controller_recovery_elections_total", "Recovery elections that waited for every replica (R8)."),
    FORCED("controller_forced_elections_total", "Elections that an operator forced (R9).");

    private final String metricName;
    private final String help;

    ElectionKind(String metricName, String help) {
        this.metricName = metricName;
        this.help = help;
    }

    Metrics.Counter createCounter(Metrics metrics) {
        return metrics.createCounter(metricName, help);
    }
}
