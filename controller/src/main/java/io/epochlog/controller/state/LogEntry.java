package io.epochlog.controller.state;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The content of an entry or a snapshot of the metadata log.
 *
 * @param label in an entry, a random number by which its writer recognizes it; in a snapshot, the image's index
 */
public record LogEntry(long label, List<ControllerRecord> records) {
    private static final int FORMAT_VERSION = 1;
    private static final Codec<LogEntry> CODEC = Codec.deriveFrom(LogEntry.class);

    public static LogEntry decodeEntry(ByteBuffer bytes) {
        WireReader reader = new WireReader(bytes);
        int formatVersion = reader.readInt();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException("the metadata log has formatVersion=" + formatVersion
                    + ", but this release reads " + FORMAT_VERSION);
        }
        return CODEC.read(reader);
    }

    public ByteBuffer encodeEntry() {
        WireWriter writer = new WireWriter(256).writeLong(FORMAT_VERSION);
        CODEC.write(writer, this);
        return writer.toBuffer();
    }

    public List<MetadataRecord> listImageRecords() {
        List<MetadataRecord> imageRecords = new ArrayList<>();
        for (ControllerRecord record : records) {
            if (record instanceof ControllerRecord.ChangeImage change) {
                imageRecords.add(change.record());
            }
        }
        return imageRecords;
    }
}
