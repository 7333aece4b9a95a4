package io.epochlog.controller.state;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PackedPartitions;
import io.epochlog.runtime.FeatureVersion;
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

    private static final Codec<LogEntry> CODEC = Codec.deriveFrom(LogEntry.class);
    private static final Codec<ControllerRecord> RECORD_CODEC = Codec.deriveFrom(ControllerRecord.class);

    public static LogEntry decodeEntry(ByteBuffer bytes) {
        LogEntry entry = CODEC.read(openEntry(bytes));
        List<ControllerRecord> records = new ArrayList<>();
        entry.records().forEach(record -> addUnpacked(records, record));
        return new LogEntry(entry.label(), records);
    }

    /** Decodes up to {@code maxRecordCount} records at a time, so that a large snapshot's objects are short-lived. */
    static void decodeInParts(ByteBuffer bytes, int maxRecordCount, Consumer<LogEntry> partConsumer) {
        WireReader reader = openEntry(bytes);
        long label = reader.readLong();
        for (int remainingCount = reader.readCount(); remainingCount > 0; ) {
            List<ControllerRecord> records = new ArrayList<>();
            for (; remainingCount > 0 && records.size() < maxRecordCount; remainingCount--) {
                addUnpacked(records, RECORD_CODEC.read(reader));
            }
            partConsumer.accept(new LogEntry(label, records));
        }
    }

    public static int readFormatVersion(ByteBuffer bytes) {
        return new WireReader(bytes).readInt();
    }

    private static WireReader openEntry(ByteBuffer bytes) {
        int formatVersion = readFormatVersion(bytes);
        if (formatVersion < FeatureVersion.V1 || formatVersion > FeatureVersion.LATEST) {
            throw new MalformedDataException("the metadata log has formatVersion=" + formatVersion
                    + ", but this release reads up to " + FeatureVersion.LATEST);
        }
        WireReader reader = new WireReader(bytes, formatVersion);
        reader.readInt();
        return reader;
    }

    /** {@code featureVersion} is that of the image after this entry, and becomes the entry's format version. */
    public ByteBuffer encodeEntry(int featureVersion) {
        WireWriter writer = new WireWriter(256, featureVersion).writeLong(featureVersion);
        CODEC.write(writer, featureVersion >= FeatureVersion.V4 ? new LogEntry(label, packRecords()) : this);
        return writer.toBuffer();
    }

    /** The derived codec takes several times longer for a partition than the packed one. */
    private List<ControllerRecord> packRecords() {
        List<ControllerRecord> packedRecords = new ArrayList<>();
        List<MetadataRecord> changes = new ArrayList<>();
        for (ControllerRecord record : records) {
            if (record instanceof ControllerRecord.ChangeImage change) {
                changes.add(change.record());
            } else {
                movePacked(changes, packedRecords);
                packedRecords.add(record);
            }
        }
        movePacked(changes, packedRecords);
        return packedRecords;
    }

    private static void movePacked(List<MetadataRecord> changes, List<ControllerRecord> target) {
        if (!changes.isEmpty()) {
            PackedPartitions.packRecords(changes)
                    .forEach(change -> target.add(new ControllerRecord.ChangeImage(change)));
            changes.clear();
        }
    }

    private static void addUnpacked(List<ControllerRecord> target, ControllerRecord record) {
        if (record instanceof ControllerRecord.ChangeImage(MetadataRecord.PutPartitions put)) {
            for (PackedPartitions cursor = PackedPartitions.openCursor(put); cursor.advanceCursor(); ) {
                target.add(new ControllerRecord.ChangeImage(cursor.createRecord()));
            }
        } else {
            target.add(record);
        }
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
