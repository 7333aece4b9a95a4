package io.epochlog.storage.segment;

import static io.epochlog.storage.segment.ReadBufferPool.BUFFER_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBufferPoolTest {
    private final ReadBufferPool pool = new ReadBufferPool();

    @Test
    void reusesBufferOncePerAcquisitionAndOnlyAfterItsRelease() {
        Runnable releaseTask =
                pool.createReleaseTask(pool.acquireBuffer(BUFFER_BYTES).putInt(0, 7));
        assertThat(pool.acquireBuffer(BUFFER_BYTES).getInt(0)).isZero();

        releaseTask.run();
        ByteBuffer reused = pool.acquireBuffer(BUFFER_BYTES / 2);
        assertThat(reused.getInt(0)).isEqualTo(7);
        assertThat(reused.capacity()).isEqualTo(BUFFER_BYTES / 2);

        releaseTask.run();
        assertThat(pool.acquireBuffer(BUFFER_BYTES).getInt(0)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {BUFFER_BYTES / 2 - 1, BUFFER_BYTES + 1})
    void doesNotKeepBuffersOfOtherSizes(int sizeBytes) {
        pool.createReleaseTask(pool.acquireBuffer(sizeBytes).putInt(0, 7)).run();

        assertThat(pool.acquireBuffer(BUFFER_BYTES).getInt(0)).isZero();
    }
}
