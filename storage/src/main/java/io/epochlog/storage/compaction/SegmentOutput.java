package io.epochlog.storage.compaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.checkpoint.ChunkWriteBatch;
import io.epochlog.storage.checkpoint.SegmentAppender;
import io.epochlog.storage.checkpoint.SegmentPolicy;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.FlushBuffers;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.segment.IndexPage;
import io.epochlog.storage.segment.IndexReader;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the batches that replace a range of a log to new segments, which no checkpoint names yet. It merges adjacent fillers.
 * Confined to the producer worker; blocks.
 */
final class SegmentOutput {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentOutput.class);

    /** The padding of the last chunk, and a block of the index. */
    private static final long WRITE_OVERHEAD_BYTES = 2L * Disk.BLOCK_SIZE;

    private final StoreContext context;
    private final PartitionId partitionId;
    private final LongSupplier fileIds;
    private final QuarantineSpace space;
    private final SegmentPolicy policy;
    private final List<Segment> segments = new ArrayList<>();
    private final List<AppendTime> bufferedTimes = new ArrayList<>();
    private ByteBufferOutputStream buffered = new ByteBufferOutputStream(0);
    private int lastPosition;
    private RetentionMark writtenEnd = new RetentionMark(0, 0, 0);
    private long sourceBytes;

    SegmentOutput(StoreContext context, PartitionId partitionId, LongSupplier fileIds, QuarantineSpace space) {
        this.space = space;
        this.context = context;
        this.partitionId = partitionId;
        this.fileIds = fileIds;
        policy = new SegmentPolicy(context.settings(), FeatureVersion.V2);
    }

    long getWrittenBytes() {
        return writtenEnd.cumulativeBytes();
    }

    long getEndOffset() {
        return bufferedTimes.isEmpty()
                ? writtenEnd.offset()
                : bufferedTimes.getLast().endOffset();
    }

    /** Adds {@code batch} in place of {@code source}, which follows the previous one. */
    void addBatch(BatchCopy source, ByteBuffer batch) throws IOException {
        if (sourceBytes == 0) {
            writtenEnd = new RetentionMark(source.getBaseOffset(), 0, 0);
        }
        sourceBytes += source.bytes().limit();
        if (extendLastFiller(batch)) {
            bufferedTimes.removeLast();
        } else {
            if (buffered.position() >= context.settings().cacheBlockBytes()) {
                writeBufferedBatches();
            }
            lastPosition = buffered.position();
            buffered.write(batch.duplicate());
        }
        bufferedTimes.add(new AppendTime(source.getEndOffset(), source.appendTimeMs()));
    }

    /** Makes the segments durable. Nothing may be added afterwards. */
    LogReplacement.Rewrite completeSegments(SegmentReader reader, StoredLog log)
            throws IOException, DamagedDataException {
        writeBufferedBatches();
        buffered = new ByteBufferOutputStream(0);
        for (Segment segment : segments) {
            String path = segment.getPath(partitionId);
            context.activeFiles().useFile(path, true, file -> {
                file.truncate(segment.sizeBytes());
                FileIo.syncFile(file, path);
            });
            segment.listPaths(partitionId).forEach(context.activeFiles()::closeFile);
        }
        for (String directory : segments.stream()
                .map(segment -> segment.getDirectory(partitionId))
                .distinct()
                .toList()) {
            FileIo.syncDirectory(context.disk(), directory);
        }
        return new LogReplacement.Rewrite(
                segments.stream().map(Segment::sealFile).toList(), sourceBytes, computeMaxEndBytes(reader, log));
    }

    /** Counts only the whole chunks after the end. Overstating them would let {@code retention.bytes} delete too early. */
    private long computeMaxEndBytes(SegmentReader reader, StoredLog log) throws DamagedDataException {
        long endOffset = getEndOffset();
        if (log.listSegmentsFrom(endOffset).isEmpty()) {
            return Long.MAX_VALUE;
        }
        Segment next = log.listSegmentsFrom(endOffset).getFirst();
        long endBytes = next.marks().getLast().cumulativeBytes();
        IndexReader indexReader = reader.getIndexReader();
        for (IndexPage page : indexReader.listPages(partitionId, next, endOffset, Long.MAX_VALUE)) {
            endBytes -= indexReader.listChunks(partitionId, next, page, endOffset, Long.MAX_VALUE).stream()
                    .filter(chunk -> chunk.baseOffset() >= endOffset && chunk.endOffset() <= next.endOffset())
                    .mapToLong(SegmentIndex.Entry::batchBytes)
                    .sum();
        }
        return endBytes;
    }

    /** Deletion evidence: this process created the files, and no checkpoint has taken them. */
    void deleteFiles() {
        try {
            for (Segment segment : segments) {
                for (String path : segment.listPaths(partitionId)) {
                    context.activeFiles().closeFile(path);
                    context.disk().delete(path);
                }
            }
        } catch (IOException e) {
            LOG.warn(
                    "Cannot delete unused segments of partition={}, which stay until a restart: {}",
                    partitionId,
                    e.toString());
        }
    }

    private void writeBufferedBatches() throws IOException {
        space.requireUnreservedBytes(buffered.position() + WRITE_OVERHEAD_BYTES);
        SegmentAppender.Source source = SegmentAppender.Source.createFrom(
                writtenEnd, buffered.buffer().duplicate().flip(), bufferedTimes);
        CachedBatches batches = source.batches();
        FlushBuffers buffers = context.threads().getProducerWorker().flushBuffers();
        ChunkWriteBatch writeBatch = new ChunkWriteBatch(context, buffers.chunks());
        for (int index = 0; index < batches.getCount(); ) {
            if (segments.isEmpty() || segments.getLast().isFull(policy.getFullSizeBytes())) {
                segments.add(policy.createSegment(
                        context.disk(),
                        partitionId,
                        fileIds.getAsLong(),
                        batches.getBaseOffset(index),
                        batches.getAppendTimeMs(index)));
            }
            SegmentAppender appender =
                    new SegmentAppender(context, buffers, writeBatch, partitionId, segments.getLast(), source);
            index = appender.appendBatches(index, policy.getFullSizeBytes(), new ArrayList<>());
            segments.set(segments.size() - 1, appender.getSegment());
        }
        writeBatch.submitWrites();
        writtenEnd = batches.getEndMark(batches.getCount() - 1);
        buffered.position(0);
        bufferedTimes.clear();
    }

    private boolean extendLastFiller(ByteBuffer batch) {
        ByteBuffer bytes = buffered.buffer();
        int epoch = BatchHeader.getLeaderEpoch(batch, 0);
        if (bufferedTimes.isEmpty()
                || !FillerBatches.isFiller(batch, 0)
                || !FillerBatches.isFiller(bytes, lastPosition)
                || BatchHeader.getLeaderEpoch(bytes, lastPosition) != epoch) {
            return false;
        }
        long baseOffset = BatchHeader.getBaseOffset(bytes, lastPosition);
        long endOffset = BatchHeader.getEndOffset(batch, 0);
        if (endOffset - baseOffset > Integer.MAX_VALUE) {
            return false;
        }
        bytes.put(lastPosition, FillerBatches.createFiller(baseOffset, endOffset, epoch), 0, BatchHeader.SIZE_BYTES);
        return true;
    }
}
