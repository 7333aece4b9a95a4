package io.epochlog.storage.file;

import io.epochlog.runtime.codec.Codec;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The content of a data directory's {@code identity} file.
 *
 * @param clusterId null before the first registration
 */
public record DirectoryIdentity(
        int nodeId, UUID directoryId, @Nullable UUID clusterId) {
    public static final MirroredRecord<DirectoryIdentity> FORMAT =
            new MirroredRecord<>(0x454C4944, 1, Codec.deriveFrom(DirectoryIdentity.class));

    /** Returns the value that binds WAL checksums to this directory. */
    public long getChecksumSalt() {
        return directoryId.getMostSignificantBits() ^ directoryId.getLeastSignificantBits();
    }
}
