package io.epochlog.tiering;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.tiering.format.BucketClaim;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * S18: what successive listings show of the claims of other controller activations. A history that runs keeps adding claims, so an activation
 * without a new one for the watch period is <i>silent</i>. Confined to the state thread.
 */
final class ClaimWatch {
    private final long periodMs;
    private Map<Long, Activation> activations = Map.of();
    private long listingStartMs;

    /** @param ancestor whether the local image descends from every claim, as it does after a restart or a failover of the controllers */
    private record Activation(List<BucketClaim> claims, boolean ancestor, long firstSeenMs, long lastRenewalMs) {}

    ClaimWatch(long periodMs) {
        this.periodMs = periodMs;
    }

    /** The listing of {@code claims} took from {@code startMs} to {@code endMs}, in monotonic time. */
    void recordListing(MetadataImage image, List<BucketClaim> claims, long startMs, long endMs) {
        Map<Long, Activation> listed = new TreeMap<>();
        claims.stream()
                .filter(claim -> claim.activationId() != image.getHistory().getActivationId())
                .collect(Collectors.groupingBy(BucketClaim::activationId))
                .forEach((activationId, group) -> {
                    Activation previous =
                            activations.getOrDefault(activationId, new Activation(List.of(), false, endMs, endMs));
                    listed.put(
                            activationId,
                            new Activation(
                                    group,
                                    group.stream().allMatch(claim -> isAncestor(claim, image)),
                                    previous.firstSeenMs(),
                                    Set.copyOf(previous.claims()).containsAll(group)
                                            ? previous.lastRenewalMs()
                                            : endMs));
                });
        activations = listed;
        listingStartMs = startMs;
    }

    /** Returns the claims that restrict this history, or all others if not {@code restricting}. {@code released} is the operator's confirmation. */
    List<BucketClaim> listClaims(boolean restricting, boolean released) {
        boolean allExpired = released && computeRemainingMs() == 0;
        return activations.values().stream()
                .filter(activation -> restricting != (allExpired || (activation.ancestor() && isSilent(activation))))
                .flatMap(activation -> activation.claims().stream())
                .toList();
    }

    /** Returns how much longer a later listing must show no new claim, until all activations are silent. */
    long computeRemainingMs() {
        return activations.values().stream().mapToLong(this::computeRemainingMs).reduce(0, Math::max);
    }

    /** Returns whether some claims are not those of a previous controller of this history, which expire without an operator. */
    boolean hasOtherHistory() {
        return activations.values().stream()
                .anyMatch(activation -> !activation.ancestor()
                        || (!isSilent(activation) && listingStartMs - activation.firstSeenMs() > 2 * periodMs));
    }

    private static boolean isAncestor(BucketClaim claim, MetadataImage image) {
        return image.containsImage(claim.activationId(), claim.imageIndex());
    }

    private boolean isSilent(Activation activation) {
        return computeRemainingMs(activation) == 0;
    }

    private long computeRemainingMs(Activation activation) {
        return Math.max(0, activation.lastRenewalMs() + periodMs - listingStartMs);
    }
}
