package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Topic;
import io.epochlog.simulator.client.CommitterActor;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.testkit.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P5 for groups that commit on connections which are older than the new coordinator. The committers of the seeds reconnect instead. */
final class SharedConnectionFailoverTest {
    private static final long P5_LIMIT_MS = 5_000;

    @Test
    void commitsResumeWithinTheLimitAfterTheCoordinatorIsKilled() {
        assertThat(measureLongestDelayMs(SimulatedNode::kill, 30)).isLessThan(P5_LIMIT_MS);
    }

    /** After the successor's refusal, some clients ask the frozen broker for the coordinator, which costs a second timeout. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitsResumeWithinTheLimitAfterTheCoordinatorFreezes() {
        assertThat(Scenario.runSetUp(() -> measureLongestDelayMs(SimulatedNode::pause, 150)))
                .isLessThan(P5_LIMIT_MS);
    }

    private static long measureLongestDelayMs(Consumer<SimulatedNode> fault, int groupCount) {
        ClusterScenario scenario = new TransactionScenario(1, NodeSettings.FIXED_LEADERS).scenario;
        Topic topic = scenario.getImage().findTopic(Scenario.TOPIC_ID);
        List<CommitterActor> committers = IntStream.range(0, groupCount)
                .mapToObj(index -> new CommitterActor(scenario.cluster, topic, "group-" + index))
                .toList();
        committers.forEach(committer -> committer.shareConnections(List.of(A, B, C)));
        scenario.runForMs(2_000);
        assertThat(committers).allMatch(committer -> committer.getLastProgressMs() > 0);

        long startMs = scenario.simulation.getNowMs();
        fault.accept(scenario.getNode(B));
        // Responses that were in transit at the fault arrive within 50 ms.
        scenario.waitUntil(
                () -> committers.stream().allMatch(committer -> committer.getLastProgressMs() > startMs + 50));
        return scenario.simulation.getNowMs() - startMs;
    }
}
