package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.SeedRun;
import io.epochlog.testkit.mutation.MutantLoader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Breaks one rule at a time, and requires that a promise checker fails on a seed that the product passes. */
@Tag("long")
final class MutationTest {
    /** With this property set to a seed count, each mutant runs all those seeds, and its detection rate is printed. */
    private static final int MEASURED_SEED_COUNT = Integer.getInteger("mutation.seeds", 0);

    /** Over six times the mean for the rarest detection, so that a change of the schedules seldom fails the test. */
    private static final int SEED_BUDGET = 1_000;

    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(Mutation.values()).collect(Collectors.toMap(Enum::name, mutation -> mutation.patches)));

    @ParameterizedTest
    @MethodSource("streamMutations")
    void promiseCheckerDetectsMutation(Mutation mutation) throws ReflectiveOperationException {
        MUTANTS.enableMutation(mutation.name());
        int seedBudget = MEASURED_SEED_COUNT > 0 ? MEASURED_SEED_COUNT : SEED_BUDGET;
        int chunkSize =
                MEASURED_SEED_COUNT > 0 ? seedBudget : Runtime.getRuntime().availableProcessors();
        List<Detection> detections = new ArrayList<>();
        Iterator<List<Integer>> chunks = mutation.streamSeeds()
                .limit(seedBudget)
                .boxed()
                .gather(Gatherers.windowFixed(chunkSize))
                .iterator();
        while (detections.stream().noneMatch(Detection::isPromiseViolation) && chunks.hasNext()) {
            detections.addAll(chunks.next().parallelStream()
                    .map(MutationTest::findDetection)
                    .flatMap(Optional::stream)
                    .filter(detection -> detection.message().contains(mutation.expectedText))
                    .toList());
        }

        Optional<Detection> first =
                detections.stream().filter(Detection::isPromiseViolation).findFirst();
        System.out.printf(
                "%s: failuresByCheck=%s first=%s%n",
                mutation,
                detections.stream()
                        .collect(Collectors.groupingBy(Detection::check, TreeMap::new, Collectors.counting())),
                first.orElse(null));
        assertThat(first)
                .as("a violation of P1 to P5, or of progress, within seedBudget=%d", seedBudget)
                .isPresent();
        assertThat(SeedRun.runSeed(first.orElseThrow().seed()).failure())
                .as("failure of the same seed without the mutation")
                .isNull();
    }

    static Stream<Mutation> streamMutations() {
        return Arrays.stream(Mutation.values())
                .filter(mutation -> mutation.name().matches(System.getProperty("mutation.names", ".*")));
    }

    /** Runs {@code seed} on the mutant, and returns its failure, or null. */
    private static @Nullable String findFailure(long seed) {
        try {
            Object result = MUTANTS.loadClass(SeedRun.class.getName())
                    .getMethod("runSeed", long.class)
                    .invoke(null, seed);
            return (String) result.getClass().getMethod("failure").invoke(result);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the mutant cannot run seed=" + seed, e);
        }
    }

    private static Optional<Detection> findDetection(int seed) {
        return Optional.ofNullable(findFailure(seed)).map(failure -> {
            String message = failure.lines().findFirst().orElseThrow();
            String check = message.split("[ :]", -1)[0];
            return new Detection(
                    seed,
                    check.matches("P\\d|progress|deletion|quarantine|transaction|compaction") ? check : "invariant",
                    message);
        });
    }

    private record Detection(int seed, String check, String message) {
        boolean isPromiseViolation() {
            return !check.equals("invariant");
        }
    }
}
