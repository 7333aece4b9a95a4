package io.epochlog.bench.workload;

import io.epochlog.bench.common.BenchException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One named value, or part of a value, of a workload file. Conversions fail with a message that names it. */
record Field(String name, String text) {
    boolean isNone() {
        return text.equalsIgnoreCase("none");
    }

    double parseNumber(double minimum, double maximum) {
        return parseDecimal("a number", minimum, maximum).doubleValue();
    }

    @Nullable
    Double parseNumberOrNone(double minimum, double maximum) {
        return isNone()
                ? null
                : parseDecimal("none or a number", minimum, maximum).doubleValue();
    }

    int parseInteger(int minimum, int maximum) {
        return (int) parseLong(minimum, maximum);
    }

    long parseLong(long minimum, long maximum) {
        try {
            long value = Long.parseLong(text);
            if (value >= minimum && value <= maximum) {
                return value;
            }
        } catch (NumberFormatException e) {
            throw reject("expected an integer from " + minimum + " to " + maximum);
        }
        throw reject("expected an integer from " + minimum + " to " + maximum);
    }

    String parseChoice(List<String> choices) {
        String choice = text.toLowerCase(Locale.ROOT);
        if (!choices.contains(choice)) {
            throw reject("expected one of " + String.join(", ", choices));
        }
        return choice;
    }

    <E extends Enum<E>> E parseEnum(Class<E> type) {
        List<String> choices = Arrays.stream(type.getEnumConstants())
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList();
        return Enum.valueOf(type, parseChoice(choices).toUpperCase(Locale.ROOT));
    }

    /** Splits a list, ignoring empty items. */
    List<Field> splitList(String separator) {
        List<Field> items = Arrays.stream(text.split(separator, -1))
                .filter(item -> !item.isBlank())
                .map(item -> new Field(name, item.strip()))
                .toList();
        if (items.isEmpty()) {
            throw reject("expected at least one item");
        }
        return items;
    }

    /** Splits a colon-separated tuple that must have exactly the parts {@code partNames}. */
    List<Field> splitTuple(String... partNames) {
        String[] parts = text.split(":", -1);
        if (parts.length != partNames.length) {
            throw reject("expected the form " + String.join(":", partNames));
        }
        return IntStream.range(0, parts.length)
                .mapToObj(index -> new Field(name + "=" + text + ": " + partNames[index], parts[index].strip()))
                .toList();
    }

    BenchException reject(String reason) {
        return new BenchException(name + "=" + text + " is invalid: " + reason);
    }

    private BigDecimal parseDecimal(String expectedType, double minimum, double maximum) {
        try {
            BigDecimal value = new BigDecimal(text);
            if (value.doubleValue() >= minimum && value.doubleValue() <= maximum) {
                return value;
            }
        } catch (NumberFormatException e) {
            throw reject(describeRange(expectedType, minimum, maximum));
        }
        throw reject(describeRange(expectedType, minimum, maximum));
    }

    private static String describeRange(String expectedType, double minimum, double maximum) {
        return "expected " + expectedType + " from " + formatBound(minimum) + " to " + formatBound(maximum);
    }

    private static String formatBound(double bound) {
        return BigDecimal.valueOf(bound).stripTrailingZeros().toPlainString();
    }
}
