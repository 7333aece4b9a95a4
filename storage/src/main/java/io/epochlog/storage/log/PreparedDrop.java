package io.epochlog.storage.log;

import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import java.util.List;

/**
 * The start snapshot with which a checkpoint can drop a log's first segments without reading them.
 *
 * @param generation of the log when the computation began
 * @param startOffset the start of the log's first segment at that time
 * @param createdRuns the runs of {@code snapshot} that the log did not have; small ones are not synced yet
 */
public record PreparedDrop(
        long generation,
        long startOffset,
        int featureVersion,
        ProducerSnapshot snapshot,
        List<ProducerRun> createdRuns) {

    PreparedDrop replaceProducerRuns(List<ProducerRun> inputs, ProducerRun merged) {
        return new PreparedDrop(
                generation, startOffset, featureVersion, snapshot.replaceRuns(inputs, merged), createdRuns);
    }

    /** Returns whether {@code log} still has the segment boundaries and the runs on which the snapshot relies. */
    boolean isApplicableTo(StoredLog log) {
        List<Segment> segments = log.listSegmentsFrom(snapshot.offset() - 1);
        List<ProducerRun> existingRuns = log.listProducerFiles();
        return log.start().offset() == startOffset
                && !segments.isEmpty()
                && segments.getFirst().endOffset() == snapshot.offset()
                && snapshot.listRuns().stream()
                        .allMatch(run -> createdRuns.contains(run) || existingRuns.contains(run));
    }
}
