package io.epochlog.bench.client;

import io.epochlog.bench.common.BenchException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The first distinct errors of a run; any entry fails it. Thread-safe. */
public final class ErrorLog {
    private static final int MAX_ERROR_COUNT = 10;

    private final Set<String> errors = new LinkedHashSet<>();

    public synchronized void report(String error) {
        if (errors.size() < MAX_ERROR_COUNT) {
            errors.add(error);
        }
    }

    public void report(String operation, Throwable cause) {
        report(operation + " failed: " + BenchException.describeRootCause(cause));
    }

    public synchronized List<String> getErrors() {
        return List.copyOf(errors);
    }
}
