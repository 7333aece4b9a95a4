package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Checks once after start-up that each segment has its whole file and its extents, one log at a time. The scrub would take up to two weeks to
 * notice a directory that was restored or copied incompletely. Confined to the state thread.
 */
public record MissingSegmentSearch(
        StoreContext context,
        Iterator<LogState> logs,
        BiConsumer<LogState, DamagedDataException> damageHandler,
        StartupVerifier verifier) {
    public void checkNextLog() {
        while (logs.hasNext()) {
            LogState log = logs.next();
            if (!log.isDeleted() && !log.getStoredLog().segments().isEmpty()) {
                checkLog(log);
                return;
            }
        }
    }

    /** Runs as a read, so that no cleanup deletes a file meanwhile. */
    private void checkLog(LogState log) {
        long generation = log.getGeneration();
        PartitionId partitionId = log.getPartitionId();
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                partitionId,
                ReadPriority.SCRUB,
                reader -> storedLog.segments().stream()
                        .filter(segment -> !new SegmentInspector(reader, partitionId, segment, storedLog.batchEpochs())
                                .hasAllFiles())
                        .collect(Collectors.groupingBy(segment -> isFileMissing(segment.getPath(partitionId)))),
                segmentsByAbsence -> {
                    if (segmentsByAbsence.containsKey(false)) {
                        verifier.requestFullCheck(log);
                    }
                    List<Segment> missingSegments = segmentsByAbsence.getOrDefault(true, List.of());
                    if (generation == log.getGeneration()) {
                        missingSegments.forEach(segment -> damageHandler.accept(
                                log,
                                new DamagedDataException("path=" + segment.getPath(partitionId) + " is missing")
                                        .locateIn(segment.getOffsetRange(), 0, Long.MAX_VALUE)));
                    }
                    checkNextLog();
                },
                _ -> checkNextLog(),
                this::checkNextLog);
    }

    /** A failed lookup is no evidence; reads and the scrub classify such errors. */
    private boolean isFileMissing(String path) {
        try {
            return !context.disk().exists(path);
        } catch (IOException e) {
            return false;
        }
    }
}
