package io.epochlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.InMemoryMetrics;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QueueDepthLimiterTest {
    @ParameterizedTest
    @CsvSource({"false, 40, 3-13", "true, 40, 3-7 7-11 11-13", "true, 2, 3-7 7-13"})
    void rangeIsSplitWhileTheWalAndTheDeviceAreSlow(boolean walSlow, long batchMs, String expectedRanges)
            throws IOException {
        AtomicLong nowNanos = new AtomicLong();
        QueueDepthLimiter limiter = new QueueDepthLimiter(
                () -> walSlow, nowNanos::get, new InMemoryMetrics().createCounter("batches_total", "Batches"));
        List<String> ranges = new ArrayList<>();

        limiter.runSyncTask(3, 13, (firstIndex, endIndex) -> {
            ranges.add(firstIndex + "-" + endIndex);
            nowNanos.addAndGet(batchMs * 1_000_000);
        });

        assertThat(String.join(" ", ranges)).isEqualTo(expectedRanges);
    }
}
