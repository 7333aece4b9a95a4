package io.epochlog.kafka.codec;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition of a Fetch response. */
public abstract class FetchResult extends PartitionResult {
    public static final Comparator<FetchResult> TOPIC_ORDER = Comparator.comparing(result -> result.topicKey);

    protected long highWatermark = -1;
    protected long lastStableOffset = -1;
    protected long logStartOffset = -1;
    protected @Nullable LogPosition divergence;
    /** KIP-392: the follower at which the consumer should continue, or -1. */
    protected int preferredReadReplica = -1;

    protected int recordBytes;
    protected List<TransactionRange> abortedTransactions = List.of();

    /** The partition's index among those of the latest request that named it. */
    protected int requestIndex;

    public final int getRequestIndex() {
        return requestIndex;
    }

    /** Writes {@code recordBytes} bytes, at least one, at the position of {@code target}. */
    protected abstract void writeRecords(ByteBuffer target);
}
