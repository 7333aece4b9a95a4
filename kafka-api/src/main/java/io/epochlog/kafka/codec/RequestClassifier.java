package io.epochlog.kafka.codec;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;

/** Selects the requests that a network thread passes on undecoded. Reusable, by one thread at a time. */
public final class RequestClassifier {
    private final RequestHeaderReader header = new RequestHeaderReader();
    private final ProduceRequestReader produceRequest = new ProduceRequestReader();

    /**
     * Returns whether {@code frame}, a heap buffer that stays unchanged, holds a Fetch request or a Produce request without
     * compression. Reading their bytes costs the state thread less than loading decoded objects from another core's cache
     * does. Decompression can take far longer, so it stays on the network threads.
     */
    public boolean isCheapToDecode(ByteBuffer frame) {
        int position = frame.position();
        int limit = frame.limit();
        try {
            return header.readHeader(frame) && (header.getApiKey() == ApiKeys.FETCH.id || isUncompressed(frame));
        } catch (RuntimeException _) {
            return false; // Decoding the request fails in the same way, and reports it.
        } finally {
            frame.limit(limit).position(position);
        }
    }

    private boolean isUncompressed(ByteBuffer produceBody) {
        produceRequest.openRequest(produceBody, header.getVersion());
        while (produceRequest.readNextTopic()) {
            while (produceRequest.readNextPartition()) {
                ByteBuffer batch = produceRequest.selectBatch();
                if (batch.remaining() < BatchHeader.SIZE_BYTES || RecordCursor.isCompressed(batch)) {
                    return false;
                }
            }
        }
        return true;
    }
}
