package io.epochlog.bench;

import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.verify.PartitionDigest;
import io.epochlog.bench.verify.Verification;
import java.util.List;
import java.util.Map;

/** Everything that one process observed. Shards store it in a file for {@code bench merge}. */
public record ShardResult(
        String runId,
        int shardIndex,
        int shardCount,
        Map<String, String> workloadProperties,
        Measurements measurements,
        Verification verification,
        List<PartitionDigest> digests) {}
