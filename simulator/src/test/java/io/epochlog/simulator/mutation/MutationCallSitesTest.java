package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochlog.testkit.mutation.MutantLoader;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Finds a refactoring that removes a mutation's call site, without the seeds of the long {@link MutationTest}. */
final class MutationCallSitesTest {
    @ParameterizedTest
    @EnumSource
    void callSitesExist(Mutation mutation) {
        assertThatCode(() -> new MutantLoader(MutantCode.class, Map.of(mutation.name(), mutation.patches)))
                .doesNotThrowAnyException();
    }
}
