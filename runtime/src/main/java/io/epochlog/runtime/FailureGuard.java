package io.epochlog.runtime;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which unexpected exceptions fail only their request or job. Every replica reads the same records and gets the same
 * requests, so an exit would repeat on each. If a method returns, the exception is logged and counted, and the caller fails its
 * work. Otherwise it is rethrown, and stops the process. Thread-safe.
 */
public final class FailureGuard {
    private static final Logger LOG = LoggerFactory.getLogger(FailureGuard.class);
    private static final long LOG_INTERVAL_MS = 10_000;

    /** The code that changes replicas or the broker's metadata on a state thread. An exception can leave its change incomplete. */
    public static final List<String> STATE_PACKAGES = List.of(
            "io.epochlog.storage.",
            "io.epochlog.replication.",
            "io.epochlog.controller.",
            "io.epochlog.broker.",
            "io.epochlog.kafka.produce.");

    private static final String RECORD_FORMAT_PACKAGE = "io.epochlog.storage.record.";

    private final EventLoop loop;
    private final Metrics.Counter failures;
    private long nextLogMs;

    public FailureGuard(EventLoop loop, Metrics metrics) {
        this.loop = loop;
        failures = metrics.createCounter(
                "contained_failures_total", "Requests and background jobs that an unexpected exception ended");
    }

    /** For code that cannot change replica state. {@code action} completes "cannot". A failed sync still stops the process. */
    public void containFailure(String action, RuntimeException failure) {
        if (failure instanceof UncheckedIOException || failure instanceof OperatorException) {
            throw failure;
        }
        failures.increment();
        if (pollLogInterval()) {
            LOG.error("Cannot {}, because of a bug. The broker continues", action, failure);
        }
        loop.handleContainedFailure(failure);
    }

    /**
     * For code on a state thread, from which any call can lead to a replica. It rethrows {@code failure} if that has passed through
     * one of the {@link #STATE_PACKAGES} on its way to the caller.
     */
    public void containUnlessStateIsAffected(String action, RuntimeException failure) {
        if (hasUnwoundStateCode(failure)) {
            throw failure;
        }
        containFailure(action, failure);
    }

    /** Applies {@link #containUnlessStateIsAffected} to a continuation. Its request then stays unanswered until the client gives up. */
    public <T> Consumer<T> guardCallback(String action, Consumer<T> callback) {
        return result -> {
            try {
                callback.accept(result);
            } catch (RuntimeException e) {
                containUnlessStateIsAffected(action, e);
            }
        };
    }

    private static boolean hasUnwoundStateCode(Throwable failure) {
        StackTraceElement[] thrown = failure.getStackTrace();
        StackTraceElement[] current = new Throwable().getStackTrace();
        // The frames that both have are still running.
        int unwoundCount = thrown.length;
        for (int index = current.length - 1;
                index >= 0 && unwoundCount > 0 && thrown[unwoundCount - 1].equals(current[index]);
                index--) {
            unwoundCount--;
        }
        return thrown.length == 0
                || Arrays.stream(thrown, 0, unwoundCount)
                        .map(StackTraceElement::getClassName)
                        .anyMatch(name -> !name.startsWith(RECORD_FORMAT_PACKAGE)
                                && STATE_PACKAGES.stream().anyMatch(name::startsWith))
                || (failure.getCause() != null && hasUnwoundStateCode(failure.getCause()));
    }

    private synchronized boolean pollLogInterval() {
        long nowMs = loop.getMonotonicMs();
        boolean due = nowMs >= nextLogMs;
        nextLogMs = due ? nowMs + LOG_INTERVAL_MS : nextLogMs;
        return due;
    }
}
