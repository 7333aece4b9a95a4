package io.epochlog.raft;

import java.nio.ByteBuffer;

/** The state machine's state after the entry at {@code position}. Nobody modifies {@code bytes}. */
record Snapshot(LogPosition position, ByteBuffer bytes) {
    static final Snapshot EMPTY = new Snapshot(LogPosition.EMPTY, ByteBuffer.allocate(0));
}
