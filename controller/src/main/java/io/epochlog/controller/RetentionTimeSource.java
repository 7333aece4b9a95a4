package io.epochlog.controller;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.recovery.BarrierTracker;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord.SetRetentionCheckpoint;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R11: advances the retention time by the monotonic clock. Each activation resumes at the last committed value, so its clock is
 * never ahead of an earlier activation's, and no record's age exceeds the true one. Confined to the state thread, for one activation.
 */
final class RetentionTimeSource {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionTimeSource.class);

    /** A failover loses at most this, besides its duration. These log entries do not reach the brokers. */
    private static final long COMMIT_INTERVAL_MS = 5_000;

    private static final int ROUNDS_PER_WARNING = 60;

    private final EventLoop loop;
    private final Map<BrokerIncarnation, Long> reportedTimesMs = new HashMap<>();
    private @Nullable PendingCheckpoint pendingCheckpoint;
    private boolean started;
    private long offsetMs;
    private int waitingRoundCount;

    RetentionTimeSource(EventLoop loop) {
        this.loop = loop;
    }

    /** Requires that the image has a checkpoint. */
    long getTimeMs() {
        return loop.getMonotonicMs() + offsetMs;
    }

    /** Returns 0 until the time has begun. */
    long getTimeOrZeroMs() {
        return started ? getTimeMs() : 0;
    }

    void recordWallClock(BrokerIncarnation broker, long timeMs) {
        if (!started) {
            reportedTimesMs.put(broker, timeMs);
        }
    }

    /** Must also run in the activation's first entry: a clock that started later could be behind a successor's. */
    void runRound(WriteBatch batch) {
        if (batch.getImage().getFeatureVersion() < FeatureVersion.V4) {
            return;
        }
        long committedMs = batch.getState().getRetentionTimeMs();
        if (committedMs == 0) {
            selectFirstTime(batch);
        } else if (!started) {
            startClock(committedMs);
        } else {
            reviewCheckpoint(batch);
            if (!batch.getRecords().isEmpty() || getTimeMs() - committedMs >= COMMIT_INTERVAL_MS) {
                batch.addRecord(new ControllerRecord.SetRetentionTime(getTimeMs()));
            }
        }
    }

    /** Throws if {@code timeMs} is in the future, like a time from an earlier activation or from the wall clocks. */
    void checkElapsed(long timeMs) {
        if (started && timeMs > getTimeMs()) {
            throw new RequestException(
                    ControllerError.STALE_EPOCH, "timeMs=" + timeMs + " is after retentionTimeMs=" + getTimeMs());
        }
    }

    /** Existing records have stamps from the wall clocks, so the time begins at the earliest by which any broker expires them. */
    private void selectFirstTime(WriteBatch batch) {
        MetadataImage image = batch.getImage();
        if (image.getTopics().isEmpty()) {
            // The barrier of the first topic makes this record stable.
            beginTime(batch, new SetRetentionCheckpoint(Math.max(1, loop.getWallClockMs()), true));
            return;
        }
        reportedTimesMs.keySet().removeIf(broker -> !image.isLive(broker));
        long timeMs = image.getBrokers().stream()
                .filter(BrokerState::live)
                .map(BrokerState::identity)
                .filter(broker -> batch.getState().getPartitionIndex().getReplicaCount(broker.brokerId()) > 0)
                .mapToLong(broker -> reportedTimesMs.getOrDefault(broker, 0L))
                .min()
                .orElse(0);
        if (timeMs > 0 && timeMs < Long.MAX_VALUE && BarrierTracker.canAddBarrier(image)) {
            proposeCheckpoint(batch, timeMs);
            beginTime(batch, new SetRetentionCheckpoint(timeMs, false));
            batch.addCommitCallback(
                    () -> LOG.info("Record ages now follow the controllers, from retentionTimeMs={}", timeMs));
        } else if (++waitingRoundCount % ROUNDS_PER_WARNING == 0) {
            LOG.warn("Record ages still follow the wall clocks, because brokers are cut off or their clocks disagree");
        }
    }

    private void beginTime(WriteBatch batch, SetRetentionCheckpoint checkpoint) {
        startClock(checkpoint.timeMs());
        batch.changeImage(checkpoint);
    }

    private void startClock(long timeMs) {
        started = true;
        offsetMs = timeMs - loop.getMonotonicMs();
    }

    /** R16: a checkpoint states only a stable time, or a recovery could resume ahead of restored controllers that have acted. */
    private void reviewCheckpoint(WriteBatch batch) {
        MetadataImage image = batch.getImage();
        SetRetentionCheckpoint checkpoint = image.getRetentionCheckpoint();
        if (pendingCheckpoint == null) {
            if ((!checkpoint.inUse() || getTimeMs() - checkpoint.timeMs() >= RetentionTimeSample.CHECKPOINT_INTERVAL_MS)
                    && BarrierTracker.canAddBarrier(image)) {
                proposeCheckpoint(batch, getTimeMs());
            }
        } else if (image.getHistory().stableBarrier() >= pendingCheckpoint.barrier()) {
            batch.changeImage(new SetRetentionCheckpoint(pendingCheckpoint.timeMs(), true));
            pendingCheckpoint = null;
        }
    }

    private void proposeCheckpoint(WriteBatch batch, long timeMs) {
        batch.addBarrier();
        pendingCheckpoint = new PendingCheckpoint(batch.getImage().getHistory().lastBarrier(), timeMs);
    }

    private record PendingCheckpoint(long barrier, long timeMs) {}
}
