package io.epochlog.storage.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the producer file of a {@link LogSnapshot} from its source, one verified part at a time. State thread only. */
public final class SnapshotDownload {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

    /** One lost connection does not discard the parts before it. */
    private static final int MAX_ATTEMPTS_PER_PART = 3;

    private final StoreContext context;

    private final ProducerFiles producerFiles;
    private final DiskSpaceMonitor diskSpace;
    private final PartitionId partitionId;
    private final RepairSource source;
    private final BooleanSupplier canceled;

    public SnapshotDownload(
            StoreContext context,
            ProducerFiles producerFiles,
            DiskSpaceMonitor diskSpace,
            LogState log,
            RepairSource source,
            BooleanSupplier canceled) {
        this.context = context;

        this.producerFiles = producerFiles;
        this.diskSpace = diskSpace;
        this.source = source;
        this.canceled = () -> log.isDeleted() || canceled.getAsBoolean();
        partitionId = log.getPartitionId();
    }

    /** {@code callback} gets {@code snapshot} with a durable local file, or null; never inside the call. */
    public void downloadFile(LogSnapshot snapshot, Consumer<@Nullable LogSnapshot> callback) {
        new Transfer(
                        Objects.requireNonNull(snapshot.producerFile()),
                        file -> callback.accept(file == null ? null : snapshot.withProducers(file)))
                .requestPart(0, 1);
    }

    private final class Transfer {

        private final ProducerRunWriter writer = producerFiles.createWriter(partitionId);
        private final ProducerRun remoteFile;
        private final ProducerRun localFile;
        private final Consumer<@Nullable ProducerRun> callback;

        Transfer(ProducerRun remoteFile, Consumer<@Nullable ProducerRun> callback) {
            this.remoteFile = remoteFile;
            this.callback = callback;
            localFile = remoteFile.withFileId(producerFiles.allocateFileId());
        }

        void requestPart(int firstIndex, int attemptCount) {
            // The source can learn of feature version 2 before this broker does.
            if (canceled.getAsBoolean()
                    || attemptCount > MAX_ATTEMPTS_PER_PART
                    || !writer.getPolicy().allowsSeveralRuns()
                    || diskSpace.isReserveExhausted()) {
                abortTransfer();
            } else if (firstIndex == localFile.blockCount()) {
                callback.accept(localFile);
            } else {
                source.readProducerBlocks(new ProducerBlocksRequest(partitionId, remoteFile, firstIndex), blocks -> {
                    if (blocks == null) {
                        context.loop()
                                .scheduleMs(
                                        context.settings().retryDelayMs(),
                                        () -> requestPart(firstIndex, attemptCount + 1));
                    } else {
                        context.threads().getMaintenanceThread().execute(() -> writePart(firstIndex, blocks));
                    }
                });
            }
        }

        /** Runs on the maintenance thread. */
        private void writePart(int firstIndex, ByteBuffer blocks) {
            int count =
                    Math.clamp(blocks.remaining() / ProducerBlocks.BLOCK_BYTES, 1, localFile.blockCount() - firstIndex);
            try {
                ProducerBlocks.verifyBlocks(blocks, localFile.offset(), firstIndex, count);
                int length = count * ProducerBlocks.BLOCK_BYTES;
                writer.writeBlocks(localFile.fileId(), firstIndex, blocks.slice(blocks.position(), length));
                if (firstIndex + count == localFile.blockCount()) {
                    producerFiles.syncFile(localFile.getPath(partitionId));
                }
                context.metrics().downloadedProducerBytes.add(length);
                context.loop().execute(() -> requestPart(firstIndex + count, 1));
            } catch (IOException | DamagedDataException e) {
                LOG.warn("Cannot copy the producer state of partition={}: {}", partitionId, e.toString());
                context.loop().execute(this::abortTransfer);
            }
        }

        private void abortTransfer() {
            producerFiles.deleteFile(partitionId, localFile);
            context.loop().scheduleMs(context.settings().retryDelayMs(), () -> callback.accept(null));
        }
    }
}
