package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** A result that refers to no cursor and no cache, so that it can pass to another thread. A cache reuses its blocks at any time. */
public final class CopiedFetchResult extends FetchResult {
    private final Consumer<ByteBuffer> recordWriter;

    /** Takes the records of {@code source}, like a response. */
    public CopiedFetchResult(FetchResult source) {
        topicKey = source.topicKey;
        partitionIndex = source.partitionIndex;
        errorCode = source.errorCode;
        currentLeader = source.currentLeader;
        highWatermark = source.highWatermark;
        lastStableOffset = source.lastStableOffset;
        logStartOffset = source.logStartOffset;
        divergence = source.divergence;
        preferredReadReplica = source.preferredReadReplica;
        recordBytes = source.recordBytes;
        abortedTransactions = source.abortedTransactions;
        requestIndex = source.requestIndex;
        recordWriter = copyRecords(source);
    }

    public void omitRecords() {
        recordBytes = 0;
        abortedTransactions = List.of();
    }

    @Override
    protected void writeRecords(ByteBuffer target) {
        recordWriter.accept(target);
    }

    private static Consumer<ByteBuffer> copyRecords(FetchResult source) {
        ByteBuffer records = ByteBuffer.allocate(source.recordBytes);
        if (source.recordBytes > 0) {
            source.writeRecords(records);
        }
        return target -> target.put(records.flip());
    }
}
