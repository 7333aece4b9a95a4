package io.epochlog.server.peer;

import io.epochlog.runtime.network.ExitReport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** Reads an {@link ExitReport} that is the whole input of a connection to the peer port. On other input it leaves the pipeline. */
public final class ExitReportDecoder extends ByteToMessageDecoder {
    /** Its first byte begins neither a {@link Handshake} nor a TLS record. */
    private static final byte[] MAGIC = {'X', 'E', 'P', 'O'};

    private static final int SIZE_BYTES = MAGIC.length + Integer.BYTES + 2 * Long.BYTES;

    private final Consumer<ExitReport> listener;

    /** {@code listener} closes the connection. */
    ExitReportDecoder(Consumer<ExitReport> listener) {
        this.listener = listener;
    }

    public static byte[] encodeReport(ExitReport report) {
        return ByteBuffer.allocate(SIZE_BYTES)
                .put(MAGIC)
                .putInt(report.nodeId())
                .putLong(report.token().getMostSignificantBits())
                .putLong(report.token().getLeastSignificantBits())
                .array();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int prefixBytes = Math.min(input.readableBytes(), MAGIC.length);
        if (!ByteBufUtil.equals(input, input.readerIndex(), Unpooled.wrappedBuffer(MAGIC), 0, prefixBytes)) {
            context.pipeline().remove(this);
        } else if (input.readableBytes() >= SIZE_BYTES) {
            input.skipBytes(MAGIC.length);
            ExitReport report = new ExitReport(input.readInt(), new UUID(input.readLong(), input.readLong()));
            input.skipBytes(input.readableBytes());
            listener.accept(report);
        }
    }
}
