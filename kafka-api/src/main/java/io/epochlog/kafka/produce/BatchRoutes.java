package io.epochlog.kafka.produce;

import io.epochlog.metadata.Topic;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The owners to which one shard passes the batches of one topic. Results of different owners can overtake each other, which {@link
 * RetryOrder} must not see. So a partition changes its owner only while none of its batches awaits a result. Confined to that shard.
 */
final class BatchRoutes {
    /** The result of {@link #acquireOwner} while earlier batches are at the previous owner. */
    static final int CHANGING = -1;

    // The columns of a partition's row, which shares a cache line.
    private static final int CURRENT_OWNER = 0;
    private static final int ACTIVE_OWNER = 1;
    private static final int ACTIVE_COUNT = 2;
    private static final int COLUMN_COUNT = 3;
    private static final int UNRESOLVED = -1;

    private final OwnerFinder ownerFinder;
    private @Nullable Topic topic;
    private int[] rows = {};

    interface OwnerFinder {
        int findOwnerIndex(@Nullable Topic topic, int partitionIndex);
    }

    BatchRoutes(OwnerFinder ownerFinder) {
        this.ownerFinder = ownerFinder;
    }

    @SuppressWarnings("ReferenceEquality")
    void updateTopic(Topic currentTopic) {
        if (topic != currentTopic) {
            topic = currentTopic;
            int length = COLUMN_COUNT * currentTopic.partitions().size();
            rows = length > rows.length ? Arrays.copyOf(rows, length) : rows;
            for (int row = 0; row < rows.length; row += COLUMN_COUNT) {
                rows[row + CURRENT_OWNER] = UNRESOLVED;
            }
        }
    }

    boolean hasPartition(int partitionIndex) {
        return partitionIndex >= 0 && partitionIndex < rows.length / COLUMN_COUNT;
    }

    /** Returns the shard for a batch, whose result needs {@link #releaseOwner}, or {@link #CHANGING}. Requires {@link #hasPartition}. */
    int acquireOwner(int partitionIndex) {
        int row = COLUMN_COUNT * partitionIndex;
        if (rows[row + CURRENT_OWNER] == UNRESOLVED) {
            rows[row + CURRENT_OWNER] = ownerFinder.findOwnerIndex(topic, partitionIndex);
        }
        int ownerIndex = rows[row + CURRENT_OWNER];
        if (rows[row + ACTIVE_COUNT] > 0 && rows[row + ACTIVE_OWNER] != ownerIndex) {
            return CHANGING;
        }
        rows[row + ACTIVE_OWNER] = ownerIndex;
        rows[row + ACTIVE_COUNT]++;
        return ownerIndex;
    }

    void releaseOwner(int partitionIndex) {
        rows[COLUMN_COUNT * partitionIndex + ACTIVE_COUNT]--;
    }
}
