package io.epochlog.server.client;

import io.epochlog.server.loop.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.IntSupplier;

/** Sizes the reads of a client's channel, up to a limit that can change with each read. */
final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {

    /** Each connection reads once per event, so that one sender cannot lengthen an iteration. */
    private static final int MAX_READS_PER_EVENT = 1;

    private final IntSupplier limitBytes;
    private final Runnable onFullRead;

    /** {@code onFullRead} runs after a read that has filled its buffer. */
    ReadBufferAllocator(IntSupplier limitBytes, Runnable onFullRead) {
        super(Sockets.MIN_READ_BYTES, Sockets.MIN_READ_BYTES, Sockets.MAX_READ_BYTES);
        this.limitBytes = limitBytes;
        this.onFullRead = onFullRead;
        maxMessagesPerRead(MAX_READS_PER_EVENT);
    }

    @Override
    public ExtendedHandle newHandle() {
        return new LimitingHandle((ExtendedHandle) super.newHandle());
    }

    private final class LimitingHandle extends DelegatingHandle implements ExtendedHandle {
        private final ExtendedHandle adaptiveHandle;

        LimitingHandle(ExtendedHandle adaptiveHandle) {
            super(adaptiveHandle);
            this.adaptiveHandle = adaptiveHandle;
        }

        @Override
        public int guess() {
            return Math.min(adaptiveHandle.guess(), limitBytes.getAsInt());
        }

        @Override
        public void lastBytesRead(int sizeBytes) {
            super.lastBytesRead(sizeBytes);
            if (sizeBytes == attemptedBytesRead()) {
                onFullRead.run();
            }
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
            return allocator.ioBuffer(guess());
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier maybeMoreData) {
            return adaptiveHandle.continueReading(maybeMoreData);
        }
    }
}
