package io.epochlog.storage.recovery;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.DigestRequest;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.EpochHistory;
import io.epochlog.storage.RangeDigest;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.FileIo;
import io.epochlog.storage.log.StoreContext;
import io.epochlog.storage.log.StoreJournal;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.wal.WalEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to continue a log with a quarantined segment. The file is compared with another replica, linked into the log
 * directory, and then named by a WAL entry. Its name in quarantine is removed last, so a crash only repeats the attempt.
 * Confined to the state thread.
 */
final class SegmentRestore {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentRestore.class);

    /** Each request takes a connection. By default it covers 64 MiB. */
    private static final long CHUNKS_PER_REQUEST = 512;

    private final StoreContext context;
    private final StoreJournal journal;
    private final SegmentRestorer.Request request;
    private final PartitionId partitionId;
    private final Consumer<Outcome> callback;
    private final SegmentScan scan;
    private final LogPosition start;
    private final List<EpochEntry> epochs = new ArrayList<>();
    private LogPosition verifiedEnd;
    private long comparedBytes;

    /** Only an interrupted attempt can succeed when it is repeated. */
    enum Outcome {
        RESTORED,
        UNUSABLE,
        INTERRUPTED
    }

    SegmentRestore(
            StoreContext context,
            StoreJournal journal,
            SegmentRestorer.Request request,
            LostManifestFiles.SegmentFile file,
            Consumer<Outcome> callback) {
        this.context = context;
        this.journal = journal;
        this.request = request;
        this.callback = callback;
        partitionId = request.log().getPartitionId();
        start = request.log().getEndPosition();
        verifiedEnd = start;
        scan = new SegmentScan(context.settings(), partitionId, file, start.offset());
    }

    void continueRestore() {
        if (request.isCanceled()) {
            callback.accept(Outcome.INTERRUPTED);
        } else if (!scan.isComplete()) {
            context.readInBackground(
                    partitionId,
                    ReadPriority.REBUILD,
                    scan::scanChunks,
                    this::handleScanProgress,
                    damage -> rejectFile(String.valueOf(damage.getMessage())),
                    () -> callback.accept(Outcome.INTERRUPTED));
        } else if (verifiedEnd.equals(start)) {
            callback.accept(Outcome.UNUSABLE);
        } else {
            context.threads().getMaintenanceThread().execute(this::prepareFiles);
        }
    }

    private void handleScanProgress(long scannedBytes) {
        boolean due = scan.isComplete()
                || scannedBytes - comparedBytes >= context.settings().chunkBytes() * CHUNKS_PER_REQUEST;
        if (due && scan.getEndOffset() > verifiedEnd.offset()) {
            comparedBytes = scannedBytes;
            request.source()
                    .readDigest(
                            new DigestRequest(
                                    partitionId,
                                    verifiedEnd,
                                    scan.getEndOffset(),
                                    request.log().getCompaction()),
                            this::handleDigest);
        } else {
            continueRestore();
        }
    }

    private void handleDigest(@Nullable RangeDigest result) {
        if (result == null || !continuesHistory(result.epochs())) {
            callback.accept(Outcome.INTERRUPTED);
        } else if (result.digest().equals(scan.takeDigest())) {
            epochs.addAll(result.epochs());
            verifiedEnd = new LogPosition(
                    epochs.isEmpty() ? start.epoch() : epochs.getLast().epoch(), scan.getEndOffset());
            continueRestore();
        } else {
            rejectFile("the leader has other batches from offset=" + verifiedEnd.offset() + " to endOffset="
                    + scan.getEndOffset());
        }
    }

    private boolean continuesHistory(List<EpochEntry> entries) {
        EpochEntry first = new EpochEntry(verifiedEnd.epoch(), verifiedEnd.offset());
        EpochEntry last = entries.isEmpty() ? first : entries.getLast();
        return EpochHistory.canFollow(first, entries)
                && last.epoch() >= 0
                && last.epoch() <= request.maxEpoch()
                && last.startOffset() < scan.getEndOffset();
    }

    private void rejectFile(String reason) {
        LOG.warn("A segment of partition={} stays in quarantine: {}", partitionId, reason);
        callback.accept(Outcome.UNUSABLE);
    }

    /** Runs on the maintenance thread. */
    private void prepareFiles() {
        try {
            List<String> paths = scan.listDataPaths();
            linkFiles(context.disk(), paths);
            // The process that wrote the segment may have ended before it synced the last chunks.
            FileIo.syncPath(context.disk(), paths.getFirst());
            scan.writeIndex(context.disk());
            context.loop().execute(this::attachSegment);
        } catch (IOException e) {
            LOG.warn("Cannot restore a segment of partition={}: {}", partitionId, e.toString());
            context.loop().execute(() -> callback.accept(Outcome.INTERRUPTED));
        }
    }

    private void attachSegment() {
        if (request.isCanceled()) {
            callback.accept(Outcome.INTERRUPTED);
            return;
        }
        Segment segment = scan.buildSegment();
        request.attacher()
                .accept(new WalEntry.AttachSegment(
                        partitionId, segment, epochs, scan.getBatchCount(), scan.hasTransactions()));
        context.metrics().restoredSegmentBytes.add(segment.marks().getLast().cumulativeBytes());
        releaseQuarantinedFiles(context, journal, scan.listDataPaths(), segment.listPaths(partitionId));
        callback.accept(Outcome.RESTORED);
    }

    /**
     * Deletion evidence: a replica holds the segment's batches committed, and a durable checkpoint includes their return to
     * this log. Extents keep their names in quarantine, because other logs' batches share them.
     */
    private static void releaseQuarantinedFiles(
            StoreContext context, StoreJournal journal, List<String> dataPaths, List<String> segmentPaths) {
        Runnable release = () -> {
            try {
                // The cleanup of an earlier checkpoint, in which no segment covered an extent, can have removed its
                // link.
                linkFiles(context.disk(), dataPaths.subList(1, dataPaths.size()));
                for (String path : segmentPaths) {
                    context.disk().delete(LostManifestFiles.getQuarantinePath(path));
                }
            } catch (IOException e) {
                LOG.warn(
                        "Cannot remove the restored path={} from quarantine: {}", segmentPaths.getLast(), e.toString());
            }
        };
        journal.getCheckpointer()
                .awaitCleanup(() -> context.threads().getMaintenanceThread().execute(release));
    }

    private static void linkFiles(Disk disk, List<String> paths) throws IOException {
        Set<String> directories = new TreeSet<>(Set.of(DataDirectory.LOGS));
        for (String path : paths) {
            String directory = path.substring(0, path.lastIndexOf('/'));
            directories.add(directory);
            if (!disk.exists(path)) {
                disk.createDirectories(directory);
                disk.createLink(LostManifestFiles.getQuarantinePath(path), path);
            }
        }
        directories.forEach(directory -> FileIo.syncDirectory(disk, directory));
    }
}
