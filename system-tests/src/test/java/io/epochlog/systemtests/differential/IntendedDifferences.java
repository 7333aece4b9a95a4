package io.epochlog.systemtests.differential;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The patterns in the last column of the tables of docs/reference/kafka-differences.md, in which {@code *} matches any text. */
final class IntendedDifferences {
    private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");

    private final Map<String, Pattern> patternsByText = new LinkedHashMap<>();
    private final Set<String> matchedTexts = new HashSet<>();

    IntendedDifferences(String markdown) {
        markdown.lines()
                .filter(line -> line.startsWith("|"))
                .flatMap(row ->
                        CODE_SPAN.matcher(List.of(row.split("\\|")).getLast()).results())
                .map(match -> match.group(1))
                .forEach(text -> patternsByText.put(
                        text, Pattern.compile(Pattern.quote(text).replace("*", "\\E.*\\Q"), Pattern.DOTALL)));
    }

    /** Returns whether a pattern matches {@code difference}, and records the first that does. */
    boolean matchDifference(String difference) {
        Optional<String> text = patternsByText.keySet().stream()
                .filter(candidate ->
                        patternsByText.get(candidate).matcher(difference).matches())
                .findFirst();
        text.ifPresent(matchedTexts::add);
        return text.isPresent();
    }

    List<String> listUnmatchedPatterns() {
        return patternsByText.keySet().stream()
                .filter(text -> !matchedTexts.contains(text))
                .toList();
    }
}
