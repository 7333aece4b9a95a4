package io.epochlog.server.disk;

import io.epochlog.runtime.OperatorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps root from creating files in the data directory of another user, whose node could not open them. */
public final class DirectoryOwnership {
    private static final int ROOT_USER_ID = 0;

    private DirectoryOwnership() {}

    /** For a command that prepares {@code directory} for a node. Until a node has run there, the directory's owner counts as its user. */
    public static void checkCommandUser(Path directory) throws IOException {
        Path path = directory.toAbsolutePath().resolve(FileDisk.LOCK_FILE);
        while (Files.notExists(path) && path.getParent() != null) {
            path = path.getParent();
        }
        checkOwner(directory, path);
    }

    /** The first start decides the user, because the owner of a container's volume is arbitrary. */
    static void checkNodeUser(Path directory) throws IOException {
        checkOwner(directory, directory.resolve(FileDisk.LOCK_FILE));
    }

    private static void checkOwner(Path directory, Path path) throws IOException {
        if (Files.exists(path) && !Files.getAttribute(path, "unix:uid").equals(ROOT_USER_ID) && isRunningAsRoot()) {
            throw new OperatorException(
                    "data.directory=%s belongs to user=%2$s, who could not open the files that root creates; run this as that user, for example with `sudo -u %2$s`"
                            .formatted(directory, Files.getOwner(path).getName()));
        }
    }

    private static boolean isRunningAsRoot() {
        return LibcFunction.linkIntFunction("geteuid").callOnce(0, 0, 0, 0, 0, 0) == ROOT_USER_ID;
    }
}
