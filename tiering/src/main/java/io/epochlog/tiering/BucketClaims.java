package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.tiering.common.ClaimConflictException;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.BucketClaim;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S18: keeps copies of a cluster that share its bucket from deleting each other's objects. Every copy has a controller activation of its own. A
 * <i>round</i> stores a claim and then lists all claims, so of two histories at least one sees the other, without a conditional request. See
 * journal/shared-bucket.md. Confined to the state thread.
 */
final class BucketClaims {
    private static final Logger LOG = LoggerFactory.getLogger(BucketClaims.class);
    private static final int WATCH_INTERVAL_COUNT = 6;
    private static final int MAX_SUPERSEDED_COUNT = 8;

    private final TieringContext context;
    private final long intervalMs;
    private final ClaimWatch watch;
    private CompletableFuture<Access> lastRound = completedFuture(Access.READ);

    /** The round that begins after the running one, or null. */
    private @Nullable CompletableFuture<Access> queuedRound;

    private @Nullable Result lastResult;
    private boolean conflictLogged;

    /** What this history may do. Each includes the previous ones. */
    enum Access {
        /** Another history writes. */
        READ,
        /** Write commit markers, and so drop local copies. Another history reads. */
        WRITE,
        DELETE
    }

    private record Result(Access access, long activationId, long startMs) {}

    BucketClaims(TieringContext context) {
        this.context = context;
        intervalMs = context.settings.claimIntervalMs();
        watch = new ClaimWatch(WATCH_INTERVAL_COUNT * intervalMs);
    }

    /** Returns the result of a round that begins after this call. */
    CompletableFuture<Access> renewClaim() {
        if (queuedRound != null) {
            return queuedRound;
        }
        CompletableFuture<Access> round = startAfterLastRound(false);
        queuedRound = round;
        return round;
    }

    /** Fails unless a round that begins after this call grants {@code required}. */
    CompletableFuture<Void> confirmAccess(Access required) {
        return renewClaim().thenAccept(access -> checkAccess(access, required));
    }

    /** Like {@link #confirmAccess}, but a round of the last interval suffices. */
    CompletableFuture<Void> requireRecentAccess(Access required) {
        Result recent = findRecentResult(intervalMs);
        return recent == null
                ? confirmAccess(required)
                : completedFuture(recent.access()).thenAccept(access -> checkAccess(access, required));
    }

    /** The only way to delete objects other than claims. */
    CompletableFuture<Void> deleteObjects(List<String> keys) {
        return confirmAccess(Access.DELETE)
                .thenCompose(_ -> context.callStore(store -> store.deleteObjects(keys)))
                .thenRun(() -> context.metrics.deletedObjects.add(keys.size()));
    }

    /** Deletes the claims of all other histories if they are silent, and returns 0. Otherwise it returns how long they must still be. */
    CompletableFuture<Long> releaseOtherClaims() {
        return startAfterLastRound(true)
                .thenApply(access -> access == Access.DELETE ? 0 : Math.max(1, watch.computeRemainingMs()));
    }

    /** Returns what another history prevents, with the remedy, or null. */
    @Nullable
    String findConflict() {
        Result recent = findRecentResult(2 * intervalMs + context.settings.tickIntervalMs());
        if (recent == null || recent.access() == Access.DELETE || !watch.hasOtherHistory()) {
            return null;
        }
        return "another copy of this cluster has used the bucket, so this one "
                + (recent.access() == Access.READ ? "uploads, drops and deletes" : "deletes")
                + " nothing. If that copy is stopped for good or has another bucket, or if this cluster was restored in its place,"
                + " run `epochlog cluster claim-bucket`";
    }

    private static void checkAccess(Access access, Access required) {
        if (access.compareTo(required) < 0) {
            throw new ClaimConflictException();
        }
    }

    private @Nullable Result findRecentResult(long maxAgeMs) {
        Result result = lastResult;
        return result != null
                        && result.activationId() == getActivationId(context.controller.getImage())
                        && context.loop.getMonotonicMs() - result.startMs() < maxAgeMs
                ? result
                : null;
    }

    private static long getActivationId(MetadataImage image) {
        return image.getHistory().getActivationId();
    }

    /** The image is refreshed first, so that a broker without a controller does not keep the claims of an earlier activation alive. */
    private CompletableFuture<Access> startAfterLastRound(boolean released) {
        lastRound = lastRound
                .exceptionally(_ -> Access.READ)
                .thenCompose(_ -> context.awaitDelay(0))
                .thenCompose(_ -> {
                    if (!released) {
                        queuedRound = null;
                    }
                    return context.callController(new ControllerRequest.RefreshMetadata());
                })
                .thenCompose(_ -> runRound(context.controller.getImage(), released));
        return lastRound;
    }

    private CompletableFuture<Access> runRound(MetadataImage image, boolean released) {
        long startMs = context.loop.getMonotonicMs();
        String prefix = BucketClaim.formatPrefix(context.getClusterId());
        // A history that begins as a reader lets the other one continue its uploads.
        CompletableFuture<List<BucketClaim>> firstListing = released || findRecentResult(intervalMs) == null
                ? watchClaims(image, prefix)
                : completedFuture(List.of());
        return firstListing.thenCompose(_ -> {
            BucketClaim own = BucketClaim.createClaim(
                    image.getIndex(),
                    context.loop.getWallClockMs(),
                    context.runtime.random().nextInt(),
                    getActivationId(image),
                    computeAccess(released) != Access.READ);
            return context.callStore(store -> store.putObject(prefix + own.name(), List.of()))
                    .thenCompose(_ -> watchClaims(image, prefix))
                    .thenCompose(claims -> {
                        TieringException.checkCondition(
                                claims.stream().anyMatch(claim -> claim.equals(own) || claim.supersedesClaim(own)),
                                "the bucket does not list key=" + prefix + own.name() + " after its PUT");
                        Access access = own.writer() ? computeAccess(released) : Access.READ;
                        return deleteClaims(prefix, listObsoleteClaims(claims, own, access, released))
                                .thenApply(_ -> recordResult(new Result(access, own.activationId(), startMs)));
                    });
        });
    }

    private Access computeAccess(boolean released) {
        List<BucketClaim> restricting = watch.listClaims(/* restricting= */ true, released);
        if (restricting.isEmpty()) {
            return Access.DELETE;
        }
        return restricting.stream().anyMatch(BucketClaim::writer) ? Access.READ : Access.WRITE;
    }

    /** Only a writer deletes expired claims, so the bucket always has a writer's claim for a later copy to find. */
    private List<BucketClaim> listObsoleteClaims(
            List<BucketClaim> claims, BucketClaim own, Access access, boolean released) {
        List<BucketClaim> superseded =
                claims.stream().filter(own::supersedesClaim).toList();
        return Stream.concat(
                        access == Access.READ
                                ? Stream.empty()
                                : watch.listClaims(/* restricting= */ false, released).stream(),
                        superseded.size() < MAX_SUPERSEDED_COUNT ? Stream.empty() : superseded.stream())
                .toList();
    }

    private CompletableFuture<Void> deleteClaims(String prefix, List<BucketClaim> claims) {
        return Futures.runInOrder(
                claims.stream()
                        .map(claim -> prefix + claim.name())
                        .gather(Gatherers.windowFixed(PartitionObjects.MAX_LISTED_COUNT))
                        .toList(),
                keys -> context.callStore(store -> store.deleteObjects(keys)));
    }

    private Access recordResult(Result result) {
        lastResult = result;
        String conflict = findConflict();
        if (conflict != null && !conflictLogged) {
            LOG.warn("Tiered storage waits: {}", conflict);
        }
        conflictLogged = conflict != null;
        return result.access();
    }

    private CompletableFuture<List<BucketClaim>> watchClaims(MetadataImage image, String prefix) {
        long startMs = context.loop.getMonotonicMs();
        return listKeysAfter(prefix, "").thenApply(keys -> {
            List<BucketClaim> claims = keys.stream()
                    .flatMap(key -> Stream.ofNullable(BucketClaim.parseName(key.substring(prefix.length()))))
                    .toList();
            watch.recordListing(image, claims, startMs, context.loop.getMonotonicMs());
            return claims;
        });
    }

    private CompletableFuture<List<String>> listKeysAfter(String prefix, String startAfterKey) {
        return context.callStore(store -> store.listKeys(prefix, startAfterKey, PartitionObjects.MAX_LISTED_COUNT))
                .thenCompose(keys -> keys.size() < PartitionObjects.MAX_LISTED_COUNT
                        ? completedFuture(keys)
                        : listKeysAfter(prefix, keys.getLast())
                                .thenApply(rest -> Stream.concat(keys.stream(), rest.stream())
                                        .toList()));
    }
}
