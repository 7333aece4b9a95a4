package io.epochlog.controller.client;

import io.epochlog.metadata.WalPosition;

/** What a broker's heartbeats report about its disk. Called on the state thread. */
public interface BrokerDiskStatus {
    /** Returns a position that the disk will be at or past after any crash. */
    WalPosition getDurableWalPosition();

    /** Returns how long the WAL write in progress has taken, or 0 if there is none. */
    long getWalStallMs();

    /** Returns whether the broker refuses records for lack of space. */
    boolean isDiskFull();
}
