package io.epochlog.runtime.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Every method blocks and is thread-safe. */
public interface DiskFile extends Closeable {
    /** Reads until {@code target} is full or the file ends, and returns the number of bytes read. */
    int read(ByteBuffer target, long position) throws IOException;

    /** Writes all remaining bytes of {@code source}. */
    void write(ByteBuffer source, long position) throws IOException;

    long getSize() throws IOException;

    /** Allocates a range, for which the file grows with zeros. It is only a hint, so a failure has no effect. */
    default void allocateRange(long position, long length) throws IOException {}

    /** Shortens the file to {@code sizeBytes}, if it is longer. */
    void truncate(long sizeBytes) throws IOException;

    /** Makes content and size durable ({@code fdatasync}). After a failure, unsynced content is undefined. */
    void sync() throws IOException;
}
