package io.epochlog.bench.measure;

/** Percentiles of {@code count} latencies, each measured from the record's intended send time. */
public record LatencySummary(long count, double p50Ms, double p99Ms, double p999Ms, double maxMs) {}
