package io.epochlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.Transport;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TlsInputMeterTest {
    private final LoopFixture fixture = new LoopFixture();

    @AfterEach
    void stopLoops() throws InterruptedException {
        fixture.stopLoops();
    }

    @Test
    void incompleteRecordHoldsAtMostTwiceItsBytes() throws Exception {
        UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.config().setAllocator(allocator);
        new TlsContext(
                        SslContextBuilder.forClient()
                                .sslProvider(SslProvider.OPENSSL)
                                .build(),
                        List.of())
                .addHandler(channel, fixture.startLoop(Transport.NIO));
        channel.releaseOutbound();
        long initialBytes = allocator.metric().usedDirectMemory();

        byte[] recordStart = Arrays.copyOf(new byte[] {22, 3, 3, 0x40, 0}, 1_000);
        for (byte value : recordStart) {
            channel.writeInbound(allocator.directBuffer(Sockets.MIN_READ_BYTES).writeByte(value));
        }

        assertThat(allocator.metric().usedDirectMemory() - initialBytes).isLessThanOrEqualTo(2L * recordStart.length);
        assertThat(TlsInputMeter.getAllocatedBytes(channel)).isBetween(recordStart.length, 2 * recordStart.length);
        channel.finishAndReleaseAll();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }
}
