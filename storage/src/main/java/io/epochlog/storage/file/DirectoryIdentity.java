package io.epochlog.storage.file;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of a data directory's {@code identity} file.
 *
 * @param clusterId null before the first registration
 */
public record DirectoryIdentity(
        int nodeId,
        UUID directoryId,
        @Nullable UUID clusterId,
        @Since(4) int shardIndex) {
    public static final MirroredRecord<DirectoryIdentity> FORMAT =
            new MirroredRecord<>(0x454C4944, 1, new IdentityCodec(Codec.deriveFrom(DirectoryIdentity.class)));

    public DirectoryIdentity withClusterId(UUID id) {
        return new DirectoryIdentity(nodeId, directoryId, id, shardIndex);
    }

    /** Returns the value that binds WAL checksums to this directory. */
    public long getChecksumSalt() {
        return directoryId.getMostSignificantBits() ^ directoryId.getLeastSignificantBits();
    }

    /** Appends only an index above 0, so that earlier releases read the identity of shard 0 and refuse any other. */
    private record IdentityCodec(Codec<DirectoryIdentity> firstVersion) implements Codec<DirectoryIdentity> {
        @Override
        public void write(WireWriter writer, DirectoryIdentity identity) {
            firstVersion.write(writer, identity);
            if (identity.shardIndex() > 0) {
                writer.writeLong(identity.shardIndex());
            }
        }

        @Override
        public DirectoryIdentity read(WireReader reader) {
            DirectoryIdentity identity = firstVersion.read(reader);
            return new DirectoryIdentity(
                    identity.nodeId(),
                    identity.directoryId(),
                    identity.clusterId(),
                    reader.hasRemaining() ? reader.readInt() : 0);
        }
    }
}
