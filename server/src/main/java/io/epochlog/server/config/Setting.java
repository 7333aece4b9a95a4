package io.epochlog.server.config;

import io.epochlog.runtime.OperatorException;
import java.lang.reflect.RecordComponent;
import org.jspecify.annotations.Nullable;

/**
 * One configuration key.
 *
 * @param defaultText the value of an absent key, or null if the key is required
 * @param target the component of a module's settings record that this key replaces, if any
 */
public record Setting<T>(
        String key,
        ValueType<T> type,
        @Nullable String defaultText,
        String description,
        @Nullable RecordComponent target) {
    T parseValue(String text) {
        try {
            return type.parser().apply(text);
        } catch (IllegalArgumentException failure) {
            throw new OperatorException(key + "=" + text + " is invalid: expected " + type.expectedForm(), failure);
        }
    }
}
