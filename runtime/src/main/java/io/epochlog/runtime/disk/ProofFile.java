package io.epochlog.runtime.disk;

import java.nio.ByteBuffer;

/**
 * A small file in the host's memory, in which a store records what it has synced. It outlives the process, but not a reboot,
 * and is in no snapshot of a disk. A disk that matches it has therefore lost nothing. For one thread at a time.
 *
 * <p>A failure is unchecked and stops the process, which must acknowledge nothing that the file lacks.
 */
public interface ProofFile {
    /** Returns an empty buffer if the file is new. */
    ByteBuffer readContent();

    /** Replaces the content, whose size never changes. A crash of the process leaves the old or the new content. */
    void writeContent(ByteBuffer content);

    void clearContent();
}
