package io.epochlog.server.peer;

import io.epochlog.server.loop.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the incomplete message of a peer connection in a buffer of its final size. A plaintext socket reads into that buffer,
 * so a large message is not copied (journal/backlog-collapse.md). Confined to the state thread.
 */
final class PeerInput {
    private static final int MAX_READS_PER_EVENT = 16;

    interface Decoder {
        /** Consumes the complete messages of {@code input}. Returns the buffer size that the remainder needs, or 0 if unknown. */
        int decodeMessages(ByteBuf input);
    }

    private final ByteBufAllocator allocator;
    private final Decoder decoder;

    /** Between calls, it is null or both readable and writable. */
    private @Nullable ByteBuf incomplete;

    PeerInput(ByteBufAllocator allocator, Decoder decoder) {
        this.allocator = allocator;
        this.decoder = decoder;
    }

    /** With {@code plaintext}, the reads continue the incomplete message in place. */
    RecvByteBufAllocator createReadAllocator(boolean plaintext) {
        return new AdaptiveRecvByteBufAllocator(
                Sockets.MIN_READ_BYTES, Sockets.MIN_READ_BYTES, Sockets.MAX_READ_BYTES) {
            @Override
            @SuppressWarnings("deprecation")
            public Handle newHandle() {
                return plaintext ? new InPlaceHandle((ExtendedHandle) super.newHandle()) : super.newHandle();
            }
        }.maxMessagesPerRead(MAX_READS_PER_EVENT);
    }

    /** Decodes the result of a read, and releases it. */
    @SuppressWarnings("ReferenceEquality")
    void consumeBytes(ByteBuf bytes) {
        try {
            if (bytes == incomplete) {
                decodeBuffer(bytes);
                return;
            }
            while (incomplete != null && bytes.isReadable()) {
                decodeBuffer(incomplete.writeBytes(bytes, Math.min(bytes.readableBytes(), incomplete.writableBytes())));
            }
            if (bytes.isReadable()) {
                moveRemainder(bytes, decoder.decodeMessages(bytes));
            }
        } finally {
            bytes.release();
        }
    }

    void releaseBuffer() {
        if (incomplete != null) {
            incomplete.release();
            incomplete = null;
        }
    }

    private void decodeBuffer(ByteBuf buffer) {
        int requiredBytes = decoder.decodeMessages(buffer);
        if (!buffer.isReadable() || !buffer.isWritable() || buffer.capacity() - buffer.readerIndex() < requiredBytes) {
            moveRemainder(buffer, requiredBytes);
        }
    }

    private void moveRemainder(ByteBuf source, int requiredBytes) {
        ByteBuf remainder = source.isReadable()
                ? allocator
                        .directBuffer(Math.max(requiredBytes, source.readableBytes() + Sockets.MIN_READ_BYTES))
                        .writeBytes(source)
                : null;
        releaseBuffer();
        incomplete = remainder;
    }

    private final class InPlaceHandle extends RecvByteBufAllocator.DelegatingHandle
            implements RecvByteBufAllocator.ExtendedHandle {
        private final RecvByteBufAllocator.ExtendedHandle delegate;

        InPlaceHandle(RecvByteBufAllocator.ExtendedHandle delegate) {
            super(delegate);
            this.delegate = delegate;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator readAllocator) {
            return incomplete == null ? delegate.allocate(readAllocator) : incomplete.retain();
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier maybeMoreDataSupplier) {
            return delegate.continueReading(maybeMoreDataSupplier);
        }
    }
}
