package io.epochlog.storage.manifest;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochList;
import io.epochlog.storage.segment.ReleasedSegment;
import io.epochlog.storage.segment.Segment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The result of applying manifest records in order. */
final class ManifestState {
    private final Map<PartitionId, LogImage> images = new LinkedHashMap<>();
    private final Map<PartitionId, LogEpochs> epochs = new HashMap<>();
    private final Map<PartitionId, NavigableMap<Long, Segment>> segments = new HashMap<>();
    private final Map<String, ReleasedSegment> releasedSegments = new LinkedHashMap<>();
    private @Nullable Checkpoint lastCommit;

    void applyRecord(ManifestRecord record) {
        switch (record) {
            case ManifestRecord.Commit commit -> lastCommit = commit.checkpoint();
            case ManifestRecord.PutLog put -> images.put(put.image().partitionId(), put.image());
            case ManifestRecord.ChangeEpochs change -> changeEpochs(change);
            case ManifestRecord.PutSegments put -> {
                Map<Long, Segment> logSegments = getSegments(put.partitionId());
                put.segments().forEach(segment -> logSegments.put(segment.baseOffset(), segment));
            }
            case ManifestRecord.RemoveSegments remove ->
                remove.baseOffsets().forEach(getSegments(remove.partitionId())::remove);
            case ManifestRecord.RemoveLog remove -> {
                images.remove(remove.partitionId());
                epochs.remove(remove.partitionId());
                segments.remove(remove.partitionId());
            }
            case ManifestRecord.PutReleasedSegment put ->
                releasedSegments.put(put.segment().getPath(), put.segment());
            case ManifestRecord.RemoveReleasedSegment remove -> releasedSegments.remove(remove.path());
        }
    }

    /** Requires that the last record was a commit. */
    Checkpoint buildCheckpoint() {
        List<LogImage> logs = new ArrayList<>();
        images.forEach((partitionId, image) -> {
            LogEpochs logEpochs = Objects.requireNonNull(epochs.get(partitionId));
            List<Segment> logSegments = List.copyOf(getSegments(partitionId).values());
            logs.add(image.withContent(
                    logEpochs.history(), image.storedLog().withSegments(logSegments, logEpochs.batchEpochs())));
        });
        return Objects.requireNonNull(lastCommit).withLogs(logs, List.copyOf(releasedSegments.values()));
    }

    private NavigableMap<Long, Segment> getSegments(PartitionId partitionId) {
        return segments.computeIfAbsent(partitionId, _ -> new TreeMap<>());
    }

    private void changeEpochs(ManifestRecord.ChangeEpochs change) {
        LogEpochs previous = epochs.get(change.partitionId());
        EpochList history = (previous == null ? EpochList.EMPTY : previous.history())
                .subList(change.droppedCount(), change.droppedCount() + change.keptCount())
                .appendEntries(EpochList.decodeEntries(change.addedEntries()));
        epochs.put(change.partitionId(), new LogEpochs(history, change.batchEpochs()));
    }

    private record LogEpochs(EpochList history, List<EpochEntry> batchEpochs) {}
}
