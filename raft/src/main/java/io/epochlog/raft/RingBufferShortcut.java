package io.epochlog.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.util.ArrayRingbuffer;
import java.lang.invoke.MethodHandles;

/**
 * To install a snapshot, MicroRaft clears one slot of its ring buffer for every index that it skips, and a recovered log
 * skips 2^40 of them. It offers no access to that buffer, so this class reads the field of the pinned version.
 */
final class RingBufferShortcut {
    private RingBufferShortcut() {}

    /** Call just before {@code log} drops all entries through {@code index}. It then clears each slot at most once. */
    static void skipToIndex(RaftLog log, long index) {
        ArrayRingbuffer<?> ring = getRingBuffer(log);
        long headSequence = index - ring.getCapacity();
        if (headSequence > ring.tailSequence()) {
            ring.setTailSequence(index - 1);
            ring.setHeadSequence(headSequence);
        }
    }

    private static ArrayRingbuffer<?> getRingBuffer(RaftLog log) {
        try {
            return (ArrayRingbuffer<?>) MethodHandles.privateLookupIn(RaftLog.class, MethodHandles.lookup())
                    .findVarHandle(RaftLog.class, "log", ArrayRingbuffer.class)
                    .get(log);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of MicroRaft has no field RaftLog.log", e);
        }
    }
}
