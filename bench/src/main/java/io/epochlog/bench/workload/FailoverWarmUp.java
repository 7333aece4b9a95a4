package io.epochlog.bench.workload;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A short workload with a failover, which runs on another cluster before a measurement with faults. The JVM links a
 * stock client's failure handling on first use, under one lock. A thousand clients that lose a broker together would queue
 * for that lock for seconds, which no client in its own process does (journal/failover-speed.md).
 */
public final class FailoverWarmUp {
    private static final int MIN_STOCK_CLIENT_COUNT = 100;
    private static final String GROUP_PROTOCOL_KEY = "group_protocol";
    private static final String WORKLOAD_TEXT = """
            brokers=3
            topics=2
            partitions_per_broker=16
            producers_per_broker=2
            groups=6
            consumers_per_broker=1
            rate_per_broker=1000
            value_sizes=1024:1
            key_count=1000
            commit_interval_ms=100
            duration_s=9
            faults=2:kill:0;3:restart:0;7:stop:1
            """;

    private FailoverWarmUp() {}

    /** Returns the warm-up for {@code workload}, if it has faults and many stock clients. */
    public static Optional<Workload> findWorkload(Workload workload, int stockClientLimit) {
        Workload.Topology topology = workload.topology();
        long stockClientCount = Math.min(topology.producerCount(), stockClientLimit)
                + (long) topology.groupCount() * Math.min(topology.consumerCount(), stockClientLimit);
        if (workload.schedule().faults().isEmpty() || stockClientCount < MIN_STOCK_CLIENT_COUNT) {
            return Optional.empty();
        }
        return Optional.of(createWorkload(workload, 1));
    }

    /** Returns a warm-up with the group protocol of {@code workload}, and {@code clientMultiplier} times the fewest clients. */
    public static Workload createWorkload(Workload workload, int clientMultiplier) {
        Map<String, String> overrides = new HashMap<>(Map.of(
                "partitions_per_broker", String.valueOf(Math.max(16, 2 * clientMultiplier)),
                "producers_per_broker", String.valueOf(2 * clientMultiplier),
                "consumers_per_broker", String.valueOf(clientMultiplier)));
        overrides.computeIfAbsent(
                GROUP_PROTOCOL_KEY, key -> workload.properties().get(key));
        return WorkloadParser.parseProperties(
                WorkloadParser.parseText(WORKLOAD_TEXT, "the failover warm-up").properties(), overrides);
    }
}
