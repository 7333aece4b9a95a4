package io.epochlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The quick campaign, and the reproducibility of its seeds. */
final class CampaignTest {
    /**
     * Expected failures: the seeds that reach a known issue of the README, with their violations. The first is a batch that expired
     * while damaged, and the second a follower that restarted at feature version 1. The test fails once either passes.
     */
    private static final Map<Long, String> EXPECTED_FAILURES_BY_SEED = Map.of(
            553L, "error=INVALID_RECORD for SentBatch[recordIds=[4294967337],",
            1_763L, "progress: no success within 30000 ms for [producerId=4000002 ");

    @Test
    void firstSeedsKeepEveryPromise() throws InterruptedException {
        Campaign.Report report = Campaign.runSeeds(1, 200, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertThat(report.failures()).isEmpty();
        assertThat(report.seedCountsByBranch())
                .containsKeys(
                        "runs_from_feature_version_1_to_1",
                        "runs_from_feature_version_1_to_3",
                        "runs_from_feature_version_2_to_2",
                        "runs_from_feature_version_2_to_3",
                        "runs_from_feature_version_3_to_3");
    }

    @Test
    @Tag("long")
    void quickCampaignFailsOnlyByKnownIssuesAndReachesEveryRareBranch() throws InterruptedException {
        Campaign.Report report = Campaign.runSeeds(
                1,
                Campaign.MIN_SEEDS_FOR_COVERAGE,
                Runtime.getRuntime().availableProcessors(),
                EXPECTED_FAILURES_BY_SEED.size() + 1,
                _ -> {});

        assertThat(report.failures())
                .filteredOn(result -> !EXPECTED_FAILURES_BY_SEED.containsKey(result.seed()))
                .isEmpty();
        assertThat(report.failures())
                .hasSize(EXPECTED_FAILURES_BY_SEED.size())
                .allSatisfy(result -> assertThat(
                                result.failure().lines().findFirst().orElseThrow())
                        .contains(EXPECTED_FAILURES_BY_SEED.get(result.seed())));
        assertThat(report.missedBranches()).isEmpty();
        assertThat(report.seedCount()).isEqualTo(Campaign.MIN_SEEDS_FOR_COVERAGE);
    }
}
