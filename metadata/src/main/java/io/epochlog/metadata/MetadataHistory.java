package io.epochlog.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * R16: which images an image descends from, and how much of it a majority of brokers has persisted.
 *
 * <p>A log entry that a recovery must not undo increments {@code lastBarrier}. The barrier is <i>stable</i> once a
 * majority of {@code quorum} has persisted it, and only then do the entry's changes take effect.
 *
 * @param activations the latest activations of controllers in this generation, oldest first. One activation writes each
 *     index at most once, so its random ID and an index identify an image, also after controllers were restored.
 * @param acceptanceNumbers see {@link GenerationHistory}
 * @param earlierGenerations the histories of the images that recoveries have continued, oldest first
 */
public record MetadataHistory(
        List<MetadataRecord.BeginActivation> activations,
        BrokerQuorum quorum,
        long lastBarrier,
        long stableBarrier,
        PSortedMap<Integer, Long> acceptanceNumbers,
        List<GenerationHistory> earlierGenerations) {
    static final MetadataHistory EMPTY =
            new MetadataHistory(List.of(), BrokerQuorum.EMPTY, 0, 0, TreePMap.empty(), List.of());
    static final int MAX_ACTIVATION_COUNT = 4_096;

    /** Returns 0 before the first recorded activation. */
    public long getActivationId() {
        return activations.isEmpty() ? 0 : activations.getLast().activationId();
    }

    /** Returns 0 before the first activation at feature version 4. */
    public long getActivationNumber() {
        return activations.isEmpty() ? 0 : activations.getLast().number();
    }

    public ActivationStamp getActivationStamp() {
        return ActivationStamp.createFrom(activations);
    }

    public boolean isStable() {
        return stableBarrier >= lastBarrier;
    }

    /** Returns whether a majority has persisted an image of the current generation. */
    public boolean isGenerationStable() {
        return Generations.extractFromIndex(stableBarrier) == Generations.extractFromIndex(lastBarrier);
    }

    /**
     * Returns a barrier that may have been acknowledged, so that a recovery must include it. The barrier before it is stable, so
     * it does not come from a branch that ended earlier. Until its generation is stable, a recovered image keeps the last barrier of
     * its source in {@code stableBarrier}.
     */
    public long getRecoveryBarrier() {
        return isGenerationStable() ? Math.min(lastBarrier, stableBarrier + 1) : stableBarrier;
    }

    /** Returns whether this is a recovered history that has had no effect yet, and whose source lacked {@code recoveryBarrier}. */
    public boolean lacksBarrier(long recoveryBarrier) {
        return lacksBarrier(Generations.extractFromIndex(lastBarrier), stableBarrier, recoveryBarrier);
    }

    /** Like {@link #lacksBarrier(long)}. Release 0.2.0 recorded no source, which leaves {@code stableBarrier} at 0. */
    public static boolean lacksBarrier(int generation, long stableBarrier, long recoveryBarrier) {
        return Generations.extractFromIndex(stableBarrier) < generation
                && stableBarrier > 0
                && recoveryBarrier > stableBarrier;
    }

    GenerationHistory getCurrentGeneration(long lastIndex) {
        return new GenerationHistory(lastIndex, activations, acceptanceNumbers);
    }

    MetadataHistory withAcceptance(MetadataRecord.SetAcceptance acceptance) {
        return new MetadataHistory(
                activations,
                quorum,
                lastBarrier,
                stableBarrier,
                acceptanceNumbers.plus(acceptance.brokerId(), acceptance.activationNumber()),
                earlierGenerations);
    }

    MetadataHistory addEarlierGeneration(GenerationHistory generation) {
        return new MetadataHistory(
                activations,
                quorum,
                lastBarrier,
                stableBarrier,
                acceptanceNumbers,
                Stream.concat(earlierGenerations.stream(), Stream.of(generation))
                        .toList());
    }

    MetadataHistory addActivation(MetadataRecord.BeginActivation activation) {
        return new MetadataHistory(
                Stream.concat(activations.stream(), Stream.of(activation))
                        .skip(activations.size() < MAX_ACTIVATION_COUNT ? 0 : 1)
                        .toList(),
                quorum,
                lastBarrier,
                stableBarrier,
                acceptanceNumbers,
                earlierGenerations);
    }

    MetadataHistory withQuorum(BrokerQuorum newQuorum) {
        return new MetadataHistory(
                activations, newQuorum, lastBarrier, stableBarrier, acceptanceNumbers, earlierGenerations);
    }

    MetadataHistory withBarriers(MetadataRecord.SetBarriers barriers) {
        return new MetadataHistory(
                activations,
                quorum,
                barriers.lastBarrier(),
                barriers.stableBarrier(),
                acceptanceNumbers,
                earlierGenerations);
    }

    void addRecords(List<MetadataRecord> records) {
        if (!equals(EMPTY)) {
            earlierGenerations.forEach(generation -> records.add(new MetadataRecord.AddEarlierGeneration(generation)));
            records.addAll(activations);
            acceptanceNumbers.forEach(
                    (brokerId, number) -> records.add(new MetadataRecord.SetAcceptance(brokerId, number)));
            records.add(new MetadataRecord.SetBrokerQuorum(quorum));
            records.add(new MetadataRecord.SetBarriers(lastBarrier, stableBarrier));
        }
    }
}
