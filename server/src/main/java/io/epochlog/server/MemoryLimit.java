package io.epochlog.server;

import com.sun.management.OperatingSystemMXBean;
import io.epochlog.runtime.OperatorException;
import java.lang.management.ManagementFactory;

/**
 * The memory that a broker may use. The caches are allocated as they fill, so without this check the kernel would kill a broker
 * that cannot fit only later, under load, and all equal brokers at about the same time.
 *
 * @param totalBytes the memory of the machine, or the limit of the process's control group if that is lower
 * @param initialHeapBytes the part of the heap that is resident from the start
 */
record MemoryLimit(long totalBytes, long initialHeapBytes) {
    private static final long MIB = 1 << 20;

    /** Code, classes and thread stacks. This and {@link #SHARD_BUFFER_BYTES} are lower bounds (journal/shards.md). */
    private static final long JVM_BYTES = 128 * MIB;

    private static final long SHARD_BUFFER_BYTES = 32 * MIB;

    static MemoryLimit measureLimit() {
        return new MemoryLimit(
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit());
    }

    /** Refuses shards that exceed the limit once their caches are full, even if the heap never grows. */
    void checkShardsFit(int shardCount, long cacheBytes) {
        long requiredBytes = initialHeapBytes + JVM_BYTES + shardCount * (cacheBytes + SHARD_BUFFER_BYTES);
        if (requiredBytes > totalBytes) {
            throw new OperatorException(
                    "shard.count=%d with storage.cache.bytes=%d and an initial heap of %d MiB needs at least %d MiB of memory, but the machine or control group has %d MiB; add memory, or lower one of them"
                            .formatted(
                                    shardCount,
                                    cacheBytes,
                                    initialHeapBytes / MIB,
                                    Math.ceilDiv(requiredBytes, MIB),
                                    totalBytes / MIB));
        }
    }
}
