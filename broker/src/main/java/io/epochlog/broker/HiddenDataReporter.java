package io.epochlog.broker;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.disk.HiddenDataReport;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** R17: finds the hidden data whose purge would free space in one store. Confined to its state thread. */
final class HiddenDataReporter {
    private static final long SCAN_INTERVAL_MS = 1_000;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final LogStore store;
    private HiddenDataReport report = HiddenDataReport.NONE;
    private long nextScanMs;

    HiddenDataReporter(EventLoop loop, ControllerChannel controller, LogStore store) {
        this.loop = loop;
        this.controller = controller;
        this.store = store;
    }

    HiddenDataReport getReport() {
        if (!store.isSpaceLow()) {
            return HiddenDataReport.NONE;
        }
        if (loop.getMonotonicMs() >= nextScanMs) {
            nextScanMs = loop.getMonotonicMs() + SCAN_INTERVAL_MS;
            report = new HiddenDataReport(
                    store.listPartitions().stream()
                            .filter(partitionId -> isTiered(partitionId) && holdsHiddenRecords(partitionId))
                            .toList(),
                    findSufficientDeletionIndex());
        }
        return report;
    }

    /**
     * Errs towards a low index, which only slows the purge: hidden records may be their whole log, and the oldest deletion.
     * Never passes a deletion that the image lacks, since the size of that topic is not counted.
     */
    private long findSufficientDeletionIndex() {
        MetadataImage image = controller.getImage();
        SortedMap<Long, Long> bytesByDeletionIndex = new TreeMap<>();
        for (PartitionId partitionId : store.listPartitions()) {
            Topic topic = image.findTopic(partitionId.topicId());
            // The log of a purged topic frees its space without a further purge.
            if (topic == null
                    ? image.isTopicDeleted(partitionId.topicId())
                    : topic.isHidden() || holdsHiddenRecords(partitionId)) {
                bytesByDeletionIndex.merge(
                        topic == null || !topic.isHidden()
                                ? 0
                                : topic.getUndeleteState().deletionIndex(),
                        Objects.requireNonNull(store.findLog(partitionId)).getSizeBytes(),
                        Long::sum);
            }
        }
        long shortageBytes = store.getSpaceShortageBytes();
        for (Map.Entry<Long, Long> entry : bytesByDeletionIndex.entrySet()) {
            shortageBytes -= entry.getValue();
            if (shortageBytes <= 0) {
                return entry.getKey();
            }
        }
        return image.getIndex() + 1;
    }

    private boolean isTiered(PartitionId partitionId) {
        Topic topic = controller.getImage().findTopic(partitionId.topicId());
        return topic != null && topic.config().isRemoteStorageEnabled();
    }

    private boolean holdsHiddenRecords(PartitionId partitionId) {
        MetadataImage image = controller.getImage();
        Topic topic = image.findTopic(partitionId.topicId());
        PartitionState state = image.findPartition(partitionId);
        if (topic == null || state == null) {
            return false;
        }
        PartitionLog log = Objects.requireNonNull(store.findLog(partitionId));
        long hiddenEndOffset = topic.isHidden() ? Long.MAX_VALUE : state.getVisibleStartOffset();
        return log.getLogStartOffset() < Math.min(hiddenEndOffset, log.getLogEndOffset());
    }
}
