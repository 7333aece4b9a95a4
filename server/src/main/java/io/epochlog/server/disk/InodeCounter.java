package io.epochlog.server.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;

/** Reads a file system's free inodes, for which the JDK has no method. Requires a {@link KernelAbi}. Thread-safe. */
final class InodeCounter {
    private static final LibcFunction STATVFS = LibcFunction.linkIntFunction("statvfs");

    /** Exceeds the 64-bit words of {@code struct statvfs}. */
    private static final int WORD_COUNT = 32;

    private static final int F_FILES_INDEX = 5;
    private static final int F_FAVAIL_INDEX = 7;

    private InodeCounter() {}

    /** A file system that allocates inodes on demand, such as Btrfs, states a total of 0. */
    static long countFreeInodes(Path directory) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(ValueLayout.JAVA_LONG, WORD_COUNT);
            LibcFunction.requireSuccess(
                    STATVFS.callUninterrupted(DescriptorFile.allocateName(arena, directory), status.address(), 0, 0, 0),
                    directory);
            long freeCount = status.getAtIndex(ValueLayout.JAVA_LONG, F_FAVAIL_INDEX);
            return status.getAtIndex(ValueLayout.JAVA_LONG, F_FILES_INDEX) == 0 || freeCount < 0
                    ? Long.MAX_VALUE
                    : freeCount;
        }
    }
}
