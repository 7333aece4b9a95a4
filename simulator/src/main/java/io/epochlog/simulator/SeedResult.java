package io.epochlog.simulator;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure the violation or exception with the timeline that led to it, or null if the seed passed
 * @param branchCounts the counters of all nodes, summed
 */
public record SeedResult(
        long seed, long traceHash, long stepCount, @Nullable String failure, Map<String, Long> branchCounts) {}
