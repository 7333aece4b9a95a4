package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.Generations;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.tiering.BucketClaims.Access;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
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

    RemotePointer getPointer() {
        return context.controller.getImage().getRemote().getPointer(objects.getPartitionId());
    }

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
                    TieringException.checkCondition(
                            marker.isEmpty(), "the bucket has a commit marker that the metadata lacks");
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
     * Returns the newest marker if it is later than {@code known}. The claim comes first, so that a history that still runs stops deleting. From
     * feature version 5 on, this fails until the leader's {@code epoch} is above the marker's.
     */
    CompletableFuture<Optional<ObjectNames.ParsedName>> findLostMarker(RemotePointer known, int epoch) {
        return context.claims
                .requireRecentAccess(Access.READ)
                .thenCompose(_ -> findLaterMarker(known))
                .thenApply(marker -> {
                    if (marker.isPresent() && context.hasFeatureVersion5()) {
                        requireEpochAbove(
                                RemotePointer.extractEpoch(
                                        marker.get().attempt().number()),
                                epoch);
                    }
                    return marker;
                });
    }

    /** S19: fails unless the leader's {@code epoch} is above {@code usedEpoch}, which another history has used, and asks for one that is. */
    void requireEpochAbove(int usedEpoch, int epoch) {
        if (usedEpoch < epoch) {
            return;
        }
        String problem = "the uploads have epoch=" + usedEpoch + ", and the leader only epoch=" + epoch;
        TieringException.checkCondition(
                context.hasFeatureVersion5(), problem + "; run `epochlog cluster finalize-upgrade`");
        long newEpoch = Generations.selectEpochAbove(usedEpoch, context.loop.getWallClockMs());
        if (newEpoch < Generations.getFirstEpoch(Generations.MAX_GENERATION + 1)) {
            context.controller.sendProposals(
                    List.of(new PartitionProposal.IncrementEpoch(objects.getPartitionId(), epoch, (int) newEpoch)));
        }
        throw new TieringException(problem);
    }

    /** Commits a pointer to a root that an earlier leader has stored. */
    CompletableFuture<Void> adoptPointer(int epoch, RemotePointer known, RemotePointer lost) {
        return commitPointer(epoch, known, lost).thenRun(() -> {
            context.metrics.adoptedPointers.increment();
            LOG.warn("Restored the pointer of partition={} from the bucket: {}", objects.getPartitionId(), lost);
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
