package io.epochlog.server.os;

import io.epochlog.storage.record.CompressionCodecs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the snappy and zstd libraries, which must be unpacked into a directory that allows writing and executing. */
public final class NativeCodecs {
    private static final Logger LOGGER = LoggerFactory.getLogger(NativeCodecs.class);

    private NativeCodecs() {}

    /** Leaves no file behind. Call it with {@code dataDirectory} locked, before the store checks that for foreign files. */
    public static void loadCodecs(Path dataDirectory) {
        try {
            Path dataSubdirectory = dataDirectory.resolve(".native-codecs");
            deleteDirectory(dataSubdirectory);
            Path directory = isTemporaryDirectoryUsable()
                    ? Files.createTempDirectory("epochlog-codecs-")
                    : Files.createDirectory(dataSubdirectory);
            System.getProperties().putIfAbsent("org.xerial.snappy.tempdir", directory.toString());
            System.getProperties().putIfAbsent("ZstdTempFolder", directory.toString());
            CompressionCodecs.loadNativeCodecs();
            deleteDirectory(directory);
        } catch (IOException e) {
            LOGGER.warn("Cannot prepare a directory for the snappy and zstd libraries: {}", e.toString());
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

    private static void deleteDirectory(Path directory) throws IOException {
        if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
            try (Stream<Path> files = Files.list(directory)) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
            Files.delete(directory);
        }
    }
}
