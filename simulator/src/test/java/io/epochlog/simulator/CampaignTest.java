package io.epochlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The quick campaign, and the reproducibility of its seeds. */
final class CampaignTest {
    @Test
    void firstSeedsKeepEveryPromise() throws InterruptedException {
        Campaign.Report report = Campaign.runSeeds(1, 200, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertThat(report.failures()).isEmpty();
        assertThat(report.seedCountsByBranch())
                .containsKeys(
                        "runs_from_feature_version_1_to_1",
                        "runs_from_feature_version_1_to_5",
                        "runs_from_feature_version_2_to_2",
                        "runs_from_feature_version_2_to_5",
                        "runs_from_feature_version_3_to_3",
                        "runs_from_feature_version_3_to_5",
                        "runs_from_feature_version_4_to_4",
                        "runs_from_feature_version_4_to_5",
                        "runs_from_feature_version_5_to_5",
                        "runs_with_shards",
                        "runs_without_shards");
    }

    @Test
    void seedsWithEndTxnOfKafkaJsKeepEveryPromise() throws InterruptedException {
        long firstSeed = TransactionWorkload.FIRST_KAFKAJS_SEED;

        Campaign.Report report = Campaign.runSeeds(
                firstSeed, firstSeed + 15, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertThat(report.failures()).isEmpty();
    }

    @Test
    @Tag("long")
    void quickCampaignKeepsEveryPromiseAndReachesEveryRareBranch() throws InterruptedException {
        Campaign.Report report = Campaign.runSeeds(
                1, Campaign.MIN_SEEDS_FOR_COVERAGE, Runtime.getRuntime().availableProcessors(), 1, _ -> {});

        assertThat(report.failures()).isEmpty();
        assertThat(report.missedBranches()).isEmpty();
        assertThat(report.hasPassed()).isTrue();
    }
}
