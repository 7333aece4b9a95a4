package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.TransientReadException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.AlignedBuffer;
import io.epochlog.storage.file.WalFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the WAL files with the tail cache, from the last checkpoint on. A replay needs every frame, so damage in one concerns
 * all logs with uncheckpointed batches. A checkpoint repairs it. Confined to the state thread.
 */
public final class WalVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(WalVerifier.class);

    /** A pass serves later requests for this multiple of its duration, which bounds the cost of verifying many logs. */
    private static final int VALIDITY_FACTOR = 4;

    private final StoreContext context;
    private final StoreJournal journal;
    private final List<Consumer<ReadResult.@Nullable Failure>> callbacks = new ArrayList<>();

    /** Used by one read at a time. */
    private final AlignedBuffer buffer;

    private long passStartMs;
    private long validUntilMs = Long.MIN_VALUE;

    /** The start of the last damaged range, or -1. */
    private long damagedAddress = -1;

    public WalVerifier(StoreContext context, StoreJournal journal) {
        this.context = context;
        this.journal = journal;
        buffer = new AlignedBuffer(context.disk());
    }

    /** Passes null to {@code callback}, possibly inside the call, if the frames are intact. Reads on the thread of {@code partitionId}. */
    public void verifyFrames(PartitionId partitionId, Consumer<ReadResult.@Nullable Failure> callback) {
        if (damagedAddress >= journal.getCache().getCheckpointedAddress()) {
            callback.accept(ReadResult.Failure.DAMAGED);
        } else if (context.loop().getMonotonicMs() < validUntilMs) {
            callback.accept(null);
        } else {
            callbacks.add(callback);
            if (callbacks.size() == 1) {
                passStartMs = context.loop().getMonotonicMs();
                verifyRange(partitionId, 0, journal.getWal().getDurableCursor().address());
            }
        }
    }

    private void verifyRange(PartitionId partitionId, long minAddress, long endAddress) {
        long address = Math.max(minAddress, journal.getCache().getCheckpointedAddress());
        if (address >= endAddress) {
            long nowMs = context.loop().getMonotonicMs();
            validUntilMs = nowMs + VALIDITY_FACTOR * (nowMs - passStartMs);
            completePass(null);
            return;
        }
        WalFile file = journal.getWal().listFiles().stream()
                .filter(candidate -> candidate.getEndAddress() > address)
                .findFirst()
                .orElseThrow();
        ByteBuffer expected =
                journal.getCache().getView().getSlice(address, Math.min(endAddress, file.getEndAddress()));
        Runnable nextStep = () -> verifyRange(partitionId, address + expected.limit(), endAddress);
        context.readInBackground(
                partitionId,
                ReadPriority.CONSUMER,
                _ -> compareRange(file, address, expected),
                _ -> nextStep.run(),
                damage -> {
                    // After a checkpoint, both the file and the cache block can have been reused.
                    if (address < journal.getCache().getCheckpointedAddress()) {
                        verifyRange(partitionId, address, endAddress);
                    } else {
                        reportDamage(address, damage);
                    }
                },
                () -> completePass(ReadResult.Failure.TRANSIENT));
    }

    /** Blocks. An absent file is no finding: a checkpoint has just adopted it, or {@link DirectoryMonitor} restores it. */
    private WalFile compareRange(WalFile file, long address, ByteBuffer expected) throws DamagedDataException {
        long position = file.getFilePosition(address);
        try (DiskFile handle = context.disk().openForReading(file.getPath(), true)) {
            if (!expected.equals(
                    FileIo.readOpenFile(handle, file.getPath(), buffer.reserveBytes(expected.limit()), position))) {
                throw new DamagedDataException(
                        "path=" + file.getPath() + " differs from the tail cache after position=" + position);
            }
        } catch (NoSuchFileException e) {
            LOG.debug("Skipping path={}, which is absent", file.getPath());
        } catch (IOException e) {
            throw new TransientReadException(file.getPath(), e);
        }
        return file;
    }

    private void reportDamage(long address, DamagedDataException damage) {
        LOG.error("Damaged WAL; a checkpoint writes its batches from memory: {}", damage.getMessage());
        context.metrics().damageDetections.increment();
        damagedAddress = address;
        journal.getCheckpointer().requestCheckpoint(() -> {});
        completePass(ReadResult.Failure.DAMAGED);
    }

    private void completePass(ReadResult.@Nullable Failure failure) {
        List<Consumer<ReadResult.@Nullable Failure>> dueCallbacks = List.copyOf(callbacks);
        callbacks.clear();
        dueCallbacks.forEach(callback -> callback.accept(failure));
    }
}
