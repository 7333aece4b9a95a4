package io.epochlog.server.config;

import io.epochlog.runtime.OperatorException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Map;

/** Reads and replaces components of the modules' settings records, so that each default is written only there. */
final class SettingsRecords {
    private SettingsRecords() {}

    static RecordComponent findComponent(Record settings, String name) {
        return Arrays.stream(settings.getClass().getRecordComponents())
                .filter(component -> component.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(settings.getClass() + " has no component=" + name));
    }

    static Object readComponent(Record settings, String name) {
        try {
            return findComponent(settings, name).getAccessor().invoke(settings);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("cannot read component=" + name, failure);
        }
    }

    /** Copies {@code settings} with the components named in {@code replacements} replaced. */
    @SuppressWarnings("unchecked")
    static <R extends Record> R replaceComponents(R settings, Map<String, Object> replacements) {
        RecordComponent[] components = settings.getClass().getRecordComponents();
        Class<?>[] types = new Class<?>[components.length];
        Object[] values = new Object[components.length];
        for (int index = 0; index < components.length; index++) {
            String name = components[index].getName();
            Object value = replacements.getOrDefault(name, readComponent(settings, name));
            types[index] = components[index].getType();
            values[index] = types[index] == int.class && value instanceof Long number ? Math.toIntExact(number) : value;
        }
        try {
            return (R) settings.getClass().getConstructor(types).newInstance(values);
        } catch (InvocationTargetException failure) {
            throw new OperatorException("invalid combination of settings: " + failure.getCause(), failure);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("cannot construct " + settings.getClass(), failure);
        }
    }
}
