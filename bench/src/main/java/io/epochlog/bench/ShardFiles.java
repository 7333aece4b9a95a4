package io.epochlog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.bench.client.RunNames;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.ReportBuilder;
import io.epochlog.bench.verify.ShardMerger;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Writes and merges result files: a magic number, a format version, then a {@link ShardResult} as gzipped JSON. */
public final class ShardFiles {
    private static final int MAGIC = 0x45504252;
    private static final int FORMAT_VERSION = 2;
    private static final int BUFFER_SIZE = 1 << 16;

    private ShardFiles() {}

    public static void writeResult(ShardResult result, Path file) {
        try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
            output.writeInt(MAGIC);
            output.writeInt(FORMAT_VERSION);
            new ObjectMapper().writeValue(new GZIPOutputStream(output, BUFFER_SIZE), result);

        } catch (IOException e) {
            throw new BenchException("cannot write " + file, e);
        }
    }

    /** Verifies and evaluates a sharded run. {@code files} must hold each of its shards once. */
    public static MergedRun mergeResults(List<Path> files) {
        ShardResult first = readResult(files.getFirst());
        Workload workload = WorkloadParser.parseProperties(first.workloadProperties(), Map.of());
        ShardMerger merger = new ShardMerger(workload);
        SortedMap<Integer, Measurements> measurements = new TreeMap<>();
        for (int index = 0; index < files.size(); index++) {
            Path file = files.get(index);
            ShardResult result = index == 0 ? first : readResult(file);
            if (!result.runId().equals(first.runId())
                    || result.shardCount() != first.shardCount()
                    || !result.workloadProperties().equals(first.workloadProperties())) {
                throw new BenchException(
                        file + " and " + files.getFirst() + " differ in start time, shard count or workload");
            }
            if (measurements.put(result.shardIndex(), result.measurements()) != null) {
                throw new BenchException(file + " repeats shard " + result.shardIndex());
            }
            merger.addShard(result.verification(), result.digests());
        }
        List<Integer> missingShards = IntStream.range(0, first.shardCount())
                .filter(index -> !measurements.containsKey(index))
                .boxed()
                .toList();
        if (!missingShards.isEmpty()) {
            throw new BenchException(
                    "the result files of shards " + missingShards + " of " + first.shardCount() + " are missing");
        }
        return new MergedRun(
                workload,
                new RunNames(first.runId()),
                ReportBuilder.build(workload, List.copyOf(measurements.values()), merger.finish()));
    }

    private static ShardResult readResult(Path file) {
        try (DataInputStream input = new DataInputStream(Files.newInputStream(file))) {
            if (input.readInt() != MAGIC) {
                throw new BenchException(file + " is not a result file of bench --shard");
            }
            int version = input.readInt();
            if (version != FORMAT_VERSION) {
                throw new BenchException(file + " has format version " + version + "; expected " + FORMAT_VERSION);
            }
            // Reading to the end makes the stream verify its checksum.
            return new ObjectMapper()
                    .readValue(new GZIPInputStream(input, BUFFER_SIZE).readAllBytes(), ShardResult.class);
        } catch (IOException e) {
            throw new BenchException("cannot read " + file, e);
        }
    }

    /** The report of a sharded run, and what identifies its topics. */
    public record MergedRun(Workload workload, RunNames names, BenchReport report) {}
}
