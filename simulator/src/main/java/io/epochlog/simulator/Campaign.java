package io.epochlog.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Runs a range of seeds in parallel, and counts the seeds that reach each rare branch. */
public final class Campaign {
    static final String CONSUMER_DIVERGENCES = "consumer_divergences_total";
    static final String FOLLOWER_READS = "consumer_follower_reads_total";

    /** From this many seeds on, a campaign that misses a rare branch fails. The rarest takes about 500 seeds. */
    public static final long MIN_SEEDS_FOR_COVERAGE = 2_000;

    private static final List<String> RARE_BRANCHES = List.of(
            "truncations_total",
            "multi_round_truncations_total",
            "committed_truncations_total",
            "log_snapshot_installs_total",
            "duplicate_batches_total",
            "fenced_leaders_total",
            "lineage_lookups_total",
            "pruned_epochs_total",
            "pruned_epoch_lookups_total",
            "controller_proven_elections_total",
            "controller_recovery_elections_total",
            "controller_invalidated_isrs_total",
            "controller_forced_elections_total",
            "controller_disk_losses_total",
            "controller_rejected_proposals_total",
            "controller_reassignments_total",
            "controller_shard_moves_total",
            "reassignment_sent_bytes_total",
            "controller_broker_stops_total",
            "controller_broker_demotions_total",
            "controller_resignations_total",
            "raft_snapshot_installs_total",
            "metadata_recoveries_total",
            "storage_damage_detections_total",
            "storage_quarantines_total",
            "storage_adopted_bytes_total",
            "storage_discarded_bytes_total",
            "storage_compaction_removed_bytes_total",
            "tiering_local_drops_total",
            "tiering_read_bytes_total",
            "tiering_deleted_objects_total",
            "tiering_state_downloads_total",
            "copies_on_shared_bucket",
            "runs_with_restores",
            "group_compactions_total",
            "transaction_timeouts_total",
            "transaction_orphans_total",
            FOLLOWER_READS,
            CONSUMER_DIVERGENCES);

    private final AtomicLong nextSeed;
    private final long lastSeed;
    private final int maxFailureCount;
    private final List<SeedResult> failures = new ArrayList<>();
    private final Map<String, Long> seedCountsByBranch = new TreeMap<>();
    private long seedCount;
    private long stepCount;

    private Campaign(long firstSeed, long lastSeed, int maxFailureCount) {
        nextSeed = new AtomicLong(firstSeed);
        this.lastSeed = lastSeed;
        this.maxFailureCount = maxFailureCount;
    }

    /** Runs the seeds until {@code maxFailureCount} have failed. {@code listener} gets one result at a time. */
    public static Report runSeeds(
            long firstSeed, long lastSeed, int threadCount, int maxFailureCount, Consumer<SeedResult> listener)
            throws InterruptedException {
        Campaign campaign = new Campaign(firstSeed, lastSeed, maxFailureCount);
        List<Thread> threads = new ArrayList<>();
        for (int index = 0; index < threadCount; index++) {
            threads.add(
                    Thread.ofPlatform().name("simulator-" + index).daemon().start(() -> campaign.runWorker(listener)));
        }
        for (Thread thread : threads) {
            thread.join();
        }
        return campaign.createReport(lastSeed - firstSeed + 1);
    }

    private void runWorker(Consumer<SeedResult> listener) {
        long seed = nextSeed.getAndIncrement();
        while (seed <= lastSeed && recordResult(SeedWatchdog.runSeed(seed), listener)) {
            seed = nextSeed.getAndIncrement();
        }
    }

    /** Returns whether to continue. */
    private synchronized boolean recordResult(SeedResult result, Consumer<SeedResult> listener) {
        seedCount++;
        stepCount += result.stepCount();
        result.branchCounts().forEach((name, count) -> seedCountsByBranch.merge(name, Math.min(count, 1), Long::sum));
        if (result.failure() != null) {
            failures.add(result);
        }
        listener.accept(result);
        return failures.size() < maxFailureCount;
    }

    private synchronized Report createReport(long requestedSeedCount) {
        failures.sort(Comparator.comparingLong(SeedResult::seed));
        List<String> missedBranches = RARE_BRANCHES.stream()
                .filter(name -> seedCount >= MIN_SEEDS_FOR_COVERAGE && seedCountsByBranch.getOrDefault(name, 0L) == 0)
                .toList();
        return new Report(requestedSeedCount, seedCount, stepCount, failures, seedCountsByBranch, missedBranches);
    }

    /** The outcome of a campaign. {@code seedCountsByBranch} counts the seeds in which each counter was incremented. */
    public record Report(
            long requestedSeedCount,
            long seedCount,
            long stepCount,
            List<SeedResult> failures,
            Map<String, Long> seedCountsByBranch,
            List<String> missedBranches) {
        public boolean hasPassed() {
            return seedCount == requestedSeedCount && failures.isEmpty() && missedBranches.isEmpty();
        }
    }
}
