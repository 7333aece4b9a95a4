package io.epochlog.simulator.check;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;

/** R17: checks by the true time that no topic is purged early, and that none takes writes after its acknowledged deletion. */
public final class HiddenTopicChecker {
    private final LongSupplier trueTimeMs;

    /** By topic ID, the first request that can have caused a deletion. */
    private final Map<UUID, Deletion> requestedDeletions = new HashMap<>();

    /** By client ID, when the first deletion was acknowledged. */
    private final Map<UUID, Long> deletionTimesMs = new HashMap<>();

    private final Set<UUID> returningClientIds = new HashSet<>();
    private final Set<UUID> purgeableIds = new HashSet<>();
    private boolean spaceLimited;

    private record Deletion(long requestMs, long retentionMs) {}

    public HiddenTopicChecker(LongSupplier trueTimeMs) {
        this.trueTimeMs = trueTimeMs;
    }

    public void recordDeletionRequest(Topic topic, boolean purge) {
        requestedDeletions.putIfAbsent(
                topic.id(), new Deletion(trueTimeMs.getAsLong(), topic.config().getUndeleteRetentionMs()));
        if (purge) {
            purgeableIds.add(topic.id());
        }
    }

    public void recordAcknowledgedDeletion(Topic topic) {
        deletionTimesMs.putIfAbsent(topic.getClientId(), trueTimeMs.getAsLong());
    }

    /** Notes a request, successful or not, to undelete the topic under its own name. */
    public void recordUndeletionRequest(Topic topic) {
        returningClientIds.add(topic.getClientId());
    }

    /** From now on, any hidden topic may be purged. */
    public void recordLimitedSpace() {
        spaceLimited = true;
    }

    public void checkAcknowledgedWrite(Topic topic, long sentMs) {
        long deletionMs = deletionTimesMs.getOrDefault(topic.getClientId(), Long.MAX_VALUE);
        if (sentMs > deletionMs && !returningClientIds.contains(topic.getClientId())) {
            throw new PromiseViolation(
                    "deletion",
                    new PartitionId(topic.id(), 0),
                    "a write to the deleted topic=" + topic.name() + " was acknowledged: sentMs=" + sentMs
                            + ", deletionMs=" + deletionMs);
        }
    }

    public void checkImage(MetadataImage image) {
        requestedDeletions.forEach((topicId, deletion) -> {
            long ageMs = trueTimeMs.getAsLong() - deletion.requestMs();
            if (ageMs < deletion.retentionMs()
                    && image.isTopicDeleted(topicId)
                    && !spaceLimited
                    && !purgeableIds.contains(topicId)) {
                throw new PromiseViolation(
                        "P1",
                        new PartitionId(topicId, 0),
                        "a hidden topic was purged early: ageMs=" + ageMs + ", undeleteRetentionMs="
                                + deletion.retentionMs());
            }
        });
    }
}
