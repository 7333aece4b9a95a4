package io.epochlog.tiering.common;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Sequential composition of futures. */
public final class Futures {
    private Futures() {}

    public static CompletableFuture<Void> createCompleted() {
        return completedFuture(null);
    }

    public static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException ? Objects.requireNonNull(failure.getCause()) : failure;
    }

    /** Runs {@code step} for each element after the previous one has succeeded. */
    public static <T> CompletableFuture<Void> runInOrder(List<T> elements, Function<T, CompletableFuture<Void>> step) {
        CompletableFuture<Void> result = createCompleted();
        for (T element : elements) {
            result = result.thenCompose(_ -> step.apply(element));
        }
        return result;
    }
}
