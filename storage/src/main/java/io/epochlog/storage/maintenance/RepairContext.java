package io.epochlog.storage.maintenance;

import io.epochlog.storage.RepairPeers;
import io.epochlog.storage.RepairSource;
import io.epochlog.storage.log.StoreContext;
import io.epochlog.storage.log.StoreJournal;

/** What the repairs of one store share. */
record RepairContext(StoreContext store, StoreJournal journal, RepairSource localSource, RepairPeers peers) {}
