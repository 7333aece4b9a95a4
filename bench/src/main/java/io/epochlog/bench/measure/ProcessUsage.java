package io.epochlog.bench.measure;

/** CPU time and peak resident set size of one node during the measured period, over all its restarts. */
public record ProcessUsage(double cpuSeconds, double userCpuSeconds, long peakRssBytes) {}
