package io.epochlog.controller.protocol;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The payload of a delta or a snapshot chunk. It is encoded once for all brokers, and decoded only if needed. */
public record RecordList(List<MetadataRecord> records) {
    public static final Codec<RecordList> CODEC = Codec.deriveFrom(RecordList.class);

    /** Below this size, compression costs more time than it saves. */
    private static final int MIN_COMPRESSED_BYTES = 8 << 10;

    private static final int MAX_INFLATED_BYTES = 64 << 20;
    private static final Codec<Payload> PAYLOAD_CODEC = Codec.deriveFrom(Payload.class);

    /** An encoded list, compressed if it is large: its records repeat a topic ID and a few brokers. */
    public record Payload(boolean compressed, ByteBuffer bytes) {}

    public ByteBuffer encodePayload() {
        ByteBuffer encoded = CODEC.encode(this);
        if (encoded.remaining() < MIN_COMPRESSED_BYTES) {
            return PAYLOAD_CODEC.encode(new Payload(false, encoded));
        }
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                DeflaterOutputStream stream = new DeflaterOutputStream(compressed, deflater, MIN_COMPRESSED_BYTES)) {
            stream.write(encoded.array(), encoded.arrayOffset(), encoded.remaining());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return PAYLOAD_CODEC.encode(new Payload(true, ByteBuffer.wrap(compressed.toByteArray())));
    }

    /** Decodes the result of {@link #encodePayload}, or throws {@link MalformedDataException}. */
    public static RecordList decodePayload(ByteBuffer bytes) {
        Payload payload = PAYLOAD_CODEC.decode(bytes);
        if (!payload.compressed()) {
            return CODEC.decode(payload.bytes());
        }
        byte[] compressed = new byte[payload.bytes().remaining()];
        payload.bytes().get(compressed);
        try (InflaterInputStream stream = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            return CODEC.decode(ByteBuffer.wrap(stream.readNBytes(MAX_INFLATED_BYTES)));
        } catch (IOException e) {
            throw new MalformedDataException("invalid compressed metadata records: " + e.getMessage(), e);
        }
    }
}
