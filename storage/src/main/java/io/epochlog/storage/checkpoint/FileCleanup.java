package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.ExtentChangeMarker;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.ExtentReader;
import io.epochlog.storage.segment.ExtentSet;
import io.epochlog.storage.segment.ReleasedSegment;
import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space that durable checkpoints no longer use, in short steps, so that deleting a large topic does not delay the
 * thread's other work. Every step can be repeated, also after a crash. Confined to the maintenance thread.
 */
public final class FileCleanup {
    private static final Logger LOG = LoggerFactory.getLogger(FileCleanup.class);
    private static final long MAX_TASK_MS = 10;

    private final StoreContext context;
    private final LongPredicate ownProducerFileIds;
    private final Deque<Step> steps = new ArrayDeque<>();
    private final List<Step> failedSteps = new ArrayList<>();
    private final List<Runnable> idleCallbacks = new ArrayList<>();
    private boolean enabled;
    private boolean running;
    private boolean orphansSearched;

    private interface Step {
        void run() throws IOException;
    }

    FileCleanup(StoreContext context, LongPredicate ownProducerFileIds) {
        this.ownProducerFileIds = ownProducerFileIds;
        this.context = context;
    }

    /** Continues with the segments that the previous process released in {@code checkpoint}. */
    void resumeCleanup(Checkpoint checkpoint) {
        addSegmentSteps(checkpoint, checkpoint.releasedSegments());
    }

    /** No step runs before this call. */
    void enableSteps() {
        enabled = true;
        startSteps();
    }

    /** Call once {@code checkpoint} is durable, and all reads that began before it have ended. */
    void freeSpace(Checkpoint checkpoint, ObsoleteFiles files) {
        steps.addAll(failedSteps);
        failedSteps.clear();
        files.getSnapshotPaths().forEach(path -> steps.add(() -> deleteFile(path)));
        addSegmentSteps(checkpoint, files.getSegments());
        files.getDirectories().forEach(directory -> steps.add(() -> deleteDirectoryIfEmpty(directory)));
        if (!orphansSearched) {
            // Only a crash leaves orphans, so each process lists the directories once.
            orphansSearched = true;
            steps.add(() -> addOrphanSteps(new OrphanFiles(context.disk(), checkpoint, false, ownProducerFileIds)));
        }
        startSteps();
    }

    /**
     * Another log can keep an extent forever, so the whole blocks of a released batch are freed at once. Each batch has
     * one reference, so nothing else reads them. The references in a file from another replica or a backup can name the
     * blocks of other logs, so each is verified first.
     */
    public static void discardBatches(StoreContext context, List<BatchReference> references) {
        ExtentReader reader =
                context.threads().getMaintenanceWorker().segmentReader().getExtentReader();
        boolean changed = false;
        for (BatchReference reference : references) {
            long startPosition = FileIo.alignUp(reference.position());
            long length = (reference.getEndPosition() & -Disk.BLOCK_SIZE) - startPosition;
            if (length > 0 && reader.hasBatchHeader(reference)) {
                context.disk().discardRange(Extent.getPath(reference.extentId()), startPosition, length);
                changed = true;
                context.metrics().discardedBytes.add(length);
            }
        }
        if (changed) {
            ExtentChangeMarker.recordChange(context.disk());
        }
    }

    private void addSegmentSteps(Checkpoint checkpoint, List<ReleasedSegment> segments) {
        ExtentSet releasedExtents = new ExtentSet();
        segments.forEach(released -> released.segment().addExtentsTo(releasedExtents));
        ExtentSet usedExtents =
                releasedExtents.isEmpty() ? new ExtentSet() : checkpoint.collectExtents(releasedExtents.getLastId());
        addExtentStep(releasedExtents.findNextId(0, usedExtents), releasedExtents, usedExtents);
        segments.forEach(released -> steps.add(() -> deleteSegment(released, usedExtents)));
    }

    /** Deletes {@code extentId} unless it is -1, and then the further released extents that no segment covers. */
    private void addExtentStep(long extentId, ExtentSet releasedExtents, ExtentSet usedExtents) {
        if (extentId < 0) {
            return;
        }
        long nextId = releasedExtents.findNextId(extentId + 1, usedExtents);
        steps.addFirst(() -> addExtentStep(nextId, releasedExtents, usedExtents));
        if (nextId < 0 || !Extent.getDirectory(nextId).equals(Extent.getDirectory(extentId))) {
            steps.addFirst(() -> deleteDirectoryIfEmpty(Extent.getDirectory(extentId)));
        }
        steps.addFirst(() -> deleteFile(Extent.getPath(extentId)));
    }

    private void addOrphanSteps(OrphanFiles orphans) throws IOException {
        for (String directory : orphans.listDirectories()) {
            steps.add(() -> {
                List<String> paths = orphans.listOrphans(directory);
                steps.addFirst(() -> deleteDirectoryIfEmpty(directory));
                paths.forEach(path -> steps.addFirst(() -> deleteFile(path)));
            });
        }
    }

    /** Deletes the segment file last, because a restart needs its references. */
    private void deleteSegment(ReleasedSegment released, ExtentSet usedExtents) throws IOException {
        ExtentSet extents = new ExtentSet();
        released.segment().addExtentsTo(extents);
        if (usedExtents.overlapsSet(extents) && context.disk().exists(released.getPath())) {
            SegmentReader reader = context.threads().getMaintenanceWorker().segmentReader();
            discardBatches(
                    context,
                    reader.listReferences(released.partitionId(), released.segment()).stream()
                            .filter(reference -> usedExtents.containsId(reference.extentId()))
                            .toList());
        }
        for (String path : released.segment().listPaths(released.partitionId())) {
            deleteFile(path);
        }
    }

    private void deleteFile(String path) throws IOException {
        context.activeFiles().closeFile(path);
        if (context.disk().exists(path)) {
            context.disk().delete(path);
            context.metrics().deletedFiles.increment();
        }
    }

    /** If a checkpoint has just created the directory, its next operation fails and is repeated. */
    private void deleteDirectoryIfEmpty(String directory) throws IOException {
        try {
            if (!directory.equals(DataDirectory.LOGS)) {
                context.disk().delete(directory);
            }
        } catch (DirectoryNotEmptyException e) {
            LOG.trace("Keeping directory={}, which has files", directory);
        }
    }

    /** Runs {@code callback} once no step is left. */
    void awaitIdle(Runnable callback) {
        steps.add(() -> idleCallbacks.add(callback));
        startSteps();
    }

    private void startSteps() {
        if (enabled && !running && !steps.isEmpty()) {
            running = true;
            context.threads().getMaintenanceThread().execute(this::runSteps);
        }
    }

    private void runSteps() {
        EventLoop thread = context.threads().getMaintenanceThread();
        long deadlineMs = thread.getMonotonicMs() + MAX_TASK_MS;
        while (!steps.isEmpty() && thread.getMonotonicMs() < deadlineMs) {
            Step step = steps.removeFirst();
            try {
                step.run();
            } catch (IOException | TransientReadException e) {
                if (failedSteps.isEmpty()) {
                    LOG.warn("Cannot delete unused files; the next checkpoint retries: {}", e.toString());
                }
                failedSteps.add(step);
            }
        }
        running = false;
        if (steps.isEmpty()) {
            idleCallbacks.forEach(Runnable::run);
            idleCallbacks.clear();
        }
        startSteps();
    }
}
