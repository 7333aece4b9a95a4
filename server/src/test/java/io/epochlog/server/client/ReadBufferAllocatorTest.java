package io.epochlog.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.server.loop.Sockets;
import io.netty.channel.RecvByteBufAllocator;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadBufferAllocatorTest {
    private final RequestFramer framer = new RequestFramer(1 << 20);
    private final RecvByteBufAllocator.ExtendedHandle handle =
            new ReadBufferAllocator(framer::getReadLimitBytes, () -> {}).newHandle();

    @BeforeEach
    void recordLargeRead() {
        handle.attemptedBytesRead(Sockets.MAX_READ_BYTES);
        handle.lastBytesRead(Sockets.MAX_READ_BYTES);
    }

    @Test
    void readEndsShortlyAfterTheCurrentRequest() {
        framer.markAuthenticated();
        assertThat(handle.guess()).isEqualTo(RequestFramer.READ_AHEAD_BYTES);
        assertThat(framer.readPrefix(ByteBuffer.allocate(Integer.BYTES).putInt(0, 1_000_000)))
                .isTrue();
        assertThat(handle.guess()).isEqualTo(Sockets.MAX_READ_BYTES);
        assertThat(framer.readRequest(ByteBuffer.allocate(999_000), ByteBuffer.allocate(0)))
                .isNull();
        assertThat(handle.guess()).isEqualTo(1_000 + RequestFramer.READ_AHEAD_BYTES);
    }

    @Test
    void invalidLengthPrefixDoesNotChangeTheReadSize() {
        for (int requestSize : new int[] {Integer.MIN_VALUE, Integer.MAX_VALUE}) {
            framer.discardIncompleteRequest();
            assertThatThrownBy(() ->
                            framer.readPrefix(ByteBuffer.allocate(Integer.BYTES).putInt(0, requestSize)))
                    .isInstanceOf(MalformedDataException.class);
            assertThat(handle.guess()).isEqualTo(RequestFramer.READ_AHEAD_BYTES);
        }
    }
}
