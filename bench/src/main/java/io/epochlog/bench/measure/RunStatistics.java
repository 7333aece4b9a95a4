package io.epochlog.bench.measure;

import io.epochlog.bench.workload.Fault;
import io.epochlog.bench.workload.RecordIdentity;
import io.epochlog.bench.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The latency, stall and replay statistics that all clients of a process share. Thread-safe. */
public final class RunStatistics {
    private final int replayGroupIndex;
    private final long warmupEndUs;
    private final long loadEndUs;
    private final long replayStartUs;
    private final LatencySeries endToEnd;
    private final LatencySeries unaffected;
    private final LatencySeries acknowledgement;
    private final LatencySeries sendDelay;
    private final LatencySeries offsetCommit;
    private final StallTracker stalls;
    private final LongAdder acknowledgedCount = new LongAdder();
    private final LongAdder acknowledgedBytes = new LongAdder();
    private final LongAdder replayedBytes = new LongAdder();
    private final AtomicLong firstReplayTimeUs = new AtomicLong(Long.MAX_VALUE);
    private final AtomicLong lastReplayTimeUs = new AtomicLong();
    private final List<Measurements.NewLeaders> newLeaders = new CopyOnWriteArrayList<>();

    /** By second of the load. Written before the clients start. */
    private final BitSet[] unaffectedPartitions;

    public RunStatistics(Workload workload) {
        Workload.Schedule schedule = workload.schedule();
        replayGroupIndex = workload.topology().groupCount();
        warmupEndUs = schedule.warmupSeconds() * 1_000_000L;
        loadEndUs = schedule.getLoadSeconds() * 1_000_000L;
        replayStartUs = warmupEndUs + (long) (1e6 * Objects.requireNonNullElse(schedule.replayAtSeconds(), 0.0));
        endToEnd = new LatencySeries(schedule.getLoadSeconds());
        unaffected = new LatencySeries(schedule.getLoadSeconds());
        acknowledgement = new LatencySeries(schedule.getLoadSeconds());
        sendDelay = new LatencySeries(schedule.getLoadSeconds());
        offsetCommit = new LatencySeries(schedule.getLoadSeconds());
        stalls = new StallTracker(workload);
        unaffectedPartitions = new BitSet[schedule.getLoadSeconds() + 1];
        Arrays.fill(unaffectedPartitions, new BitSet());
    }

    /** Names the partitions that count as unaffected from {@code fault} on. The caller must not modify the set. */
    public void setUnaffectedPartitions(Fault fault, BitSet partitionIndexes) {
        int startSecond = (int) (warmupEndUs / 1_000_000) + (int) fault.atSeconds();
        Arrays.fill(unaffectedPartitions, startSecond, unaffectedPartitions.length, partitionIndexes);
    }

    public void recordNewLeaders(Fault fault, double timeMs) {
        newLeaders.add(new Measurements.NewLeaders(fault.atSeconds(), fault.brokerIndex(), timeMs));
    }

    public void recordSend(RecordIdentity identity, long timeUs) {
        sendDelay.recordLatency(identity.intendedTimeUs(), timeUs);
    }

    public void recordAcknowledgement(RecordIdentity identity, long timeUs) {
        acknowledgement.recordLatency(identity.intendedTimeUs(), timeUs);
        stalls.recordAcknowledgement(identity, timeUs);
        if (timeUs >= warmupEndUs && timeUs < loadEndUs) {
            acknowledgedCount.increment();
            acknowledgedBytes.add(identity.valueSize());
        }
    }

    /** Records a group's first delivery of a record. The replay group counts toward neither latency nor stalls. */
    public void recordDelivery(int groupIndex, RecordIdentity identity, long timeUs) {
        if (groupIndex != replayGroupIndex) {
            endToEnd.recordLatency(identity.intendedTimeUs(), timeUs);
            if (unaffectedPartitions[(int) (identity.intendedTimeUs() / 1_000_000)].get(identity.partitionIndex())) {
                unaffected.recordLatency(identity.intendedTimeUs(), timeUs);
            }
            stalls.recordDelivery(groupIndex, identity, timeUs);
        } else if (identity.intendedTimeUs() < replayStartUs) {
            replayedBytes.add(identity.valueSize());
            firstReplayTimeUs.accumulateAndGet(timeUs, Math::min);
            lastReplayTimeUs.accumulateAndGet(timeUs, Math::max);
        }
    }

    /** Records the response to an OffsetCommit request, unless the request followed the load. */
    public void recordOffsetCommit(long requestTimeUs, long timeUs) {
        if (requestTimeUs >= warmupEndUs && requestTimeUs < loadEndUs) {
            offsetCommit.recordLatency(requestTimeUs, timeUs);
        }
    }

    public LatencySeries getEndToEnd() {
        return endToEnd;
    }

    public LatencySeries getAcknowledgement() {
        return acknowledgement;
    }

    public LatencySeries getSendDelay() {
        return sendDelay;
    }

    public StallTracker getStalls() {
        return stalls;
    }

    public long getReplayStartUs() {
        return replayStartUs;
    }

    public Measurements export(String clientDescription, Measurements.Resources resources, List<String> errors) {
        Measurements.Replay replay = replayedBytes.sum() == 0
                ? null
                : new Measurements.Replay(
                        replayedBytes.sum(),
                        Math.max(1, lastReplayTimeUs.get() - firstReplayTimeUs.get()) / 1e6,
                        (int) (lastReplayTimeUs.get() / 1_000_000) + 1);
        return new Measurements(
                clientDescription,
                endToEnd.encode(),
                unaffected.encode(),
                acknowledgement.encode(),
                sendDelay.encode(),
                offsetCommit.encode(),
                stalls.getLongestStallsUs(),
                stalls.listLongStalls(),
                stalls.getLongestWriteStallsUs(),
                List.copyOf(newLeaders),
                acknowledgedCount.sum(),
                acknowledgedBytes.sum(),
                replay,
                resources,
                errors);
    }
}
