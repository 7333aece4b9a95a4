package io.epochlog.bench.transaction;

import io.epochlog.bench.common.BenchException;

/** Checks that each partition delivers the numbers from 0 on, each once and in order. Confined to the consumer's thread. */
final class SequenceVerifier {
    private final long[] nextSequences;
    private long recordCount;

    SequenceVerifier(int partitionCount) {
        nextSequences = new long[partitionCount];
    }

    void verifyRecord(int partitionIndex, long sequence) {
        if (sequence != nextSequences[partitionIndex]) {
            throw new BenchException("partition=" + partitionIndex + " delivered sequence=" + sequence + "; expected "
                    + nextSequences[partitionIndex]);
        }
        nextSequences[partitionIndex]++;
        recordCount++;
    }

    long getRecordCount() {
        return recordCount;
    }
}
