package io.epochlog.storage.partition;

import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.checkpoint.SegmentExpiry;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.repair.RepairScheduler;
import io.epochlog.storage.repair.SnapshotExports;
import io.epochlog.storage.scrub.WalVerifier;

/** The collaborators that all {@link WalPartitionLog}s of one store share. */
public record PartitionContext(
        StoreContext store,
        StoreJournal journal,
        RepairScheduler repairs,
        ProducerFiles producerFiles,
        DiskSpaceMonitor diskSpace,
        QuarantineSpace quarantineSpace,
        SnapshotExports exports,
        SegmentExpiry expiry,
        WalVerifier walVerifier) {}
