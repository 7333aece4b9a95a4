package io.epochlog.tiering.common;

import io.epochlog.runtime.Metrics;

/** The counters of tiered storage. */
public final class TieringMetrics {
    public final Metrics.Counter uploadedBytes;
    public final Metrics.Counter readBytes;
    public final Metrics.Counter failures;
    public final Metrics.Counter localDrops;
    public final Metrics.Counter deletedObjects;
    public final Metrics.Counter replacedObjects;
    public final Metrics.Counter adoptedPointers;
    public final Metrics.Counter stateDownloads;

    public TieringMetrics(Metrics metrics) {
        uploadedBytes = metrics.createCounter("tiering_uploaded_bytes_total", "Bytes stored in the bucket.");
        readBytes = metrics.createCounter(
                "tiering_read_bytes_total", "Bytes of records read from the bucket for consumers.");
        failures =
                metrics.createCounter("tiering_failures_total", "Failed uploads, reads and deletions in the bucket.");
        localDrops =
                metrics.createCounter("tiering_local_drops_total", "Objects whose local copy a leader has dropped.");
        deletedObjects = metrics.createCounter("tiering_deleted_objects_total", "Objects deleted from the bucket.");
        replacedObjects = metrics.createCounter(
                "tiering_replaced_objects_total", "Objects that the bucket had lost, uploaded again.");
        adoptedPointers = metrics.createCounter(
                "tiering_adopted_pointers_total", "Pointers that the metadata had lost, restored from the bucket.");
        stateDownloads = metrics.createCounter(
                "tiering_state_downloads_total",
                "Leaders that lacked uploaded records, and continued from the bucket.");
    }
}
