package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits one partition's pointers, and makes them <i>durable</i> (S6): a majority of brokers has persisted the metadata, and the bucket has a commit
 * marker from which a leader restores the pointer if that metadata is lost nevertheless. Confined to the state thread.
 */
record PointerCommits(TieringContext context, PartitionObjects objects) {
    private static final Logger LOG = LoggerFactory.getLogger(PointerCommits.class);
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    /** S5. After a failure, the commit can still take effect. */
    CompletableFuture<Void> commitPointer(int epoch, RemotePointer parent, RemotePointer pointer) {
        return callController(new ControllerRequest.CommitRemotePointer(
                objects.getPartitionId(), epoch, parent.attemptId(), pointer));
    }

    /**
     * {@code pointer} is in the current image. The controller then confirms that no recovery has preceded the marker, so every leader after
     * one finds it. The result may never complete if a recovery intervenes, which ends every leadership.
     */
    CompletableFuture<Void> makeDurable(RemotePointer pointer) {
        int generation = context.controller.getImage().getGeneration();
        CompletableFuture<Void> stability = new CompletableFuture<>();
        context.controller.awaitStableLogStarts(() -> stability.complete(null));
        return stability
                .thenCompose(_ -> objects.putObject(ObjectNames.formatMarkerName(pointer), List.of()))
                .thenCompose(_ -> callController(new ControllerRequest.RefreshMetadata()))
                .thenRun(() -> TieringException.checkCondition(
                        context.controller.getImage().getGeneration() == generation, "the metadata was recovered"));
    }

    /** Commits the pointer of the newest marker if a recovery of the metadata has lost it. Fails unless it {@code isInLog}. */
    CompletableFuture<Void> adoptLostPointer(int epoch, Predicate<RemotePointer> isInLog) {
        RemotePointer known = context.controller.getImage().getRemote().getPointer(objects.getPartitionId());
        return findLastMarker(ObjectNames.formatMarkerName(known), Optional.empty())
                .thenCompose(last -> {
                    ObjectNames.ParsedName marker = last.orElse(null);
                    if (marker == null || marker.attempt().number() <= known.attemptId()) {
                        return Futures.createCompleted();
                    }
                    ObjectRange range = Objects.requireNonNull(marker.root());
                    return objects.loadRoot(range).thenCompose(root -> {
                        RemotePointer lost = root.createPointer(marker.attempt(), range);
                        TieringException.checkCondition(
                                isInLog.test(lost),
                                "the bucket has marker=" + ObjectNames.formatMarkerName(lost)
                                        + ", whose records this log and the metadata lack");
                        return commitPointer(epoch, known, lost).thenRun(() -> {
                            context.metrics.adoptedPointers.increment();
                            LOG.warn(
                                    "Restored the pointer of partition={} from the bucket: {}",
                                    objects.getPartitionId(),
                                    lost);
                        });
                    });
                });
    }

    private CompletableFuture<Void> callController(ControllerRequest request) {
        CompletableFuture<ControllerReply> call = new CompletableFuture<>();
        context.controller.sendRequest(request, REQUEST_TIMEOUT_MS, call::complete);
        return call.thenAccept(reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                throw new TieringException(
                        request.getClass().getSimpleName() + " failed at the controller: " + failure.message());
            }
        });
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
