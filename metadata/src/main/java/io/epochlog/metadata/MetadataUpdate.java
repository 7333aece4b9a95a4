package io.epochlog.metadata;

import java.util.List;

/**
 * A step from one image to a later one.
 *
 * @param records the changes; after a snapshot, the whole image
 */
public record MetadataUpdate(MetadataImage previousImage, MetadataImage image, List<MetadataRecord> records) {}
