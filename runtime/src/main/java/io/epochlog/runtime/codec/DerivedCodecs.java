package io.epochlog.runtime.codec;

import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Builds the codecs of {@link Codec#deriveFrom}. */
final class DerivedCodecs {
    private static final Map<Class<?>, Codec<Object>> SCALARS = Map.of(
            boolean.class,
                    createCodec((writer, value) -> writer.writeBoolean((Boolean) value), WireReader::readBoolean),
            int.class, createCodec((writer, value) -> writer.writeLong((Integer) value), WireReader::readInt),
            long.class, createCodec((writer, value) -> writer.writeLong((Long) value), WireReader::readLong),
            String.class, createCodec((writer, value) -> writer.writeString((String) value), WireReader::readString),
            ByteBuffer.class,
                    createCodec((writer, value) -> writer.writeBytes((ByteBuffer) value), WireReader::readBytes),
            UUID.class,
                    createCodec(
                            (writer, value) -> writer.writeLong(((UUID) value).getMostSignificantBits())
                                    .writeLong(((UUID) value).getLeastSignificantBits()),
                            reader -> new UUID(reader.readLong(), reader.readLong())));

    private DerivedCodecs() {}

    static Codec<Object> deriveCodec(Type type) {
        if (type instanceof ParameterizedType parameterized) {
            Type[] arguments = parameterized.getActualTypeArguments();
            Class<?> rawType = (Class<?>) parameterized.getRawType();
            if (rawType == Map.class) {
                return createMapCodec(deriveCodec(arguments[0]), deriveCodec(arguments[1]));
            }
            if (rawType == List.class || rawType == Set.class) {
                return createCollectionCodec(deriveCodec(arguments[0]), rawType == Set.class);
            }
            return deriveCodec(rawType);
        }
        Class<?> rawType = (Class<?>) type;
        Codec<Object> scalar =
                SCALARS.get(MethodType.methodType(rawType).unwrap().returnType());
        if (scalar != null) {
            return scalar;
        }
        if (rawType.isEnum()) {
            List<?> constants = List.of(rawType.getEnumConstants());
            return createCodec(
                    (writer, value) -> writer.writeLong(constants.indexOf(value)),
                    reader -> constants.get(reader.readIndex(constants.size())));
        }
        if (rawType.isRecord()) {
            return new RecordCodec(rawType);
        }
        if (rawType.isSealed()) {
            return createSealedCodec(rawType);
        }
        throw new IllegalArgumentException("no codec can be derived for type=" + type);
    }

    static int getFirstVersion(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null ? Codec.FIRST_VERSION : since.value();
    }

    private static Codec<Object> createSealedCodec(Class<?> sealedType) {
        Map<Class<?>, Variant> variantsByClass = new HashMap<>();
        Map<Integer, Variant> variantsByTag = new HashMap<>();
        for (Class<?> subclass : sealedType.getPermittedSubclasses()) {
            WireTag tag = Objects.requireNonNull(subclass.getAnnotation(WireTag.class), subclass + " lacks @WireTag");
            Variant variant = new Variant(tag.value(), getFirstVersion(subclass), deriveCodec(subclass));
            variantsByClass.put(subclass, variant);
            if (variantsByTag.put(tag.value(), variant) != null) {
                throw new IllegalArgumentException("tag=" + tag.value() + " is used twice in " + sealedType);
            }
        }
        return createCodec(
                (writer, value) -> {
                    Variant variant = Objects.requireNonNull(variantsByClass.get(value.getClass()));
                    if (variant.firstVersion() > writer.getVersion()) {
                        throw new IllegalStateException(
                                value.getClass().getName() + " does not exist in version=" + writer.getVersion());
                    }
                    variant.codec().write(writer.writeLong(variant.tag()), value);
                },
                reader -> {
                    int tag = reader.readInt();
                    Variant variant = variantsByTag.get(tag);
                    if (variant == null || variant.firstVersion() > reader.getVersion()) {
                        throw new MalformedDataException("unknown tag=" + tag + " of " + sealedType.getSimpleName());
                    }
                    return variant.codec().read(reader);
                });
    }

    private static Codec<Object> createCollectionCodec(Codec<Object> elementCodec, boolean isSet) {
        return createCodec((writer, value) -> elementCodec.writeList(writer, (Collection<?>) value), reader -> {
            List<Object> elements = elementCodec.readList(reader);
            return isSet ? Collections.unmodifiableSet(new LinkedHashSet<>(elements)) : elements;
        });
    }

    private static Codec<Object> createMapCodec(Codec<Object> keyCodec, Codec<Object> valueCodec) {
        return createCodec(
                (writer, value) -> {
                    Map<?, ?> entries = (Map<?, ?>) value;
                    writer.writeLong(entries.size());
                    entries.forEach((entryKey, entryValue) -> {
                        keyCodec.write(writer, entryKey);
                        valueCodec.write(writer, entryValue);
                    });
                },
                reader -> {
                    Map<Object, Object> entries = new LinkedHashMap<>();
                    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
                        entries.put(keyCodec.read(reader), valueCodec.read(reader));
                    }
                    return Collections.unmodifiableMap(entries);
                });
    }

    private static Codec<Object> createCodec(
            BiConsumer<WireWriter, Object> encoder, Function<WireReader, Object> decoder) {
        return new Codec<>() {
            @Override
            public void write(WireWriter writer, Object value) {
                encoder.accept(writer, value);
            }

            @Override
            public Object read(WireReader reader) {
                return decoder.apply(reader);
            }
        };
    }

    private record Variant(int tag, int firstVersion, Codec<Object> codec) {}
}
