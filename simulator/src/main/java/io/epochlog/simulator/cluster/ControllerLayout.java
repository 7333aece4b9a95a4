package io.epochlog.simulator.cluster;

import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How many controllers a run has. */
public enum ControllerLayout {
    THREE(3, 3),
    FIVE(5, 5),
    /** An operator adds two controllers during the faults, and updates no other node's configuration. */
    GROWING(3, 5);

    private static final int FIRST_CONTROLLER_ID = 100;
    private static final long MAX_REQUEST_INTERVAL_MS = 1_600;

    private final int initialCount;
    private final int finalCount;

    ControllerLayout(int initialCount, int finalCount) {
        this.initialCount = initialCount;
        this.finalCount = finalCount;
    }

    /** Uses a generator of its own, so that the layout does not change a seed's other draws. */
    public static ControllerLayout drawLayout(long seed, StorageVariant variant) {
        boolean latestVersion = variant.initialFeatureVersion() >= FeatureVersion.V4;
        return switch (new SplittableRandom(Long.reverse(seed)).nextInt(6)) {
            case 0 -> latestVersion ? FIVE : THREE;
            case 1 -> latestVersion || variant.finalizesUpgrade() ? GROWING : THREE;
            default -> THREE;
        };
    }

    public List<Integer> listControllerIds() {
        return IntStream.range(FIRST_CONTROLLER_ID, FIRST_CONTROLLER_ID + finalCount)
                .boxed()
                .toList();
    }

    /** Returns the setting {@code controllers} of a broker or a controller. */
    Map<Integer, Endpoint> listConfiguredEndpoints(int nodeId) {
        return listEndpoints(0, nodeId < FIRST_CONTROLLER_ID + initialCount ? initialCount : finalCount);
    }

    /** Repeats the request for the whole run, because a restore or a recovery can return the quorum to three. */
    public void scheduleGrowth(SimulatedCluster cluster) {
        if (this == GROWING) {
            Simulation simulation = cluster.getSimulation();
            simulation.scheduleMs(simulation.getRandom().nextLong(MAX_REQUEST_INTERVAL_MS), () -> {
                if (!isComplete(cluster)) {
                    cluster.sendRequest(
                            0, new ControllerRequest.AddControllers(listEndpoints(initialCount, finalCount)), _ -> {});
                }
                scheduleGrowth(cluster);
            });
        }
    }

    /** Returns whether the quorum has grown, if it should and the feature version allows it. */
    public boolean isComplete(SimulatedCluster cluster) {
        return this != GROWING
                || cluster.countVoters()
                        == (cluster.getImage().getFeatureVersion() < FeatureVersion.V2 ? initialCount : finalCount);
    }

    private Map<Integer, Endpoint> listEndpoints(int startIndex, int endIndex) {
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        for (int nodeId : listControllerIds().subList(startIndex, endIndex)) {
            endpoints.put(nodeId, new Endpoint("controller" + nodeId, 9093));
        }
        return endpoints;
    }
}
