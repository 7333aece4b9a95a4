package io.epochlog.storage.file;

import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;

/**
 * The buffers that one thread reuses for each log that it flushes.
 *
 * @param trailer for the trailer of one chunk
 * @param producerFields for the producer fields of one chunk
 * @param indexEntries for the index entries of one {@code SegmentAppender}
 */
public record FlushBuffers(
        AlignedBuffer chunks, WireWriter trailer, WireWriter producerFields, WireWriter indexEntries) {
    public FlushBuffers(Disk disk) {
        this(new AlignedBuffer(disk), new WireWriter(0), new WireWriter(0), new WireWriter(0));
    }
}
