package io.epochlog.tiering;

import io.epochlog.replication.call.ShardCalls;
import io.epochlog.runtime.objectstore.ObjectStore;
import org.jspecify.annotations.Nullable;

/** What the {@link TieredStorage}s of a broker's shards share. Thread-safe. */
public final class SharedTiering {
    final TieringSettings settings;
    final @Nullable ObjectStore store;
    final ShardCalls<VerificationRequest, VerificationRequest.Reply> verifications = new ShardCalls<>();

    /** {@code settings} apply to each shard. {@code store} is null if the broker has no bucket. */
    public SharedTiering(TieringSettings settings, @Nullable ObjectStore store) {
        this.settings = settings;
        this.store = store;
    }
}
