package io.epochlog.runtime.codec;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in declaration order. A nullable component is preceded by a presence flag. */
final class RecordCodec implements Codec<Object> {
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
        Method accessor = declared.getAccessor();
        accessor.setAccessible(true);
        return new Component(
                accessor,
                DerivedCodecs.deriveCodec(declared.getGenericType()),
                declared.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }

    @Override
    public void write(WireWriter writer, Object value) {
        try {
            for (Component component : components) {
                Object componentValue = component.accessor().invoke(value);
                if (component.nullable()) {
                    writer.writeBoolean(componentValue != null);
                }
                if (componentValue != null || !component.nullable()) {
                    component.codec().write(writer, Objects.requireNonNull(componentValue));
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot read the components of " + constructor.getName(), e);
        }
    }

    @Override
    public Object read(WireReader reader) {
        Object[] arguments = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            if (!components[index].nullable() || reader.readBoolean()) {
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

    private record Component(Method accessor, Codec<Object> codec, boolean nullable) {}
}
