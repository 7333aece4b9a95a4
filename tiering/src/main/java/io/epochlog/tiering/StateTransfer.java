package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** S3: copies a log's epoch history and producer state to the bucket, and back. Confined to the state thread. */
final class StateTransfer {
    private StateTransfer() {}

    static CompletableFuture<LogSnapshot> exportState(RepairSource localLogs, PartitionId partitionId, long endOffset) {
        CompletableFuture<@Nullable SnapshotCopy> export = new CompletableFuture<>();
        localLogs.readSnapshot(partitionId, endOffset, export::complete);
        return export.thenApply(copy -> {
            LogSnapshot snapshot = copy == null ? null : copy.snapshot();
            if (snapshot == null || snapshot.offset() != endOffset) {
                throw new TieringException("the producer state at offset=" + endOffset + " is unavailable");
            }
            return snapshot;
        });
    }

    /** Returns the value of {@link IndexRoot#state} for a result of {@link #exportState}. */
    static CompletableFuture<List<ObjectRange>> uploadState(
            RepairSource localLogs, PartitionId partitionId, LogSnapshot snapshot, ObjectWriter writer) {
        ProducerRun file = snapshot.producerFile();
        return writer.writeObject(
                        writer.formatName(snapshot.offset(), "state"), IndexRoot.STATE_FORMAT.encodeValue(snapshot))
                .thenCompose(header -> file == null
                        ? completedFuture(List.of(header))
                        : uploadParts(
                                localLogs, new ProducerBlocksRequest(partitionId, file, 0), writer, List.of(header)));
    }

    /** Returns the state of {@code root} without the content of its producer file. */
    static CompletableFuture<LogSnapshot> readHeader(PartitionObjects objects, IndexRoot root) {
        return objects.readRange(root.state().getFirst()).thenApply(IndexRoot.STATE_FORMAT::decodeValue);
    }

    /** The result is as for {@link PartitionLog#downloadSnapshot}. */
    static CompletableFuture<LogSnapshot> downloadState(
            TieringContext context, PartitionLog log, IndexRoot root, BooleanSupplier canceled) {
        PartitionObjects objects = new PartitionObjects(context, log.getPartitionId());
        return readHeader(objects, root).thenCompose(snapshot -> {
            if (snapshot.producerFile() == null || canceled.getAsBoolean()) {
                return completedFuture(snapshot);
            }
            CompletableFuture<@Nullable LogSnapshot> download = new CompletableFuture<>();
            log.downloadSnapshot(
                    snapshot, new PartSource(context, objects, root.state()), canceled, download::complete);
            return download.thenApply(downloaded -> {
                if (downloaded == null) {
                    throw new TieringException(
                            "the producer state at offset=" + root.endOffset() + " was not downloaded");
                }
                return downloaded;
            });
        });
    }

    private static CompletableFuture<List<ObjectRange>> uploadParts(
            RepairSource localLogs, ProducerBlocksRequest request, ObjectWriter writer, List<ObjectRange> ranges) {
        if (request.firstIndex() == request.file().blockCount()) {
            return completedFuture(ranges);
        }
        CompletableFuture<@Nullable ByteBuffer> read = new CompletableFuture<>();
        localLogs.readProducerBlocks(request, read::complete);
        return read.thenCompose(blocks -> {
                    if (blocks == null) {
                        throw new TieringException(
                                "the producer file at offset=" + request.file().offset() + " is unreadable");
                    }
                    return writer.writeObject(
                            writer.formatName(request.file().offset(), "producers" + request.firstIndex()), blocks);
                })
                .thenCompose(range -> uploadParts(
                        localLogs,
                        new ProducerBlocksRequest(
                                request.partitionId(),
                                request.file(),
                                request.firstIndex() + range.length() / ProducerBlocks.BLOCK_BYTES),
                        writer,
                        Stream.concat(ranges.stream(), Stream.of(range)).toList()));
    }

    /** Serves only the producer file of one {@link IndexRoot#state}. */
    private record PartSource(TieringContext context, PartitionObjects objects, List<ObjectRange> state)
            implements RepairSource {
        @Override
        public void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
            int partIndex = 1;
            for (int blockIndex = 0; blockIndex < request.firstIndex(); partIndex++) {
                blockIndex += state.get(partIndex).length() / ProducerBlocks.BLOCK_BYTES;
            }
            context.handleResult(
                    objects.readRange(state.get(partIndex)),
                    "read the producer state of partition=" + request.partitionId(),
                    callback);
        }

        @Override
        public void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback) {
            context.loop.execute(() -> callback.accept(null));
        }

        @Override
        public void readSnapshot(
                PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback) {
            context.loop.execute(() -> callback.accept(null));
        }
    }
}
