package io.epochlog.metadata;

import java.util.List;
import java.util.Map;

/**
 * R16: the images of one generation, up to {@code lastIndex}. After a rollback, elections proceed once a broker has returned on a disk of
 * this history, or is declared lost. They can reuse the epochs of the lost history, so a disk of that one is <i>abandoned</i> from then on.
 *
 * @param activations see {@link MetadataHistory}
 * @param acceptanceNumbers by broker ID, the number of the last activation that accepted its disk, or the declaration of its loss
 */
public record GenerationHistory(
        long lastIndex, List<MetadataRecord.BeginActivation> activations, Map<Integer, Long> acceptanceNumbers) {
    /**
     * Returns whether the broker's {@code newestImage} left this history before its last acceptance. Every later image of this history
     * has that activation, so the answer also holds if this copy lags.
     */
    public boolean isAbandoned(int brokerId, ImageStamp newestImage) {
        return Generations.extractFromIndex(newestImage.index()) == Generations.extractFromIndex(lastIndex)
                && !containsImage(
                        newestImage.activation().getActivationId(), newestImage.index(), /* acceptsPruned= */ false)
                && newestImage
                        .activation()
                        .lacksActivation(
                                ActivationStamp.createFrom(activations), acceptanceNumbers.getOrDefault(brokerId, 0L));
    }

    /** An image older than every retained activation cannot be checked, and counts as contained if {@code acceptsPruned}. */
    boolean containsImage(long activationId, long index, boolean acceptsPruned) {
        long endIndex = lastIndex;
        for (MetadataRecord.BeginActivation activation : activations.reversed()) {
            if (activation.activationId() == activationId) {
                return index <= endIndex;
            }
            endIndex = activation.previousIndex();
        }
        return index <= endIndex
                && (activationId == 0 || (acceptsPruned && activations.size() == MetadataHistory.MAX_ACTIVATION_COUNT));
    }
}
