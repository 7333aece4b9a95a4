package io.epochlog.simulator;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/**
 * Fails a seed that exceeds a real-time limit. An infinite loop inside one step never advances the virtual clock, so no
 * check of the simulation can see it. The looping thread is a daemon and is abandoned.
 */
final class SeedWatchdog {
    /** About a thousand times the duration of a seed. */
    private static final Duration SEED_TIMEOUT = Duration.ofMinutes(2);

    private SeedWatchdog() {}

    static SeedResult runSeed(long seed) {
        return runWithTimeout(seed, SEED_TIMEOUT, SeedRun::runSeed);
    }

    static SeedResult runWithTimeout(long seed, Duration timeout, LongFunction<SeedResult> runner) {
        FutureTask<SeedResult> task = new FutureTask<>(() -> runner.apply(seed));
        Thread thread = Thread.ofPlatform().name("seed-" + seed).daemon().start(task);
        try {
            return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            return createFailure(seed, "no result within timeoutMs=" + timeout.toMillis(), thread.getStackTrace());
        } catch (ExecutionException e) {
            Throwable cause = e.getCause() == null ? e : e.getCause();
            return createFailure(seed, cause.toString(), cause.getStackTrace());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while running seed=" + seed, e);
        }
    }

    private static SeedResult createFailure(long seed, String description, StackTraceElement[] stackTrace) {
        String frames = Arrays.stream(stackTrace)
                .map(frame -> System.lineSeparator() + "    at " + frame)
                .collect(Collectors.joining());
        return new SeedResult(seed, 0, 0, description + frames, Map.of());
    }
}
