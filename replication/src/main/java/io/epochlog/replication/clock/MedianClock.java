package io.epochlog.replication.clock;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.PartitionLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * R11: the time against which a leader validates timestamps. Below feature version 4 it also stamps records, and the
 * retention time begins at it (see {@link RetentionClock}), which alone needs provisional stamps and jumps. It is the median of the wall clocks of this broker's host
 * and of the hosts that it replicates with, so that one wrong clock neither deletes records early nor keeps them. Of
 * an even number of clocks it stamps by the higher middle one and expires by the lower, so that doubt only keeps
 * records longer. Brokers on one host share a clock, and count once. Confined to the state thread.
 *
 * <p>A stamp that no other host's reading confirms is <em>provisional</em>: it may be too early, so nothing expires by it.
 */
public final class MedianClock {
    /** Equal stamps form runs, which cost one replication entry and one WAL entry each. */
    private static final long STAMP_RESOLUTION_MS = 100;

    /** A provisional stamp exceeds a multiple of the resolution by this, so every copy of the stamp carries the mark. */
    private static final long PROVISIONAL_REMAINDER_MS = 1;

    /** Covers the truncation to milliseconds of the readings that a sample combines. */
    private static final long ROUNDING_ERROR_MS = 5;

    /** Otherwise the wrong clock of a peer that has stopped would later form a majority with another wrong clock. */
    private static final long SAMPLE_EXPIRY_MS = 2_000;

    private static final long MAX_PRECISE_WIDTH_MS = 60_000;
    private final EventLoop loop;
    private final int localBrokerId;
    private final Supplier<MetadataImage> imageSource;
    private final Map<Integer, Sample> samplesByBrokerId = new HashMap<>();
    /** The ascending minima of the median's upper bound since each monotonic time. */
    private final NavigableMap<Long, Long> minOffsetsByTime = new TreeMap<>();

    /** The last contact with a peer that can confirm this host's clock. */
    private long lastPeerContactMs = Long.MIN_VALUE / 2;

    private long lastSameHostContactMs = Long.MIN_VALUE / 2;
    private boolean ready;
    private ClockOffset median;
    private ClockOffset localOffset;
    private long lastForwardJumpMs = Long.MIN_VALUE / 2;

    public MedianClock(EventLoop loop, int localBrokerId, Supplier<MetadataImage> imageSource) {
        this.loop = loop;
        this.localBrokerId = localBrokerId;
        this.imageSource = imageSource;
        localOffset = readLocalOffset();
        median = localOffset;
    }

    public static boolean isProvisional(long stampMs) {
        return stampMs % STAMP_RESOLUTION_MS == PROVISIONAL_REMAINDER_MS;
    }

    /** Returns whether a peer has been heard. Appends wait for that, since a stamp from one clock can be too early. */
    boolean isReady() {
        return ready;
    }

    /** Returns false while the middle two of an even number of clocks disagree. */
    boolean isPrecise() {
        return median.upperMs() - median.lowerMs() <= MAX_PRECISE_WIDTH_MS;
    }

    /** Returns a time that is not before the true time, unless stamps are provisional. */
    public long getAppendTimeMs() {
        return roundUpMs(loop.getMonotonicMs() + median.upperMs() + ROUNDING_ERROR_MS);
    }

    /** Returns the stamp for batches that are appended to {@code log} now. */
    public long createStampMs(PartitionLog log) {
        return isConfirmed() ? getAppendTimeMs() : adaptStampMs(getAppendTimeMs() + PROVISIONAL_REMAINDER_MS, log);
    }

    /** Raises a provisional stamp to the last one of {@code log}, which would otherwise do that and remove the mark. */
    public static long adaptStampMs(long stampMs, PartitionLog log) {
        if (!isProvisional(stampMs)) {
            return stampMs;
        }
        long minStampMs = Math.max(stampMs, log.findLastAppendTimeMs(Long.MAX_VALUE));
        return roundUpMs(minStampMs - PROVISIONAL_REMAINDER_MS) + PROVISIONAL_REMAINDER_MS;
    }

    /**
     * Returns whether another host has been heard since the start, and all readings from before the local clock last jumped
     * forward have expired. That jump may be a suspension, which stops the monotonic clock and so leaves those readings behind.
     */
    boolean isConfirmed() {
        return lastPeerContactMs - lastForwardJumpMs > SAMPLE_EXPIRY_MS + 2 * ReplicationSettings.TICK_INTERVAL_MS
                && !hasJumpedForward(readLocalOffset());
    }

    /** Returns a time that is not after the true time, or nothing while no peer confirms this broker's clock. */
    OptionalLong findExpiryTimeMs() {
        long nowMs = loop.getMonotonicMs();
        return nowMs - lastPeerContactMs > SAMPLE_EXPIRY_MS
                ? OptionalLong.empty()
                : OptionalLong.of(nowMs + median.lowerMs() - ROUNDING_ERROR_MS);
    }

    /** Returns {@code expiryTimeMs} without the forward jumps of the median in the last {@code periodMs}, which aged no record. */
    long subtractRecentJumpsMs(long expiryTimeMs, long periodMs) {
        long nowMs = loop.getMonotonicMs();
        Map.Entry<Long, Long> minimum = minOffsetsByTime.ceilingEntry(
                nowMs - Math.min(periodMs, Long.MAX_VALUE / 2) - 2 * ReplicationSettings.TICK_INTERVAL_MS);
        return minimum == null ? expiryTimeMs : Math.min(expiryTimeMs, nowMs + minimum.getValue());
    }

    /** Returns the live brokers of other hosts if this broker has lately heard only its own host, and otherwise none. */
    public List<BrokerIncarnation> listMissingClocks() {
        if (lastSameHostContactMs - lastPeerContactMs <= SAMPLE_EXPIRY_MS) {
            return List.of();
        }
        return imageSource.get().getBrokers().stream()
                .filter(broker -> broker.live() && !broker.profile().machine().equals(getHostName(localBrokerId)))
                .map(BrokerState::identity)
                .toList();
    }

    /** Returns by how much this broker's clock is certainly ahead of the median, or if negative, behind it. */
    public long getLocalSkewMs() {
        long localMs = readLocalOffset().lowerMs();
        return localMs > median.upperMs() ? localMs - median.upperMs() : Math.min(0, localMs - median.lowerMs());
    }

    /** Notes the bounds of the peer's wall clock minus this broker's monotonic clock. */
    public void recordSample(int brokerId, long lowerOffsetMs, long upperOffsetMs) {
        recordContact(brokerId);
        Sample previous = samplesByBrokerId.put(
                brokerId, new Sample(loop.getMonotonicMs(), new ClockOffset(lowerOffsetMs, upperOffsetMs)));
        if (previous == null || isExpired(previous)) {
            updateMedian();
        }
    }

    /** Protocol version 1 has no readings. Among such peers the local clock decides, or disks would fill in an upgrade. */
    public void recordPeerWithoutReadings(int brokerId) {
        recordContact(brokerId);
    }

    /** Runs on each tick, so that an append only reads the result. */
    public void updateMedian() {
        ClockOffset newLocalOffset = readLocalOffset();
        if (hasJumpedForward(newLocalOffset)) {
            lastForwardJumpMs = loop.getMonotonicMs();
        }
        localOffset = newLocalOffset;
        samplesByBrokerId.values().removeIf(this::isExpired);
        Map<String, List<ClockOffset>> offsetsByHost = new HashMap<>();
        offsetsByHost.put(getHostName(localBrokerId), new ArrayList<>(List.of(localOffset)));
        samplesByBrokerId.forEach((brokerId, sample) -> offsetsByHost
                .computeIfAbsent(getHostName(brokerId), _ -> new ArrayList<>())
                .add(sample.offset()));
        median = computeMedian(
                offsetsByHost.values().stream().map(MedianClock::computeMedian).toList());
        if (findExpiryTimeMs().isPresent()
                && !imageSource.get().getRetentionCheckpoint().inUse()) {
            recordOffset(loop.getMonotonicMs(), roundUpMs(median.upperMs()) - STAMP_RESOLUTION_MS);
        }
    }

    private void recordOffset(long monotonicMs, long offsetMs) {
        while (!minOffsetsByTime.isEmpty() && minOffsetsByTime.lastEntry().getValue() >= offsetMs) {
            minOffsetsByTime.pollLastEntry();
        }
        minOffsetsByTime.putIfAbsent(monotonicMs, offsetMs);
    }

    /** A peer on this host shares its clock. It confirms that clock only if the cluster has no other. */
    private void recordContact(int brokerId) {
        ready = true;
        String localHost = getHostName(localBrokerId);
        if (!getHostName(brokerId).equals(localHost)
                || imageSource.get().getBrokers().stream()
                        .allMatch(broker -> broker.profile().machine().equals(localHost))) {
            lastPeerContactMs = loop.getMonotonicMs();
        } else {
            lastSameHostContactMs = loop.getMonotonicMs();
        }
    }

    private String getHostName(int brokerId) {
        BrokerState broker = imageSource.get().findBroker(brokerId);
        return broker == null ? "" : broker.profile().machine();
    }

    /** Samples age only while some other host is heard, so an isolated leader never stamps by its own clock alone. */
    private boolean isExpired(Sample sample) {
        return lastPeerContactMs - sample.arrivalMs() > SAMPLE_EXPIRY_MS;
    }

    private boolean hasJumpedForward(ClockOffset newLocalOffset) {
        return newLocalOffset.lowerMs() - localOffset.upperMs() > STAMP_RESOLUTION_MS;
    }

    static long roundUpMs(long timeMs) {
        return Math.ceilDiv(timeMs, STAMP_RESOLUTION_MS) * STAMP_RESOLUTION_MS;
    }

    private ClockOffset readLocalOffset() {
        // The thread can be suspended between two readings, so the wall clock is read between two monotonic ones.
        long beforeMs = loop.getMonotonicMs();
        long wallClockMs = loop.getWallClockMs();
        return new ClockOffset(wallClockMs - loop.getMonotonicMs(), wallClockMs - beforeMs);
    }

    private static ClockOffset computeMedian(Collection<ClockOffset> offsets) {
        long[] lowerBounds =
                offsets.stream().mapToLong(ClockOffset::lowerMs).sorted().toArray();
        long[] upperBounds =
                offsets.stream().mapToLong(ClockOffset::upperMs).sorted().toArray();
        return new ClockOffset(lowerBounds[(offsets.size() - 1) / 2], upperBounds[offsets.size() / 2]);
    }

    /** The bounds of a wall clock minus this broker's monotonic clock. */
    private record ClockOffset(long lowerMs, long upperMs) {}

    private record Sample(long arrivalMs, ClockOffset offset) {}
}
