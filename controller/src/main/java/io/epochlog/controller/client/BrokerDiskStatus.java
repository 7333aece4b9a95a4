package io.epochlog.controller.client;

import io.epochlog.metadata.disk.HiddenDataReport;
import io.epochlog.metadata.disk.StoreStatus;
import io.epochlog.metadata.disk.WalPosition;
import java.util.List;
import java.util.Map;

/** What a broker's heartbeats report about its disks and shards. Called on the state thread. */
public interface BrokerDiskStatus {
    /** Returns a position that the disk will be at or past after any crash. */
    WalPosition getDurableWalPosition();

    /** Returns for how long any shard has been unable to append, for any cause but a full disk, or 0. */
    long getAppendStallMs();

    /** Returns whether the broker refuses records for lack of space. */
    boolean isDiskFull();

    /** Returns the online shards above 0, by index. {@link #getDurableWalPosition} and {@link #isDiskFull} describe shard 0. */
    default Map<Integer, StoreStatus> getFurtherStores() {
        return Map.of();
    }

    /** Returns whether a shard above 0 has no CPU time to spare. */
    default boolean isFurtherShardSaturated() {
        return false;
    }

    /** Returns the longest batching delay of the shards above 0. */
    default long getFurtherFetchDelayMs() {
        return 0;
    }

    /** R17: returns the shards whose disks will soon be full, or are. */
    default List<Integer> listLowSpaceShardIndexes() {
        return List.of();
    }

    /** R17: describes the hidden data of those shards. */
    default HiddenDataReport getHiddenDataReport() {
        return new HiddenDataReport(List.of(), 0);
    }
}
