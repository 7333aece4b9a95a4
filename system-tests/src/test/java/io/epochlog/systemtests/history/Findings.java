package io.epochlog.systemtests.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The violations of one check: a count and the first examples of each kind. */
final class Findings {
    private static final int MAX_EXAMPLE_COUNT = 5;

    private final Map<Violation, Integer> counts = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();

    void addViolation(Violation violation, Event event, String detail) {
        if (counts.merge(violation, 1, Integer::sum) <= MAX_EXAMPLE_COUNT) {
            examples.add(violation + " [" + event.formatLine() + "] " + detail);
        }
    }

    Set<Violation> getViolations() {
        return counts.keySet();
    }

    String formatReport() {
        return "violations: " + (counts.isEmpty() ? "none" : counts + "\n" + String.join("\n", examples));
    }
}
