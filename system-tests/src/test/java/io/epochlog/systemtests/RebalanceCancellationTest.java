package io.epochlog.systemtests;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.faults.ClusterControl;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Another operator cancels the moves that {@code cluster rebalance --execute} waits for. */
@Tag("long")
class RebalanceCancellationTest {
    private static final String TOPIC = "events";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(4));

    @Test
    void succeedsOnlyIfThePlannedReplicasAreReached() throws Exception {
        Map<Integer, List<Integer>> assignments =
                IntStream.range(0, 24).boxed().collect(Collectors.toMap(index -> index, _ -> List.of(0, 1, 2)));
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, assignments))).all().get();
        }
        fixture.getClients().produceRecords(TOPIC, 60_000);
        CompletableFuture<CommandResult> rebalance = CompletableFuture.supplyAsync(() -> runRebalance("1KiB"));

        ClusterControl.waitUntil("the rebalance ends", () -> {
            fixture.runCommandInJvm("reassignment", "cancel");
            return rebalance.isDone();
        });

        rebalance.get().assertFailure("do not have their planned replicas");
        runRebalance("50MiB").assertSuccess();
    }

    private CommandResult runRebalance(String throttle) {
        return fixture.runCommandInJvm("cluster", "rebalance", "--execute", "--throttle", throttle);
    }
}
