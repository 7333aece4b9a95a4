package io.epochlog.bench;

import io.epochlog.bench.common.BenchException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One of {@code count} processes that share a run. It runs every client whose index is {@code index} modulo {@code
 * count}.
 *
 * @param startTime when the load starts on all shards; it also identifies the run
 * @param exchange connects the shards that one command started, which then agree on a later start time; else null
 */
public record Shard(
        int index, int count, Instant startTime, @Nullable ShardExchange exchange) {
    public Shard {
        if (index < 0 || index >= count) {
            throw new BenchException("invalid shard " + index + "/" + count + ": expected I/N with I from 0 to N-1");
        }
    }
}
