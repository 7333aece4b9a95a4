package io.epochlog.tiering;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.SimulatedNode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class JobTest {
    private final TestBucket bucket = new TestBucket(TieringSettings.DEFAULTS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unexpectedExceptionFailsOnlyTheJob(boolean onWorker) {
        SimulatedNode node = bucket.simulation.getNode(0);
        node.expectContainedFailures();
        Supplier<Boolean> step = () -> {
            throw new IllegalArgumentException("injected");
        };
        Job job = new Job(
                bucket.context,
                "upload",
                () -> onWorker ? bucket.context.runOnWorker(step) : CompletableFuture.completedFuture(step.get()));

        bucket.context.loop.repeatEveryMs(100, job::startIfIdle);
        bucket.simulation.runUntil(() -> job.findProblem() != null, 60_000);

        assertThat(job.findProblem()).isEqualTo("cannot upload: injected");
        assertThat(node.getMetrics().getCount("contained_failures_total")).isEqualTo(3);
    }
}
