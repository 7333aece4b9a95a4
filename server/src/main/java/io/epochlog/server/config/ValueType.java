package io.epochlog.server.config;

import io.epochlog.runtime.network.Endpoint;
import java.net.Inet6Address;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The syntax of a setting's value.
 *
 * @param expectedForm the unit and the range, for the manual and for error messages
 * @param parser throws {@code IllegalArgumentException} for invalid text
 */
public record ValueType<T>(String expectedForm, Function<String, T> parser) {
    private static final int MAX_PORT = 65_535;
    private static final Pattern CONTROLLER = Pattern.compile("(\\d+)@(?:\\[([\\p{XDigit}:.]+)]|([\\w.-]+)):(\\d+)");

    static final ValueType<Long> NODE_ID = createRange("an integer", 0, Integer.MAX_VALUE);
    static final ValueType<Long> PORT = createRange("a port", 1, MAX_PORT);
    static final ValueType<Boolean> BOOLEAN = new ValueType<>(
            "true or false", createChoice("true", "false").parser.andThen(Boolean::valueOf));
    static final ValueType<String> HOST = new ValueType<>("a host name or IP address, without a port", text -> {
        requireValid(text.matches("[\\w.:%-]{1,255}"));
        if (text.contains(":")) {
            var _ = Inet6Address.ofLiteral(text);
        }
        return text;
    });
    static final ValueType<String> LABEL = createText("up to 255 printable characters", "\\P{Cc}{0,255}");
    static final ValueType<String> PATH = new ValueType<>("a path in the encoding of LANG, not a list", text -> {
        requireValid(text.matches("[^\\p{Cc},;]+") && !text.matches(".*[:\\s]/.*"));
        return Path.of(text).toString();
    });
    static final ValueType<List<String>> PATHS = new ValueType<>(
            "a path in the encoding of LANG, or several with commas between them",
            text -> Arrays.stream(text.split(",", -1))
                    .map(String::strip)
                    .map(PATH.parser)
                    .toList());
    static final ValueType<Map<Integer, Endpoint>> CONTROLLERS =
            new ValueType<>("id@host:port,... with distinct IDs and addresses", ValueType::parseControllers);
    static final ValueType<Set<Integer>> NODE_IDS = new ValueType<>(
            "id,...",
            text -> splitList(text)
                    .map(item -> NODE_ID.parser.apply(item).intValue())
                    .collect(Collectors.toCollection(TreeSet::new)));

    static ValueType<Long> createRange(String unit, long minimum, long maximum) {
        return new ValueType<>(unit + " from " + minimum + " to " + maximum, text -> {
            long value = Long.parseLong(text);
            requireValid(value >= minimum && value <= maximum);
            return value;
        });
    }

    static ValueType<String> createChoice(String... choices) {
        return new ValueType<>("one of " + String.join(", ", choices), text -> {
            String choice = text.toLowerCase(Locale.ROOT);
            requireValid(List.of(choices).contains(choice));
            return choice;
        });
    }

    /** Returns a type that also accepts {@code auto}, which yields no value. */
    ValueType<Optional<T>> allowAuto() {
        return new ValueType<>(
                "auto, or " + expectedForm,
                text -> text.equals("auto") ? Optional.empty() : Optional.of(parser.apply(text)));
    }

    static ValueType<String> createText(String expectedForm, String pattern) {
        return new ValueType<>(expectedForm, text -> {
            requireValid(text.matches(pattern));
            return text;
        });
    }

    private static Map<Integer, Endpoint> parseControllers(String text) {
        Map<Integer, Endpoint> controllers = new TreeMap<>();
        for (String item : splitList(text).toList()) {
            Matcher match = CONTROLLER.matcher(item);
            requireValid(match.matches());
            Endpoint endpoint = new Endpoint(
                    Objects.requireNonNullElse(match.group(2), match.group(3)),
                    PORT.parser.apply(match.group(4)).intValue());
            requireValid(!controllers.containsValue(endpoint));
            requireValid(controllers.put(Integer.valueOf(match.group(1)), endpoint) == null);
        }
        requireValid(!controllers.isEmpty());
        return Collections.unmodifiableMap(controllers);
    }

    static Stream<String> splitList(String text) {
        return Arrays.stream(text.split(",", -1)).map(String::strip).filter(item -> !item.isEmpty());
    }

    static void requireValid(boolean condition) {
        if (!condition) {
            throw new IllegalArgumentException();
        }
    }
}
