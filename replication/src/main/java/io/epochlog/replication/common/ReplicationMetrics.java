package io.epochlog.replication.common;

import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.Stage;
import io.epochlog.runtime.StageSampler;

/** The counters of replication. */
public final class ReplicationMetrics {
    public final Metrics.Counter epochStarts;
    public final Metrics.Counter isrShrinks;
    public final Metrics.Counter isrExpansions;
    public final Metrics.Counter fencedLeaders;
    public final Metrics.Counter lookupRequests;
    public final Metrics.Counter lookupPartitions;
    public final Metrics.Counter lineageLookups;
    public final Metrics.Counter prunedEpochs;
    public final Metrics.Counter prunedEpochLookups;
    public final Metrics.Counter truncations;
    public final Metrics.Counter multiRoundTruncations;
    public final Metrics.Counter committedTruncations;
    public final Metrics.Counter snapshotInstalls;
    public final Metrics.Counter compactionRebuilds;
    public final Metrics.Counter duplicateBatches;
    public final Metrics.Counter appendedRecords;
    public final Metrics.Counter refusedEntries;
    public final Metrics.Counter catchUpBytes;
    public final Metrics.Counter throttledBytes;
    public final Metrics.Histogram replicateStage;
    public final StageSampler commitSampler;

    public ReplicationMetrics(Metrics metrics) {
        replicateStage = Stage.REPLICATE.createHistogram(metrics);
        commitSampler = new StageSampler(Stage.COMMIT, metrics);
        epochStarts = metrics.createCounter("epoch_starts_total", "Leader epochs that this broker started.");
        isrShrinks = metrics.createCounter("isr_shrinks_total", "ISR changes that removed a member.");
        isrExpansions = metrics.createCounter("isr_expansions_total", "ISR changes that added a member.");
        fencedLeaders = metrics.createCounter("fenced_leaders_total", "Leaderships that a follower ended.");
        lookupRequests = metrics.createCounter("epoch_lookup_requests_total", "Fetches received with epoch lookups.");
        lookupPartitions = metrics.createCounter("epoch_lookups_total", "Partitions in the epoch lookups received.");
        lineageLookups = metrics.createCounter("lineage_lookups_total", "Consumer epochs looked up at the controller.");
        prunedEpochs = metrics.createCounter(
                "pruned_epochs_total", "Epochs below the log start that were removed from histories.");
        prunedEpochLookups = metrics.createCounter(
                "pruned_epoch_lookups_total", "Lookups of an epoch that a history or a lineage had pruned.");
        truncations = metrics.createCounter("truncations_total", "Truncations of a follower's log.");
        multiRoundTruncations = metrics.createCounter(
                "multi_round_truncations_total", "Truncations that needed the ends of several epochs.");
        committedTruncations = metrics.createCounter(
                "committed_truncations_total", "Truncations below the high watermark, after a forced election.");
        compactionRebuilds = metrics.createCounter(
                "compaction_rebuilds_total", "Logs rebuilt because they ended below a compaction horizon.");
        refusedEntries = metrics.createCounter(
                "follower_refusals_total", "Fetches of one partition that ended because the leader sent invalid data.");
        snapshotInstalls =
                metrics.createCounter("log_snapshot_installs_total", "Logs rebuilt from a leader's log start.");
        duplicateBatches =
                metrics.createCounter("duplicate_batches_total", "Retried batches that were not appended again.");
        appendedRecords = metrics.createCounter("leader_appended_records_total", "Records appended as leader.");
        catchUpBytes =
                metrics.createCounter("catch_up_sent_bytes_total", "Record bytes sent to replicas that catch up.");
        throttledBytes = metrics.createCounter(
                "reassignment_sent_bytes_total", "Record bytes sent under the reassignment throttle.");
    }
}
