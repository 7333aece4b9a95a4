package io.epochlog.bench.workload;

import java.util.SplittableRandom;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.apache.kafka.common.utils.Utils;

/**
 * The records of one producer: Poisson arrivals, Zipf keys within its topic, and the partition that the Java client's
 * default partitioner selects. Depends only on the workload and the producer index. Owned by the sending thread.
 */
public final class ProducerSchedule {
    /** The send time reported after the last record. */
    public static final long FINISHED = Long.MAX_VALUE;

    private final Workload workload;
    private final int producerIndex;
    private final int topicIndex;
    private final SplittableRandom random;
    private final DiscreteSampler keyRankSampler;
    private final DiscreteSampler valueSizeSampler;
    private double nextTimeSeconds;
    private int nextSequence;

    public ProducerSchedule(Workload workload, int producerIndex) {
        this.workload = workload;
        this.producerIndex = producerIndex;
        Workload.Traffic traffic = workload.traffic();
        topicIndex = workload.topology().getTopicIndex(producerIndex);
        random = new SplittableRandom(RecordCodec.mixBits(RecordCodec.mixBits(traffic.seed()) + producerIndex));
        UniformRandomProvider provider = random::nextLong;
        int topicKeyCount = Math.ceilDiv(
                traffic.keyCount() - topicIndex, workload.topology().topicCount());
        keyRankSampler = RejectionInversionZipfSampler.of(provider, topicKeyCount, traffic.zipfExponent());
        valueSizeSampler = AliasMethodDiscreteSampler.of(
                provider,
                traffic.valueSizes().stream()
                        .mapToDouble(Workload.ValueSize::weight)
                        .toArray());
        advanceTime();
    }

    /** Returns the intended send time of the next record, or {@link #FINISHED}. */
    public long getNextTimeUs() {
        return nextTimeSeconds < workload.schedule().getLoadSeconds() ? (long) (nextTimeSeconds * 1e6) : FINISHED;
    }

    /** Omits the arrivals before {@code timeUs}. The next record is then due at that time. */
    public void postponeTo(long timeUs) {
        nextTimeSeconds = Math.max(nextTimeSeconds, timeUs / 1e6);
    }

    public RecordIdentity takeNext() {
        Workload.Topology topology = workload.topology();
        int keyIndex = (keyRankSampler.sample() - 1) * topology.topicCount() + topicIndex;
        int partition = Utils.toPositive(Utils.murmur2(RecordCodec.encodeKey(keyIndex)))
                % topology.getPartitionCount(topicIndex);
        RecordIdentity identity = new RecordIdentity(
                producerIndex,
                nextSequence++,
                getNextTimeUs(),
                keyIndex,
                topology.getPartitionIndex(topicIndex, partition),
                workload.traffic().valueSizes().get(valueSizeSampler.sample()).size());
        advanceTime();
        return identity;
    }

    /** Draws arrivals at the peak rate and thins them, which is exact for a rate that varies with time. */
    private void advanceTime() {
        Workload.Burst burst = workload.traffic().burst();
        double peakMultiplier = burst == null ? 1 : burst.multiplier();
        double peakRate =
                peakMultiplier * workload.getFinalRate() / workload.topology().producerCount();
        do {
            nextTimeSeconds += random.nextExponential() / peakRate;
        } while (random.nextDouble(peakMultiplier)
                >= (burst == null ? 1 : burst.getMultiplier(nextTimeSeconds))
                        * workload.schedule().getRampFactor(nextTimeSeconds)
                        * (workload.computeRate(nextTimeSeconds) / workload.getFinalRate()));
    }
}
