package io.epochlog.bench;

import io.epochlog.bench.client.RunContext;
import io.epochlog.bench.cluster.FaultInjector;
import io.epochlog.bench.cluster.ResourceSampler;
import io.epochlog.bench.cluster.TopicAdmin;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.measure.LatencySummary;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.ReportBuilder;
import io.epochlog.bench.verify.Verification;
import io.epochlog.bench.verify.Verifier;
import io.epochlog.bench.workload.Fault;
import io.epochlog.bench.workload.Workload;
import io.epochlog.launcher.LocalCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * One run of a workload: creates topics, starts clients, runs the load with its faults, drains, verifies and deletes
 * the topics. Runs on the calling thread; an interrupt cancels the run and still cleans up.
 */
public final class BenchRun {
    private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int PROGRESS_INTERVAL_SECONDS = 5;

    private final Workload workload;
    private final BenchOptions options;
    private final Consumer<String> progress;
    private final RunContext context;
    private final ResourceSampler resources;
    private final ShardExchange exchange;

    /** {@code progress} receives lines for the user, from several threads. */
    public BenchRun(Workload workload, BenchOptions options, Consumer<String> progress) {
        LocalCluster cluster = options.cluster();
        this.workload = cluster == null ? workload : workload.withClientDefaults(cluster.getClientSettings());
        this.options = options;
        this.progress = progress;
        Shard shard = options.shard();
        String runId =
                Long.toString((shard == null ? Instant.now() : shard.startTime()).toEpochMilli(), Character.MAX_RADIX);
        context = RunContext.create(this.workload, options.bootstrapServers(), runId, shard != null);
        resources = new ResourceSampler(cluster, workload.schedule().faults());
        exchange = shard == null || shard.exchange() == null ? value -> value : shard.exchange();
    }

    /** Runs an unsharded workload. */
    public BenchReport run() {
        return runUnsharded(true);
    }

    BenchReport runUnsharded(boolean shouldDeleteTopics) {
        ShardResult result = runShard(shouldDeleteTopics);
        return ReportBuilder.build(workload, List.of(result.measurements()), result.verification());
    }

    /** Runs this process's share. A sharded run leaves its topics, since other shards may still be reading. */
    public ShardResult runShard() {
        return runShard(options.shard() == null);
    }

    ShardResult runShard(boolean shouldDeleteTopics) {
        checkOptions();
        Shard shard = options.shard();
        try (TopicAdmin admin = new TopicAdmin(workload, options.bootstrapServers(), context.names())) {
            int brokerCount = admin.getBrokerCount();
            if (brokerCount != workload.topology().brokerCount()) {
                progress.accept(
                        "warning: the cluster has " + brokerCount + " live brokers, but the workload has brokers="
                                + workload.topology().brokerCount());
            }
            if (workload.findExistingTopicPrefix() != null) {
                return runOnExistingTopics(admin);
            }
            long startNanos = System.nanoTime();
            boolean isFirstShard = shard == null || shard.index() == 0;
            if (isFirstShard) {
                progress.accept("creating " + workload.topology().topicCount() + " topics with "
                        + workload.topology().partitionCount() + " partitions");
                admin.createTopics();
            }
            try {
                if (isFirstShard) {
                    admin.listEndOffsets();
                    progress.accept(String.format(
                            Locale.ROOT, "all partitions serve after %.1f s", (System.nanoTime() - startNanos) / 1e9));
                }
                context.verifier().declareStartOffsets(admin.listFirstOffsets());
                selectUnaffectedPartitions(admin);
                return runClients(admin);
            } catch (InterruptedException e) {
                throw new BenchException("the run was interrupted");
            } finally {
                if (shouldDeleteTopics) {
                    runCleanup(admin::deleteTopicsAndGroups);
                }
            }
        }
    }

    /** The groups start at the end offsets, and the verifier counts from there. The topics stay. */
    private ShardResult runOnExistingTopics(TopicAdmin admin) {
        if (options.shard() != null || !workload.topicSettings().isEmpty()) {
            throw new BenchException("existing_topic_prefix needs an unsharded run without topic.* settings");
        }
        admin.checkPartitionCounts();
        long[] endOffsets = admin.listEndOffsets();
        context.verifier().declareStartOffsets(endOffsets);
        admin.commitGroupOffsets(endOffsets);
        try {
            selectUnaffectedPartitions(admin);
            return runClients(admin);
        } catch (InterruptedException e) {
            throw new BenchException("the run was interrupted");
        } finally {
            runCleanup(admin::deleteGroups);
        }
    }

    /** A fault's broker index is also the broker's ID in a local cluster; other clusters must follow that. */
    private void selectUnaffectedPartitions(TopicAdmin admin) {
        Map<Set<Integer>, BitSet> partitionsByBrokerIds = new HashMap<>();
        for (Fault fault : workload.schedule().faults()) {
            context.statistics()
                    .setUnaffectedPartitions(
                            fault,
                            partitionsByBrokerIds.computeIfAbsent(
                                    workload.schedule().listAffectedBrokerIndexes(fault),
                                    admin::listPartitionsAvoiding));
        }
    }

    private void checkOptions() {
        if (options.hasExternalFaults()) {
            return;
        }
        LocalCluster cluster = options.cluster();
        for (Fault fault : workload.schedule().faults()) {
            if (cluster == null) {
                throw new BenchException("the workload has faults, but the cluster's processes are unknown: pass"
                        + " --data-directory, or --external-faults if another program injects them");
            }
            if (fault.brokerIndex() >= cluster.getBrokers().size()) {
                throw new BenchException("cannot " + fault.describe() + ": the cluster has "
                        + cluster.getBrokers().size() + " brokers");
            }
        }
    }

    private ShardResult runClients(TopicAdmin admin) throws InterruptedException {
        Shard shard = options.shard();
        LocalCluster cluster = options.cluster();
        ClientFleet clients = new ClientFleet(context, options);
        try (clients;
                FaultInjector faults = cluster == null || options.hasExternalFaults()
                        ? null
                        : new FaultInjector(context, cluster, admin, progress)) {
            Workload.Topology topology = workload.topology();
            progress.accept("starting " + clients.describe() + " clients: " + topology.producerCount() + " producers, "
                    + topology.groupCount() + " groups of " + topology.consumerCount() + " consumers"
                    + (shard == null ? "" : " (all shards)"));
            IntStream.range(0, topology.groupCount()).forEach(clients::startGroup);
            clients.startProducers();
            if (shard == null || shard.exchange() != null) {
                context.clock().setStartTime(awaitAssignment(clients));
            } else {
                context.clock().setStartTime(checkStartTime(shard));
                reportAssignment(clients, shard);
            }
            if (faults != null) {
                faults.start();
            }
            runLoad(clients);
            if (faults != null) {
                faults.awaitCompletion();
            }
            drainClients(clients, admin);
        }
        // A barrier: the first shard deletes the topics only after all clients have stopped.
        exchange.computeSum(0);
        return new ShardResult(
                context.names().runId(),
                shard == null ? 0 : shard.index(),
                shard == null ? 1 : shard.count(),
                workload.getPublicProperties(),
                context.statistics()
                        .export(
                                clients.describe(),
                                resources.getResources(workload.schedule().durationSeconds()),
                                context.errors().getErrors()),
                context.verifier().finish(),
                context.verifier().createDigests());
    }

    private Instant checkStartTime(Shard shard) {
        Duration remaining = Duration.between(Instant.now(), shard.startTime());
        if (remaining.isNegative()) {
            throw new BenchException("the start time " + shard.startTime() + " passed " + -remaining.toSeconds()
                    + " s before this shard was ready; choose a later --start-time");
        }
        progress.accept("the load starts in " + remaining.toSeconds() + " s");
        return shard.startTime();
    }

    /** A shard knows only its own consumers. Reports when their assignments last changed before the load starts. */
    private void reportAssignment(ClientFleet clients, Shard shard) throws InterruptedException {
        List<Integer> counts = List.of();
        int lastChangeSecond = 0;
        for (int second = 1; Instant.now().plusSeconds(1).isBefore(shard.startTime()); second++) {
            Thread.sleep(Duration.ofSeconds(1));
            List<Integer> newCounts = clients.getAssignedCounts();
            lastChangeSecond = newCounts.equals(counts) ? lastChangeSecond : second;
            counts = newCounts;
        }
        progress.accept(counts.stream().mapToInt(Integer::intValue).sum() + " partitions assigned to "
                + counts.stream().filter(count -> count > 0).count() + " of " + counts.size()
                + " consumers, last changed after " + lastChangeSecond + " s");
    }

    /** Waits until every partition is assigned, every member that can have one does, and nothing moves for a second. */
    private Instant awaitAssignment(ClientFleet clients) throws InterruptedException {
        Workload.Topology topology = workload.topology();
        long expectedPartitionCount = (long) topology.groupCount() * topology.partitionCount();
        long expectedMemberCount = (long) topology.groupCount() * workload.countAssignableConsumers();
        List<Integer> previousCounts = List.of();
        for (int second = 1; ; second++) {
            Thread.sleep(Duration.ofSeconds(1));
            List<Integer> counts = clients.getAssignedCounts();
            long partitionCount = exchange.computeSum(
                    counts.stream().mapToLong(Integer::longValue).sum());
            long memberCount = exchange.computeSum(
                    counts.stream().filter(count -> count > 0).count());
            String status = partitionCount + " of " + expectedPartitionCount + " partitions assigned to " + memberCount
                    + " of " + expectedMemberCount + " consumers";
            if (!context.errors().getErrors().isEmpty()) {
                throw new BenchException(String.join("; ", context.errors().getErrors()));
            } else if (partitionCount == expectedPartitionCount
                    && memberCount == expectedMemberCount
                    && exchange.isTrueInAll(counts.equals(previousCounts))) {
                progress.accept("groups are stable after " + second + " s");
                return Instant.ofEpochMilli(exchange.computeSum(System.currentTimeMillis()) / exchange.computeSum(1))
                        .plus(POLL_INTERVAL);
            } else if (second >= ASSIGNMENT_TIMEOUT.toSeconds()) {
                throw new BenchException("the groups are not stable after " + second + " s: " + status);
            } else if (second % PROGRESS_INTERVAL_SECONDS == 0) {
                progress.accept(status);
            }
            previousCounts = counts;
        }
    }

    private void runLoad(ClientFleet clients) throws InterruptedException {
        Workload.Schedule schedule = workload.schedule();
        boolean isReplayPending = schedule.replayAtSeconds() != null;
        long previousAcknowledgedCount = 0;
        for (int second = 0; second <= schedule.getLoadSeconds(); second++) {
            if (isReplayPending && context.statistics().getReplayStartUs() <= second * 1_000_000L) {
                context.clock().sleepUntil(context.statistics().getReplayStartUs());
                progress.accept("starting the replay group");
                clients.startGroup(workload.topology().groupCount());
                isReplayPending = false;
            }
            context.clock().sleepUntil(second * 1_000_000L);
            if (second >= schedule.warmupSeconds()) {
                resources.sample();
            }
            // The first scrape loads classes in the broker, so it must not fall into the measured period.
            if (second == 0 || second == schedule.warmupSeconds() || second == schedule.getLoadSeconds()) {
                resources.sampleAllocation();
            }
            if (second > 0 && second % PROGRESS_INTERVAL_SECONDS == 0) {
                Verification counts = context.verifier().getProgress();
                LatencySummary latency =
                        context.statistics().getEndToEnd().summarize(second - PROGRESS_INTERVAL_SECONDS, second);
                progress.accept(String.format(
                        Locale.ROOT,
                        "%4d/%d s %-7s %,9d msg/s  %-30s  unacknowledged %,d  violations %,d%s",
                        second,
                        schedule.getLoadSeconds(),
                        second <= schedule.warmupSeconds() ? "warm-up" : "measure",
                        (counts.acknowledgedCount() - previousAcknowledgedCount) / PROGRESS_INTERVAL_SECONDS,
                        latency.count() == 0
                                ? "none of these delivered yet"
                                : String.format(
                                        Locale.ROOT, "p50 %7.1f ms  p99 %7.1f ms", latency.p50Ms(), latency.p99Ms()),
                        counts.sentCount() - counts.acknowledgedCount(),
                        counts.violationCount(),
                        context.errors().getErrors().stream()
                                .findFirst()
                                .map(error -> "  " + error)
                                .orElse("")));
                previousAcknowledgedCount = counts.acknowledgedCount();
                clients.describeDelays().forEach(line -> progress.accept("    " + line));
            }
        }
    }

    /** A shard without an exchange cannot see the others' deliveries, so it reads until nothing arrives for the drain timeout. */
    private void drainClients(ClientFleet clients, TopicAdmin admin) throws InterruptedException {
        progress.accept("draining");
        Verifier verifier = context.verifier();
        int timeoutSeconds = workload.schedule().drainTimeoutSeconds();
        awaitWhileProgressing(() -> {
            boolean hasSentEverything = clients.hasSentEverything();
            Verification counts = verifier.getProgress();
            return exchange.isTrueInAll(
                    hasSentEverything && counts.acknowledgedCount() + counts.failedCount() == counts.sentCount());
        });
        if (!clients.hasSentEverything()) {
            context.errors()
                    .report("the producers did not finish their schedule: no progress for drain_timeout_s="
                            + timeoutSeconds);
        }
        try {
            verifier.checkLogEndOffsets(admin::listEndOffsets);
        } catch (BenchException e) {
            context.errors().report(String.valueOf(e.getMessage()));
        }
        long assignmentCount =
                (long) workload.getTotalGroupCount() * workload.topology().partitionCount();
        awaitWhileProgressing(() -> exchange.isTrueInAll(verifier.isDrained())
                || (options.shard() != null
                        && exchange.computeSum(clients.countDrainedPartitions()) == assignmentCount));
    }

    /** Returns when {@code condition} holds, or when nothing was acknowledged or delivered for the drain timeout. */
    private void awaitWhileProgressing(BooleanSupplier condition) throws InterruptedException {
        long timeoutUs = workload.schedule().drainTimeoutSeconds() * 1_000_000L;
        long lastEventCount = -1;
        long lastProgressUs = context.clock().getTimeUs();
        long lastReportUs = lastProgressUs;
        while (!condition.getAsBoolean()
                && !exchange.isTrueInAll(context.clock().getTimeUs() - lastProgressUs >= timeoutUs)) {
            Thread.sleep(POLL_INTERVAL);
            Verification counts = context.verifier().getProgress();
            long timeUs = context.clock().getTimeUs();
            if (counts.acknowledgedCount() + counts.deliveredCount() != lastEventCount) {
                lastEventCount = counts.acknowledgedCount() + counts.deliveredCount();
                lastProgressUs = timeUs;
            }
            if (timeUs - lastReportUs >= PROGRESS_INTERVAL_SECONDS * 1_000_000L) {
                lastReportUs = timeUs;
                progress.accept("draining: " + counts.sentCount() + " sent, " + counts.acknowledgedCount()
                        + " acknowledged, " + counts.deliveredCount() + " delivered");
            }
        }
    }

    private void runCleanup(Runnable deletion) {
        try {
            deletion.run();
        } catch (BenchException e) {
            progress.accept("warning: " + e.getMessage());
        }
    }
}
