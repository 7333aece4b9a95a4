package io.epochlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DurationHistogramTest {
    @Test
    void countsEachDurationInTheFirstBucketThatIncludesIt() {
        DurationHistogram histogram = new DurationHistogram("request_seconds", "Time per request.");
        LongStream.of(0, 500, 625, 60_000).forEach(durationMs -> histogram.recordNanos(durationMs * 1_000_000));

        var point = histogram.collect().getDataPoints().getFirst();
        assertThat(point.getClassicBuckets().stream()
                        .filter(bucket -> bucket.getCount() == 1)
                        .map(bucket -> bucket.getUpperBound()))
                .containsExactly(0.0001, 0.5, 1.0, Double.POSITIVE_INFINITY);
        assertThat(point.getCount()).isEqualTo(4);
        assertThat(point.getSum()).isEqualTo(61.125);
    }
}
