package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.tiering.BucketClaims.Access;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits one partition's pointers, and makes them <i>durable</i> (S6): a majority of brokers has persisted the metadata, and the bucket has a commit
 * marker from which a leader restores the pointer if that metadata is lost nevertheless. Confined to the state thread.
 */
record PointerCommits(TieringContext context, PartitionObjects objects) {
    private static final Logger LOG = LoggerFactory.getLogger(PointerCommits.class);

    /** S5. After a failure, the commit can still take effect. */
    CompletableFuture<Void> commitPointer(int epoch, RemotePointer parent, RemotePointer pointer) {
        return context.callController(new ControllerRequest.CommitRemotePointer(
                objects.getPartitionId(), epoch, parent.attemptId(), pointer));
    }

    /**
     * {@code pointer} is in the current image. The round of claims after the marker confirms that neither a recovery nor another history's first
     * claim as a writer has preceded it, so every leader after those finds it. The result may never complete if a recovery intervenes, which ends
     * every leadership.
     */
    CompletableFuture<Void> makeDurable(RemotePointer pointer) {
        return runInStableGeneration(() -> context.claims
                .requireRecentAccess(Access.WRITE)
                .thenCompose(_ -> findLaterMarker(pointer))
                .thenCompose(marker -> {
                    if (marker.isPresent()) {
                        throw createUnknownMarkerFailure(marker.get());
                    }
                    return objects.putObject(ObjectNames.formatMarkerName(pointer), List.of());
                })
                .thenCompose(_ -> context.claims.confirmAccess(Access.WRITE)));
    }

    /** Like {@link #makeDurable}, but a history that only reads the bucket can use an existing marker. */
    CompletableFuture<Void> ensureDurable(RemotePointer pointer) {
        return objects.hasObject(ObjectNames.formatMarkerName(pointer))
                .thenCompose(present -> present
                        ? runInStableGeneration(() -> context.claims.confirmAccess(Access.READ))
                        : makeDurable(pointer));
    }

    /**
     * Commits the pointer of the newest marker if the metadata has lost it. Fails unless it {@code isInLog}. The claim comes first, so that a
     * history that still runs stops deleting.
     */
    CompletableFuture<Void> adoptLostPointer(
            PartitionLog log, int epoch, Access required, Predicate<RemotePointer> isInLog) {
        RemotePointer known = context.controller.getImage().getRemote().getPointer(objects.getPartitionId());
        return context.claims
                .requireRecentAccess(required)
                .thenCompose(_ -> findLaterMarker(known))
                .thenCompose(last -> last.map(marker -> {
                            ObjectRange range = Objects.requireNonNull(marker.root());
                            return objects.loadRoot(range).thenCompose(root -> {
                                RemotePointer lost = root.createPointer(marker.attempt(), range);
                                if (!isInLog.test(lost)) {
                                    throw createUnknownMarkerFailure(marker);
                                }
                                return commitLostPointer(log, epoch, known, lost, root);
                            });
                        })
                        .orElseGet(Futures::createCompleted));
    }

    private CompletableFuture<Void> commitLostPointer(
            PartitionLog log, int epoch, RemotePointer known, RemotePointer lost, IndexRoot root) {
        return new LogComparison(objects, log)
                .checkCommonPrefix(root, known.endOffset())
                .thenCompose(_ -> commitPointer(epoch, known, lost))
                .thenRun(() -> {
                    context.metrics.adoptedPointers.increment();
                    LOG.warn(
                            "Restored the pointer of partition={} from the bucket: {}", objects.getPartitionId(), lost);
                });
    }

    /** {@code steps} end with a refresh of the image. */
    private CompletableFuture<Void> runInStableGeneration(Supplier<CompletableFuture<Void>> steps) {
        int generation = context.controller.getImage().getGeneration();
        CompletableFuture<Void> stability = new CompletableFuture<>();
        context.controller.awaitStableLogStarts(() -> stability.complete(null));
        return stability
                .thenCompose(_ -> steps.get())
                .thenRun(() -> TieringException.checkCondition(
                        context.controller.getImage().getGeneration() == generation, "the metadata was recovered"));
    }

    private static TieringException createUnknownMarkerFailure(ObjectNames.ParsedName marker) {
        return new TieringException(
                "the bucket has root=" + Objects.requireNonNull(marker.root()).name()
                        + ", whose records this log and the metadata lack; another copy of this cluster, or this one before a restore, uploaded them");
    }

    private CompletableFuture<Optional<ObjectNames.ParsedName>> findLaterMarker(RemotePointer known) {
        return findLastMarker(ObjectNames.formatMarkerName(known), Optional.empty())
                .thenApply(last -> last.filter(marker -> marker.attempt().number() > known.attemptId()));
    }

    private CompletableFuture<Optional<ObjectNames.ParsedName>> findLastMarker(
            String startAfterName, Optional<ObjectNames.ParsedName> previous) {
        return objects.listNames(startAfterName).thenCompose(names -> {
            Optional<ObjectNames.ParsedName> last = names.reversed().stream()
                    .flatMap(name -> Stream.ofNullable(ObjectNames.parseName(name)))
                    .findFirst()
                    .or(() -> previous);
            return names.size() < PartitionObjects.MAX_LISTED_COUNT
                    ? completedFuture(last)
                    : findLastMarker(names.getLast(), last);
        });
    }
}
