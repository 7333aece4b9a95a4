package io.epochlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.producer.SegmentDropMatchTest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Retention of one log must not fill the segments of slow logs with padding. */
class DropPacerTest {
    private static final int SLOW_LOG_COUNT = 200;
    private static final long DELAY_MS = StorageSettings.DEFAULTS.checkpointDelayMs();

    private final StoreFixture fixture = new StoreFixture(1, StorageSettings.DEFAULTS);
    private final List<PartitionLog> slowLogs = new ArrayList<>();

    @BeforeEach
    void createLogs() {
        fixture.openStore();
        fixture.getLog().startEpoch(0);
        for (int index = 1; index <= SLOW_LOG_COUNT; index++) {
            slowLogs.add(fixture.observeLog(StoreFixture.createPartitionId(index)));
            slowLogs.getLast().startEpoch(0);
        }
    }

    @Test
    void slowLogsTakeAtMostTwiceTheirSizeBesideContinuousRetention() {
        appendSegment(100_000);
        long batchBytes = 0;
        for (int round = 0; round < 60; round++) {
            TestBatches.appendBatch(fixture.getLog(), TestBatches.Sequence.NONE, 1, 10_000);
            SegmentDropMatchTest.expireRecords(fixture);
            batchBytes += appendToSlowLogs();
            fixture.simulation.runForMs(DELAY_MS);
        }
        fixture.forceCheckpoint();

        // Each file has a last, partial block at any checkpoint rate.
        assertThat(fixture.listFiles(".segment").stream()
                        .mapToLong(path -> fixture.disk.getFileSize(path) - Disk.BLOCK_SIZE)
                        .sum())
                .isBetween(batchBytes / 2, 2 * batchBytes);
    }

    @Test
    void smallSegmentIsDroppedAfterADelayThatFollowsThePadding() {
        assertThat(measureDropMs(100_000, () -> {})).isBetween(20 * DELAY_MS, 26 * DELAY_MS);
    }

    @Test
    void largeSegmentIsDroppedAfterOneDelay() {
        assertThat(measureDropMs(16_000_000, () -> {})).isLessThan(2 * DELAY_MS);
    }

    @Test
    void fullDiskDropsAfterOneDelay() {
        assertThat(measureDropMs(100_000, () -> {
                    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + 50_000_000);
                    fixture.simulation.runForMs(1_000);
                    appendToSlowLogs();
                    fixture.waitUntil(fixture.store::isDiskFull);
                }))
                .isLessThan(2 * DELAY_MS);
    }

    private long measureDropMs(int segmentBytes, Runnable setUp) {
        appendSegment(segmentBytes);
        String path = fixture.listFiles(".segment").getFirst();
        appendToSlowLogs();
        setUp.run();
        long startMs = fixture.simulation.getNowMs();
        SegmentDropMatchTest.expireRecords(fixture);
        fixture.simulation.runUntil(() -> !fixture.disk.exists(path), 100 * DELAY_MS);
        return fixture.simulation.getNowMs() - startMs;
    }

    private void appendSegment(int sizeBytes) {
        fixture.appendEpoch(1, sizeBytes / 1_000, 1_000);
        fixture.forceCheckpoint();
    }

    @CanIgnoreReturnValue
    private long appendToSlowLogs() {
        return slowLogs.stream()
                .mapToLong(log -> TestBatches.appendBatch(log, TestBatches.Sequence.NONE, 1, 100)
                        .remaining())
                .sum();
    }
}
