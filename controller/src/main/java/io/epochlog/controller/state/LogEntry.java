package io.epochlog.controller.state;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The content of an entry or a snapshot of the metadata log.
 *
 * @param label in an entry, a random number by which its writer recognizes it; in a snapshot, the image's index
 */
public record LogEntry(long label, List<ControllerRecord> records) {
    private static final int FORMAT_VERSION = 1;
    private static final Codec<LogEntry> CODEC = Codec.deriveFrom(LogEntry.class);
    private static final Codec<ControllerRecord> RECORD_CODEC = Codec.deriveFrom(ControllerRecord.class);

    public static LogEntry decodeEntry(ByteBuffer bytes) {
        return CODEC.read(openEntry(bytes));
    }

    /** Decodes up to {@code maxRecordCount} records at a time, so that a large snapshot's objects are short-lived. */
    static void decodeInParts(ByteBuffer bytes, int maxRecordCount, Consumer<LogEntry> partConsumer) {
        WireReader reader = openEntry(bytes);
        long label = reader.readLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; ) {
            List<ControllerRecord> records = new ArrayList<>();
            for (; remainingCount > 0 && records.size() < maxRecordCount; remainingCount--) {
                records.add(RECORD_CODEC.read(reader));
            }
            partConsumer.accept(new LogEntry(label, records));
        }
    }

    private static WireReader openEntry(ByteBuffer bytes) {
        WireReader reader = new WireReader(bytes);
        int formatVersion = reader.readInt();
        if (formatVersion != FORMAT_VERSION) {
            throw new MalformedDataException("the metadata log has formatVersion=" + formatVersion
                    + ", but this release reads " + FORMAT_VERSION);
        }
        return reader;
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
