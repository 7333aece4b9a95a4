package io.epochlog.server.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory into which Netty's transports, BoringSSL, snappy and zstd are unpacked. It allows writing and executing, and
 * exists only while they are loaded.
 */
public final class NativeLibraryDirectory implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativeLibraryDirectory.class);
    private static final List<String> DIRECTORY_PROPERTIES =
            List.of("io.netty.native.workdir", "org.xerial.snappy.tempdir", "ZstdTempFolder");

    private Path directory;

    /** Call it with {@code dataDirectory} locked, and close it before the store checks that for foreign files. */
    public NativeLibraryDirectory(Path dataDirectory) {
        directory = dataDirectory.resolve(".native-codecs");
        close();
        try {
            directory = isTemporaryDirectoryUsable()
                    ? Files.createTempDirectory("epochlog-libraries-")
                    : Files.createDirectory(directory);
            DIRECTORY_PROPERTIES.forEach(key -> System.getProperties().putIfAbsent(key, directory.toString()));
        } catch (IOException e) {
            LOGGER.warn("Cannot create a directory for native libraries: {}", e.toString());
        }
    }

    /** Hardened hosts and containers mount it read-only or with noexec. */
    private static boolean isTemporaryDirectoryUsable() {
        try {
            Path file = Files.createTempFile("epochlog-", ".probe");
            boolean executable = file.toFile().setExecutable(true) && Files.isExecutable(file);
            Files.delete(file);
            return executable;
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void close() {
        // For a further node of this process, a library would create the directory again.
        DIRECTORY_PROPERTIES.forEach(key -> System.getProperties().remove(key, directory.toString()));
        if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
            return;
        }
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
            Files.delete(directory);
        } catch (IOException e) {
            LOGGER.warn("Cannot delete directory={}: {}", directory, e.toString());
        }
    }
}
