package io.epochlog.metadata;

import java.util.List;
import java.util.Map;

/**
 * R16: the images of one generation, up to {@code lastIndex}. After a rollback, elections proceed once a broker has returned on a disk of
 * this history, or is declared lost. They can reuse the epochs of the lost history, so a disk of that one is <i>abandoned</i> from then on.
 *
 * @param activations see {@link MetadataHistory}
 * @param acceptanceTimesMs by broker ID, the time of the last activation that accepted its disk, or the declaration of its loss
 */
public record GenerationHistory(
        long lastIndex, List<MetadataRecord.BeginActivation> activations, Map<Integer, Long> acceptanceTimesMs) {
    /**
     * Returns whether the broker's {@code newestImage} left this history before its last acceptance. A descendant of that activation has no
     * lower time, whatever the clocks show, so the answer also holds if this history lags.
     */
    public boolean isAbandoned(int brokerId, ImageStamp newestImage) {
        return Generations.extractFromIndex(newestImage.index()) == Generations.extractFromIndex(lastIndex)
                && newestImage.activation().timeMs() < acceptanceTimesMs.getOrDefault(brokerId, 0L)
                && !containsImage(newestImage.activation().activationId(), newestImage.index());
    }

    boolean containsImage(long activationId, long index) {
        long endIndex = lastIndex;
        for (MetadataRecord.BeginActivation activation : activations.reversed()) {
            if (activation.activationId() == activationId) {
                return index <= endIndex;
            }
            endIndex = activation.previousIndex();
        }
        // An image older than every retained activation cannot be checked, and must not halt the cluster.
        return index <= endIndex && (activationId == 0 || activations.size() == MetadataHistory.MAX_ACTIVATION_COUNT);
    }
}
