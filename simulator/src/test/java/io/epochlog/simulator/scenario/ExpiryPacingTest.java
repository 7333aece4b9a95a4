package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker A leads many partitions, whose first batches become due together. */
final class ExpiryPacingTest extends RetentionTestBase {
    private static final int PARTITION_COUNT = 40;

    ExpiryPacingTest() {
        super(FeatureVersion.V3, PARTITION_COUNT);
    }

    @Test
    void retentionOfDaysCommitsOneExpiryPerSecond() {
        awaitFirstExpiryOfDayOldRecords();
        scenario.runForMs(20_500);
        assertThat(countExpiredPartitions()).isEqualTo(21);

        scenario.runForMs(20_000);
        assertThat(countExpiredPartitions()).isEqualTo(PARTITION_COUNT);
    }

    @Test
    void shortenedRetentionTakesEffectInOneRound() {
        awaitFirstExpiryOfDayOldRecords();
        setRetention(A, DAY_MS / 2);

        assertAllExpireWithinMs(1_100);
    }

    @ParameterizedTest(name = "brokerId={0}")
    @ValueSource(ints = {A, B})
    void fullDiskEndsThePacing(int brokerId) throws IOException {
        awaitFirstExpiryOfDayOldRecords();
        scenario.fillDisks(brokerId);

        assertAllExpireWithinMs(1_100);
    }

    @Test
    void shortRetentionIsPrompt() {
        beginRetentionTime();
        setRetention(A, 10_000);
        commitBatches();

        assertAllExpireWithinMs(10_000 + 1_600);
    }

    @Test
    void sizeLimitTakesEffectInOneRound() {
        beginRetentionTime();
        commitBatches();
        commitBatches();
        setTopicSetting(A, "retention.bytes", 1);

        assertAllExpireWithinMs(1_100);
    }

    /** At the finalization, a jump of the clocks while the brokers were down counts as elapsed time. */
    private void awaitFirstExpiryOfDayOldRecords() {
        setRetention(A, DAY_MS);
        commitBatches();
        List.of(A, B, C).forEach(scenario.checker.getDeletionChecker()::recordWrongClock);
        restartAllBrokers(DAY_MS - 20_000);
        beginRetentionTime();
        assertThat(IntStream.range(0, PARTITION_COUNT))
                .allMatch(index -> scenario.findLeader(A, new PartitionId(Scenario.TOPIC_ID, index)) != null);
        scenario.waitUntil(() -> countExpiredPartitions() > 0);
    }

    private void beginRetentionTime() {
        finalizeUpgrade();
        scenario.waitUntil(this::usesRetentionTime);
    }

    private void commitBatches() {
        KafkaTestClient client = scenario.connectClient(A);
        long producerId = scenario.simulation.getNowMs();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            assertThat(client.produceBatch(index, KafkaTestClient.createBatch(producerId, 0, 1)))
                    .startsWith("offset=");
        }
    }

    private void assertAllExpireWithinMs(long delayMs) {
        scenario.runForMs(delayMs);
        assertThat(countExpiredPartitions()).isEqualTo(PARTITION_COUNT);
    }

    private long countExpiredPartitions() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(index -> scenario.findLog(A, new PartitionId(Scenario.TOPIC_ID, index)))
                .filter(log -> log != null && log.getLogStartOffset() > 0)
                .count();
    }
}
