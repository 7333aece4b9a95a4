package io.epochlog.server.client;

import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into length-prefixed requests in heap buffers. The length prefix is checked before
 * anything is allocated, and the buffer of an incomplete request is at most twice the bytes received.
 */
final class RequestFramer {
    /** Enough for ApiVersions and SASL. */
    static final int MAX_UNAUTHENTICATED_BYTES = 8 * 1024;

    /** A read ends this far after the current request, so that little of a large one is read before its admission. */
    static final int READ_AHEAD_BYTES = 64 * 1024;

    private static final byte[] EMPTY = new byte[0];

    private final int maxRequestBytes;
    private boolean authenticated;
    private int prefixByteCount;
    private int requestSize;
    private byte[] request = EMPTY;
    private int receivedBytes;

    RequestFramer(int maxRequestBytes) {
        this.maxRequestBytes = maxRequestBytes;
    }

    /**
     * Consumes the next request's length prefix, if it has not yet, and returns whether that is complete.
     *
     * @throws MalformedDataException if the length prefix is outside the limit
     */
    boolean readPrefix(ByteBuffer input) {
        while (prefixByteCount < Integer.BYTES) {
            if (!input.hasRemaining()) {
                return false;
            }
            requestSize = requestSize << Byte.SIZE | Byte.toUnsignedInt(input.get());
            prefixByteCount++;
        }
        if (requestSize <= 0 || requestSize > maxRequestBytes) {
            throw new MalformedDataException(
                    "requestBytes=%d is not between 1 and client.max.request.bytes=%d (TLS and HTTP look like this too)"
                            .formatted(requestSize, maxRequestBytes));
        }
        if (!authenticated && requestSize > MAX_UNAUTHENTICATED_BYTES) {
            throw new MalformedDataException("requestBytes=%d exceeds %d before authentication"
                    .formatted(requestSize, MAX_UNAUTHENTICATED_BYTES));
        }
        return true;
    }

    /**
     * After the length prefix, consumes {@code input} up to the end of the request and returns that, or consumes all and
     * returns null. A request that lies whole in {@code input} is returned in the heap buffer {@code sharedBuffer}, if it fits.
     */
    @SuppressWarnings("ByteBufferBackingArray")
    @Nullable
    ByteBuffer readRequest(ByteBuffer input, ByteBuffer sharedBuffer) {
        int byteCount = Math.min(input.remaining(), requestSize - receivedBytes);
        if (byteCount == requestSize && byteCount <= sharedBuffer.capacity()) {
            input.get(sharedBuffer.array(), 0, byteCount);
            prefixByteCount = 0;
            requestSize = 0;
            return sharedBuffer.clear().limit(byteCount);
        }
        if (receivedBytes + byteCount > request.length) {
            request = Arrays.copyOf(request, (int) Math.min(requestSize, 2L * (receivedBytes + byteCount)));
        }
        input.get(request, receivedBytes, byteCount);
        receivedBytes += byteCount;
        if (receivedBytes < requestSize) {
            return null;
        }
        ByteBuffer completeRequest = ByteBuffer.wrap(request);
        discardIncompleteRequest();
        return completeRequest;
    }

    void markAuthenticated() {
        authenticated = true;
    }

    void discardIncompleteRequest() {
        request = EMPTY;
        prefixByteCount = 0;
        requestSize = 0;
        receivedBytes = 0;
    }

    boolean hasIncompleteRequest() {
        return prefixByteCount > 0;
    }

    /** Returns the size of the incomplete request, or 0 before its length prefix is complete. */
    int getAnnouncedBytes() {
        return prefixByteCount == Integer.BYTES ? requestSize : 0;
    }

    /** Returns how many bytes the next read may take. Positive also after an invalid length prefix. */
    int getReadLimitBytes() {
        int announcedBytes = getAnnouncedBytes();
        return READ_AHEAD_BYTES
                + (announcedBytes > 0 && announcedBytes <= maxRequestBytes ? announcedBytes - receivedBytes : 0);
    }

    int getReceivedBytes() {
        return receivedBytes;
    }

    int getAllocatedBytes() {
        return request.length;
    }
}
