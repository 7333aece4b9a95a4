package io.epochlog.raft.peer;

import io.epochlog.raft.common.RaftModels;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;

/**
 * One message on a connection between voters.
 *
 * @param senderIncarnation a random number that identifies the sender's process
 * @param recipientIncarnation the only process of the recipient from which the sender accepts messages, or 0
 * @param sentBytes bytes that the sender has sent to the recipient before this message
 * @param receivedBytes the total of such bytes, received or lost, that the sender acknowledges
 */
public record Envelope(
        long senderIncarnation, long recipientIncarnation, long sentBytes, long receivedBytes, PeerMessage message) {
    public static final Codec<Envelope> CODEC = Codec.deriveFrom(Envelope.class);

    /** Decodes a private copy of {@code bytes}, or throws {@link MalformedDataException}. */
    public static Envelope decodeCopy(ByteBuffer bytes, int protocolVersion) {
        return CODEC.decode(RaftModels.copyBuffer(bytes), protocolVersion);
    }
}
