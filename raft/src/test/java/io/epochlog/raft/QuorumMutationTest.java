package io.epochlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.mutation.MutantLoader;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each scenario passes with the production code, and fails in the expected way without the clause that it tests. */
@Tag("long")
class QuorumMutationTest {
    private static final int SEED_COUNT = 10;
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Arrays.stream(QuorumMutation.values()).collect(Collectors.toMap(Enum::name, mutation -> mutation.patches)));

    @ParameterizedTest
    @EnumSource
    void passesScenarioWithoutMutation(QuorumMutation mutation) throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            mutation.runScenario(seed);
        }
    }

    @ParameterizedTest
    @EnumSource
    void failsScenarioWithMutation(QuorumMutation mutation) throws Exception {
        MUTANTS.enableMutation(mutation.name());
        Method scenario =
                MUTANTS.loadClass(MutantCode.class.getName()).getMethod("runScenario", String.class, long.class);
        List<String> failures = new ArrayList<>();
        for (long seed : LongStream.range(0, SEED_COUNT).toArray()) {
            FutureTask<Object> run = new FutureTask<>(() -> scenario.invoke(null, mutation.name(), seed));
            // LoggedErrors is per thread, and the mutant's errors must not fail a later test.
            Thread.ofPlatform().start(run);
            try {
                run.get();
            } catch (ExecutionException e) {
                failures.add(String.valueOf(e.getCause().getCause()));
            }
        }
        System.out.println(mutation + ": failureCount=" + failures.size() + " first="
                + failures.stream().findFirst());
        assertThat(failures).anyMatch(failure -> failure.contains(mutation.expectedText));
    }
}
