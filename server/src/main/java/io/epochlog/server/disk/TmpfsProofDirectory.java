package io.epochlog.server.disk;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.ProofDirectory;
import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.server.os.Linux;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A {@link ProofDirectory} on tmpfs, which the nodes of one user can share. Each file has a symbolic link to its data
 * directory, and the next start of any node deletes the files of data directories that no longer exist. Thread-safe.
 */
public final class TmpfsProofDirectory implements ProofDirectory, Closeable {
    private static final String LINK_SUFFIX = ".directory";
    private static final Path MACHINE_ID_PATH = Path.of("/etc/machine-id");
    private static final long USER_ID = Linux.getUserId();

    private final Path directory;
    private final Path dataDirectory;
    private final String filePrefix;
    private final String hostId = readHostId(MACHINE_ID_PATH);
    private final List<FileChannel> channels = new CopyOnWriteArrayList<>();

    /** Creates {@code directory} if it is absent. The caller holds the lock of {@code dataDirectory}. */
    public TmpfsProofDirectory(Path directory, Path dataDirectory, int nodeId) {
        this.directory = directory;
        try {
            this.dataDirectory = dataDirectory.toRealPath();
            Files.createDirectories(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            checkDirectory();
            deleteObsoleteFiles();
        } catch (IOException failure) {
            throw describeFailure(failure);
        }
        filePrefix = nodeId + "-"
                + UUID.nameUUIDFromBytes(this.dataDirectory.toString().getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public ProofFile openFile(String storeName) {
        Path path = directory.resolve(filePrefix + "." + storeName);
        try {
            Path link = Path.of(path + LINK_SUFFIX);
            if (!Files.isSymbolicLink(link)) {
                Files.createSymbolicLink(link, dataDirectory);
            }
            FileChannel channel = FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            channels.add(channel);
            if (channel.tryLock() == null) {
                throw new OperatorException("another process that started on data.directory=" + dataDirectory
                        + " still has the lock of " + path + "; stop it");
            }
            return new LockedFile(path, channel);
        } catch (IOException failure) {
            throw describeFailure(failure);
        }
    }

    @Override
    public String getHostId() {
        return hostId;
    }

    /** Returns a hash, because a machine ID is confidential, or an empty string if the file is unreadable, as in many containers. */
    static String readHostId(Path machineIdPath) {
        try {
            return UUID.nameUUIDFromBytes(Files.readAllBytes(machineIdPath)).toString();
        } catch (IOException _) {
            return "";
        }
    }

    /** Releases the files, as the end of the process does. */
    @Override
    public void close() throws IOException {
        for (FileChannel channel : channels) {
            channel.close();
        }
    }

    private void checkDirectory() throws IOException {
        String type = Files.getFileStore(directory).type();
        if (!type.equals("tmpfs")) {
            throw new OperatorException("proof.directory=" + directory + " is on a file system of type=" + type
                    + "; it must be on tmpfs, so that no reboot and no snapshot of a disk preserves it");
        }
        long ownerId =
                Integer.toUnsignedLong((int) Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS));
        if (ownerId != USER_ID) {
            throw new OperatorException("proof.directory=" + directory + " belongs to uid=" + ownerId
                    + ", but this process has uid=" + USER_ID);
        }
    }

    private void deleteObsoleteFiles() throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(directory, "*" + LINK_SUFFIX)) {
            for (Path link : links) {
                if (Files.notExists(link)) {
                    String linkPath = link.toString();
                    Files.deleteIfExists(Path.of(linkPath.substring(0, linkPath.length() - LINK_SUFFIX.length())));
                    Files.deleteIfExists(link);
                }
            }
        }
    }

    private OperatorException describeFailure(IOException failure) {
        return new OperatorException(
                "proof.directory=" + directory + " is not a writable directory: " + failure, failure);
    }

    /** The content is within one page, so the kernel copies it completely or not at all. */
    private record LockedFile(Path path, FileChannel channel) implements ProofFile {
        private static final int PAGE_BYTES = 4096;

        @Override
        public ByteBuffer readContent() {
            try {
                ByteBuffer content = ByteBuffer.allocate(PAGE_BYTES);
                channel.read(content, 0);
                return content.flip();
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot read " + path + ": " + failure, failure);
            }
        }

        @Override
        public void writeContent(ByteBuffer content) {
            try {
                channel.write(content, 0);
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot write " + path + ": " + failure, failure);
            }
        }

        @Override
        public void clearContent() {
            try {
                channel.truncate(0);
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot truncate " + path + ": " + failure, failure);
            }
        }
    }
}
