package io.epochlog.broker;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import java.util.List;
import java.util.Objects;

/** R17: finds the tiered partitions whose purge would free space in one store. Confined to its state thread. */
final class HiddenDataReporter {
    private static final long SCAN_INTERVAL_MS = 1_000;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final LogStore store;
    private List<PartitionId> partitionIds = List.of();
    private long nextScanMs;

    HiddenDataReporter(EventLoop loop, ControllerChannel controller, LogStore store) {
        this.loop = loop;
        this.controller = controller;
        this.store = store;
    }

    /** Returns nothing unless the store is low on space. */
    List<PartitionId> listPartitions() {
        if (!store.isSpaceLow()) {
            return List.of();
        }
        if (loop.getMonotonicMs() >= nextScanMs) {
            nextScanMs = loop.getMonotonicMs() + SCAN_INTERVAL_MS;
            partitionIds = store.listPartitions().stream()
                    .filter(this::holdsHiddenRecords)
                    .toList();
        }
        return partitionIds;
    }

    private boolean holdsHiddenRecords(PartitionId partitionId) {
        MetadataImage image = controller.getImage();
        Topic topic = image.findTopic(partitionId.topicId());
        PartitionState state =
                topic == null || !topic.config().isRemoteStorageEnabled() ? null : image.findPartition(partitionId);
        if (topic == null || state == null) {
            return false;
        }
        PartitionLog log = Objects.requireNonNull(store.findLog(partitionId));
        long hiddenEndOffset = topic.isHidden() ? Long.MAX_VALUE : state.getVisibleStartOffset();
        return log.getLogStartOffset() < Math.min(hiddenEndOffset, log.getLogEndOffset());
    }
}
