package io.epochlog.simulator.mutation;

import io.epochlog.simulator.SeedRun;
import io.epochlog.testkit.mutation.MutantLoader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs each mutation's seeds in order, until one violates a promise. Most need only a few seeds, so the threads take different
 * mutations, and share one only when fewer remain than there are threads.
 */
final class DetectionSearch {
    /** {@code check} is "invariant" if no promise checker failed. */
    record Detection(int seed, String check, String message) {
        boolean isPromiseViolation() {
            return !check.equals("invariant");
        }
    }

    private static final class Progress {
        final Mutation mutation;
        final PrimitiveIterator.OfInt seeds;
        final List<Detection> detections = new ArrayList<>();
        int runningCount;

        Progress(Mutation mutation, int seedBudget) {
            this.mutation = mutation;
            seeds = mutation.streamSeeds().limit(seedBudget).iterator();
        }
    }

    private record Task(Progress progress, int seed) {}

    private final MutantLoader mutants;
    private final List<Progress> searches;
    private final boolean runsAllSeeds;

    DetectionSearch(MutantLoader mutants, List<Mutation> mutations, int seedBudget, boolean runsAllSeeds) {
        this.mutants = mutants;
        this.runsAllSeeds = runsAllSeeds;
        searches = mutations.stream()
                .map(mutation -> new Progress(mutation, seedBudget))
                .toList();
    }

    /** Returns each mutation's failures that have its expected text. */
    Map<Mutation, List<Detection>> findDetections() throws InterruptedException, ExecutionException {
        int threadCount = Runtime.getRuntime().availableProcessors();
        Callable<Boolean> worker = () -> {
            runTasks();
            return true;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<Boolean> result : executor.invokeAll(
                    Stream.generate(() -> worker).limit(threadCount).toList())) {
                result.get();
            }
        }
        return searches.stream()
                .collect(Collectors.toMap(
                        progress -> progress.mutation,
                        progress -> progress.detections,
                        (first, _) -> first,
                        TreeMap::new));
    }

    private void runTasks() throws ReflectiveOperationException {
        for (Task task = takeTask(); task != null; task = takeTask()) {
            mutants.enableThreadMutation(task.progress().mutation.name());
            Object result = mutants.loadClass(SeedRun.class.getName())
                    .getMethod("runSeed", long.class)
                    .invoke(null, (long) task.seed());
            recordResult(task, (String) result.getClass().getMethod("failure").invoke(result));
        }
    }

    private synchronized @Nullable Task takeTask() {
        Progress next = searches.stream()
                .filter(progress ->
                        runsAllSeeds || progress.detections.stream().noneMatch(Detection::isPromiseViolation))
                .sorted(Comparator.comparingInt(progress -> progress.runningCount))
                .filter(progress -> progress.seeds.hasNext())
                .findFirst()
                .orElse(null);
        if (next == null) {
            return null;
        }
        next.runningCount++;
        return new Task(next, next.seeds.nextInt());
    }

    private synchronized void recordResult(Task task, @Nullable String failure) {
        Progress progress = task.progress();
        progress.runningCount--;
        String message = failure == null ? null : failure.lines().findFirst().orElseThrow();
        if (message != null && message.contains(progress.mutation.expectedText)) {
            String check = message.split("[ :]", -1)[0];
            boolean promiseCheck = check.matches("P\\d|progress|deletion|quarantine|transaction|compaction");
            progress.detections.add(new Detection(task.seed(), promiseCheck ? check : "invariant", message));
        }
    }
}
