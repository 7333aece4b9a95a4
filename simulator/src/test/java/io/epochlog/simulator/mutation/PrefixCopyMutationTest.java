package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** R4: a follower joins while it still copies a forced leader's compacted range. */
final class PrefixCopyMutationTest {
    private static final String MUTATION_NAME = "R4_JOIN_DURING_PREFIX_COPY";
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.of(
                    MUTATION_NAME,
                    List.of(Patch.overrideResult(
                            "replication.leader.InSyncSet#holdsCompactedPrefix -> hasLeaderPrefix", true))));

    @Test
    void scenarioDetectsMutation() throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        MUTANTS,
                        MUTATION_NAME,
                        "io.epochlog.simulator.scenario.PrefixCopyScenarioTest",
                        "followerJoinsOnlyAfterCopyingForcedLeadersPrefix"))
                .cause()
                .hasMessageContaining("the member's base epoch");
    }
}
