package io.epochlog.bench.transaction;

import io.epochlog.bench.common.BenchException;

/** Stock producers that each commit transactions of {@code recordCount} records in {@code partitionCount} partitions, without a pause. */
public record TransactionLoad(
        int producerCount, int partitionCount, int recordCount, int warmupSeconds, int durationSeconds) {
    public TransactionLoad {
        if (producerCount < 1
                || partitionCount < 1
                || recordCount < partitionCount
                || warmupSeconds < 0
                || durationSeconds < 1) {
            throw new BenchException(
                    ("producers=%d, partitions=%d and duration=%d must be positive, records=%d at least the partition count,"
                                    + " and warmup=%d at least 0")
                            .formatted(producerCount, partitionCount, durationSeconds, recordCount, warmupSeconds));
        }
    }
}
