package io.epochlog.storage.scrub;

import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import java.util.List;
import java.util.Objects;

/** Reads all segments, extents and producer files of one log, and reports their damage. Confined to the state thread. */
final class FullCheck implements LogCheck.RangeListener {
    /** Well below the limit on a log's marks. The rest of the log then becomes one mark, which its repair verifies. */
    private static final int MAX_FINDING_COUNT = 256;

    private final LogCheck check;
    private final long endOffset;
    private int findingCount;

    FullCheck(LogCheck check) {
        this.check = check;
        endOffset = check.log().getStoredLog().getEndOffset();
    }

    void verifyFiles() {
        check.verifyRanges(List.of(new OffsetRange(0, endOffset)), this, () -> check.verifyProducerFiles(this));
    }

    @Override
    public void handleDamage(DamagedDataException damage, Runnable continuation) {
        check.reportDamage(damage);
        LogState log = check.log();
        StoredLog storedLog = log.getStoredLog();
        long offset = Math.max(
                Objects.requireNonNull(damage.getRange()).endOffset(),
                storedLog.start().offset());
        if (++findingCount < MAX_FINDING_COUNT
                || log.isDeleted()
                || offset >= Math.min(endOffset, storedLog.getEndOffset())) {
            continuation.run();
            return;
        }
        for (Segment segment : storedLog.listSegmentsFrom(offset)) {
            check.reportDamage(new DamagedDataException("path=" + segment.getPath(log.getPartitionId())
                            + " follows findingCount=" + findingCount + " damaged ranges")
                    .locateIn(segment.getOffsetRange(), offset, Long.MAX_VALUE));
        }
        check.verifyProducerFiles(this);
    }
}
