package io.epochlog.raft.common;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's state after the entry at {@code position}. Nobody modifies {@code bytes}.
 *
 * @param membership null for the voters of {@link FileRecord.LogStart}, if those are at most three
 */
public record Snapshot(
        LogPosition position, ByteBuffer bytes, @Nullable Membership membership) {
    public static final Snapshot EMPTY = new Snapshot(LogPosition.EMPTY, ByteBuffer.allocate(0), null);
}
