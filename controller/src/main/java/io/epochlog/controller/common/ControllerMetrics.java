package io.epochlog.controller.common;

import io.epochlog.runtime.Metrics;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * The counters of the active controller. A standby exports them too, at 0: Prometheus computes no increase for a series
 * that first appears with a positive value, so it would miss the elections that follow a controller failover.
 */
public final class ControllerMetrics {
    public final Metrics.Counter brokerFailures;
    public final Metrics.Counter brokerRevivals;
    public final Metrics.Counter brokerStops;
    public final Metrics.Counter brokerDemotions;
    public final Metrics.Counter resignations;
    public final Metrics.Counter diskLosses;
    public final Metrics.Counter reassignments;
    public final Metrics.Counter shardMoves;
    public final Metrics.Counter rejectedProposals;
    public final Metrics.Counter isrChanges;
    public final Metrics.Counter invalidatedIsrs;
    public final Metrics.Counter loadMoves;
    public final Metrics.Counter shedLeaderships;
    public final Metrics.Counter earlyReleases;
    private final Map<ElectionKind, Metrics.Counter> electionsByKind = new EnumMap<>(ElectionKind.class);

    public ControllerMetrics(Metrics metrics) {
        brokerFailures = metrics.createCounter("controller_broker_failures_total", "Brokers declared failed.");
        brokerStops = metrics.createCounter("controller_broker_stops_total", "Brokers that announced their stop.");
        brokerRevivals = metrics.createCounter(
                "controller_broker_revivals_total", "Failed brokers that returned in the same incarnation.");
        brokerDemotions = metrics.createCounter("controller_broker_demotions_total", "Brokers marked as slow.");
        resignations = metrics.createCounter(
                "controller_resignations_total",
                "Attempts to pass the leadership to a standby that hears more brokers.");
        diskLosses = metrics.createCounter(
                "controller_disk_losses_total", "Registrations with an empty, damaged or old disk.");
        reassignments = metrics.createCounter("controller_reassignments_total", "Completed reassignments.");
        shardMoves = metrics.createCounter(
                "controller_shard_moves_total", "Replicas that began a rebuild on another shard of their broker.");
        rejectedProposals = metrics.createCounter(
                "controller_rejected_proposals_total", "StartEpoch and ISR proposals that were rejected.");
        isrChanges = metrics.createCounter("controller_isr_changes_total", "Accepted ISR changes.");
        invalidatedIsrs = metrics.createCounter(
                "controller_invalidated_isrs_total",
                "ISRs that no longer counted after a possible rollback of the metadata.");
        loadMoves = metrics.createCounter(
                "controller_load_moves_total", "Changes of a preferred leader that relieved a busy broker.");
        shedLeaderships = metrics.createCounter(
                "controller_shed_leaderships_total",
                "Leaderships moved to relieve a coordinator or an overloaded broker.");
        earlyReleases = metrics.createCounter(
                "controller_early_purges_total",
                "Purges of deleted data before undelete.retention.ms, because a disk was filling.");
        for (ElectionKind kind : ElectionKind.values()) {
            electionsByKind.put(kind, kind.createCounter(metrics));
        }
    }

    public void countElection(ElectionKind kind) {
        Objects.requireNonNull(electionsByKind.get(kind)).increment();
    }
}
