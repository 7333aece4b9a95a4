package io.epochlog.kafka;

import io.epochlog.metadata.LogPosition;
import io.epochlog.replication.PartitionLeader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** P3: the divergence of a consumer, in the form that Fetch and OffsetForLeaderEpoch report. */
final class DivergenceLookup {
    private DivergenceLookup() {}

    /**
     * Like {@link PartitionLeader#findDivergence}, but the result never has epoch -1, which clients take as "unknown" and
     * answer by skipping to the log end. Without a common epoch, it names the consumer's own.
     */
    static void findDivergence(PartitionLeader leader, int consumerEpoch, Consumer<@Nullable LogPosition> callback) {
        if (consumerEpoch > leader.getEpoch()) {
            callback.accept(null); // The consumer has read from a later leader.
            return;
        }
        leader.findDivergence(
                consumerEpoch,
                divergence -> callback.accept(
                        divergence != null && divergence.epoch() < 0
                                ? new LogPosition(consumerEpoch, divergence.offset())
                                : divergence));
    }
}
