package io.epochlog.simulator;

import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.cluster.ClusterCopy;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedObjectStore;
import io.epochlog.testkit.Simulation;
import io.epochlog.tiering.format.BucketClaim;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * S18: starts a copy of the running cluster on its bucket. The copy purges the topic, and the operators of both run {@code cluster claim-bucket}.
 * No object may disappear from the copy's first claim until it stops.
 */
final class SharedBucketFault {
    private static final long START_TIMEOUT_MS = 10_000;
    private static final long REQUEST_LATENCY_MS = 50;

    private SharedBucketFault() {}

    /** Returns false if the copy did not get as far as a claim, as one does that must wait for {@code cluster recover}. */
    static boolean injectFault(SimulatedCluster cluster, Topic topic, RandomGenerator random) {
        Simulation simulation = cluster.getSimulation();
        SimulatedObjectStore store = Objects.requireNonNull(cluster.findObjectStore());
        String claimPrefix = BucketClaim.formatPrefix(
                Objects.requireNonNull(cluster.getImage().getClusterId()));
        ClusterCopy copy = new ClusterCopy(cluster, random.nextLong());
        simulation.runForMs(random.nextBoolean() ? 0 : random.nextInt(1_500));
        boolean recovered = random.nextBoolean();
        cluster.getTimeline().recordEvent(null, "starting a copy of the cluster with recovered=" + recovered);
        copy.startNodes(recovered);
        TieringWorkload.startOperator(copy.getCluster(), () -> true);
        SimulatedObjectStore view = Objects.requireNonNull(copy.getCluster().findObjectStore());
        boolean claimed = cluster.pollUntil(() -> view.getOwnChangeCount() > 0, START_TIMEOUT_MS);

        simulation.runForMs(REQUEST_LATENCY_MS);
        Set<String> missingKeys = new TreeSet<>(store.getObjects().keySet());
        missingKeys.removeIf(key -> !claimed || key.startsWith(claimPrefix));
        simulation.runForMs(random.nextInt(1_500));
        copy.getCluster().sendRequest(0, new ControllerRequest.DeleteTopic(topic.id(), true), _ -> {});
        simulation.runForMs(random.nextInt(1_000));
        missingKeys.removeAll(store.getObjects().keySet());
        copy.stopNodes();
        cluster.getTimeline().recordEvent(null, "stopped the copy");
        if (!missingKeys.isEmpty()) {
            throw new PromiseViolation(
                    "P1", null, "two copies of the cluster ran, and one deleted keys=" + missingKeys);
        }
        return claimed;
    }
}
