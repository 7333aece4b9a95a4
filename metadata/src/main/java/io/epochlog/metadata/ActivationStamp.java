package io.epochlog.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * R16: the activation of a controller that wrote an image, and those before it.
 *
 * @param number see {@link MetadataRecord.BeginActivation}
 * @param activationIds the retained ones, oldest first
 */
public record ActivationStamp(long number, List<Long> activationIds) {
    public static ActivationStamp createFrom(List<MetadataRecord.BeginActivation> activations) {
        return new ActivationStamp(
                activations.isEmpty() ? 0 : activations.getLast().number(),
                activations.stream()
                        .map(MetadataRecord.BeginActivation::activationId)
                        .toList());
    }

    /** Returns 0 before the first activation. */
    public long getActivationId() {
        return activationIds.isEmpty() ? 0 : activationIds.getLast();
    }

    /** Returns whether this history is known to lack the activation that {@code other} has as {@code activationNumber}. */
    boolean lacksActivation(ActivationStamp other, long activationNumber) {
        Long ownId = findActivationId(activationNumber);
        Long otherId = other.findActivationId(activationNumber);
        return number < activationNumber || (ownId != null && otherId != null && !ownId.equals(otherId));
    }

    ActivationStamp omitAncestors() {
        return new ActivationStamp(number, List.of(getActivationId()));
    }

    private @Nullable Long findActivationId(long activationNumber) {
        long distance = number - activationNumber;
        return activationNumber > 0 && distance >= 0 && distance < activationIds.size()
                ? activationIds.get(activationIds.size() - 1 - (int) distance)
                : null;
    }
}
