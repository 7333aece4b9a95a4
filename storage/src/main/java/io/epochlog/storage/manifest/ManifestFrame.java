package io.epochlog.storage.manifest;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The unit in which the manifest is checksummed, and in which one copy replaces the other.
 *
 * @param generation increases with each snapshot, so that frames of two different files are never combined
 * @param sizeBytes the size in the file
 */
record ManifestFrame(long generation, int sizeBytes, int featureVersion, ByteBuffer payload) {
    private static final int MAGIC = 0x454C4D46;
    private static final int VERSION_POSITION = 4;
    private static final int CHECKSUM_POSITION = 8;
    private static final int LENGTH_POSITION = 12;
    private static final int GENERATION_POSITION = 16;
    private static final int HEADER_BYTES = 24;
    private static final int TARGET_PAYLOAD_BYTES = 32 * 1024;
    private static final Codec<ManifestRecord> CODEC = Codec.deriveFrom(ManifestRecord.class);

    /** Packs records into frames that follow each other from a position of the file. */
    static final class Encoder {
        private final long salt;
        private final long generation;
        private final int featureVersion;
        private final List<ByteBuffer> frames = new ArrayList<>();
        private final WireWriter writer;
        private long position;

        Encoder(long salt, long generation, int featureVersion, long position) {
            this.salt = salt;
            this.generation = generation;
            this.featureVersion = featureVersion;
            this.position = position;
            writer = new WireWriter(1024, featureVersion);
        }

        void addRecord(ManifestRecord record) {
            CODEC.write(writer, record);
            if (writer.getSize() < TARGET_PAYLOAD_BYTES && !(record instanceof ManifestRecord.Commit)) {
                return;
            }
            ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + writer.getSize());
            frame.putInt(MAGIC)
                    .putInt(featureVersion)
                    .putInt(0)
                    .putInt(frame.capacity())
                    .putLong(generation)
                    .put(writer.toBuffer())
                    .flip();
            frames.add(frame.putInt(CHECKSUM_POSITION, computeChecksum(frame, salt, position)));
            position += frame.limit();
            writer.reset();
        }

        List<ByteBuffer> getFrames() {
            return frames;
        }

        long getEndPosition() {
            return position;
        }
    }

    /** Blocks. Throws {@link OperatorException} for an intact frame of a later release. */
    static ManifestFrame readFrame(DiskFile file, String path, long fileSize, long salt, long position)
            throws DamagedDataException {
        String description = "the frame at position=" + position + " of path=" + path;
        ByteBuffer header = FileIo.readOpenFile(file, path, ByteBuffer.allocate(HEADER_BYTES), position);
        int sizeBytes =
                header.limit() == HEADER_BYTES && header.getInt(0) == MAGIC ? header.getInt(LENGTH_POSITION) : 0;
        if (sizeBytes <= HEADER_BYTES || sizeBytes > fileSize - position) {
            throw new DamagedDataException(description + " is incomplete");
        }
        ByteBuffer frame = FileIo.readOpenFile(file, path, ByteBuffer.allocate(sizeBytes), position)
                .clear();
        if (frame.getInt(CHECKSUM_POSITION) != computeChecksum(frame, salt, position)) {
            throw new DamagedDataException(description + " fails its checksum");
        }
        int version = frame.getInt(VERSION_POSITION);
        if (version > FeatureVersion.LATEST) {
            throw new OperatorException(
                    "path=" + path + " " + FileIo.describeUnknownVersion(version, FeatureVersion.LATEST));
        }
        return new ManifestFrame(
                frame.getLong(GENERATION_POSITION),
                sizeBytes,
                version,
                frame.slice(HEADER_BYTES, sizeBytes - HEADER_BYTES));
    }

    List<ManifestRecord> decodeRecords() throws DamagedDataException {
        try {
            List<ManifestRecord> records = new ArrayList<>();
            for (WireReader reader = new WireReader(payload, featureVersion); reader.hasRemaining(); ) {
                records.add(CODEC.read(reader));
            }
            return records;
        } catch (MalformedDataException e) {
            throw new DamagedDataException("a frame of the manifest has a valid checksum but is malformed", e);
        }
    }

    private static int computeChecksum(ByteBuffer frame, long salt, long position) {
        return FileIo.computeChecksum(
                (salt + position) * 31 + frame.getInt(VERSION_POSITION),
                frame.slice(LENGTH_POSITION, frame.limit() - LENGTH_POSITION));
    }
}
