package io.epochlog.bench.verify;

import io.epochlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts violations and keeps the first descriptions of each kind. Thread-safe. */
final class ViolationLog {
    private static final int EXAMPLES_PER_KIND = 5;

    private final Workload.Topology topology;
    private final Map<ViolationKind, Long> counts = new EnumMap<>(ViolationKind.class);
    private final List<String> examples = new ArrayList<>();

    ViolationLog(Workload.Topology topology) {
        this.topology = topology;
    }

    synchronized void report(ViolationKind kind, int partitionIndex, String detail) {
        if (counts.merge(kind, 1L, Long::sum) <= EXAMPLES_PER_KIND) {
            examples.add(kind + " in topic " + topology.getTopicIndex(partitionIndex) + " partition "
                    + topology.getIndexInTopic(partitionIndex) + ": " + detail);
        }
    }

    synchronized void addAll(Verification verification) {
        verification.violationsByKind().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
        int exampleLimit = EXAMPLES_PER_KIND * ViolationKind.values().length;
        verification.examples().stream()
                .limit(Math.max(0, exampleLimit - examples.size()))
                .forEach(examples::add);
    }

    synchronized long getCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    synchronized Verification summarize(
            long sentCount, long acknowledgedCount, long failedCount, long deliveredCount, long redeliveredCount) {
        return new Verification(
                sentCount,
                acknowledgedCount,
                failedCount,
                deliveredCount,
                redeliveredCount,
                getCount(),
                new TreeMap<>(counts),
                List.copyOf(examples));
    }
}
