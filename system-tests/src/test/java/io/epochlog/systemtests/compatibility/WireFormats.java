package io.epochlog.systemtests.compatibility;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Describes the formats that {@link Codec} derives at one version: a line for each component, tag and enum constant. */
final class WireFormats {
    private final int version;
    private final Set<Class<?>> visitedTypes = new HashSet<>();
    private final Set<String> lines = new TreeSet<>();

    private WireFormats(int version) {
        this.version = version;
    }

    /** Describes every type that is reachable from the tags and codec fields of {@code classes}. */
    static Set<String> describeFormats(List<Class<?>> classes, int version) {
        WireFormats formats = new WireFormats(version);
        classes.forEach(formats::addRootTypes);
        return formats.lines;
    }

    private void addRootTypes(Class<?> owner) {
        if (owner.isAnnotationPresent(WireTag.class)) {
            List.of(owner.getInterfaces()).forEach(this::addType);
        }
        for (Field field : owner.getDeclaredFields()) {
            if (field.getType() == Codec.class
                    || field.getType().getSimpleName().equals("MirroredRecord")) {
                addType(field.getGenericType());
            }
        }
    }

    private void addType(Type genericType) {
        if (genericType instanceof ParameterizedType parameterized) {
            List.of(parameterized.getActualTypeArguments()).forEach(this::addType);
        }
        if (!(genericType instanceof Class<?> type)
                || !type.getName().startsWith("io.epochlog.")
                || !visitedTypes.add(type)) {
            return;
        }
        if (type.isEnum()) {
            for (Object constant : type.getEnumConstants()) {
                lines.add(formatName(type) + " ordinal=" + ((Enum<?>) constant).ordinal() + " " + constant);
            }
        } else if (type.isSealed()) {
            addSubtypes(type);
        } else if (type.isRecord()) {
            addComponents(type);
        }
    }

    private void addSubtypes(Class<?> type) {
        for (Class<?> subtype : type.getPermittedSubclasses()) {
            if (isInVersion(subtype) && subtype.isAnnotationPresent(WireTag.class)) {
                int tag = subtype.getAnnotation(WireTag.class).value();
                lines.add(formatName(type) + " tag=" + tag + " " + subtype.getSimpleName());
                addType(subtype);
            }
        }
    }

    private void addComponents(Class<?> type) {
        int index = 0;
        for (RecordComponent component : type.getRecordComponents()) {
            if (isInVersion(component)) {
                boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
                lines.add(formatName(type) + " index=" + index++ + " " + (nullable ? "@Nullable " : "")
                        + formatName(component.getGenericType()) + " " + component.getName());
                addType(component.getGenericType());
            }
        }
    }

    private boolean isInVersion(AnnotatedElement element) {
        Since since = element.getAnnotation(Since.class);
        return since == null || since.value() <= version;
    }

    /** Omits packages, which are no part of a format. */
    private static String formatName(Type type) {
        return type.getTypeName().replaceAll("([a-z]+\\.)+", "");
    }
}
