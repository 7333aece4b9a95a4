package io.epochlog.kafka.connection;

import io.epochlog.runtime.Prefetchable;
import java.nio.ByteBuffer;

/** A response that is serialized once, on the state thread. */
public interface ResponseFrame extends Prefetchable {
    /** Returns an upper bound of the size on the wire, including the four-byte length prefix. */
    int getMaxSizeBytes();

    /** Writes the response with its length prefix at the position of {@code target}, and advances that. */
    void writeTo(ByteBuffer target);
}
