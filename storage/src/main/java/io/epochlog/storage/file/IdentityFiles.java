package io.epochlog.storage.file;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two files with a directory's identity. Without it no WAL frame or manifest verifies, and both halves of one file
 * share a sector and an inode. The second file is in the WAL directory, where 0.1.0 ignores it. Every method blocks.
 */
public final class IdentityFiles {
    public static final String COPY_PATH = DataDirectory.WAL + "/" + DataDirectory.IDENTITY;

    private static final Logger LOG = LoggerFactory.getLogger(IdentityFiles.class);

    private IdentityFiles() {}

    public static DirectoryIdentity readIdentity(Disk disk) throws IOException {
        try {
            return DirectoryIdentity.FORMAT.readFile(disk, DataDirectory.IDENTITY);
        } catch (DamagedDataException damage) {
            try {
                DirectoryIdentity identity = DirectoryIdentity.FORMAT.readFile(disk, COPY_PATH);
                LOG.error("Using path={}, because {}", COPY_PATH, damage.getMessage());
                return identity;
            } catch (DamagedDataException copyDamage) {
                throw new OperatorException(
                        "cannot identify the data directory as a broker's: " + damage.getMessage() + ", and "
                                + copyDamage.getMessage()
                                + "; if it is this broker's, move its content away and the broker rebuilds its replicas",
                        copyDamage);
            }
        }
    }

    /** Replaces each file that does not hold {@code identity} intact. The copy is first, so that it is never the older. */
    public static void writeIdentity(Disk disk, DirectoryIdentity identity) throws IOException {
        FileIo.applyToCopies(List.of(COPY_PATH, DataDirectory.IDENTITY), path -> {
            if (!isIntact(disk, path, identity)) {
                DirectoryIdentity.FORMAT.writeFile(disk, path, identity);
            }
        });
    }

    private static boolean isIntact(Disk disk, String path, DirectoryIdentity identity) throws IOException {
        try {
            return FileIo.readFile(disk, path).equals(DirectoryIdentity.FORMAT.encodeValue(identity, 0));
        } catch (DamagedDataException _) {
            return false;
        }
    }
}
