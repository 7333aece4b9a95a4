package io.epochlog.tiering.format;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;

/** The stored form of an index or a state: the feature version, and the value in its derived encoding. */
public final class ObjectFormat<T> {
    private final Codec<T> codec;

    ObjectFormat(Class<T> type) {
        codec = Codec.deriveFrom(type);
    }

    public ByteBuffer encodeValue(T value) {
        WireWriter writer = new WireWriter(1_024, FeatureVersion.V4).writeLong(FeatureVersion.V4);
        codec.write(writer, value);
        return writer.toBuffer();
    }

    /** {@code bytes} have passed their checksum. */
    public T decodeValue(ByteBuffer bytes) {
        int version = new WireReader(bytes.duplicate()).readInt();
        TieringException.checkCondition(
                version <= FeatureVersion.LATEST,
                "an object has featureVersion=" + version + ", which needs a later release");
        WireReader reader = new WireReader(bytes.duplicate(), version);
        var _ = reader.readInt();
        return codec.read(reader);
    }
}
