package io.epochlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A seed determines the whole run, whatever ran before it or runs beside it. */
final class DeterminismTest {
    private static final int SEED_COUNT = 30;

    @Test
    void equalSeedsGiveEqualTraces() {
        List<SeedResult> sequential =
                LongStream.rangeClosed(1, SEED_COUNT).mapToObj(SeedRun::runSeed).toList();
        List<SeedResult> parallel = LongStream.rangeClosed(1, SEED_COUNT)
                .parallel()
                .mapToObj(SeedRun::runSeed)
                .toList();

        assertThat(sequential).extracting(SeedResult::traceHash).doesNotHaveDuplicates();
        assertThat(parallel)
                .usingRecursiveFieldByFieldElementComparatorIgnoringFields("failure")
                .isEqualTo(sequential);
    }
}
