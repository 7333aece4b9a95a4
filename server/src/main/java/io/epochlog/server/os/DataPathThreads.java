package io.epochlog.server.os;

import java.util.Map;

/**
 * The threads that a record passes through, with about ten wake-ups on its way. Each wake-up can wait for the time slice of
 * a checkpoint or the JIT compiler, about 3 ms. Since Linux 6.12, a thread with a shorter slice preempts those, and gets no
 * larger share of the CPU for it (journal/network-threads.md).
 */
public final class DataPathThreads {
    /** The more records wait for one wake-up of a thread, and the shorter it runs, the shorter its slice. */
    private static final Map<String, Long> SLICE_NANOS_BY_NAME_PREFIX =
            Map.of("wal", 100_000L, "state", 300_000L, "network-", 600_000L);

    private DataPathThreads() {}

    /** Affects the threads that exist. */
    public static void shortenTimeSlices() {
        SLICE_NANOS_BY_NAME_PREFIX.forEach((namePrefix, sliceNanos) ->
                NativeThreads.listThreadIds(namePrefix).forEach(threadId -> Linux.setTimeSlice(threadId, sliceNanos)));
    }
}
