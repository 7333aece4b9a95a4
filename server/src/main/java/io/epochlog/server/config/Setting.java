package io.epochlog.server.config;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.PropertySyntax;
import java.lang.reflect.RecordComponent;
import java.util.regex.Pattern;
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
    private static final Pattern SHELL_EXPANSION = Pattern.compile("\\$[{(]|(^|/)\\$\\w|\\{\\{|^~");

    T parseValue(String text) {
        if (SHELL_EXPANSION.matcher(text).find()) {
            throw new OperatorException(key + "=" + text + " is invalid: variables and ~ are not expanded");
        }
        PropertySyntax.checkValue(key, text);
        try {
            return type.parser().apply(text);
        } catch (IllegalArgumentException failure) {
            throw new OperatorException(key + "=" + text + " is invalid: expected " + type.expectedForm(), failure);
        }
    }
}
