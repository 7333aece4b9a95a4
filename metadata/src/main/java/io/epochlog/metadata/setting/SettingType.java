package io.epochlog.metadata.setting;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The values that a setting accepts. {@code normalizer} returns the canonical form of a stripped value, or null if it is invalid. */
public record SettingType(Kind kind, String expected, Function<String, @Nullable String> normalizer) {
    static final SettingType BOOLEAN = createChoice("true", "false").withKind(Kind.BOOLEAN);
    static final SettingType FALSE = createChoice("false").withKind(Kind.BOOLEAN);
    static final SettingType RATIO = new SettingType(Kind.DOUBLE, "a number from 0 to 1", value -> {
        double ratio = new BigDecimal(value).doubleValue();
        return ratio < 0 || ratio > 1 ? null : Double.toString(ratio);
    });

    private static final int MAX_QUOTED_LENGTH = 100;

    /** Has the names of Kafka's configuration types. */
    public enum Kind {
        BOOLEAN,
        STRING,
        INT,
        LONG,
        DOUBLE,
        LIST
    }

    static SettingType createChoice(String... choices) {
        return new SettingType(
                Kind.STRING,
                String.join(" or ", choices),
                value -> Arrays.stream(choices)
                        .filter(value::equalsIgnoreCase)
                        .findFirst()
                        .orElse(null));
    }

    /** Accepts the elements of each choice in any order and with any spacing. */
    static SettingType createListChoice(String... sortedChoices) {
        SettingType choice = createChoice(sortedChoices);
        return new SettingType(
                Kind.LIST,
                choice.expected,
                value -> choice.normalizer.apply(
                        Arrays.stream(value.toLowerCase(Locale.ROOT).split(",", -1))
                                .map(String::strip)
                                .distinct()
                                .sorted()
                                .collect(Collectors.joining(","))));
    }

    static SettingType createConstant(long value) {
        return new SettingType(Kind.LONG, Long.toString(value), createRange(value, value).normalizer);
    }

    static SettingType createLong(long minimum) {
        return createRange(minimum, Long.MAX_VALUE);
    }

    static SettingType createInt(int minimum) {
        return createRange(minimum, Integer.MAX_VALUE);
    }

    static SettingType createRange(long minimum, long maximum) {
        return new SettingType(
                maximum > Integer.MAX_VALUE ? Kind.LONG : Kind.INT,
                "an integer from " + minimum + " to " + maximum,
                value -> {
                    long number = Long.parseLong(value);
                    return number < minimum || number > maximum ? null : Long.toString(number);
                });
    }

    static String abbreviateText(String text) {
        return text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    }

    /** Returns a type that accepts the same integers, and moves them into a narrower range. */
    SettingType clampTo(long minimum, long maximum) {
        return new SettingType(
                kind,
                expected,
                value -> normalizer.apply(value) == null
                        ? null
                        : Long.toString(Math.clamp(Long.parseLong(value), minimum, maximum)));
    }

    SettingType withKind(Kind newKind) {
        return new SettingType(newKind, expected, normalizer);
    }

    /** Throws an {@link IllegalArgumentException} that names the cause. */
    String normalizeValue(String key, String value, String description) {
        String normalized;
        try {
            normalized = value.strip().length() > MAX_QUOTED_LENGTH ? null : normalizer.apply(value.strip());
        } catch (NumberFormatException _) {
            normalized = null;
        }
        if (normalized == null) {
            throw new IllegalArgumentException(
                    key + "='" + abbreviateText(value) + "' is invalid: expected " + expected + ". " + description);
        }
        return normalized;
    }
}
