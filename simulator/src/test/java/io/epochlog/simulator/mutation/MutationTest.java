package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.SeedRun;
import io.epochlog.simulator.mutation.DetectionSearch.Detection;
import io.epochlog.testkit.mutation.MutantLoader;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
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

    private static Map<Mutation, List<Detection>> detectionsByMutation = Map.of();
    private static Map<Integer, Optional<String>> unmutatedFailuresBySeed = Map.of();

    @BeforeAll
    static void findDetections() throws InterruptedException, ExecutionException {
        detectionsByMutation = new DetectionSearch(
                        MUTANTS, streamMutations().toList(), getSeedBudget(), MEASURED_SEED_COUNT > 0)
                .findDetections();
        unmutatedFailuresBySeed = detectionsByMutation.values().stream()
                .flatMap(detections -> findFirstViolation(detections).stream())
                .map(Detection::seed)
                .distinct()
                .toList()
                .parallelStream()
                .collect(Collectors.toMap(
                        seed -> seed,
                        seed -> Optional.ofNullable(SeedRun.runSeed(seed).failure())));
    }

    @ParameterizedTest
    @MethodSource("streamMutations")
    void promiseCheckerDetectsMutation(Mutation mutation) {
        List<Detection> detections = Objects.requireNonNull(detectionsByMutation.get(mutation));
        Optional<Detection> first = findFirstViolation(detections);
        System.out.printf(
                "%s: failuresByCheck=%s first=%s%n",
                mutation,
                detections.stream()
                        .collect(Collectors.groupingBy(Detection::check, TreeMap::new, Collectors.counting())),
                first.orElse(null));
        assertThat(first)
                .as("a violation of P1 to P5, or of progress, within seedBudget=%d", getSeedBudget())
                .isPresent();
        assertThat(unmutatedFailuresBySeed.get(first.orElseThrow().seed()))
                .as("failure of the same seed without the mutation")
                .isEmpty();
    }

    static Stream<Mutation> streamMutations() {
        return Arrays.stream(Mutation.values())
                .filter(mutation -> mutation.name().matches(System.getProperty("mutation.names", ".*")));
    }

    private static Optional<Detection> findFirstViolation(List<Detection> detections) {
        return detections.stream().filter(Detection::isPromiseViolation).min(Comparator.comparingInt(Detection::seed));
    }

    private static int getSeedBudget() {
        return MEASURED_SEED_COUNT > 0 ? MEASURED_SEED_COUNT : SEED_BUDGET;
    }
}
