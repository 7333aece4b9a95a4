package io.epochlog.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.testkit.mutation.MutantLoader;
import io.epochlog.testkit.mutation.Patch;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** R5: a follower that ignores a refused batch, and keeps its handle, acknowledges that batch with the response. */
final class RefusalMutationTest {
    private static final String MUTATION_NAME = "R5_REFUSED_BATCH_IS_ACKNOWLEDGED";
    private static final MutantLoader MUTANTS = new MutantLoader(
            MutantCode.class,
            Map.of(
                    MUTATION_NAME,
                    List.of(Patch.replaceCall(
                            "replication.follower.FollowerSession$Link#handleRefusal -> restartAfterRefusal",
                            (code, _) -> code.pop2()))));

    @Test
    void scenarioDetectsMutation() throws ReflectiveOperationException {
        assertThatThrownBy(ScenarioMethods.prepareMethod(
                        MUTANTS,
                        MUTATION_NAME,
                        "io.epochlog.simulator.scenario.RefusedBatchTest",
                        "onlyThatPartitionFetchesAgainAndAcknowledgesNothing"))
                .cause()
                .hasMessageContaining("while B is in the recorded ISR");
    }
}
