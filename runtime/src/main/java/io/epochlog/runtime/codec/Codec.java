package io.epochlog.runtime.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The binary form of a type. Implementations are thread-safe. */
public interface Codec<T> {
    /** The version of files, of payloads that nodes pass on unchanged, and of everything without {@link Since}. */
    int FIRST_VERSION = 1;

    /**
     * Derives a codec from the declaration of {@code type}: a public record, an enum, or a sealed interface whose
     * records carry {@link WireTag}. Components may be those, {@code boolean}, {@code int}, {@code long}, {@code
     * String}, {@code UUID}, {@code ByteBuffer}, {@code List}, {@code Set} and {@code Map}, and may be {@code Nullable}.
     * Types must not be recursive.
     *
     * <p>Components are written in declaration order and enums by ordinal, so changing either changes the format;
     * {@link Since} adds to it compatibly. A
     * decoded {@code ByteBuffer} is a view of the input.
     */
    @SuppressWarnings("unchecked")
    static <T> Codec<T> deriveFrom(Class<T> type) {
        return (Codec<T>) DerivedCodecs.deriveCodec(type);
    }

    void write(WireWriter writer, T value);

    T read(WireReader reader);

    /** Writes {@code values} like a {@code List} component. */
    default void writeList(WireWriter writer, Collection<? extends T> values) {
        writer.writeLong(values.size());
        if (!values.isEmpty()) {
            for (T value : values) {
                write(writer, value);
            }
        }
    }

    default List<T> readList(WireReader reader) {
        int count = reader.readCount();
        if (count == 0) {
            return List.of();
        }
        List<T> values = new ArrayList<>();
        while (values.size() < count) {
            values.add(read(reader));
        }
        return List.copyOf(values);
    }

    default ByteBuffer encode(T value) {
        return encode(value, FIRST_VERSION);
    }

    default ByteBuffer encode(T value, int version) {
        WireWriter writer = new WireWriter(128, version);
        write(writer, value);
        return writer.toBuffer();
    }

    default T decode(ByteBuffer bytes) {
        return decode(bytes, FIRST_VERSION);
    }

    /** Decodes the remaining bytes of {@code bytes}, or throws {@link MalformedDataException}. */
    default T decode(ByteBuffer bytes, int version) {
        WireReader reader = new WireReader(bytes, version);
        T value = read(reader);
        if (reader.hasRemaining()) {
            throw new MalformedDataException(
                    "trailing bytes after " + value.getClass().getSimpleName());
        }
        return value;
    }
}
