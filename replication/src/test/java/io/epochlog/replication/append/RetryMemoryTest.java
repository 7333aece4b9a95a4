package io.epochlog.replication.append;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.producer.ProducerBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryMemoryTest {
    private final RetryMemory memory = new RetryMemory();
    private final List<Integer> expiredIds = new ArrayList<>();

    @Test
    void evictsLeastRecentlyUsedStateAndExpiresIdleOnes() {
        RetryState first = new RetryState();
        recordUse(first, 0);
        IntStream.range(1, RetryMemory.MAX_STATE_COUNT).forEach(id -> recordUse(new RetryState(), id));
        recordUse(first, 0);
        recordUse(new RetryState(), -1);
        memory.expireStates(RetryMemory.STATE_EXPIRY_MS);
        assertThat(expiredIds).containsExactly(1);
        memory.expireStates(RetryMemory.STATE_EXPIRY_MS + 1);
        assertThat(expiredIds).hasSize(RetryMemory.MAX_STATE_COUNT + 1);
    }

    @Test
    void boundsBytesOfComparisons() {
        int batchBytes = (int) (RetryMemory.MAX_COMPARISON_BYTES / 4);
        assertThat(IntStream.range(0, 9).filter(_ -> memory.reserveComparison(batchBytes)))
                .hasSize(4);
        memory.releaseComparison(batchBytes);
        assertThat(memory.reserveComparison(batchBytes)).isTrue();
    }

    @Test
    void keepsBoundedRefusalsIncludingTheLowest() {
        RetryState state = new RetryState();
        List<ProducerBatch> batches = IntStream.range(1, 100)
                .mapToObj(sequence -> new ProducerBatch((short) 0, sequence, 1, 0))
                .toList();
        batches.forEach(batch -> state.addRefusal(batch, 7));
        assertThat(batches)
                .filteredOn(batch -> state.isRepeated(batch, 7))
                .hasSize(16)
                .contains(batches.getFirst());
    }

    private void recordUse(RetryState state, int id) {
        memory.recordUse(state, 0, () -> expiredIds.add(id));
    }
}
