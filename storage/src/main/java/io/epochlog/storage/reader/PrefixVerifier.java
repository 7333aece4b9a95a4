package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.Segment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** R2: finds how much of a damaged log is intact, by reading all of it. Blocks. */
public final class PrefixVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(PrefixVerifier.class);

    private long verifiedOffset = -1;

    private PrefixVerifier() {}

    /** Returns the end of the intact batches, or -1 if the producer state that precedes them is lost. */
    public static long findVerifiedEnd(SegmentReader reader, PartitionId partitionId, StoredLog log) {
        PrefixVerifier verifier = new PrefixVerifier();
        try {
            new StoredProducers(reader, partitionId, log).verifySnapshot(log.startProducers());
            verifier.verifiedOffset = log.start().offset();
            for (Segment segment : log.segments()) {
                LOG.info(
                        "Verifying partition={}: offset={} of endOffset={}",
                        partitionId,
                        verifier.verifiedOffset,
                        log.getEndOffset());
                reader.scanChunks(partitionId, segment, (chunk, content) -> {
                    reader.getExtentReader()
                            .readVerified(
                                    content.listReferences(),
                                    batch -> verifier.verifiedOffset =
                                            Math.min(BatchHeader.getEndOffset(batch, 0), segment.endOffset()));
                    verifier.verifiedOffset = Math.min(chunk.endOffset(), segment.endOffset());
                });
            }
        } catch (DamagedDataException e) {
            LOG.warn(
                    "Partition={} is intact up to offset={}: {}", partitionId, verifier.verifiedOffset, e.getMessage());
        }
        return verifier.verifiedOffset;
    }
}
