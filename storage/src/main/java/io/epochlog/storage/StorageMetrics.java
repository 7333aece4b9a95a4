package io.epochlog.storage;

import io.epochlog.runtime.Metrics;

/** The store's counters and histograms. Thread-safe. */
final class StorageMetrics {
    final Metrics.Histogram walCommitDuration;
    final Metrics.Histogram checkpointDuration;
    final Metrics.Counter walBytes;
    final Metrics.Counter checkpoints;
    final Metrics.Counter adoptedBytes;
    final Metrics.Counter discardedBytes;
    final Metrics.Counter failedWrites;
    final Metrics.Counter restoredFiles;
    final Metrics.Counter segmentReads;
    final Metrics.Counter transientReadFailures;
    final Metrics.Counter segmentTruncations;
    final Metrics.Counter indexRebuilds;
    final Metrics.Counter producerLoads;
    final Metrics.Counter producerTableLoads;
    final Metrics.Counter writtenProducerEntries;
    final Metrics.Counter downloadedProducerBytes;
    final Metrics.Counter deletedFiles;
    final Metrics.Counter quarantines;
    final Metrics.Counter damageDetections;
    final Metrics.Counter historyRepairs;
    final Metrics.Counter repairs;
    final Metrics.Counter repairedBytes;
    final Metrics.Counter producerStateLosses;

    StorageMetrics(Metrics metrics) {
        walCommitDuration = metrics.createHistogram("storage_wal_commit_seconds", "Time to write and sync a WAL frame");
        checkpointDuration = metrics.createHistogram("storage_checkpoint_seconds", "Time to complete a checkpoint");
        walBytes = metrics.createCounter("storage_wal_bytes_total", "Bytes written to the WAL, with padding");
        checkpoints = metrics.createCounter("storage_checkpoints_total", "Completed checkpoints");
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
        producerStateLosses = metrics.createCounter(
                "storage_producer_state_losses_total",
                "Repairs that omitted producer state that every replica had lost");
    }
}
