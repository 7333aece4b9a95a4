package io.epochlog.storage;

import io.epochlog.runtime.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space that a durable checkpoint no longer uses. Runs on the maintenance thread, after all reads that began
 * before that checkpoint. Files of later checkpoints have higher IDs and are left alone.
 */
record FileCleanup(StoreContext context, Checkpoint checkpoint) {
    private static final Logger LOG = LoggerFactory.getLogger(FileCleanup.class);

    /** Can be repeated, also after a crash. */
    void freeSpace() {
        try {
            Set<Long> usedExtentIds =
                    checkpoint.releasedSegments().isEmpty() ? Set.of() : checkpoint.collectExtentIds();
            for (String path : DataDirectory.listUnusedFiles(context.disk(), checkpoint, checkpoint.number())) {
                deleteFile(path);
            }
            for (ReleasedSegment released : checkpoint.releasedSegments()) {
                if (context.disk().exists(released.getPath())) {
                    discardBatches(context, listReferences(released, usedExtentIds));
                    deleteFile(released.getPath());
                }
            }
        } catch (IOException | TransientReadException e) {
            LOG.warn("Cannot delete unused files; the next checkpoint retries: {}", e.toString());
        }
    }

    /**
     * Another log can keep an extent forever, so the whole blocks of a released batch are freed at once. Each batch has
     * one reference, so nothing else reads them.
     */
    static void discardBatches(StoreContext context, List<BatchReference> references) {
        for (BatchReference reference : references) {
            long startPosition = FileIo.alignUp(reference.position());
            long length = (reference.getEndPosition() & -Disk.BLOCK_SIZE) - startPosition;
            if (length > 0) {
                context.disk().discardRange(Extent.getPath(reference.extentId()), startPosition, length);
                context.metrics().discardedBytes.add(length);
            }
        }
    }

    private List<BatchReference> listReferences(ReleasedSegment released, Set<Long> usedExtentIds) {
        if (released.segment().extentIds().stream().noneMatch(usedExtentIds::contains)) {
            return List.of();
        }
        SegmentReader reader = context.threads().getMaintenanceWorker().segmentReader();
        return reader.listReferences(released.partitionId(), released.segment()).stream()
                .filter(reference -> usedExtentIds.contains(reference.extentId()))
                .toList();
    }

    private void deleteFile(String path) throws IOException {
        context.disk().delete(path);
        context.metrics().deletedFiles.increment();
    }
}
