package io.epochlog.replication.clock;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.PartitionLog;
import java.util.OptionalLong;

/**
 * R11: the time by which a leader stamps, expires and compacts records. It is the controllers' retention time, or the brokers'
 * wall clocks in a cluster that has none yet because its feature version is below 4. Confined to the state thread.
 */
public final class RetentionClock {
    private final ControllerChannel controller;
    private final MedianClock wallClock;
    private final RetentionTimeEstimate estimate;

    public RetentionClock(EventLoop loop, ControllerChannel controller, MedianClock wallClock) {
        this.controller = controller;
        this.wallClock = wallClock;
        estimate = new RetentionTimeEstimate(loop);
        controller.setRetentionTimeListener(estimate::recordSample);
    }

    /** Returns whether batches can be validated and stamped. Appends wait for that. */
    public boolean isReady() {
        return wallClock.isReady() && (!usesRetentionTime() || estimate.isReady());
    }

    /** Returns the stamp for batches that are appended to {@code log} now. */
    public long createStampMs(PartitionLog log) {
        return usesRetentionTime() ? getUpperBoundMs() : wallClock.createStampMs(log);
    }

    public long getUpperBoundMs() {
        return usesRetentionTime() && estimate.hasSample()
                ? MedianClock.roundUpMs(estimate.getUpperBoundMs())
                : wallClock.getAppendTimeMs();
    }

    /** Returns a time that has passed, or nothing if none is known. The controller must confirm it before a deletion. */
    public OptionalLong findExpiryTimeMs() {
        return usesRetentionTime() ? estimate.findLatestTimeMs() : wallClock.findExpiryTimeMs();
    }

    /** After a finalization, tells the controller the latest time at which the retention time may begin. */
    public void handleTick() {
        MetadataImage image = controller.getImage();
        if (image.getFeatureVersion() >= FeatureVersion.V4
                && image.getRetentionCheckpoint().timeMs() == 0) {
            long maxRetentionMs = image.getTopics().stream()
                    .mapToLong(topic -> topic.config().getRetentionMs())
                    .reduce(0, Math::max);
            wallClock
                    .findExpiryTimeMs()
                    .ifPresent(timeMs -> controller.reportWallClock(
                            wallClock.isPrecise()
                                    ? wallClock.subtractRecentJumpsMs(timeMs, maxRetentionMs)
                                    : Long.MAX_VALUE));
        }
    }

    /**
     * Returns whether stamps prove ages. By the wall clocks, a jump while a broker is down equals an outage. The finalization is the
     * operator's declaration that they are right, so the stamps from before it count afterwards.
     */
    public boolean areStampsTrusted() {
        return usesRetentionTime();
    }

    private boolean usesRetentionTime() {
        return controller.getImage().getRetentionCheckpoint().inUse();
    }
}
