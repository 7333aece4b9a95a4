package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.cluster.NodeSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class OpenUploadLimitTest {
    /** S17: an object lists its aborted transactions, so it cannot precede their outcomes. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void uploadsContinueBehindOpenTransaction() {
        long uploadedEndOffset = Scenario.runSetUp(() -> {
            TransactionScenario producer =
                    new TransactionScenario(1, NodeSettings.FIXED_LEADERS, List.of(A, B, C), TieredScenario.UPLOADS);
            TieredScenario tiered = new TieredScenario(producer.scenario);
            producer.initProducer();
            producer.writeValue(0, "open");
            tiered.scenario.commitRecords(A, 3);
            tiered.scenario.runForMs(3_000);
            long endOffset = tiered.getPointer().endOffset();
            producer.endTransaction(true);
            tiered.awaitCompleteBucket();
            return endOffset;
        });

        assertThat(uploadedEndOffset).isPositive();
    }
}
