package io.epochlog.metadata;

/**
 * R16: the activation of a controller that wrote an image.
 *
 * @param timeMs see {@link MetadataRecord.BeginActivation}
 */
public record ActivationStamp(long activationId, long timeMs) {}
