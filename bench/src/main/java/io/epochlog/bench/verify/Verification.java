package io.epochlog.bench.verify;

import java.util.List;
import java.util.Map;

/**
 * The result of verifying a run.
 *
 * @param failedCount sends for which the producer reported an error
 * @param deliveredCount first deliveries, summed over groups
 * @param redeliveredCount deliveries to a group of an offset that it had received in an earlier assignment
 * @param examples descriptions of the first violations
 */
public record Verification(
        long sentCount,
        long acknowledgedCount,
        long failedCount,
        long deliveredCount,
        long redeliveredCount,
        long violationCount,
        Map<ViolationKind, Long> violationsByKind,
        List<String> examples) {}
