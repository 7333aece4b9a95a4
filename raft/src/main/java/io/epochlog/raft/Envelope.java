package io.epochlog.raft;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;

/**
 * One message on a connection between voters.
 *
 * @param senderIncarnation a random number that identifies the sender's process
 * @param recipientIncarnation the only process of the recipient from which the sender accepts messages, or 0
 * @param sentBytes bytes that the sender has sent to the recipient before this message
 * @param receivedBytes the total of such bytes, received or lost, that the sender acknowledges
 */
record Envelope(
        long senderIncarnation, long recipientIncarnation, long sentBytes, long receivedBytes, PeerMessage message) {
    private static final int VERSION = 1;
    private static final Codec<Envelope> CODEC = Codec.deriveFrom(Envelope.class);

    /** Decodes a private copy of {@code bytes}, or throws {@link MalformedDataException}. */
    static Envelope decodeCopy(ByteBuffer bytes) {
        WireReader reader = new WireReader(RaftModels.copyBuffer(bytes));
        int version = reader.readInt();
        if (version != VERSION) {
            throw new MalformedDataException("quorum protocolVersion=" + version + ", expected " + VERSION);
        }
        return CODEC.read(reader);
    }

    ByteBuffer encodeEnvelope() {
        WireWriter writer = new WireWriter(96).writeLong(VERSION);
        CODEC.write(writer, this);
        return writer.toBuffer();
    }
}
