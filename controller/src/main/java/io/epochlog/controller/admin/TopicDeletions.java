package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.metadata.DeletedNames;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.UndeleteState;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.HiddenTopic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * R17: hides, undeletes and purges topics. A hidden topic has no name and no clients, but is replicated, repaired and moved like any
 * other, so it survives the same faults. Confined to the state thread. A resend of each request is harmless.
 */
public final class TopicDeletions {
    /** R15. */
    private static final int MAX_ALIAS_COUNT = 1_000;

    private final FirstOffsets firstOffsets;
    private final LongSupplier retentionTimeMs;

    /** {@code retentionTimeMs} is 0 until the retention time has begun. */
    public TopicDeletions(FirstOffsets firstOffsets, LongSupplier retentionTimeMs) {
        this.firstOffsets = firstOffsets;
        this.retentionTimeMs = retentionTimeMs;
    }

    public void deleteTopic(WriteBatch batch, ControllerRequest.DeleteTopic request) {
        if (batch.getImage().isTopicDeleted(request.topicId())) {
            return;
        }
        Topic topic = RequestException.requireStoredTopic(batch.getImage(), request.topicId());
        if (!topic.isHidden()) {
            releaseName(batch, topic);
        }
        if (request.purge() || topic.config().getUndeleteRetentionMs() == 0) {
            batch.changeImage(new MetadataRecord.RemoveTopic(topic.id()));
        } else if (!topic.isHidden()) {
            hideTopic(batch, topic);
        }
        batch.countInputs(topic.partitions().size());
    }

    public void undeleteTopic(WriteBatch batch, ControllerRequest.UndeleteTopic request) {
        MetadataImage image = batch.getImage();
        Topic topic = RequestException.requireStoredTopic(image, request.topicId());
        if (!topic.isHidden()) {
            if (!topic.name().equals(request.name())) {
                throw createRefusal("topicId=" + topic.id() + " is not deleted; its name is '" + topic.name() + "'");
            }
            return;
        }
        // Retention resumes, and can expire at once what became due meanwhile. Those records stay restorable.
        UndeleteState state = topic.getUndeleteState()
                .withUndeletion(image.getHistory().lastBarrier())
                .withLoweredLimit(retentionTimeMs.getAsLong());
        if (!request.name().equals(topic.name())) {
            checkNewName(image, topic, request.name());
            TopicOperations.checkUnusedId(image, request.aliasId());
            RequestException.requireWithinLimit("renameCount", state.aliasIds().size() + 1, MAX_ALIAS_COUNT);
            state = state.withAlias(request.aliasId());
        } else if (hasHadSuccessor(image, topic)) {
            throw createRefusal(
                    "the name '" + topic.name()
                            + "' was used again after this topic's deletion; undelete it with --as and a name that was never used");
        }
        batch.changeImage(new MetadataRecord.PutTopic(topic.id(), request.name(), topic.config(), 0, state));
    }

    /** Lists the oldest deletion first. */
    public ControllerReply listHiddenTopics(MetadataImage image) {
        return new ControllerReply.HiddenTopics(image.listHiddenTopics().stream()
                .sorted(Comparator.comparingLong(
                        topic -> topic.getUndeleteState().deletionIndex()))
                .map(topic -> describeHiddenTopic(image, topic))
                .toList());
    }

    /** R12: later topics begin above this one's epochs, so a client never takes a recreated topic's metadata for old. */
    private void releaseName(WriteBatch batch, Topic topic) {
        if (topic.isInternal()) {
            throw createRefusal(topic.name() + " holds the committed offsets and cannot be deleted");
        }
        GroupProtections.checkReleased(topic, List.of());
        firstOffsets.recordDeletion(batch, topic);
        int highestEpoch = topic.partitions().stream()
                .mapToInt(PartitionState::epoch)
                .max()
                .orElse(-1);
        batch.addRecord(
                new ControllerRecord.SetFirstEpoch(Math.max(batch.getState().getFirstEpoch(), highestEpoch + 1)));
    }

    /** Each epoch ends, so that one ISR member that knows of the deletion fences a leader that does not (see {@link WriteFencing}). */
    private void hideTopic(WriteBatch batch, Topic topic) {
        UndeleteState state = topic.getUndeleteState()
                .withDeletion(
                        batch.getImage().getDeletedNames().getDeletionIndex(topic.name()), retentionTimeMs.getAsLong());
        batch.changeImage(new MetadataRecord.PutTopic(topic.id(), topic.name(), topic.config(), 0, state));
        List<ControllerRecord> records = new ArrayList<>();
        int index = 0;
        for (PartitionState partition : topic.partitions()) {
            if (partition.leader() != null) {
                records.add(new ControllerRecord.ChangeImage(new MetadataRecord.PutPartition(
                        new PartitionId(topic.id(), index), PartitionTransitions.endEpoch(partition))));
            }
            index++;
        }
        batch.addRecords(records);
    }

    /** R12: the topic's offsets are below those of a successor, and can be among those of any other topic. */
    private static void checkNewName(MetadataImage image, Topic topic, String name) {
        TopicValidation.checkName(name);
        DeletedNames deletedNames = image.getDeletedNames();
        if (image.findTopic(name) != null
                || deletedNames.getDeletionIndex(name) > 0
                || name.equals(Topic.OFFSETS_TOPIC_NAME)) {
            throw createRefusal("the name '" + name + "' is or was in use; choose one that was never used");
        }
        if (topic.getFirstOffset() < deletedNames.minFirstOffset()
                && !name.contains(topic.id().toString())) {
            throw createRefusal(
                    "this cluster has no record of some deleted topics' names, so the new name must contain "
                            + topic.id() + ", which none of them can");
        }
    }

    /** Also true once the name is retired. */
    private static boolean hasHadSuccessor(MetadataImage image, Topic topic) {
        return image.findTopic(topic.name()) != null
                || image.getDeletedNames().getDeletionIndex(topic.name())
                        != topic.getUndeleteState().deletionIndex();
    }

    private HiddenTopic describeHiddenTopic(MetadataImage image, Topic topic) {
        long ageMs =
                HiddenDataRelease.computeAgeMs(topic.getUndeleteState().deletionTimeMs(), retentionTimeMs.getAsLong());
        return new HiddenTopic(
                topic.id(),
                topic.name(),
                topic.partitions().size(),
                ageMs,
                Math.max(0, topic.config().getUndeleteRetentionMs() - ageMs),
                hasHadSuccessor(image, topic));
    }

    private static RequestException createRefusal(String message) {
        return new RequestException(ControllerError.INVALID_REQUEST, message);
    }
}
