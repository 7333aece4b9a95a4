package io.epochlog.controller.protocol;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PackedPartitions;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The payload of a delta or a snapshot chunk. It is encoded once for all brokers, and decoded only if needed. */
public record RecordList(List<MetadataRecord> records) {
    public static final Codec<RecordList> CODEC = Codec.deriveFrom(RecordList.class);

    /** Below this size, compression costs more time than it saves. */
    private static final int MIN_COMPRESSED_BYTES = 8 << 10;

    private static final int RECORDS_PER_PAYLOAD = 4_096;
    private static final int PACKED_RECORDS_PER_PAYLOAD =
            RECORDS_PER_PAYLOAD / MetadataImage.PARTITIONS_PER_PACKED_RECORD;
    private static final int MAX_INFLATED_BYTES = 64 << 20;
    private static final Codec<Payload> PAYLOAD_CODEC = Codec.deriveFrom(Payload.class);

    /** An encoded list, compressed if it is large: its records repeat a topic ID and a few brokers. */
    public record Payload(boolean compressed, ByteBuffer bytes) {}

    /** Encodes the records in {@code featureVersion}. A version above the first follows the {@link Payload}. */
    public ByteBuffer encodePayload(int featureVersion) {
        RecordList list =
                featureVersion >= FeatureVersion.V4 ? new RecordList(PackedPartitions.packRecords(records)) : this;
        Payload payload = compressRecords(CODEC.encode(list, featureVersion));
        WireWriter writer = new WireWriter(payload.bytes().remaining() + Long.BYTES);
        PAYLOAD_CODEC.write(writer, payload);
        if (featureVersion > FeatureVersion.V1) {
            writer.writeLong(featureVersion);
        }
        return writer.toBuffer();
    }

    /** Returns the payloads that rebuild {@code image}, each of a bounded size. */
    public static List<ByteBuffer> encodeImage(MetadataImage image) {
        boolean packed = image.getFeatureVersion() >= FeatureVersion.V4;
        return (packed ? image.toPackedRecords() : image.toRecords())
                .stream()
                        .gather(Gatherers.windowFixed(packed ? PACKED_RECORDS_PER_PAYLOAD : RECORDS_PER_PAYLOAD))
                        .map(records -> new RecordList(records).encodePayload(image.getFeatureVersion()))
                        .toList();
    }

    /** Returns a copy that outlives the message of {@code payload}. */
    public static ByteBuffer copyPayload(ByteBuffer payload) {
        return ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip();
    }

    private static Payload compressRecords(ByteBuffer encoded) {
        if (encoded.remaining() < MIN_COMPRESSED_BYTES) {
            return new Payload(false, encoded);
        }
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                DeflaterOutputStream stream = new DeflaterOutputStream(compressed, deflater, MIN_COMPRESSED_BYTES)) {
            stream.write(encoded.array(), encoded.arrayOffset(), encoded.remaining());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Payload(true, ByteBuffer.wrap(compressed.toByteArray()));
    }

    /** Decodes the result of {@link #encodePayload}, or throws {@link MalformedDataException}. */
    public static RecordList decodePayload(ByteBuffer bytes) {
        WireReader reader = new WireReader(bytes);
        Payload payload = PAYLOAD_CODEC.read(reader);
        int featureVersion = reader.hasRemaining() ? reader.readInt() : FeatureVersion.V1;
        if (featureVersion < FeatureVersion.V1 || featureVersion > FeatureVersion.LATEST) {
            throw new MalformedDataException("metadata records have featureVersion=" + featureVersion
                    + ", but this release reads up to " + FeatureVersion.LATEST);
        }
        if (!payload.compressed()) {
            return CODEC.decode(payload.bytes(), featureVersion);
        }
        byte[] compressed = new byte[payload.bytes().remaining()];
        payload.bytes().get(compressed);
        try (InflaterInputStream stream = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            return CODEC.decode(ByteBuffer.wrap(stream.readNBytes(MAX_INFLATED_BYTES)), featureVersion);
        } catch (IOException e) {
            throw new MalformedDataException("invalid compressed metadata records: " + e.getMessage(), e);
        }
    }
}
