package io.epochlog.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PeerInputTest {
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(true);
    private final PeerInput input = new PeerInput(allocator, this::decodeMessages);
    private final Random random = new Random(1);
    private final ByteBuf socket = Unpooled.buffer();
    private final List<byte[]> sent = new ArrayList<>();
    private final List<byte[]> received = new ArrayList<>();
    private final List<ByteBuf> deliveryBuffers = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deliversMessagesOfAnySizeAcrossReadsOfAnySize(boolean plaintext) {
        for (int index = 0; index < 500; index++) {
            sendMessage(random.nextInt(1 << random.nextInt(20)));
        }
        RecvByteBufAllocator.ExtendedHandle handle = createHandle(plaintext);

        while (socket.isReadable()) {
            readSocket(handle, 1 + random.nextInt(1 << random.nextInt(18)));
        }

        assertThat(received).containsExactlyElementsOf(sent);
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @Test
    void readsALargeMessageIntoTheBufferThatDeliversIt() {
        sendMessage(500_000);
        sendMessage(500_000);
        RecvByteBufAllocator.ExtendedHandle handle = createHandle(true);
        readSocket(handle, 100);

        ByteBuf first = readSocket(handle, Integer.MAX_VALUE);
        ByteBuf second = readSocket(handle, Integer.MAX_VALUE);

        assertThat(received).containsExactlyElementsOf(sent);
        assertThat(deliveryBuffers.get(0)).isSameAs(first);
        assertThat(deliveryBuffers.get(1)).isSameAs(second);
    }

    @Test
    void keepsAnIncompleteMessageAfterAnEmptyReadUntilItIsReleased() {
        sendMessage(500_000);
        RecvByteBufAllocator.ExtendedHandle handle = createHandle(true);
        readSocket(handle, 100);

        handle.allocate(allocator).release();
        assertThat(allocator.metric().usedDirectMemory()).isGreaterThan(500_000);

        input.releaseBuffer();
        assertThat(allocator.metric().usedDirectMemory()).isZero();
    }

    @SuppressWarnings("deprecation")
    private RecvByteBufAllocator.ExtendedHandle createHandle(boolean plaintext) {
        return (RecvByteBufAllocator.ExtendedHandle)
                input.createReadAllocator(plaintext).newHandle();
    }

    private void sendMessage(int sizeBytes) {
        byte[] message = new byte[sizeBytes];
        random.nextBytes(message);
        sent.add(message);
        socket.writeInt(sizeBytes).writeBytes(message);
    }

    private ByteBuf readSocket(RecvByteBufAllocator.ExtendedHandle handle, int maxBytes) {
        ByteBuf buffer = handle.allocate(allocator);
        assertThat(buffer.writableBytes()).isPositive();
        buffer.writeBytes(socket, Math.min(maxBytes, Math.min(buffer.writableBytes(), socket.readableBytes())));
        input.consumeBytes(buffer);
        return buffer;
    }

    private int decodeMessages(ByteBuf buffer) {
        while (buffer.readableBytes() >= Integer.BYTES) {
            int sizeBytes = buffer.getInt(buffer.readerIndex());
            if (buffer.readableBytes() < Integer.BYTES + sizeBytes) {
                return sizeBytes + 2 * Integer.BYTES;
            }
            received.add(ByteBufUtil.getBytes(buffer.skipBytes(Integer.BYTES).readSlice(sizeBytes)));
            deliveryBuffers.add(buffer);
        }
        return 0;
    }
}
