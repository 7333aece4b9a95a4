package io.epochlog.replication;

import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.Stage;
import io.epochlog.runtime.StageSampler;

/** The counters of replication. */
final class ReplicationMetrics {
    final Metrics.Counter epochStarts;
    final Metrics.Counter isrShrinks;
    final Metrics.Counter isrExpansions;
    final Metrics.Counter fencedLeaders;
    final Metrics.Counter lookupRequests;
    final Metrics.Counter lookupPartitions;
    final Metrics.Counter lineageLookups;
    final Metrics.Counter prunedEpochs;
    final Metrics.Counter prunedEpochLookups;
    final Metrics.Counter truncations;
    final Metrics.Counter multiRoundTruncations;
    final Metrics.Counter committedTruncations;
    final Metrics.Counter snapshotInstalls;
    final Metrics.Counter compactionRebuilds;
    final Metrics.Counter duplicateBatches;
    final Metrics.Counter appendedRecords;
    final Metrics.Counter catchUpBytes;
    final Metrics.Counter throttledBytes;
    final Metrics.Histogram replicateStage;
    final StageSampler commitSampler;

    ReplicationMetrics(Metrics metrics) {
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
