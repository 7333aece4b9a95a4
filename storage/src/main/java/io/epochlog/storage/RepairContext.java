package io.epochlog.storage;

/** What the repairs of one store share. */
record RepairContext(StoreContext store, StoreJournal journal, RepairSource localSource, RepairPeers peers) {}
