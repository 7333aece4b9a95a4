package io.epochlog.simulator;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Invariants;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.check.ReplicaChecker;
import io.epochlog.simulator.client.ClientActor;
import io.epochlog.simulator.client.CommitterActor;
import io.epochlog.simulator.client.ConsumerActor;
import io.epochlog.simulator.client.PositionValidation;
import io.epochlog.simulator.client.ProducerActor;
import io.epochlog.simulator.cluster.ControllerLayout;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.simulator.cluster.StorageVariant;
import io.epochlog.simulator.restore.RestoreCheck;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.Simulation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One seed: starts a cluster, runs clients under faults with P1 to P4 checked after every step, repairs the faults,
 * requires progress, fails one broker of the healthy cluster to check P5, and finally reads every replica in full.
 */
public final class SeedRun {
    private static final long RECOVERY_TIMEOUT_MS = 30_000;
    static final long P5_LIMIT_MS = 5_000;

    private static final long SHARD_SEED_SALT = 0x5348415244L;

    private final Simulation simulation;
    private final RandomGenerator random;
    private final SimulatedCluster cluster;
    private final ReplicaChecker checker;
    private final List<FaultKind> kinds;
    private final StorageVariant variant;
    private final Map<String, String> compactionSettings;
    private final ControllerLayout layout;
    private final boolean withTransactions;
    private final boolean withRacks;
    private final boolean withUndeletion;
    private final boolean withLateChanges;
    private final @Nullable TieringWorkload tiering;
    private final List<ClientActor> actors = new ArrayList<>();
    private final Set<Long> producerIds = new HashSet<>();
    private @Nullable RestoreCheck restoreCheck;

    private SeedRun(long seed) {
        simulation = new Simulation(seed);
        random = simulation.getRandom();
        kinds = drawFaultKinds(seed);
        variant = StorageVariant.drawVariant(seed, kinds);
        compactionSettings = CompactionWorkload.drawTopicSettings(seed, variant);
        layout = ControllerLayout.drawLayout(seed, variant);
        withTransactions = TransactionWorkload.isEnabled(seed, variant);
        withUndeletion = InterruptedUndeletionCheck.isEnabled(seed, variant, kinds);
        withLateChanges = LateChangeCheck.isEnabled(seed, variant, kinds);
        withRacks = FollowerReadWorkload.isEnabled(seed);
        cluster = new SimulatedCluster(
                simulation,
                drawBrokerCount(),
                NodeSettings.drawSettings(random, variant, layout).withRacks(withRacks));
        addShards(seed);
        checker = new ReplicaChecker(cluster);
        tiering = compactionSettings.isEmpty() && TieringWorkload.isEnabled(seed, variant)
                ? new TieringWorkload(cluster, checker)
                : null;
    }

    /** Uses a generator of its own, so that the counts do not change a seed's other draws. Half of the seeds have one shard everywhere. */
    private void addShards(long seed) {
        RandomGenerator shardRandom = new SplittableRandom(seed ^ SHARD_SEED_SALT);
        if (shardRandom.nextBoolean()) {
            cluster.getBrokerIds()
                    .forEach(brokerId ->
                            cluster.addShards(brokerId, shardRandom.nextInt(1, StoreFaults.MAX_SHARD_COUNT + 1)));
        }
    }

    public static SeedResult runSeed(long seed) {
        SeedRun run = new SeedRun(seed);
        String failure = null;
        try {
            if (!RestoreCheck.isDedicated(seed)) {
                run.runPhases();
            }
            if (RestoreCheck.isEnabled(seed)) {
                run.restoreCheck = new RestoreCheck(seed);
                run.restoreCheck.runCheck();
            }
        } catch (AssertionError | RuntimeException e) {
            failure = run.describeFailure(e);
        }
        return new SeedResult(
                seed, run.simulation.getTraceHash(), run.simulation.getStepCount(), failure, run.countBranches());
    }

    public static SeedProfile drawProfile(long seed) {
        SeedRun run = new SeedRun(seed);
        return new SeedProfile(
                run.kinds,
                run.variant.initialFeatureVersion(),
                run.withTransactions,
                run.withUndeletion,
                run.withLateChanges,
                run.tiering != null,
                run.cluster.hasShards());
    }

    private void runPhases() {
        cluster.listNodeIds()
                .forEach(nodeId -> simulation
                        .getNode(nodeId)
                        .listDisks()
                        .forEach(disk -> disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES)));
        cluster.startAllNodes();
        RestoreOperator restoreOperator = new RestoreOperator(cluster, producerIds);
        restoreOperator.backUpNewCluster();
        Topic topic = cluster.createTopic(
                "events", Math.max(variant.minPartitionCount(), random.nextInt(1, 4)), drawTopicSettings());

        cluster.getTimeline()
                .recordEvent(
                        null,
                        "faults=" + kinds + " topic=" + topic.config() + " " + variant + " controllers=" + layout
                                + " shards="
                                + cluster.getBrokerIds().stream()
                                        .map(brokerId ->
                                                simulation.getNode(brokerId).getShardCount())
                                        .toList());
        new StoreFaults(cluster).spreadReplicas(topic);
        if (withTransactions) {
            actors.addAll(TransactionWorkload.startActors(cluster, topic, checker, withRacks));
        }
        if (withRacks) {
            actors.addAll(FollowerReadWorkload.startActors(cluster, topic, checker));
        }
        startActors(topic, !kinds.contains(FaultKind.FORCED_ELECTION) && random.nextInt(4) == 0);
        simulation.runForMs(300);

        FaultInjector faults = new FaultInjector(cluster, topic, kinds, checker, restoreOperator);
        actors.forEach(actor -> actor.setFaultsActive(true));
        layout.scheduleGrowth(cluster);
        if (tiering != null) {
            tiering.startFaults(kinds);
        }
        variant.runWithUpgrade(cluster, faults.getInitialSequenceMs() + (long) random.nextInt(3_000, 10_000));
        cluster.getTimeline().recordEvent(null, "faults end");
        actors.forEach(actor -> actor.setFaultsActive(false));
        faults.repairAll();
        if (tiering != null) {
            tiering.endFaults();
        }

        awaitProgress("progress", RECOVERY_TIMEOUT_MS, 0);
        awaitQuiescence();
        if (random.nextInt(4) == 0) {
            checkFailover();
            awaitQuiescence();
        }
        if (random.nextInt(4) == 0 && cluster.getImage().getFeatureVersion() >= FeatureVersion.V2) {
            PartialFailureCheck.Kind[] partialKinds = PartialFailureCheck.Kind.values();
            new PartialFailureCheck(cluster, topic, actors, this::awaitPartitionProgress)
                    .runCheck(partialKinds[random.nextInt(partialKinds.length)]);
            awaitQuiescence();
        }
        if (tiering != null) {
            tiering.awaitCompleteBucket(RECOVERY_TIMEOUT_MS);
            if (tiering.drawCopy()) {
                actors.forEach(actor -> actor.setStopped(false));
                tiering.runCopy(topic);
                awaitQuiescence();
                tiering.awaitCompleteBucket(RECOVERY_TIMEOUT_MS);
            }
        }
        checkQuarantines(topic);
        if (topic.config().isCompacted() && random.nextInt(4) == 0) {
            actors.forEach(actor -> actor.setStopped(false));
            simulation.runForMs(1_500);
            actors.forEach(actor -> actor.setStopped(true));
            UncleanedSourceFault.injectFault(cluster, new PartitionId(topic.id(), 0));
            awaitQuiescence();
        }
        if (withUndeletion) {
            new InterruptedUndeletionCheck(cluster, checker).runCheck();
            awaitQuiescence();
        }
        if (withLateChanges) {
            new LateChangeCheck(cluster, checker).runCheck();
            awaitQuiescence();
        }
        Invariants.checkState(
                cluster.getCount("group_unexpected_errors_total") == 0, "a group coordinator failed; see --log");
    }

    /** Replacing both replicas that a forced election left behind takes five brokers. */
    private int drawBrokerCount() {
        if (kinds.contains(FaultKind.FORCED_ELECTION) && random.nextBoolean()) {
            return 5;
        }
        return random.nextInt(3) == 0 ? 4 : 3;
    }

    private void checkQuarantines(Topic topic) {
        List<SimulatedDisk> disks = cluster.getBrokerIds().stream()
                .flatMap(brokerId -> simulation.getNode(brokerId).listDisks().stream())
                .toList();
        // A committed record was on two brokers, so one of them may have lost synced data.
        if (cluster.getBrokerIds().stream().filter(cluster::hasLostSyncedData).count() <= 1) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                checker.getCommittedLog(new PartitionId(topic.id(), index))
                        .getRemovedRecords()
                        .checkQuarantines(disks);
            }
        }
    }

    private Map<String, String> drawTopicSettings() {
        Map<String, String> settings = new TreeMap<>(
                switch (random.nextInt(4)) {
                    case 0 -> Map.of("retention.bytes", String.valueOf(random.nextInt(2_000, 20_000)));
                    case 1 -> Map.of("retention.ms", String.valueOf(random.nextInt(500, 3_000)));
                    default -> Map.<String, String>of();
                });
        settings.put("max.message.bytes", String.valueOf(ProducerActor.MAX_BATCH_BYTES));
        settings.putAll(compactionSettings);
        if (tiering != null) {
            settings.putAll(tiering.drawTopicSettings());
        }
        if (variant.initialFeatureVersion() >= FeatureVersion.V4) {
            // Most deletions become final within the seed.
            settings.put(
                    "undelete.retention.ms",
                    List.of("0", "0", "1000", "86400000").get(random.nextInt(4)));
        }
        return settings;
    }

    private List<FaultKind> drawFaultKinds(long seed) {
        List<FaultKind> kinds = new ArrayList<>();
        int enabledPercent = random.nextInt(15, 70);
        while (kinds.isEmpty()) {
            for (FaultKind kind : FaultKind.values()) {
                // Most runs force no election, so that every acknowledged record is checked.
                if (random.nextInt(kind == FaultKind.FORCED_ELECTION ? 300 : 100) < enabledPercent) {
                    kinds.add(kind);
                }
            }
        }
        if ((TransactionWorkload.requiresForcedElection(seed) || TieringWorkload.requiresForcedElection(seed))
                && !kinds.contains(FaultKind.FORCED_ELECTION)) {
            kinds.add(FaultKind.FORCED_ELECTION);
        }

        // Few runs allow this fault, so all of them get it.
        kinds.remove(FaultKind.DAMAGE_ON_ALL_BROKERS);
        if (ReplicaDamage.isCompatibleWith(kinds)) {
            kinds.add(FaultKind.DAMAGE_ON_ALL_BROKERS);
        }
        return kinds;
    }

    private void startActors(Topic topic, boolean withGroups) {

        for (int index = 0; index < topic.partitions().size(); index++) {
            PartitionId partitionId = new PartitionId(topic.id(), index);
            CommittedLog committed = checker.getCommittedLog(partitionId);
            for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
                actors.add(new ProducerActor(cluster, topic, partitionId, committed, actors.size(), producerIds));
            }
            actors.add(new ConsumerActor(
                    cluster,
                    topic,
                    partitionId,
                    committed,
                    random.nextBoolean() ? PositionValidation.IN_FETCH : PositionValidation.IN_EACH_EPOCH));
            if (kinds.contains(FaultKind.FORCED_ELECTION)) {
                actors.add(new ConsumerActor(
                        cluster,
                        topic,
                        partitionId,
                        committed,
                        random.nextBoolean() ? PositionValidation.AFTER_EPOCH_INCREASE : PositionValidation.NEVER));
            }
        }
        if (withGroups) {
            actors.add(new CommitterActor(cluster, topic, "billing"));
            actors.add(new CommitterActor(cluster, topic, "tracking"));
        }
    }

    /** Requires of every actor a success later than {@code settleMs} from now, and within {@code timeoutMs}. */
    private void awaitProgress(String promise, long timeoutMs, long settleMs) {
        long startMs = simulation.getNowMs();
        Predicate<ClientActor> isStalled = actor -> actor.getLastProgressMs() <= startMs + settleMs;
        if (!cluster.pollUntil(() -> actors.stream().noneMatch(isStalled), timeoutMs)) {
            throw new PromiseViolation(
                    promise,
                    null,
                    "no success within " + timeoutMs + " ms for "
                            + actors.stream().filter(isStalled).toList());
        }
    }

    private void awaitQuiescence() {
        actors.forEach(actor -> actor.setStopped(true));
        BooleanSupplier isQuiescent = () -> cluster.isHealthy()
                && layout.isComplete(cluster)
                && actors.stream().allMatch(ClientActor::isDone);
        if (!cluster.pollUntil(
                () -> isQuiescent.getAsBoolean() && checker.verifyWholeLogs() && isQuiescent.getAsBoolean(),
                RECOVERY_TIMEOUT_MS)) {
            throw new PromiseViolation(
                    "progress",
                    null,
                    "healthProblem=" + cluster.findHealthProblem() + " voterCount=" + cluster.countVoters()
                            + " unfinished="
                            + actors.stream().filter(actor -> !actor.isDone()).toList());
        }
    }

    /** P5. */
    private void checkFailover() {
        actors.forEach(actor -> actor.setStopped(false));
        simulation.runForMs(3_000);
        int brokerId = random.nextInt(cluster.getBrokerIds().size());
        SimulatedNode node = simulation.getNode(brokerId);
        int failureIndex = random.nextInt(4);
        cluster.getTimeline()
                .recordEvent(
                        null,
                        List.of("killing", "powering off", "pausing", "isolating")
                                        .get(failureIndex) + " broker=" + brokerId);
        switch (failureIndex) {
            case 0 -> node.kill();
            case 1 -> node.losePower();
            case 2 -> node.pause();
            default ->
                cluster.listNodeIds().forEach(peerId -> simulation.getNetwork().partition(brokerId, peerId));
        }
        awaitPartitionProgress();
        node.resume();
        simulation.getNetwork().unblockAllLinks();
        cluster.startNode(brokerId);
    }

    private void awaitPartitionProgress() {
        awaitProgress("P5", P5_LIMIT_MS, 50);
    }

    private String describeFailure(Throwable error) {
        Throwable cause = error;
        while (cause.getCause() != null && !(cause instanceof PromiseViolation)) {
            cause = cause.getCause();
        }
        StringWriter text = new StringWriter();
        PartitionId partitionId = null;
        if (cause instanceof PromiseViolation violation) {
            partitionId = violation.getPartitionId();
            text.write(violation.getMessage() + System.lineSeparator());
        } else {
            error.printStackTrace(new PrintWriter(text));
        }
        SimulatedCluster failedCluster = restoreCheck == null ? cluster : restoreCheck.getCluster();
        return text + "Timeline, up to the failure at "
                + failedCluster.getSimulation().getNowMs() + " ms:" + System.lineSeparator()
                + failedCluster.getTimeline().formatEvents(partitionId);
    }

    private Map<String, Long> countBranches() {
        Map<String, Long> counts = new TreeMap<>();
        for (int nodeId : cluster.listNodeIds()) {
            simulation
                    .getNode(nodeId)
                    .getMetrics()
                    .getCounts()
                    .forEach((name, count) -> counts.merge(name, count, Long::sum));
        }
        for (ClientActor actor : actors) {
            if (actor instanceof ConsumerActor consumer) {
                counts.merge(Campaign.CONSUMER_DIVERGENCES, consumer.getDivergenceCount(), Long::sum);
                counts.merge(Campaign.FOLLOWER_READS, consumer.getFollowerReadCount(), Long::sum);
            }
        }
        counts.put("runs_with_restores", restoreCheck == null ? 0L : 1L);
        counts.put("copies_on_shared_bucket", tiering == null ? 0 : tiering.getCopyCount());
        counts.put(variant.getCounterName(cluster.getImage().getFeatureVersion()), 1L);
        counts.put("runs_with_controllers_" + layout.name().toLowerCase(Locale.ROOT), 1L);
        counts.put(cluster.hasShards() ? "runs_with_shards" : "runs_without_shards", 1L);
        return counts;
    }
}
