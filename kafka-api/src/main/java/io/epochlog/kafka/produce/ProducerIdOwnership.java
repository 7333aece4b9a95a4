package io.epochlog.kafka.produce;

import io.epochlog.kafka.session.Authentication;
import org.jspecify.annotations.Nullable;

/**
 * Binds a producer ID to the principal that requested it, so that no other can reuse its sequences or raise its epoch. The ID
 * carries a hash of the principal in bits that the controller's counter leaves 0, so every broker can check it without state.
 */
final class ProducerIdOwnership {
    /** Bits 55 to 61, above the generation. They are not all 0 in a bound ID. */
    private static final int HIGH_SHIFT = 55;

    private static final long HIGH_VALUE_COUNT = 127;

    /** Bits 40 to 47, which the counter reaches after 274,000 blocks. */
    private static final int LOW_SHIFT = 40;

    private static final long LOW_MASK = 0xFF;
    private static final long TAG_MASK = HIGH_VALUE_COUNT << HIGH_SHIFT | LOW_MASK << LOW_SHIFT;

    private ProducerIdOwnership() {}

    /** Returns {@code producerId} unchanged for an unauthenticated client, or if it has no bits to spare. */
    static long bindId(long producerId, @Nullable String principal) {
        return principal == null || (producerId & TAG_MASK) != 0 ? producerId : producerId | computeTag(principal);
    }

    /** Anyone may use an unbound ID, which includes those from 2^62 on that {@code quarantine restore} derives. */
    static boolean mayUseId(long producerId, Authentication authentication) {
        long highBits = producerId >>> HIGH_SHIFT;
        if (highBits == 0 || highBits > HIGH_VALUE_COUNT) {
            return true;
        }
        String principal = authentication.findAuthenticatedPrincipal();
        return principal == null || (producerId & TAG_MASK) == computeTag(principal);
    }

    private static long computeTag(String principal) {
        long hash = (principal.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
        return (1 + hash % HIGH_VALUE_COUNT) << HIGH_SHIFT | ((hash / HIGH_VALUE_COUNT) & LOW_MASK) << LOW_SHIFT;
    }
}
