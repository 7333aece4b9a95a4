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
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The payload of a delta or a snapshot chunk. It is encoded once for all brokers, and decoded only if needed. */
public record RecordList(List<MetadataRecord> records) {
    public static final Codec<RecordList> CODEC = Codec.deriveFrom(RecordList.class);

    private static final int MAX_INFLATED_BYTES = 64 << 20;

    /** Encodes and compresses a snapshot chunk. Its records repeat a topic ID and a few brokers. */
    public ByteBuffer encodeCompressed() {
        ByteBuffer encoded = CODEC.encode(this);
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (DeflaterOutputStream stream = new DeflaterOutputStream(compressed)) {
            stream.write(encoded.array(), encoded.arrayOffset(), encoded.remaining());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return ByteBuffer.wrap(compressed.toByteArray());
    }

    /** Decodes the result of {@link #encodeCompressed}, or throws {@link MalformedDataException}. */
    public static RecordList decodeCompressed(ByteBuffer bytes) {
        byte[] compressed = new byte[bytes.remaining()];
        bytes.get(bytes.position(), compressed);
        try (InflaterInputStream stream = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
            return CODEC.decode(ByteBuffer.wrap(stream.readNBytes(MAX_INFLATED_BYTES)));
        } catch (IOException e) {
            throw new MalformedDataException("invalid compressed snapshot chunk: " + e.getMessage(), e);
        }
    }
}
