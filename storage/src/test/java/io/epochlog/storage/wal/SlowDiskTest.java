package io.epochlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.TestBatches;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.StorageSettings;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A slow disk gets less work, and only a hung one counts as unable to append. */
final class SlowDiskTest {
    private static final int STEP_BYTES = 1_000;
    private static final long NANOS_PER_MS = 1_000_000;

    private final AtomicLong nowNanos = new AtomicLong();
    private final WriteProgress progress = new WriteProgress(nowNanos::get, STEP_BYTES);

    @Test
    void largeFrameStallsOnlySinceItsLastStep() {
        beginFrame();
        for (int stepIndex = 0; stepIndex < 10; stepIndex++) {
            writeBytes(STEP_BYTES, 300);
        }
        nowNanos.addAndGet(200 * NANOS_PER_MS);
        assertThat(progress.getStallMs()).isEqualTo(200);

        progress.endFrame();
        assertThat(progress.getStallMs()).isZero();
    }

    @Test
    void smallWritesAndRetriesAreNoProgress() {
        beginFrame();
        writeBytes(STEP_BYTES / 2, 1_000);
        progress.beginAttempt();
        writeBytes(STEP_BYTES, 1_000);

        assertThat(progress.getStallMs()).isEqualTo(2_000);
    }

    @Test
    void deviceWithUniformlyHighLatencyIsNotSlow() {
        for (int frameIndex = 0; frameIndex < 10; frameIndex++) {
            beginFrame();
            writeBytes(1, 80);
            progress.endFrame();
        }
        assertThat(progress.isSlow()).isFalse();

        beginFrame();
        writeBytes(1, 400);
        assertThat(progress.isSlow()).isTrue();
    }

    @Test
    void backlogWithAnAdvancingCheckpointIsNoStall() {
        AppendStallTracker tracker = new AppendStallTracker();
        for (int second = 0; second <= 10; second++) {
            assertThat(tracker.measureStallMs(1_000L * second, true, new AppendStallTracker.Progress(7, second / 20.0)))
                    .isZero();
        }
        assertThat(tracker.measureStallMs(13_000, true, new AppendStallTracker.Progress(7, 0.5)))
                .isEqualTo(1_500);
    }

    @Test
    void backlogLimitFollowsTheWriteRate() {
        StoreFixture fixture = StoreFixture.startStore(1);
        long maxBytes = StorageSettings.TINY.walBacklogBytes();
        fixture.node.stallLoops("wal", 1_000);
        fixture.appendEpoch(1, 1, 10);
        fixture.awaitDurable();
        fixture.node.stallLoops("wal", 1_000);
        fixture.appendEpoch(2, 20, 1_000);
        fixture.awaitDurable();
        assertThat(fixture.store.getBacklogLimitBytes()).isBetween(maxBytes / 8, maxBytes / 4);

        for (int epoch = 3; epoch < 20; epoch++) {
            fixture.appendEpoch(epoch, 20 + 4L * (epoch - 2), 1_000);
            fixture.awaitDurable();
        }
        assertThat(fixture.store.getBacklogLimitBytes()).isEqualTo(maxBytes);
    }

    @Test
    void slowSmallFrameKeepsTheBacklogLimit() {
        BacklogLimit limit = new BacklogLimit(32 << 20);
        limit.recordFrame(1 << 20, 1_000);

        assertThat(limit.getLimitBytes()).isEqualTo(32 << 20);
    }

    @Test
    void checkpointBeginsWithSmallBatchesOnlyWhileTheWalIsSlow() {
        StoreFixture fixture = StoreFixture.startStore(1);
        fixture.appendEpoch(1, 1, 10);
        fixture.runCheckpoint();
        assertThat(fixture.getCount("limited_checkpoint_batches")).isZero();

        int logCount = 10;
        for (int index = 1; index <= logCount; index++) {
            PartitionLog log = fixture.observeLog(StoreFixture.createPartitionId(index));
            log.startEpoch(1);
            TestBatches.appendBatch(log, new TestBatches.Sequence(1, 0, 0), 1, 10);
        }
        fixture.node.stallLoops("wal", 100);
        fixture.runCheckpoint();
        assertThat(fixture.getCount("limited_checkpoint_batches")).isEqualTo(2);

        fixture.restartAfterPowerLoss();
        for (int index = 1; index <= logCount; index++) {
            assertThat(fixture.readLog(fixture.observeLog(StoreFixture.createPartitionId(index))))
                    .hasSize(1);
        }
    }

    private void beginFrame() {
        progress.beginFrame();
        progress.beginAttempt();
    }

    private void writeBytes(int sizeBytes, long durationMs) {
        nowNanos.addAndGet(durationMs * NANOS_PER_MS);
        progress.recordWrite(sizeBytes);
    }
}
