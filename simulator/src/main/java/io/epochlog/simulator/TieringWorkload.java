package io.epochlog.simulator;

import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.BucketChecker;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.cluster.StorageVariant;
import io.epochlog.testkit.SimulatedObjectStore;
import io.epochlog.testkit.SimulatedObjectStore.Fault;
import io.epochlog.testkit.Simulation;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Gives the topic of a share of the runs remote storage, on a bucket with faults of its own. */
final class TieringWorkload {
    /** Every run of these seeds that starts at feature version 4 without compaction is tiered. */
    private static final long FIRST_DEDICATED_SEED = 82_500_000;

    private static final long LAST_DEDICATED_SEED = 89_999_999;
    private static final long OPERATOR_INTERVAL_MS = 300;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final BucketChecker checker;
    private final SimulatedObjectStore store;
    private final RandomGenerator random;
    private boolean faultsActive;
    private long copyCount;

    /** S18: without a copy or lost metadata, the claims of earlier controllers must expire without an operator. */
    private boolean mayHaveForeignClaims;

    /** Uses a generator of its own, so the other seeds keep their schedules. */
    TieringWorkload(SimulatedCluster cluster, ReplicaChecker replicaChecker) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
        checker = replicaChecker.getBucketChecker();
        random = new SplittableRandom(simulation.getSeed());
        cluster.addObjectStore();
        store = Objects.requireNonNull(cluster.findObjectStore());
    }

    static boolean isEnabled(long seed, StorageVariant variant) {
        return isCandidate(seed) && variant.initialFeatureVersion() >= FeatureVersion.V4;
    }

    /** S11 needs a forced leader that lacks uploaded records, which the other faults seldom leave. */
    static boolean requiresForcedElection(long seed) {
        return isCandidate(seed) && seed % 3 == 0;
    }

    private static boolean isCandidate(long seed) {
        return seed % 7 == 3 || (seed >= FIRST_DEDICATED_SEED && seed <= LAST_DEDICATED_SEED);
    }

    Map<String, String> drawTopicSettings() {
        int choice = random.nextInt(5);
        return Map.of(
                "remote.storage.enable", "true",
                "local.retention.ms", String.valueOf(choice == 1 || choice == 2 ? random.nextInt(1_000) : -2),
                "local.retention.bytes", String.valueOf(choice > 2 ? random.nextInt(3_000) : -2));
    }

    /** Runs {@code cluster claim-bucket} whenever a broker names it as a remedy while {@code isEnabled}. */
    static void startOperator(SimulatedCluster cluster, BooleanSupplier isEnabled) {
        cluster.getSimulation().scheduleMs(OPERATOR_INTERVAL_MS, () -> {
            for (SimulatedBroker broker : cluster.getRunningBrokers()) {
                RemoteStorage storage =
                        Objects.requireNonNull(broker.node().getReplicas(0).findRemoteStorage());
                if (isEnabled.getAsBoolean()
                        && broker.node().listShardIndexes().stream()
                                .map(shardIndex -> Objects.requireNonNull(
                                        broker.node().getReplicas(shardIndex).findRemoteStorage()))
                                .flatMap(shard -> shard.listProblems().stream())
                                .anyMatch(problem -> problem.contains("cluster claim-bucket"))) {
                    broker.runtime().loop().execute(() -> storage.claimBucket(_ -> {}, _ -> {}));
                }
            }
            startOperator(cluster, isEnabled);
        });
    }

    /** A copy runs beside a quarter of the clusters that have uploaded something. */
    boolean drawCopy() {
        return random.nextInt(4) == 0
                && !cluster.getImage().getRemote().pointers().isEmpty();
    }

    void runCopy(Topic topic) {
        mayHaveForeignClaims = true;
        copyCount += SharedBucketFault.injectFault(cluster, topic, random) ? 1 : 0;
    }

    long getCopyCount() {
        return copyCount;
    }

    void startFaults(List<FaultKind> kinds) {
        mayHaveForeignClaims =
                kinds.contains(FaultKind.CONTROLLER_RESTORE) || kinds.contains(FaultKind.UNDETECTED_ROLLBACKS);
        startOperator(cluster, () -> mayHaveForeignClaims);
        faultsActive = true;
        // Uploads continue while the first forced election isolates its leader.
        simulation.scheduleMs(requiresForcedElection(simulation.getSeed()) ? 2_000 : 0, this::changeFaults);
    }

    void endFaults() {
        faultsActive = false;
        store.setStopped(false);
        store.setFaults(List.of(), 0);
    }

    /** Requires that every retained record of a quiet cluster is uploaded, and every other object deleted. */
    void awaitCompleteBucket(long timeoutMs) {
        long deadlineMs = simulation.getNowMs() + timeoutMs;
        for (String work = checker.findIncompleteWork(); work != null; work = checker.findIncompleteWork()) {
            if (simulation.getNowMs() >= deadlineMs) {
                throw new PromiseViolation("progress", null, work);
            }
            simulation.runForMs(1_000);
        }
    }

    private void changeFaults() {
        if (faultsActive) {
            boolean stopped = random.nextInt(8) == 0;
            List<Fault> faults = Arrays.stream(Fault.values())
                    .filter(_ -> random.nextBoolean())
                    .toList();
            int percent = random.nextBoolean() ? random.nextInt(4) : random.nextInt(25);
            cluster.getTimeline()
                    .recordEvent(null, "bucket: stopped=" + stopped + " faults=" + faults + " percent=" + percent);
            store.setStopped(stopped);
            store.setFaults(faults, percent);
            simulation.scheduleMs(random.nextInt(2_000), this::changeFaults);
        }
    }
}
