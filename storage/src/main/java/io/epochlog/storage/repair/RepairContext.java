package io.epochlog.storage.repair;

import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.checkpoint.SegmentExpiry;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.executor.StoreContext;

/** What the repairs of one store share. */
record RepairContext(
        StoreContext store,
        StoreJournal journal,
        ProducerFiles producerFiles,
        DiskSpaceMonitor diskSpace,
        SegmentExpiry expiry,
        RepairSource localSource,
        RepairPeers peers) {}
