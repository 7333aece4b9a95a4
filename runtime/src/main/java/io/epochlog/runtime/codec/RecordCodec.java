package io.epochlog.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in declaration order. A nullable component is preceded by a presence flag. */
final class RecordCodec implements Codec<Object> {
    private static final Map<Class<?>, Object> DEFAULT_VALUES = Map.of(
            boolean.class,
            false,
            int.class,
            0,
            long.class,
            0L,
            List.class,
            List.of(),
            Set.class,
            Set.of(),
            Map.class,
            Map.of());

    private final Constructor<?> constructor;
    private final Component[] components;

    RecordCodec(Class<?> recordType) {
        RecordComponent[] declared = recordType.getRecordComponents();
        components = Arrays.stream(declared).map(RecordCodec::createComponent).toArray(Component[]::new);
        try {
            constructor = recordType.getDeclaredConstructor(
                    Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
        } catch (NoSuchMethodException e) {
            throw new IllegalArgumentException(recordType + " has no canonical constructor", e);
        }
        constructor.setAccessible(true);
    }

    private static Component createComponent(RecordComponent declared) {
        boolean nullable = declared.getAnnotatedType().isAnnotationPresent(Nullable.class);
        int firstVersion = DerivedCodecs.getFirstVersion(declared);
        Object defaultValue = nullable ? null : DEFAULT_VALUES.get(declared.getType());
        if (firstVersion > FIRST_VERSION && !nullable && defaultValue == null) {
            throw new IllegalArgumentException("component=" + declared + " has @Since, so it must be @Nullable");
        }
        boolean integral = declared.getType() == int.class || declared.getType() == long.class;
        return new Component(
                createAccessor(declared, integral ? long.class : Object.class),
                integral,
                DerivedCodecs.deriveCodec(declared.getGenericType()),
                nullable,
                firstVersion,
                defaultValue);
    }

    /** Unlike reflection, a handle needs no argument array and no boxing. A checkpoint encodes a hundred numbers per log. */
    private static MethodHandle createAccessor(RecordComponent declared, Class<?> resultType) {
        Method accessor = declared.getAccessor();
        accessor.setAccessible(true);
        try {
            return MethodHandles.lookup().unreflect(accessor).asType(MethodType.methodType(resultType, Object.class));
        } catch (IllegalAccessException e) {
            throw new IllegalArgumentException("cannot access component=" + declared, e);
        }
    }

    @Override
    public void write(WireWriter writer, Object value) {
        for (Component component : components) {
            if (component.firstVersion() > writer.getVersion()) {
                continue;
            }
            if (component.integral()) {
                writer.writeLong(component.readNumber(value));
                continue;
            }
            Object componentValue = component.readObject(value);
            if (component.nullable()) {
                writer.writeBoolean(componentValue != null);
            }
            if (componentValue != null || !component.nullable()) {
                component.codec().write(writer, Objects.requireNonNull(componentValue));
            }
        }
    }

    @Override
    public Object read(WireReader reader) {
        @Nullable Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            if (components[index].firstVersion() > reader.getVersion()) {
                arguments[index] = components[index].defaultValue();
            } else if (!components[index].nullable() || reader.readBoolean()) {
                arguments[index] = components[index].codec().read(reader);
            }
        }
        try {
            return constructor.newInstance(arguments);
        } catch (InvocationTargetException e) {
            throw new MalformedDataException("invalid " + constructor.getName() + ": " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot construct " + constructor.getName(), e);
        }
    }

    private record Component(
            MethodHandle accessor,
            boolean integral,
            Codec<Object> codec,
            boolean nullable,
            int firstVersion,
            @Nullable Object defaultValue) {
        long readNumber(Object value) {
            try {
                return (long) accessor.invokeExact(value);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot read a component of " + value.getClass(), e);
            }
        }

        @Nullable
        Object readObject(Object value) {
            try {
                return (Object) accessor.invokeExact(value);
            } catch (Throwable e) {
                throw new IllegalStateException("cannot read a component of " + value.getClass(), e);
            }
        }
    }
}
