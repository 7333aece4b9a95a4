package io.epochlog.server.config;

import io.epochlog.runtime.OperatorException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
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
    /** Syntax of shells and other file formats, which would otherwise become part of a path or a name. */
    private static final List<Map.Entry<Pattern, String>> FOREIGN_SYNTAX = List.of(
            Map.entry(Pattern.compile("\\$[{(]|(^|/)\\$\\w|\\{\\{|^~"), "variables and ~ are not expanded"),
            Map.entry(Pattern.compile("^[\"']"), "a value must not be quoted"),
            Map.entry(
                    Pattern.compile("(^|\\s)#|\\s(;(?![\\s;]*(User:|$))|!|//)"), "a comment needs a line of its own"));

    T parseValue(String text) {
        for (Map.Entry<Pattern, String> syntax : FOREIGN_SYNTAX) {
            if (syntax.getKey().matcher(text).find()) {
                throw new OperatorException(key + "=" + text + " is invalid: " + syntax.getValue());
            }
        }
        try {
            return type.parser().apply(text);
        } catch (IllegalArgumentException failure) {
            throw new OperatorException(key + "=" + text + " is invalid: expected " + type.expectedForm(), failure);
        }
    }
}
