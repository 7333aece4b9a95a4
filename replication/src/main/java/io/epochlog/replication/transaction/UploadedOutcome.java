package io.epochlog.replication.transaction;

import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.transaction.TransactionRange;

/**
 * S17: what the bucket says about a transaction that is open in the log. Only decided transactions are uploaded, so a forced election or a restore
 * has removed the marker of one that has uploaded records. Objects never change, so its new marker must repeat their outcome.
 */
enum UploadedOutcome {
    NOT_UPLOADED,
    COMMITTED,
    ABORTED,
    /** It has dropped records whose outcome the metadata's pointer does not show yet, or the search for its uploaded records has not ended. It stays open. */
    UNKNOWN;

    static UploadedOutcome findFor(PartitionLeader leader, TransactionRange open) {
        RemoteLog remoteLog = leader.getRemoteLog();
        if (remoteLog == null) {
            return NOT_UPLOADED;
        }
        RemotePointer pointer = remoteLog.getPointer();
        if (!pointer.isLimited() && open.firstOffset() < pointer.endOffset()) {
            if (pointer.abortMarkerOffsets().containsKey(open.producerId())) {
                return ABORTED;
            } else if (pointer.containsOffset(open.firstOffset()) || endsInLastGap(pointer, leader.getGaps())) {
                return COMMITTED;
            } else if (!pointer.isEmpty() && leader.getDeletedOffset() < pointer.endOffset()) {
                // The pointer omits an abort whose records were all deleted before their upload.
                Boolean hasRecord = remoteLog.pollUploadedRecord(open);
                if (hasRecord == null || hasRecord) {
                    return hasRecord == null ? UNKNOWN : COMMITTED;
                }
            }
        }
        long localStartOffset = leader.getLog().getLogStartOffset();
        return Math.max(open.firstOffset(), leader.getDeletedOffset()) < localStartOffset
                        && (pointer.isLimited() || pointer.endOffset() < localStartOffset)
                ? UNKNOWN
                : NOT_UPLOADED;
    }

    /** No transaction continues past a gap, so each record of an earlier one is then uploaded or deleted. If all are deleted, either outcome is right. */
    private static boolean endsInLastGap(RemotePointer pointer, OffsetGaps gaps) {
        return gaps.containsOffset(pointer.endOffset())
                && gaps.skipForward(pointer.endOffset()) == gaps.getMinRecordOffset();
    }
}
