package io.epochlog.storage.common;

import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.Stage;

/** The store's counters and histograms. Thread-safe. */
public final class StorageMetrics {
    public final Metrics.Histogram walCommitDuration;
    public final Metrics.Histogram syncStage;
    public final Metrics.Histogram checkpointDuration;
    public final Metrics.Counter walBytes;
    public final Metrics.Counter checkpoints;
    public final Metrics.Counter limitedCheckpointBatches;
    public final Metrics.Counter adoptedBytes;
    public final Metrics.Counter discardedBytes;
    public final Metrics.Counter failedWrites;
    public final Metrics.Counter restoredFiles;
    public final Metrics.Counter segmentReads;
    public final Metrics.Counter transientReadFailures;
    public final Metrics.Counter segmentTruncations;
    public final Metrics.Counter indexRebuilds;
    public final Metrics.Counter producerLoads;
    public final Metrics.Counter producerTableLoads;
    public final Metrics.Counter writtenProducerEntries;
    public final Metrics.Counter downloadedProducerBytes;
    public final Metrics.Counter deletedFiles;
    public final Metrics.Counter quarantines;
    public final Metrics.Counter damageDetections;
    public final Metrics.Counter historyRepairs;
    public final Metrics.Counter repairs;
    public final Metrics.Counter repairedBytes;
    public final Metrics.Counter compactionPasses;
    public final Metrics.Counter compactionFailures;
    public final Metrics.Counter compactedBytes;
    public final Metrics.Counter producerStateLosses;

    public StorageMetrics(Metrics metrics) {
        walCommitDuration = metrics.createHistogram("storage_wal_commit_seconds", "Time to write and sync a WAL frame");
        syncStage = Stage.SYNC.createHistogram(metrics);
        checkpointDuration = metrics.createHistogram("storage_checkpoint_seconds", "Time to complete a checkpoint");
        walBytes = metrics.createCounter("storage_wal_bytes_total", "Bytes written to the WAL, with padding");
        checkpoints = metrics.createCounter("storage_checkpoints_total", "Completed checkpoints");
        limitedCheckpointBatches = metrics.createCounter(
                "storage_limited_checkpoint_batches_total",
                "Checkpoint writes and syncs that ran with a short queue because the WAL was slow");
        adoptedBytes = metrics.createCounter(
                "storage_adopted_bytes_total", "Bytes of large batches that stayed in their WAL file");
        discardedBytes = metrics.createCounter(
                "storage_discarded_bytes_total", "Bytes freed inside extents that are still in use");
        restoredFiles = metrics.createCounter(
                "storage_restored_files_total",
                "Files and directories that were deleted under the broker and restored");
        failedWrites = metrics.createCounter("storage_failed_writes_total", "Writes that failed and were retried");
        segmentReads = metrics.createCounter("storage_segment_reads_total", "Reads that missed the tail cache");
        transientReadFailures = metrics.createCounter(
                "storage_transient_read_failures_total", "Reads that failed without evidence of damage");
        segmentTruncations =
                metrics.createCounter("storage_segment_truncations_total", "Truncations that cut a segment");
        indexRebuilds = metrics.createCounter("storage_index_rebuilds_total", "Indexes rebuilt from their segments");
        producerLoads = metrics.createCounter("storage_producer_loads_total", "Producer entries read from disk");
        producerTableLoads =
                metrics.createCounter("storage_producer_table_loads_total", "Producer tables built from disk");
        writtenProducerEntries = metrics.createCounter(
                "storage_written_producer_entries_total", "Entries written to producer snapshots");
        downloadedProducerBytes = metrics.createCounter(
                "storage_downloaded_producer_bytes_total", "Bytes of producer files copied for a rebuild or a repair");
        deletedFiles = metrics.createCounter("storage_deleted_files_total", "Files deleted after a checkpoint");
        quarantines = metrics.createCounter("storage_quarantines_total", "Log suffixes saved to quarantine");
        damageDetections = metrics.createCounter("storage_damage_detections_total", "Detections of lost synced data");
        historyRepairs = metrics.createCounter("storage_history_repairs_total", "Epoch histories repaired at start-up");
        repairs =
                metrics.createCounter("storage_repairs_total", "Replacements of damaged ranges or producer snapshots");
        repairedBytes =
                metrics.createCounter("storage_repaired_bytes_total", "Bytes of batches that replaced damaged ranges");
        compactionPasses = metrics.createCounter("storage_compaction_passes_total", "Completed compaction passes");
        compactionFailures = metrics.createCounter(
                "storage_compaction_failures_total", "Compaction passes that failed; the log names the cause");
        compactedBytes = metrics.createCounter(
                "storage_compaction_removed_bytes_total", "Bytes of batches that compaction removed");

        producerStateLosses = metrics.createCounter(
                "storage_producer_state_losses_total",
                "Repairs that omitted producer state that every replica had lost");
    }
}
