package io.epochlog.server.peer;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.network.ProtocolVersions;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes in each direction of a peer connection. The initiator offers a range of protocol versions; the acceptor
 * answers with the highest that both support as a range of one. Messages follow, whose checksums also cover the
 * handshake ({@link io.epochlog.runtime.network.MessageFraming}).
 */
record Handshake(int minVersion, int maxVersion, int serviceIndex, int senderId, int receiverId) {
    static final int SIZE_BYTES = 18;
    private static final int MAGIC = 0x45504F43;

    static Handshake createOffer(
            ProtocolVersions supported, PeerService service, int senderId, int receiverId, int shardIndex) {
        return new Handshake(
                supported.min(), supported.max(), getServiceIndex(service, shardIndex), senderId, receiverId);
    }

    int getShardIndex() {
        return serviceIndex >>> Byte.SIZE;
    }

    /** The high byte names the acceptor's shard. Releases without shards send 0 there. */
    @SuppressWarnings("EnumOrdinal") // PeerService defines its ordinals as wire values.
    static int getServiceIndex(PeerService service, int shardIndex) {
        return shardIndex << Byte.SIZE | service.ordinal();
    }

    /** Returns null if {@code source} does not hold a whole handshake yet. */
    static @Nullable Handshake readFrom(ByteBuf source) {
        if (source.readableBytes() >= Integer.BYTES && source.getInt(source.readerIndex()) != MAGIC) {
            throw new MalformedDataException(
                    "not an epochlog peer, or one that uses TLS while this node does not; Kafka clients connect to kafka.port");
        }
        if (source.readableBytes() < SIZE_BYTES) {
            return null;
        }
        source.skipBytes(Integer.BYTES);
        return new Handshake(
                source.readUnsignedShort(),
                readMaxVersion(source),
                source.readUnsignedShort(),
                source.readInt(),
                source.readInt());
    }

    /**
     * One flipped bit would turn an offer into one of version 1, which has no checksums, so an offer has the complement of its
     * highest version in the high byte. Releases before 0.3.1 send 0 there, and read such an offer as above their own version.
     */
    private static int readMaxVersion(ByteBuf source) {
        byte complement = source.readByte();
        int version = source.readUnsignedByte();
        if (complement != 0 && complement != (byte) ~version) {
            throw new MalformedDataException("the handshake is damaged at maxVersion=" + version);
        }
        return version;
    }

    ByteBuf encode() {
        return Unpooled.buffer(SIZE_BYTES)
                .writeInt(MAGIC)
                .writeShort(minVersion)
                .writeByte(minVersion == maxVersion ? 0 : ~maxVersion)
                .writeByte(maxVersion)
                .writeShort(serviceIndex)
                .writeInt(senderId)
                .writeInt(receiverId);
    }

    /** Checks that the local node is the intended receiver and shares a version, and returns the answer. */
    Handshake negotiateAnswer(ProtocolVersions supported, int localNodeId) {
        if (receiverId != localNodeId) {
            throw new MalformedDataException("node.id=%d expects node.id=%d at this address, but this is node.id=%d"
                    .formatted(senderId, receiverId, localNodeId));
        }
        int version = Math.min(maxVersion, supported.max());
        if (version < Math.max(minVersion, supported.min())) {
            throw new MalformedDataException("node.id=%d has protocol versions %d..%d, but this node has %s"
                    .formatted(senderId, minVersion, maxVersion, supported));
        }
        return new Handshake(version, version, serviceIndex, /* senderId= */ receiverId, /* receiverId= */ senderId);
    }
}
