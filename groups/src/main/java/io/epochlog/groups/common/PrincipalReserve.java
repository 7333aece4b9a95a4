package io.epochlog.groups.common;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * Lets each authenticated principal add a limited amount of group memory once the ordinary admission refuses, so that one principal
 * cannot lock out the others. Only that growth is attributed, because no record names a group's principal. Confined to the group thread.
 */
public final class PrincipalReserve {
    /** Bounds the work of one admission. */
    private static final int MAX_GROUPS_PER_PRINCIPAL = 1_000;

    private final Map<KafkaPrincipal, Map<String, Growth>> growthsByPrincipal = new HashMap<>();

    private record Growth(long initialBytes, LongSupplier groupBytes) {
        long computeBytes() {
            return groupBytes.getAsLong() - initialBytes;
        }
    }

    public static boolean isEligible(KafkaPrincipal principal) {
        return !principal.equals(KafkaPrincipal.ANONYMOUS);
    }

    /**
     * Returns whether {@code addedBytes} keep the principal within {@code maxBytes}, and within half of {@code freeBytes}: a new
     * coordinator knows no earlier growth, so repeated grants must still leave memory. {@code groupBytes} yields the group's current size.
     */
    public boolean tryAdmit(
            KafkaPrincipal principal,
            String groupId,
            LongSupplier groupBytes,
            long addedBytes,
            long maxBytes,
            long freeBytes) {
        if (!isEligible(principal)) {
            return false;
        }
        Map<String, Growth> growths = growthsByPrincipal.computeIfAbsent(principal, _ -> new HashMap<>());
        growths.values().removeIf(growth -> growth.computeBytes() <= 0);
        long usedBytes =
                growths.values().stream().mapToLong(Growth::computeBytes).sum();
        if (usedBytes + addedBytes > Math.min(maxBytes, freeBytes / 2)
                || (growths.size() >= MAX_GROUPS_PER_PRINCIPAL && !growths.containsKey(groupId))) {
            return false;
        }
        growths.putIfAbsent(groupId, new Growth(groupBytes.getAsLong(), groupBytes));
        return true;
    }

    public void removeGroup(String groupId) {
        growthsByPrincipal.values().forEach(growths -> growths.remove(groupId));
    }

    /** Call when the ordinary admission accepts new groups again. */
    public void clearGrowths() {
        growthsByPrincipal.clear();
    }
}
