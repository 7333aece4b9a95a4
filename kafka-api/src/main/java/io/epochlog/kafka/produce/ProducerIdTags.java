package io.epochlog.kafka.produce;

import io.epochlog.metadata.ProducerIdOwners;
import org.jspecify.annotations.Nullable;

/** A <i>tag</i> is a principal's index or hash, in bits of a producer ID that the controller's counter leaves 0. */
final class ProducerIdTags {
    static final int NO_TAG = -1;

    /** Bits 55 to 61, above the generation. They are not all 0 in a tagged ID. */
    private static final int HIGH_SHIFT = 55;

    private static final long HIGH_VALUE_COUNT = 127;

    /** Bits 40 to 47, which the counter reaches after 274,000 blocks. */
    private static final int LOW_SHIFT = 40;

    private static final long LOW_MASK = 0xFF;
    private static final long TAG_MASK = HIGH_VALUE_COUNT << HIGH_SHIFT | LOW_MASK << LOW_SHIFT;

    private ProducerIdTags() {}

    static boolean canAddTag(long producerId) {
        return (producerId & TAG_MASK) == 0;
    }

    /** Returns the value that {@code tag} adds to a producer ID. */
    static long encodeTag(int tag) {
        return tag == NO_TAG ? 0 : (1 + tag % HIGH_VALUE_COUNT) << HIGH_SHIFT | (tag / HIGH_VALUE_COUNT) << LOW_SHIFT;
    }

    /** Returns the value of the controller's counter. */
    static long removeTag(long producerId) {
        return producerId & ~TAG_MASK;
    }

    static int decodeTag(long producerId) {
        long highBits = (producerId >>> HIGH_SHIFT) & HIGH_VALUE_COUNT;
        return highBits == 0
                ? NO_TAG
                : (int) (highBits - 1 + HIGH_VALUE_COUNT * ((producerId >>> LOW_SHIFT) & LOW_MASK));
    }

    /** Returns {@link #NO_TAG} for an ID without a tag, and for one from below {@code firstProducerId}, whose tag is a hash. */
    static int decodeIndex(long producerId, long firstProducerId) {
        return removeTag(producerId) < firstProducerId ? NO_TAG : decodeTag(producerId);
    }

    /** Returns whether the ID is one of those from 2^62 on, which {@code quarantine restore} derives. */
    static boolean isRestoreId(long producerId) {
        return producerId >>> HIGH_SHIFT > HIGH_VALUE_COUNT;
    }

    /** Returns the tag of the IDs that are issued below feature version 4. Two principals can share it. */
    static int hashPrincipal(@Nullable String principal) {
        return principal == null
                ? NO_TAG
                : (int) (((principal.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE)
                        % ProducerIdOwners.MAX_PRINCIPAL_COUNT);
    }
}
