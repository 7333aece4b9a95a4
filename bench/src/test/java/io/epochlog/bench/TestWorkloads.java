package io.epochlog.bench;

import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import java.util.HashMap;
import java.util.Map;

/** A small valid workload: one topic of two partitions, two producers and two groups, for 30 s. */
public final class TestWorkloads {
    public static final String TEXT = """
            brokers=1
            topics=1
            partitions_per_broker=2
            consumers_per_broker=1
            producers_per_broker=2
            groups=2
            rate_per_broker=1000
            value_sizes=100:1
            key_count=1000
            duration_s=30
            """;

    private TestWorkloads() {}

    /** Each override has the form {@code key=value}. */
    public static Workload createWorkload(String... overrides) {
        Map<String, String> properties = new HashMap<>();
        for (String override : overrides) {
            properties.put(override.substring(0, override.indexOf('=')), override.substring(override.indexOf('=') + 1));
        }
        return WorkloadParser.parseProperties(
                WorkloadParser.parseText(TEXT, "test").properties(), properties);
    }

    /** Returns a record of partition 0, intended {@code sequence} milliseconds after the start. */
    public static RecordIdentity createRecord(int producerIndex, int sequence) {
        return new RecordIdentity(producerIndex, sequence, 1000L * sequence, 7, 0, 100);
    }
}
