package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.DeletedNames;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord.PutDeletedName;
import io.epochlog.metadata.MetadataRecord.RetireTopicNames;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.PartitionProposal.ReportDeletedEnd;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * R12: a topic name never reuses an offset. A deletion commits an upper bound of the topic's offsets, and lowers it to one above
 * the highest log end once an ISR member of each partition has reported. Confined to the state thread, for one activation.
 */
public final class FirstOffsets {
    static final int MAX_NAME_COUNT = 100_000;
    static final int RETIRED_NAME_COUNT = 1_000;
    private static final long REPORT_TIMEOUT_MS = 2_000;

    private final LongSupplier clockMs;
    private final SequencedMap<UUID, Deletion> deletionsByTopicId = new LinkedHashMap<>();
    private final Map<String, Deletion> deletionsByName = new HashMap<>();

    /** A deletion whose upper bound can still be lowered. */
    private static final class Deletion {
        private final UUID topicId;
        private final PutDeletedName bound;
        private final long deadlineMs;
        private final Map<Integer, List<BrokerIncarnation>> unreportedIsrs = new HashMap<>();
        private final List<Runnable> deferredCreations = new ArrayList<>();
        private long endOffset;

        private Deletion(UUID topicId, PutDeletedName bound, long deadlineMs) {
            this.topicId = topicId;
            this.bound = bound;
            this.deadlineMs = deadlineMs;
        }
    }

    public FirstOffsets(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /**
     * Returns the offset at which a new topic starts. The offsets topic cannot have been deleted. No topic starts above 0 below
     * feature version 4, because an earlier release could delete it after a rollback without recording its offsets.
     */
    static long selectFirstOffset(WriteBatch batch, String topicName) {
        MetadataImage image = batch.getImage();
        if (topicName.equals(Topic.OFFSETS_TOPIC_NAME)) {
            return 0;
        }
        if (image.getFeatureVersion() < FeatureVersion.V4 && mayHaveDeletedTopics(batch)) {
            throw createRefusal(image, "creating a topic after any topic's deletion or a metadata recovery");
        }
        return image.getDeletedNames().getFirstOffset(topicName);
    }

    /** Must follow the change from a feature version below 4. */
    public static void retireUnrecordedNames(WriteBatch batch) {
        if (mayHaveDeletedTopics(batch)) {
            batch.changeImage(new RetireTopicNames(List.of(), DeletedNames.UNRECORDED_NAME_OFFSET));
        }
    }

    /** Throws below feature version 4, whose metadata has no deleted names. */
    void recordDeletion(WriteBatch batch, Topic topic) {
        if (batch.getImage().getFeatureVersion() < FeatureVersion.V4) {
            throw createRefusal(batch.getImage(), "deleting a topic");
        }
        long boundOffset = topic.partitions().stream()
                .mapToLong(PartitionTransitions::computeOffsetBound)
                .max()
                .orElseThrow();
        MetadataImage image = batch.getImage();
        long earlierIndexBound = image.getFeatureVersion() >= FeatureVersion.V5
                ? image.getDeletedNames().getDeletionIndex(topic.name()) + 1
                : 0;
        Deletion deletion = new Deletion(
                topic.id(),
                new PutDeletedName(topic.name(), boundOffset, image.getIndex() + 1, earlierIndexBound),
                clockMs.getAsLong() + REPORT_TIMEOUT_MS);
        for (int index = 0; index < topic.partitions().size(); index++) {
            PartitionState state = topic.partitions().get(index);
            deletion.endOffset = Math.max(deletion.endOffset, state.getGaps().getMinRecordOffset());
            // R3: no record precedes the first StartEpoch, but a recovered image can lack it (R16).
            if (state.lastStart() != null || batch.getImage().getGeneration() > 0) {
                deletion.unreportedIsrs.put(index, state.isr());
            }
        }
        limitNameCount(batch);
        batch.changeImage(deletion.bound);
        // A deletion that was refused after this call has left its entry.
        Deletion refused = deletionsByName.get(topic.name());
        if (refused != null) {
            finishDeletion(refused);
        }
        deletionsByTopicId.put(topic.id(), deletion);
        deletionsByName.put(topic.name(), deletion);
        lowerBoundIfReported(batch, deletion);
    }

    /** R5: every recorded member holds every committed record, and acknowledges none after its report. */
    public void handleReport(WriteBatch batch, BrokerIncarnation sender, ReportDeletedEnd report) {
        Deletion deletion = deletionsByTopicId.get(report.partitionId().topicId());
        int index = report.partitionId().index();
        // R17: a report can be from an earlier deletion of a topic that was undeleted and written to since.
        if (deletion != null
                && isReportCurrent(deletion, report)
                && deletion.unreportedIsrs.getOrDefault(index, List.of()).contains(sender)) {
            deletion.unreportedIsrs.remove(index);
            deletion.endOffset = Math.max(deletion.endOffset, report.endOffset());
            lowerBoundIfReported(batch, deletion);
        }
    }

    /** Returns whether {@code request} creates a topic whose first offset can still decrease. Then {@code retry} runs later. */
    public boolean deferCreation(ControllerRequest request, Runnable retry) {
        Deletion deletion =
                request instanceof ControllerRequest.CreateTopic create ? deletionsByName.get(create.name()) : null;
        return deletion != null && deletion.deferredCreations.add(retry);
    }

    /** The upper bounds of these deletions remain. */
    public void finishOverdueDeletions() {
        deletionsByTopicId.values().stream()
                .takeWhile(deletion -> clockMs.getAsLong() >= deletion.deadlineMs)
                .toList()
                .forEach(this::finishDeletion);
    }

    private static boolean isReportCurrent(Deletion deletion, ReportDeletedEnd report) {
        return report.imageIndex() >= deletion.bound.deletionIndex();
    }

    private void lowerBoundIfReported(WriteBatch batch, Deletion deletion) {
        if (deletion.unreportedIsrs.isEmpty()) {
            // The log end is a position in the deleted topic, and must differ from every position in its successor.
            batch.changeImage(new PutDeletedName(
                    deletion.bound.topicName(),
                    deletion.endOffset + 1,
                    deletion.bound.deletionIndex(),
                    deletion.bound.earlierIndexBound()));
            finishDeletion(deletion);
        }
    }

    private void finishDeletion(Deletion deletion) {
        deletionsByTopicId.remove(deletion.topicId);
        deletionsByName.remove(deletion.bound.topicName());
        deletion.deferredCreations.forEach(Runnable::run);
    }

    /** Every deletion has raised the first epoch, and so has every recovery. */
    private static boolean mayHaveDeletedTopics(WriteBatch batch) {
        return batch.getState().getFirstEpoch() > 0;
    }

    /** R15: retires the names with the lowest offsets, among the older half, whose deletions the coordinators have applied. */
    private static void limitNameCount(WriteBatch batch) {
        Collection<PutDeletedName> entries =
                batch.getImage().getDeletedNames().entriesByName().values();
        if (entries.size() >= MAX_NAME_COUNT) {
            List<PutDeletedName> retired = entries.stream()
                    .sorted(Comparator.comparingLong(PutDeletedName::deletionIndex))
                    .limit(MAX_NAME_COUNT / 2)
                    .sorted(Comparator.comparingLong(PutDeletedName::endOffset))
                    .limit(RETIRED_NAME_COUNT)
                    .toList();
            batch.countInputs(entries.size());
            batch.changeImage(new RetireTopicNames(
                    retired.stream().map(PutDeletedName::topicName).toList(),
                    retired.getLast().endOffset()));
        }
    }

    private static RequestException createRefusal(MetadataImage image, String subject) {
        return new RequestException(
                ControllerError.INVALID_REQUEST,
                subject + " needs featureVersion=" + FeatureVersion.V4 + ", but the cluster has featureVersion="
                        + image.getFeatureVersion() + "; run `epochlog cluster finalize-upgrade`");
    }
}
