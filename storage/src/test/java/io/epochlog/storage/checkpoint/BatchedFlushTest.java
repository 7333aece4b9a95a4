package io.epochlog.storage.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.TestBatches.Sequence;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.StorageSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checkpoints in which several logs share a write call, and in which a log's chunks span calls and segments. */
class BatchedFlushTest {
    private static final int LOG_COUNT = 7;
    private static final int KIB = 1024;

    /** A writer's buffer holds 16 chunks, and no checkpoint starts by itself. */
    private static final StorageSettings SETTINGS = new StorageSettings(
            1024 * KIB,
            64 * KIB,
            512 * KIB,
            200,
            256 * KIB,
            512 * KIB,
            3_000_000,
            24 * KIB,
            KIB,
            2,
            1,
            100,
            8,
            24,
            0,
            50,
            AdoptionSettings.DEFAULTS);

    private final Map<PartitionId, List<ByteBuffer>> expectedBatches = new LinkedHashMap<>();

    @Test
    void fullDiskAtAnyWriteLosesNoChunkOfTheOtherLogs() {
        int failedCheckpointCount = 0;
        for (int freeBytes = 0; freeBytes < 160 * KIB; freeBytes += 4 * KIB) {
            StoreFixture fixture = prepareSecondCheckpoint(freeBytes);
            requestCheckpoint(fixture);
            fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + freeBytes);
            fixture.simulation.runForMs(500);
            failedCheckpointCount += fixture.getCount("failed_writes") > 0 ? 1 : 0;

            fixture.disk.setCapacityBytes(1L << 40);
            fixture.evictCache();

            checkLogs(fixture);
        }
        assertThat(failedCheckpointCount).isGreaterThan(10);
    }

    /** The shared write can fail inside the flush of any later log. */
    @Test
    void unwritableSegmentLosesNoChunkOfAnyLog() {
        int segmentCount = prepareSecondCheckpoint(0).listFiles(".segment").size();
        assertThat(segmentCount).isGreaterThanOrEqualTo(LOG_COUNT);
        for (int index = 0; index < segmentCount; index++) {
            StoreFixture fixture = prepareSecondCheckpoint(0);
            fixture.disk.failWrites(fixture.listFiles(".segment").get(index));

            fixture.evictCache();

            checkLogs(fixture);
        }
    }

    @Test
    void powerLossAtAnyOperationLosesNoBatch() {
        int operationCount = 0;
        for (boolean crashed = true; crashed; operationCount++) {
            StoreFixture fixture = prepareSecondCheckpoint(operationCount);
            requestCheckpoint(fixture);
            fixture.disk.crashAfterOperations(operationCount);
            fixture.simulation.runForMs(500);
            crashed = !fixture.node.isRunning();

            fixture.restartAfterPowerLoss();
            fixture.evictCache();

            checkLogs(fixture);
        }
        assertThat(operationCount).isGreaterThan(3 * LOG_COUNT);
    }

    private StoreFixture prepareSecondCheckpoint(long seed) {
        expectedBatches.clear();
        StoreFixture fixture = new StoreFixture(seed, SETTINGS);
        fixture.openStore();
        for (int index = 0; index < LOG_COUNT; index++) {
            fixture.observeLog(StoreFixture.createPartitionId(index)).startEpoch(1);
            expectedBatches.put(StoreFixture.createPartitionId(index), new ArrayList<>());
        }
        appendBatches(fixture);
        fixture.forceCheckpoint();
        appendBatches(fixture);
        return fixture;
    }

    private void appendBatches(StoreFixture fixture) {
        expectedBatches.forEach((partitionId, batches) -> {
            for (int count = 0; count <= partitionId.index(); count++) {
                batches.add(TestBatches.appendBatch(
                        fixture.observeLog(partitionId), Sequence.NONE, 1, 700 + partitionId.index()));
            }
        });
    }

    /** A deletion starts a checkpoint after {@code checkpointDelayMs}. */
    private static void requestCheckpoint(StoreFixture fixture) {
        PartitionId partitionId = StoreFixture.createPartitionId(LOG_COUNT);
        fixture.store.getOrCreateLog(partitionId);
        fixture.store.deleteLog(partitionId);
        fixture.awaitDurable();
    }

    private void checkLogs(StoreFixture fixture) {
        expectedBatches.forEach((partitionId, batches) ->
                assertThat(fixture.readLog(fixture.observeLog(partitionId))).isEqualTo(batches));
        assertThat(fixture.getCount("damage_detections")).isZero();
    }
}
