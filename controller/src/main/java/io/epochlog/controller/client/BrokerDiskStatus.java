package io.epochlog.controller.client;

import io.epochlog.metadata.disk.WalPosition;

/** What a broker's heartbeats report about its disk. Called on the state thread. */
public interface BrokerDiskStatus {
    /** Returns a position that the disk will be at or past after any crash. */
    WalPosition getDurableWalPosition();

    /** Returns for how long the broker has been unable to append, for any cause but a full disk, or 0. */
    long getAppendStallMs();

    /** Returns whether the broker refuses records for lack of space. */
    boolean isDiskFull();
}
