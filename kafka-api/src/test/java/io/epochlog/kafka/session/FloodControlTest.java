package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.runtime.BatchingDelay;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.testkit.InMemoryMetrics;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.Test;

/** All rates are in simulated time. */
class FloodControlTest {
    private static final int VALUE_BYTES = 20_000;

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
    private final Topic topic = cluster.createTopic("events", 2);
    private final TestClient heavy = cluster.connectClient(1);
    private final TestClient light = cluster.connectClient(1);
    private final FloodControl.Signals signals = new FloodControl.Signals();
    private int heavySequence;
    private int lightSequence;
    private boolean lightActive = true;
    private long nowMs;

    @Test
    void heavyProducerGetsMinimumRateWhileOthersAreDelayedAndLosesNothing() {
        cluster.setSaturated(1, true);
        countRequests(500, this::sendLargeBatch);
        assertThat(countRequests(500, this::sendLargeBatch) * VALUE_BYTES).isBetween(2_400_000, 2_600_000);

        for (int offset = 0; offset < heavySequence; offset++) {
            assertThat(heavy.receiveProduceResponse().baseOffset()).isEqualTo(offset);
        }
    }

    @Test
    void heavyProducerIsNotPausedWithoutOtherProducers() {
        cluster.setSaturated(1, true);
        lightActive = false;
        assertThat(countRequests(1_000, this::sendLargeBatch)).isEqualTo(1_000);
    }

    @Test
    void limitEndsOneSecondAfterTheLastLightRequest() {
        FloodControl control = createControl();
        computeLimit(control, 5, 1_000);
        assertThat(computeLimit(control, 100, 1_000)).isEqualTo(FloodControl.MIN_BYTES_PER_SECOND);
        assertThat(control.chargeBytes(0, nowMs + 900)).isLessThan(2 * FloodControl.MIN_BYTES_PER_SECOND);
        assertThat(control.chargeBytes(0, nowMs + 1_001)).isEqualTo(FloodControl.MAX_BYTES_PER_SECOND);
    }

    @Test
    void delayOnOneShardLimitsHeavyConnectionsOfAnother() {
        FloodControl lightShard = createControl();
        FloodControl heavyShard = createControl();
        long limit = 0;
        for (nowMs = 0; nowMs < 2_000; nowMs += 10) {
            lightShard.recordLatency(nowMs < 1_000 ? 5 : 100, nowMs);
            limit = heavyShard.chargeBytes(1_000_000, nowMs);
        }

        assertThat(limit).isEqualTo(FloodControl.MIN_BYTES_PER_SECOND);
        assertThat(heavyShard.chargeBytes(0, nowMs + 1_100)).isEqualTo(FloodControl.MAX_BYTES_PER_SECOND);
    }

    @Test
    void producerWithQuotaIsLimitedOnlyByThat() {
        QuotaEntity entity = new QuotaEntity(QuotaEntity.Selector.ABSENT, QuotaEntity.Selector.DEFAULT);
        cluster.controller.commitRecords(
                List.of(new MetadataRecord.PutQuotas(entity, Map.of("producer_byte_rate", "100000000"))));
        cluster.setSaturated(1, true);
        assertThat(countRequests(1_000, this::sendLargeBatch)).isEqualTo(1_000);
    }

    @Test
    void metadataLoopIsPausedOnlyWhileOthersAreDelayed() {
        Runnable sendRequest = () -> heavy.sendRequest(new MetadataRequestData());
        assertThat(countRequests(1_000, sendRequest)).isEqualTo(1_000);
        assertThat(cluster.getCount(1, "kafka_flood_pauses_total")).isZero();

        cluster.setSaturated(1, true);
        countRequests(500, sendRequest);
        assertThat(countRequests(1_000, sendRequest)).isBetween(275, 310);
        assertThat(cluster.getCount(1, "kafka_flood_pauses_total")).isPositive();

        cluster.setSaturated(1, false);
        countRequests(4_000, sendRequest);
        assertThat(countRequests(1_000, sendRequest)).isEqualTo(1_000);
    }

    @Test
    void metadataRequestsDoNotPauseConnectionThatFetches() {
        heavy.fetchPartition(topic, new FetchPartition().setPartitionMaxBytes(1 << 20));
        cluster.setSaturated(1, true);

        assertThat(countRequests(1_500, () -> heavy.sendRequest(new MetadataRequestData())))
                .isEqualTo(1_500);
    }

    @Test
    void onlyLatencyAboveTheBaselineLowersTheLimit() {
        FloodControl control = createControl();
        assertThat(computeLimit(control, 200, 1_000)).isEqualTo(FloodControl.MAX_BYTES_PER_SECOND);
        assertThat(computeLimit(control, 250, 1_000)).isEqualTo(FloodControl.MIN_BYTES_PER_SECOND);
        assertThat(computeLimit(control, 250, 40_000)).isEqualTo(FloodControl.MAX_BYTES_PER_SECOND);
    }

    @Test
    void limitFallsBelowTheActualRateWithinThreeWindows() {
        FloodControl control = createControl();
        computeLimit(control, 5, 999);
        for (int count = 0; count < 150; count++) {
            control.recordLatency(100, ++nowMs);
            control.chargeBytes(50_000, nowMs);
        }
        assertThat(control.chargeBytes(0, ++nowMs)).isBetween(20_000_000L, 30_000_000L);
    }

    private long computeLimit(FloodControl control, long latencyMs, int durationMs) {
        for (int count = 0; count < durationMs; count++) {
            control.recordLatency(latencyMs, ++nowMs);
        }
        return control.chargeBytes(0, nowMs);
    }

    private void sendLargeBatch() {
        heavy.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(heavySequence++, 1, VALUE_BYTES)));
    }

    /** Runs {@code sendRequest} in each millisecond in which the broker reads the heavy connection. */
    private int countRequests(int durationMs, Runnable sendRequest) {
        int requestCount = 0;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            if (!heavy.readingPaused) {
                sendRequest.run();
                requestCount++;
            }
            if (lightActive && elapsedMs % 10 == 0) {
                light.sendRequest(
                        Requests.createProduce(topic, 1, Requests.createBatch(lightSequence++, 1, VALUE_BYTES)));
            }
            cluster.simulation.runForMs(1);
            assertThat(light.readingPaused).isFalse();
        }
        return requestCount;
    }

    private FloodControl createControl() {
        return new FloodControl(new BatchingDelay(), signals, new InMemoryMetrics(), nowMs);
    }
}
