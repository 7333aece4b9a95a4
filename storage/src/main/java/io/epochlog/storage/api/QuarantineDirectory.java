package io.epochlog.storage.api;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Reads a running store's quarantined files for an operator. Confined to the state thread; no method blocks. */
public interface QuarantineDirectory {
    /** A range of a file whose whole size is {@code fileSizeBytes}. */
    record FileRange(long fileSizeBytes, ByteBuffer bytes) {}

    void listFileNames(Consumer<List<String>> onSuccess, Consumer<IOException> onFailure);

    /** Reads up to 1 MiB from {@code position}. Refuses a {@code fileName} that could lead out of the directory. */
    void readFile(String fileName, long position, Consumer<FileRange> onSuccess, Consumer<IOException> onFailure);
}
