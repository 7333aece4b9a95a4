package io.epochlog.bench.measure;

import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Measures stalls: intervals in which a record was due on a partition and the partition acknowledged nothing, or
 * delivered nothing new to a group. Stalls that end during the warm-up are ignored. Thread-safe.
 */
public final class StallTracker {
    /** A stall starts with a record intended just before its fault; this shifts it into the fault's second. */
    private static final long MAX_ATTRIBUTION_DELAY_US = 500_000;

    /** The time within which a partition is to resume after a failover. */
    private static final long LONG_STALL_US = 1_000_000;

    private final int observerCount;
    private final long warmupEndUs;
    private final AtomicLongArray lastProgressTimesUs;
    private final AtomicLongArray longestStallsUs;
    private final Set<Measurements.LongStall> longStalls = ConcurrentHashMap.newKeySet();
    private final AtomicLongArray longestWriteStallsUs;

    public StallTracker(Workload workload) {
        observerCount = workload.topology().groupCount() + 1;
        warmupEndUs = workload.schedule().warmupSeconds() * 1_000_000L;
        lastProgressTimesUs =
                new AtomicLongArray(Math.multiplyExact(workload.topology().partitionCount(), observerCount));
        longestStallsUs = new AtomicLongArray(workload.schedule().getLoadSeconds());
        longestWriteStallsUs = new AtomicLongArray(longestStallsUs.length());
    }

    public void recordAcknowledgement(RecordIdentity identity, long timeUs) {
        recordProgress(observerCount - 1, identity, timeUs);
    }

    public void recordDelivery(int groupIndex, RecordIdentity identity, long timeUs) {
        recordProgress(groupIndex, identity, timeUs);
    }

    /** Returns, for each second of the load, the longest stall that began in it. */
    public List<Long> getLongestStallsUs() {
        return listValues(longestStallsUs);
    }

    /** Like {@link #getLongestStallsUs}, for acknowledgements only. */
    public List<Long> getLongestWriteStallsUs() {
        return listValues(longestWriteStallsUs);
    }

    private static List<Long> listValues(AtomicLongArray values) {
        return IntStream.range(0, values.length()).mapToObj(values::get).toList();
    }

    public List<Measurements.LongStall> listLongStalls() {
        return List.copyOf(longStalls);
    }

    private void recordProgress(int observerIndex, RecordIdentity identity, long timeUs) {
        int index = identity.partitionIndex() * observerCount + observerIndex;
        long startUs =
                Math.max(identity.intendedTimeUs(), lastProgressTimesUs.getAndAccumulate(index, timeUs, Math::max));
        long stallUs = timeUs - startUs;
        if (timeUs >= warmupEndUs && stallUs > 0) {
            long attributedUs = Math.max(warmupEndUs, startUs + Math.min(stallUs / 2, MAX_ATTRIBUTION_DELAY_US));
            int second = (int) Math.min(attributedUs / 1_000_000, longestStallsUs.length() - 1);
            // A shard sees only a few producers of a partition, but all of its deliveries to a group.
            if (stallUs > LONG_STALL_US && observerIndex < observerCount - 1) {
                longStalls.add(new Measurements.LongStall(second, identity.partitionIndex()));
            }
            if (observerIndex == observerCount - 1 && stallUs > longestWriteStallsUs.get(second)) {
                longestWriteStallsUs.accumulateAndGet(second, stallUs, Math::max);
            }
            if (stallUs > longestStallsUs.get(second)) {
                longestStallsUs.accumulateAndGet(second, stallUs, Math::max);
            }
        }
    }
}
