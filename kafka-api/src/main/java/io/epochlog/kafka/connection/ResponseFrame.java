package io.epochlog.kafka.connection;

import io.epochlog.runtime.Prefetchable;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A response that is serialized once, on the state thread. */
public interface ResponseFrame extends Prefetchable {
    /** Returns an upper bound of the size on the wire, including the four-byte length prefix. */
    int getMaxSizeBytes();

    /** Writes the response with its length prefix at the position of {@code target}, and advances that. */
    void writeTo(ByteBuffer target);

    /**
     * Returns the bytes of {@link #writeTo} as immutable arrays that other responses may share, or null if this kind of
     * response shares none.
     */
    default @Nullable List<byte[]> encodeSharedBlocks() {
        return null;
    }

    /** Returns this response with {@code throttleTimeMs}, or null if only parsing it can set that. */
    default @Nullable ResponseFrame tryAddThrottleTime(int throttleTimeMs) {
        return null;
    }
}
