package io.epochlog.bench.workload;

/**
 * Everything that determines the key, value and partition of a record.
 *
 * @param sequence counts the records of one producer, over all its partitions
 * @param intendedTimeUs the scheduled send time, from the start of the load
 */
public record RecordIdentity(
        int producerIndex, int sequence, long intendedTimeUs, int keyIndex, int partitionIndex, int valueSize) {}
