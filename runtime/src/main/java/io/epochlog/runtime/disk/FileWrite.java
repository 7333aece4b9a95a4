package io.epochlog.runtime.disk;

import java.nio.ByteBuffer;

/** A write of the remaining bytes of {@code source} at {@code position}, for {@link Disk#writeFiles}. */
public record FileWrite(DiskFile file, ByteBuffer source, long position) {}
