package io.epochlog.replication.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochlog.metadata.PartitionId;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionBoundsTest {
    /** A map allocates over 50 bytes for each, and keeps the key too. */
    @Test
    void allocatesNoObjectForEachPartition() {
        UUID topicId = new UUID(1, 1);
        List<PartitionId> partitionIds = IntStream.range(0, 65_536)
                .mapToObj(index -> new PartitionId(topicId, index))
                .toList();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        PartitionBounds bounds = new PartitionBounds();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        for (PartitionId partitionId : partitionIds) {
            bounds.putOffset(partitionId, 1_000L + partitionId.index());
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(24L * partitionIds.size());
        assertThat(IntStream.of(-1, 0, 65_535, 65_536).mapToObj(index -> bounds.getOffset(topicId, index)))
                .containsExactly(0L, 1_000L, 66_535L, 0L);
        assertThat(bounds.getOffset(new UUID(1, 2), 0)).isZero();
    }
}
