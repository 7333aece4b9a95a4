package io.epochlog.runtime.codec;

import java.nio.ByteBuffer;

/** The binary form of a type. Implementations are thread-safe. */
public interface Codec<T> {
    /**
     * Derives a codec from the declaration of {@code type}: a public record, an enum, or a sealed interface whose
     * records carry {@link WireTag}. Components may be those, {@code boolean}, {@code int}, {@code long}, {@code
     * String}, {@code UUID}, {@code ByteBuffer}, {@code List}, {@code Set} and {@code Map}, and may be {@code Nullable}.
     * Types must not be recursive.
     *
     * <p>Components are written in declaration order and enums by ordinal, so changing either changes the format. A
     * decoded {@code ByteBuffer} is a view of the input.
     */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> deriveFrom(Class<T> type) {
        return (Codec<T>) DerivedCodecs.deriveCodec(type);
    }

    void write(WireWriter writer, T value);

    T read(WireReader reader);

    default ByteBuffer encode(T value) {
        WireWriter writer = new WireWriter(128);
        write(writer, value);
        return writer.toBuffer();
    }

    /** Decodes the remaining bytes of {@code bytes}, or throws {@link MalformedDataException}. */
    default T decode(ByteBuffer bytes) {
        WireReader reader = new WireReader(bytes);
        T value = read(reader);
        if (reader.hasRemaining()) {
            throw new MalformedDataException(
                    "trailing bytes after " + value.getClass().getSimpleName());
        }
        return value;
    }
}
