package io.epochlog.controller.admin;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.HiddenRange;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.UndeleteState;
import io.epochlog.metadata.control.EarlyRelease;
import io.epochlog.metadata.disk.HiddenDataReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R17: purges hidden topics and hidden records after {@code undelete.retention.ms}, and earlier, oldest first, while a broker that
 * holds them is low on space. Confined to the state thread, for one activation.
 */
public final class HiddenDataRelease {
    private static final Logger LOG = LoggerFactory.getLogger(HiddenDataRelease.class);

    /** A broker needs this long to delete the files of a topic, and to report its space. */
    private static final long ROUND_INTERVAL_MS = 3_000;

    /** It drops the segments of purged records only at a checkpoint that follows within 5 s. */
    private static final long RECORD_RELEASE_INTERVAL_MS = 8_000;

    private static final int MAX_RELEASE_COUNT = 1_024;
    private static final long REPORT_DURATION_MS = TimeUnit.HOURS.toMillis(24);

    private final ControllerMetrics metrics;
    private final LongSupplier clockMs;
    private final LongSupplier retentionTimeMs;
    private final int batchRecordLimit;

    /** For each broker that is low on space, how many topics its next round releases, besides those known to be too small. It doubles. */
    private final Map<Integer, Shortage> shortagesByBrokerId = new TreeMap<>();

    private long nextRoundMs;

    private record Shortage(
            BrokerIncarnation broker,
            List<Integer> shardIndexes,
            @Nullable Set<PartitionId> tieredHiddenIds,
            long sufficientDeletionIndex,
            int releaseCount) {
        /** Returns the leading {@code candidates} that the next round releases. */
        List<Candidate> selectCandidates(List<Candidate> candidates) {
            int endIndex = 0;
            for (int remaining = releaseCount; remaining > 0 && endIndex < candidates.size(); endIndex++) {
                Topic topic = candidates.get(endIndex).topic();
                if (!topic.isHidden() || topic.getUndeleteState().deletionIndex() >= sufficientDeletionIndex) {
                    remaining--;
                }
            }
            return candidates.subList(0, endIndex);
        }

        /** The hidden records of a tiered partition can be in the bucket alone. */
        boolean affectsPartition(Topic topic, int index) {
            return shardIndexes.contains(topic.partitions().get(index).getShardIndex(broker.brokerId()))
                    && (!topic.config().isRemoteStorageEnabled()
                            || tieredHiddenIds == null
                            || tieredHiddenIds.contains(new PartitionId(topic.id(), index)));
        }
    }

    /** A hidden topic, or the oldest hidden ranges of a visible topic's {@code partitionIds}. */
    private record Candidate(Topic topic, long deletionTimeMs, List<PartitionId> partitionIds) {}

    /** {@code retentionTimeMs} is 0 until the retention time has begun. */
    public HiddenDataRelease(
            ControllerMetrics metrics, LongSupplier clockMs, LongSupplier retentionTimeMs, int batchRecordLimit) {
        this.metrics = metrics;
        this.clockMs = clockMs;
        this.retentionTimeMs = retentionTimeMs;
        this.batchRecordLimit = batchRecordLimit;
    }

    static long computeAgeMs(long deletionTimeMs, long timeMs) {
        return deletionTimeMs == 0 ? 0 : Math.max(0, timeMs - deletionTimeMs);
    }

    public void recordSpace(
            BrokerIncarnation broker, List<Integer> lowSpaceShardIndexes, @Nullable HiddenDataReport report) {
        if (lowSpaceShardIndexes.isEmpty()) {
            shortagesByBrokerId.remove(broker.brokerId());
        } else {
            shortagesByBrokerId.compute(
                    broker.brokerId(),
                    (_, previous) -> new Shortage(
                            broker,
                            lowSpaceShardIndexes,
                            report == null ? null : Set.copyOf(report.tieredIds()),
                            report == null ? 0 : report.sufficientDeletionIndex(),
                            previous == null ? 1 : previous.releaseCount()));
        }
    }

    public @Nullable EarlyRelease findRecentRelease(WriteBatch batch) {
        EarlyRelease release = batch.getState().findLastEarlyRelease();
        return release != null && computeAgeMs(release.timeMs(), retentionTimeMs.getAsLong()) < REPORT_DURATION_MS
                ? release
                : null;
    }

    /** Call only while a barrier can become stable. */
    public void runRound(WriteBatch batch) {
        if (clockMs.getAsLong() < nextRoundMs) {
            return;
        }
        nextRoundMs = clockMs.getAsLong() + ROUND_INTERVAL_MS;
        long timeMs = retentionTimeMs.getAsLong();
        batch.getImage().listHiddenTopics().forEach(topic -> reviewTopic(batch, topic, timeMs));
        batch.getState()
                .getPartitionIndex()
                .withHiddenRecords()
                .forEach(partitionId -> reviewRanges(batch, partitionId, timeMs));
        shortagesByBrokerId.values().removeIf(shortage -> !batch.getImage().isLive(shortage.broker()));
        // Brokers that fill together hold the same oldest data, so all candidates are selected before the first
        // release.
        Map<Integer, List<Candidate>> candidatesByBrokerId = new TreeMap<>();
        shortagesByBrokerId.replaceAll((brokerId, shortage) -> {
            List<Candidate> candidates = listCandidates(batch, shortage);
            candidatesByBrokerId.put(brokerId, shortage.selectCandidates(candidates));
            return new Shortage(
                    shortage.broker(),
                    shortage.shardIndexes(),
                    shortage.tieredHiddenIds(),
                    shortage.sufficientDeletionIndex(),
                    candidates.isEmpty() ? 1 : Math.min(2 * shortage.releaseCount(), MAX_RELEASE_COUNT));
        });
        MetadataImage selectedImage = batch.getImage();
        candidatesByBrokerId.forEach((brokerId, candidates) ->
                candidates.forEach(candidate -> releaseEarly(batch, selectedImage, brokerId, candidate)));
    }

    /** Deletion evidence: a request deleted the topic {@code undelete.retention.ms} ago, by the retention time. */
    private void reviewTopic(WriteBatch batch, Topic topic, long timeMs) {
        UndeleteState state = topic.getUndeleteState();
        if (batch.getWorkCount() >= batchRecordLimit) {
            return;
        }
        if (computeAgeMs(state.deletionTimeMs(), timeMs) >= topic.config().getUndeleteRetentionMs()) {
            purgeTopic(batch, topic);
            batch.addCommitCallback(() -> LOG.info("Purged the deleted topic={} topicId={}", topic.name(), topic.id()));
        } else if (state.deletionTimeMs() == 0 && timeMs > 0) {
            batch.changeImage(new MetadataRecord.PutTopic(
                    topic.id(), topic.name(), topic.config(), 0, state.withDeletion(state.deletionIndex(), timeMs)));
        }
    }

    /** Deletion evidence: as for a topic. */
    private void reviewRanges(WriteBatch batch, PartitionId partitionId, long timeMs) {
        if (batch.getWorkCount() >= batchRecordLimit) {
            return;
        }
        long retentionMs =
                getTopic(batch.getImage(), partitionId.topicId()).config().getUndeleteRetentionMs();
        PartitionState state = batch.getPartition(partitionId);
        List<HiddenRange> dueRanges = state.hiddenRanges().stream()
                .takeWhile(range -> computeAgeMs(range.deletionTimeMs(), timeMs) >= retentionMs)
                .toList();
        if (!dueRanges.isEmpty()) {
            RecordDeletions.purgeBelow(batch, partitionId, dueRanges.getLast().endOffset());
        } else if (state.hiddenRanges().getFirst().deletionTimeMs() == 0 && timeMs > 0) {
            batch.putPartition(
                    partitionId,
                    PartitionTransitions.changeHiddenRanges(
                            state, List.of(new HiddenRange(state.getVisibleStartOffset(), timeMs))));
        }
    }

    private static List<Candidate> listCandidates(WriteBatch batch, Shortage shortage) {
        MetadataImage image = batch.getImage();
        List<Candidate> candidates = new ArrayList<>();
        for (Topic topic : image.listHiddenTopics()) {
            if (IntStream.range(0, topic.partitions().size())
                    .anyMatch(index -> shortage.affectsPartition(topic, index))) {
                candidates.add(new Candidate(topic, topic.getUndeleteState().deletionTimeMs(), List.of()));
            }
        }
        Map<UUID, List<PartitionId>> partitionsByTopicId = new TreeMap<>();
        for (PartitionId partitionId : batch.getState().getPartitionIndex().withHiddenRecords()) {
            if (shortage.affectsPartition(getTopic(image, partitionId.topicId()), partitionId.index())) {
                partitionsByTopicId
                        .computeIfAbsent(partitionId.topicId(), _ -> new ArrayList<>())
                        .add(partitionId);
            }
        }
        partitionsByTopicId.forEach((topicId, partitionIds) -> candidates.add(new Candidate(
                getTopic(image, topicId),
                partitionIds.stream()
                        .mapToLong(id ->
                                batch.getPartition(id).hiddenRanges().getFirst().deletionTimeMs())
                        .min()
                        .orElseThrow(),
                partitionIds)));
        candidates.sort(Comparator.comparingLong(Candidate::deletionTimeMs)
                .thenComparingLong(
                        candidate -> candidate.topic().getUndeleteState().deletionIndex()));
        return candidates;
    }

    /** Deletion evidence: the data was deleted for clients, and a live broker that holds it reports that it is low on space. */
    private void releaseEarly(WriteBatch batch, MetadataImage selectedImage, int brokerId, Candidate candidate) {
        Topic topic = candidate.topic();
        if (batch.getImage().findTopic(topic.id()) == null || batch.getWorkCount() >= batchRecordLimit) {
            return;
        }
        boolean wholeTopic = candidate.partitionIds().isEmpty();
        if (wholeTopic) {
            purgeTopic(batch, topic);
        } else {
            nextRoundMs = clockMs.getAsLong() + RECORD_RELEASE_INTERVAL_MS;
        }
        for (PartitionId partitionId : candidate.partitionIds()) {
            PartitionState state = Objects.requireNonNull(selectedImage.findPartition(partitionId));
            RecordDeletions.purgeBelow(
                    batch, partitionId, state.hiddenRanges().getFirst().endOffset());
        }
        batch.addRecord(new ControllerRecord.SetEarlyRelease(
                new EarlyRelease(brokerId, topic.name(), retentionTimeMs.getAsLong())));
        batch.addCommitCallback(() -> {
            metrics.earlyReleases.increment();
            LOG.warn(
                    "Purged {} topic={} topicId={} before undelete.retention.ms, because brokerId={} is low on disk space",
                    wholeTopic ? "the deleted" : "deleted records of",
                    topic.name(),
                    topic.id(),
                    brokerId);
        });
    }

    private static void purgeTopic(WriteBatch batch, Topic topic) {
        batch.addBarrier();
        batch.changeImage(new MetadataRecord.RemoveTopic(topic.id()));
        batch.countInputs(topic.partitions().size());
    }

    private static Topic getTopic(MetadataImage image, UUID topicId) {
        return Objects.requireNonNull(image.findTopic(topicId));
    }
}
