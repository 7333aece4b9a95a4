package io.epochlog.bench.client;

import io.epochlog.bench.measure.RunClock;
import io.epochlog.bench.measure.RunStatistics;
import io.epochlog.bench.verify.Verifier;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.Workload;

/** The state that all clients of one process share, whatever their implementation. */
public record RunContext(
        Workload workload,
        String bootstrapServers,
        RunNames names,
        RunClock clock,
        RecordCodec codec,
        Verifier verifier,
        RunStatistics statistics,
        ErrorLog errors) {

    public static RunContext create(Workload workload, String bootstrapServers, String runId, boolean isSharded) {
        RecordCodec codec = new RecordCodec(workload.traffic(), runId);
        String topicPrefix = workload.findExistingTopicPrefix();
        return new RunContext(
                workload,
                bootstrapServers,
                topicPrefix == null ? new RunNames(runId) : new RunNames(runId, topicPrefix + "-"),
                new RunClock(),
                codec,
                new Verifier(workload, codec, isSharded),
                new RunStatistics(workload),
                new ErrorLog());
    }
}
