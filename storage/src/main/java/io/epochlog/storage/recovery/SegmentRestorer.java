package io.epochlog.storage.recovery;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.RepairSource;
import io.epochlog.storage.Search;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreContext;
import io.epochlog.storage.log.StoreJournal;
import io.epochlog.storage.recovery.LostManifestFiles.SegmentFile;
import io.epochlog.storage.wal.WalEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * After the loss of the manifest, returns the quarantined segments to their logs, a few at a time. Copying them from the
 * leaders would take ten days on a full broker, and as much disk space again. Confined to the state thread.
 */
public final class SegmentRestorer {
    private static final int MAX_RUNNING_COUNT = 4;

    /** A file that its source repeatedly cannot confirm is left to replication, so that the replica always progresses. */
    private static final int MAX_ATTEMPT_COUNT = 3;

    private final StoreContext context;
    private final StoreJournal journal;

    /** The files that have not been tried. No list is empty. */
    private final Map<PartitionId, List<SegmentFile>> filesByPartition = new HashMap<>();

    private final Map<PartitionId, Integer> attemptCounts = new HashMap<>();
    private final List<Request> waitingRequests = new ArrayList<>();
    private int runningCount;
    private boolean orphansDeleted;

    /** The arguments of {@link io.epochlog.storage.PartitionLog#restoreSegments}. {@code attacher} applies an entry to the log. */
    public record Request(
            LogState log,
            RepairSource source,
            int maxEpoch,
            BooleanSupplier canceled,
            Consumer<WalEntry.AttachSegment> attacher,
            Runnable onComplete) {
        boolean isCanceled() {
            return log.isDeleted() || canceled.getAsBoolean();
        }
    }

    public SegmentRestorer(StoreContext context, StoreJournal journal) {
        this.context = context;
        this.journal = journal;
    }

    /** Lists the quarantine in the background. Call it once. */
    public void findFiles() {
        context.writeWithRetry(
                context.threads().getMaintenanceThread(),
                () -> LostManifestFiles.listSegmentFiles(context.disk()),
                filesByPartition::putAll);
    }

    /** Returns whether a file may hold the batch that follows the log's end. */
    public boolean hasFileAtEnd(LogState log) {
        List<SegmentFile> files = getFiles(log);
        return !files.isEmpty() && files.getFirst().baseOffset() <= log.getLogEndOffset();
    }

    public void restoreSegments(Request request) {
        // A segment can only follow segments, and the one search for orphans would delete a link that no log names yet.
        if (orphansDeleted
                && request.log().getStoredLog().getEndOffset() == request.log().getLogEndOffset()) {
            context.loop().execute(() -> readBaseOffsets(request));
        } else {
            journal.getCheckpointer().awaitCleanup(() -> {
                orphansDeleted = true;
                readBaseOffsets(request);
            });
        }
    }

    private void readBaseOffsets(Request request) {
        PartitionId partitionId = request.log().getPartitionId();
        List<SegmentFile> files = getFiles(request.log());
        if (files.isEmpty() || files.getFirst().baseOffset() >= 0) {
            enqueueRequest(request);
            return;
        }
        context.readInBackground(
                partitionId,
                ReadPriority.REBUILD,
                reader -> LostManifestFiles.readBaseOffsets(reader, partitionId, files),
                sortedFiles -> {
                    setFiles(partitionId, sortedFiles);
                    enqueueRequest(request);
                },
                _ -> request.onComplete().run(),
                null);
    }

    private void enqueueRequest(Request request) {
        waitingRequests.add(request);
        startWaitingRequests();
    }

    /** The log with the fewest files goes first, so that replicas rejoin one by one. */
    private void startWaitingRequests() {
        while (runningCount < MAX_RUNNING_COUNT && !waitingRequests.isEmpty()) {
            Request request = Collections.min(
                    waitingRequests,
                    Comparator.comparingInt(waiting -> getFiles(waiting.log()).size()));
            waitingRequests.remove(request);
            if (request.isCanceled() || !hasFileAtEnd(request.log())) {
                request.onComplete().run();
            } else {
                startRestore(request);
            }
        }
    }

    /** Files overlap after a truncation or a repair. The one that starts last is tried first; if it fails, the earlier ones are given up too. */
    private void startRestore(Request request) {
        PartitionId partitionId = request.log().getPartitionId();
        List<SegmentFile> files = getFiles(request.log());
        int passedCount = Search.countPrefix(
                files.size(),
                index -> files.get(index).baseOffset() <= request.log().getLogEndOffset());
        SegmentFile file = files.get(passedCount - 1);
        runningCount++;
        Consumer<SegmentRestore.Outcome> completion = outcome -> {
            runningCount--;
            boolean interrupted = outcome == SegmentRestore.Outcome.INTERRUPTED;
            if (outcome == SegmentRestore.Outcome.RESTORED) {
                setFiles(
                        partitionId,
                        files.stream().filter(other -> !other.equals(file)).toList());
            } else if (!interrupted
                    || (!request.isCanceled()
                            && attemptCounts.merge(partitionId, 1, Integer::sum) == MAX_ATTEMPT_COUNT)) {
                setFiles(partitionId, files.subList(passedCount, files.size()));
            }
            if (interrupted) {
                context.loop().scheduleMs(context.settings().retryDelayMs(), request.onComplete());
            } else {
                waitingRequests.add(request);
            }
            startWaitingRequests();
        };
        new SegmentRestore(context, journal, request, file, completion).continueRestore();
    }

    private List<SegmentFile> getFiles(LogState log) {
        return filesByPartition.getOrDefault(log.getPartitionId(), List.of());
    }

    private void setFiles(PartitionId partitionId, List<SegmentFile> files) {
        attemptCounts.remove(partitionId);
        if (files.isEmpty()) {
            filesByPartition.remove(partitionId);
        } else {
            filesByPartition.put(partitionId, files);
        }
    }
}
