package io.epochlog.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MessageFramingTest {
    private static final ByteBuffer MESSAGE = ByteBuffer.wrap(new byte[] {7, 0, 64, 0, 9});

    private final MessageFraming sender = new MessageFraming(2, 3, 10, 20);
    private final MessageFraming receiver = new MessageFraming(2, 3, 20, 10);

    @Test
    void deliversAMessageOnlyOnceItIsComplete() {
        ByteBuffer frame = encodeFrame(sender);
        for (int length = 0; length < frame.limit(); length++) {
            assertThat(receiver.readMessage(frame.slice(0, length))).isNull();
        }

        assertThat(receiver.readMessage(frame)).isEqualTo(MESSAGE);
        assertThat(frame.remaining()).isZero();
        assertThat(receiver.readMessage(encodeFrame(sender))).isEqualTo(MESSAGE);
    }

    @Test
    void refusesEveryFlippedBitWithoutWaitingForMoreBytes() {
        byte[] frame = encodeFrame(sender).array();
        for (int bitIndex = 0; bitIndex < frame.length * Byte.SIZE; bitIndex++) {
            byte[] damaged = frame.clone();
            damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));

            assertRefused(receiver, ByteBuffer.wrap(damaged));
        }
    }

    @Test
    void refusesRepeatedAndSkippedMessages() {
        ByteBuffer first = encodeFrame(sender);
        assertThat(receiver.readMessage(first)).isEqualTo(MESSAGE);
        encodeFrame(sender);

        assertRefused(receiver, first.rewind());
        assertRefused(receiver, encodeFrame(sender));
    }

    @ParameterizedTest
    @CsvSource({"3,3,20,10", "2,1,20,10", "2,3,21,10", "2,3,20,11", "2,3,10,20"})
    void refusesTheFirstMessageAfterADamagedHandshake(int version, int serviceIndex, int localId, int remoteId) {
        assertRefused(new MessageFraming(version, serviceIndex, localId, remoteId), encodeFrame(sender));
    }

    @Test
    void firstVersionHasOnlyALength() {
        ByteBuffer frame = encodeFrame(new MessageFraming(1, 3, 10, 20));

        assertThat(frame.array()).containsExactly(0, 0, 0, 5, 7, 0, 64, 0, 9);
        assertThat(new MessageFraming(1, 3, 20, 10).readMessage(frame)).isEqualTo(MESSAGE);
    }

    private static ByteBuffer encodeFrame(MessageFraming framing) {
        ByteBuffer header = framing.encodeHeader(MESSAGE);
        return ByteBuffer.allocate(header.remaining() + MESSAGE.remaining())
                .put(header)
                .put(MESSAGE.duplicate())
                .flip();
    }

    private static void assertRefused(MessageFraming framing, ByteBuffer frame) {
        assertThatThrownBy(() -> framing.readMessage(frame)).isInstanceOf(MalformedDataException.class);
    }
}
