package io.epochlog.tiering;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.tiering.common.Futures;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Deletes the objects of finally deleted topics. The live broker with the lowest ID does that. Confined to the state thread. */
final class TopicPurger {
    private static final Pattern TOPIC_ID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    private final TieringContext context;
    private final Job job;

    /** An image that no recovery can undo. */
    private MetadataImage stableImage = MetadataImage.EMPTY;

    /** The periodic run removes the objects of delayed requests, and of deletions that no broker acted on. */
    private long nextRunMs = Long.MIN_VALUE;

    TopicPurger(TieringContext context) {
        this.context = context;
        job = new Job(context, "delete the objects of deleted topics", this::purgeTopics);
    }

    void handleUpdate(MetadataUpdate update) {
        if (update.records().stream()
                .anyMatch(record -> record instanceof MetadataRecord.RemoveTopic
                        || record instanceof MetadataRecord.RetireTopicIds)) {
            awaitStableImage(update.image());
        }
    }

    /** A broker's stored image reaches no listener. */
    void awaitStableImage(MetadataImage image) {
        context.controller.awaitStableMetadata(() -> {
            stableImage = image;
            nextRunMs = Long.MIN_VALUE;
        });
    }

    void handleTick() {
        if (stableImage.getClusterId() != null
                && context.loop.getMonotonicMs() >= nextRunMs
                && context.isAmongLowestLiveBrokers(1)) {
            job.startIfIdle();
        }
    }

    private CompletableFuture<Boolean> purgeTopics() {
        MetadataImage image = stableImage;
        return purgeTopicsAfter(image, "").thenApply(_ -> {
            if (image.getIndex() == stableImage.getIndex()) {
                nextRunMs = context.loop.getMonotonicMs() + context.settings.collectionIntervalMs();
            }
            return false;
        });
    }

    /** Lists one key of each topic. Deletion evidence (R12): the stable record that deletes the topic. An unknown topic keeps its objects. */
    private CompletableFuture<Void> purgeTopicsAfter(MetadataImage image, String startAfterKey) {
        String clusterPrefix = image.getClusterId() + "/";
        return context.callStore(store -> store.listKeys(clusterPrefix, startAfterKey, 1))
                .thenCompose(keys -> {
                    if (keys.isEmpty()) {
                        return Futures.createCompleted();
                    }
                    String topicId =
                            keys.getFirst().substring(clusterPrefix.length()).replaceFirst("(?s)/.*", "");
                    String topicPrefix = clusterPrefix + topicId + "/";
                    if (!keys.getFirst().startsWith(topicPrefix)) {
                        return purgeTopicsAfter(image, keys.getFirst());
                    }
                    return (TOPIC_ID.matcher(topicId).matches() && image.isTopicDeleted(UUID.fromString(topicId))
                                    ? deletePrefix(topicPrefix)
                                    : Futures.createCompleted())
                            // '0' is the character after '/'.
                            .thenCompose(_ -> purgeTopicsAfter(image, clusterPrefix + topicId + "0"));
                });
    }

    private CompletableFuture<Void> deletePrefix(String prefix) {
        return context.callStore(store -> store.listKeys(prefix, "", PartitionObjects.MAX_LISTED_COUNT))
                .thenCompose(keys -> keys.isEmpty()
                        ? Futures.createCompleted()
                        : context.claims.deleteObjects(keys).thenCompose(_ -> deletePrefix(prefix)));
    }
}
