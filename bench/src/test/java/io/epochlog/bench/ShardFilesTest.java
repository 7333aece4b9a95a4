package io.epochlog.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.verify.Verifier;
import io.epochlog.bench.verify.ViolationKind;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardFilesTest {
    private final Workload workload = TestWorkloads.createWorkload();

    @TempDir
    Path directory;

    @Test
    void mergesStatisticsAndVerifiesAcrossFiles() {
        BenchReport report = ShardFiles.mergeResults(List.of(writeShard("run", 1), writeShard("run", 0)))
                .report();
        // With latencies of 10 and 20 ms, 3 of the 6,000 acknowledgements arrive after the measured 30 s.
        assertThat(report.rate()).isEqualTo(5997 / 30.0);
        assertThat(report.endToEnd().maxMs()).isCloseTo(20, within(0.2));
        // Each shard had one record acknowledged, and no consumer received it.
        assertThat(report.verification().acknowledgedCount()).isEqualTo(2);
        assertThat(report.verification().violationsByKind()).containsOnlyKeys(ViolationKind.MISSING);
    }

    @Test
    void rejectsIncompleteOrMixedSets() {
        Path first = writeShard("run", 0);
        assertThatThrownBy(() -> ShardFiles.mergeResults(List.of(first)))
                .hasMessageContaining("shards [1] of 2 are missing");
        assertThatThrownBy(() -> ShardFiles.mergeResults(List.of(first, first)))
                .hasMessageContaining("repeats shard 0");
        assertThatThrownBy(() -> ShardFiles.mergeResults(List.of(first, writeShard("other", 1))))
                .hasMessageContaining("differ in start time");
    }

    @Test
    void rejectsTruncatedAndForeignFiles() throws IOException {
        Path file = writeShard("run", 0);
        byte[] content = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(content, content.length - 1));
        assertThatThrownBy(() -> ShardFiles.mergeResults(List.of(file))).hasMessageContaining("cannot read");
        Files.writeString(file, TestWorkloads.TEXT);
        assertThatThrownBy(() -> ShardFiles.mergeResults(List.of(file))).hasMessageContaining("is not a result file");
    }

    private Path writeShard(String runId, int shardIndex) {
        Verifier verifier = new Verifier(workload, new RecordCodec(workload.traffic(), runId), true);
        verifier.createProducerCheck(shardIndex)
                .checkAcknowledgement(TestWorkloads.createRecord(shardIndex, 0), shardIndex, 0);
        Measurements measurements = TestMeasurements.measure(workload, timeMs -> timeMs + 10L * (shardIndex + 1));
        Path file = directory.resolve(runId + shardIndex);
        ShardFiles.writeResult(
                new ShardResult(
                        runId,
                        shardIndex,
                        2,
                        workload.properties(),
                        measurements,
                        verifier.finish(),
                        verifier.createDigests()),
                file);
        return file;
    }
}
