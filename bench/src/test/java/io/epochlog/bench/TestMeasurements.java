package io.epochlog.bench;

import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.measure.ProcessUsage;
import io.epochlog.bench.measure.RunStatistics;
import io.epochlog.bench.verify.Verification;
import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Synthetic measurements: one record every 10 ms on one partition. */
public final class TestMeasurements {
    public static final Verification VERIFIED = new Verification(3000, 3000, 0, 6000, 0, 0, Map.of(), List.of());

    private TestMeasurements() {}

    /** {@code completionMs} maps a record's intended time to the time of its acknowledgement and delivery. */
    public static Measurements measure(Workload workload, LongUnaryOperator completionMs) {
        return measure(workload, completionMs, 0, List.of());
    }

    /** The further parameters are those of {@link Measurements.Resources}. A replay reads 100 records in 2 s. */
    public static Measurements measure(
            Workload workload, LongUnaryOperator completionMs, double scrubbedBytes, List<Double> catchUpBytes) {
        RunStatistics statistics = new RunStatistics(workload);
        for (int timeMs = 0; timeMs < 1000 * workload.schedule().getLoadSeconds(); timeMs += 10) {
            RecordIdentity record = TestWorkloads.createRecord(0, timeMs);
            statistics.recordAcknowledgement(record, 1000 * completionMs.applyAsLong(timeMs));
            statistics.recordDelivery(0, record, 1000 * completionMs.applyAsLong(timeMs));
        }
        for (int index = 0; index < 100 && workload.schedule().replayAtSeconds() != null; index++) {
            statistics.recordDelivery(
                    workload.topology().groupCount(),
                    TestWorkloads.createRecord(0, index),
                    statistics.getReplayStartUs() + 20_000L * index);
        }
        ProcessUsage usage = new ProcessUsage(0.15, 0.075, 1 << 30);
        return statistics.export(
                "test",
                new Measurements.Resources(List.of(usage), List.of(), usage, 300_000.0, scrubbedBytes, catchUpBytes),
                List.of());
    }
}
