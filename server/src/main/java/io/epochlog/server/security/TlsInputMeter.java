package io.epochlog.server.security;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import org.jspecify.annotations.Nullable;

/**
 * Collects and measures the input that an {@link SslHandler} has not decrypted: an incomplete record, or whatever arrives
 * while a handshake task waits. Netty's default for BoringSSL would keep the whole buffer of every read, however few bytes
 * it holds. Follows the {@code SslHandler} in the pipeline. Confined to the channel's loop.
 */
public final class TlsInputMeter extends ChannelInboundHandlerAdapter implements ByteToMessageDecoder.Cumulator {
    /** Retained, because the handler releases a buffer that it has emptied. */
    private @Nullable ByteBuf lastCumulation;

    private int allocatedBytes;

    TlsInputMeter() {}

    /** Returns the memory that undecrypted input held after the last read of {@code channel}; 0 without TLS. */
    public static int getAllocatedBytes(Channel channel) {
        TlsInputMeter meter = channel.pipeline().get(TlsInputMeter.class);
        return meter == null ? 0 : meter.allocatedBytes;
    }

    @Override
    public ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf cumulation, ByteBuf input) {
        releaseCumulation();
        lastCumulation = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, cumulation, input);
        return lastCumulation.retain();
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (lastCumulation == null || !lastCumulation.isReadable()) {
            releaseCumulation();
        } else if (lastCumulation.capacity() > 2L * lastCumulation.readableBytes()) {
            lastCumulation.discardReadBytes().capacity(lastCumulation.readableBytes());
        }
        allocatedBytes = lastCumulation == null ? 0 : lastCumulation.capacity();
        context.fireChannelReadComplete();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releaseCumulation();
    }

    private void releaseCumulation() {
        if (lastCumulation != null) {
            lastCumulation.release();
            lastCumulation = null;
        }
    }
}
