package io.epochlog.runtime.network;

import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Frames the messages of one end of a connection, and verifies those that arrive (R1). TCP's 16-bit checksum misses
 * errors, and does not cover a proxy's memory, while one wrong offset in a message deletes records.
 *
 * <p>In version 1 the header is the message's length. Later versions add two words: the length XOR a salt, so that a
 * damaged length is refused instead of awaited, and the message's CRC32C XOR the salt. The salt starts as the CRC32C of
 * the handshake, and increases with each message. The first message therefore verifies the handshake, whose layout
 * version 1 fixes, and a lost or repeated message is detected too.
 */
public final class MessageFraming {
    private static final int FIRST_CHECKSUM_VERSION = 2;

    private final boolean checksummed;
    private final ByteBuffer header;
    private final CRC32C crc = new CRC32C();
    private int sendSalt;
    private int receiveSalt;

    /** The parameters are the result of the handshake, as this end received it. */
    public MessageFraming(int protocolVersion, int serviceIndex, int localNodeId, int remoteNodeId) {
        checksummed = protocolVersion >= FIRST_CHECKSUM_VERSION;
        header = ByteBuffer.allocate(checksummed ? 3 * Integer.BYTES : Integer.BYTES);
        sendSalt = computeSalt(protocolVersion, serviceIndex, localNodeId, remoteNodeId);
        receiveSalt = computeSalt(protocolVersion, serviceIndex, remoteNodeId, localNodeId);
    }

    public int getHeaderBytes() {
        return header.capacity();
    }

    /** Returns the bytes that precede the next {@code message} sent. They are valid until the next call. */
    public ByteBuffer encodeHeader(ByteBuffer message) {
        header.clear().putInt(message.remaining());
        if (checksummed) {
            header.putInt(message.remaining() ^ sendSalt).putInt(computeChecksum(message) ^ sendSalt);
            sendSalt++;
        }
        return header.flip();
    }

    /**
     * Returns a view of the next message and advances {@code input} past it, or returns null if it is incomplete. Throws
     * {@link MalformedDataException} if it is damaged, after which the connection must be closed.
     */
    public @Nullable ByteBuffer readMessage(ByteBuffer input) {
        int start = input.position();
        if (input.remaining() < Integer.BYTES) {
            return null;
        }
        int length = input.getInt(start);
        if (length < 0 || length > PeerNetwork.MAX_MESSAGE_BYTES) {
            throw new MalformedDataException("messageBytes=" + length + " is outside the limit");
        }
        if (input.remaining() < header.capacity()) {
            return null;
        }
        if (checksummed && input.getInt(start + Integer.BYTES) != (length ^ receiveSalt)) {
            throw new MalformedDataException(
                    "the handshake, or a header with messageBytes=" + length + ", fails its checksum");
        }
        if (input.remaining() < header.capacity() + length) {
            return null;
        }
        ByteBuffer message = input.slice(start + header.capacity(), length);
        if (checksummed && !isIntact(message, input.getInt(start + 2 * Integer.BYTES))) {
            throw new MalformedDataException("a message with messageBytes=" + length + " fails its checksum");
        }
        receiveSalt++;
        input.position(start + header.capacity() + length);
        return message;
    }

    /** Returns the size with header of the message that {@link #readMessage} found incomplete, or 0 if its header is. */
    public int getIncompleteFrameBytes(ByteBuffer input) {
        return input.remaining() < header.capacity() ? 0 : header.capacity() + input.getInt(input.position());
    }

    private boolean isIntact(ByteBuffer message, int checksum) {
        return checksum == (computeChecksum(message) ^ receiveSalt);
    }

    private int computeSalt(int... handshakeFields) {
        ByteBuffer bytes = ByteBuffer.allocate(handshakeFields.length * Integer.BYTES);
        bytes.asIntBuffer().put(handshakeFields);
        return computeChecksum(bytes);
    }

    private int computeChecksum(ByteBuffer bytes) {
        int position = bytes.position();
        crc.reset();
        crc.update(bytes);
        bytes.position(position);
        return (int) crc.getValue();
    }
}
