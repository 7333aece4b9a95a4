package io.epochlog.storage.wal;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.CommitCycle;
import io.epochlog.runtime.PacedTask;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.manifest.Checkpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Collects entries into a frame in the tail cache, and hands frames to the WAL thread. Confined to the
 * state thread.
 *
 * <p>Invariant: at most one frame is being written, which {@link WalReader} relies on.
 */
public final class WalWriter {
    /** A device error then ends the process. Its successor replaces a bad file, or starts without the shard. */
    private static final long FAILED_WRITE_TIMEOUT_MS = 10_000;

    /** One frame is being written, one was sealed for the running checkpoint, and one is open. */
    public static final int MAX_PENDING_FRAME_COUNT = 3;

    private final StoreContext context;
    private final TailCache cache;
    private final WalFileSet files;
    private final WalProof proof;
    private final long salt;
    private final Runnable onFrameDurable;
    private final BacklogLimit backlogLimit;
    private final CommitCycle cycle;
    private final PacedTask commitTask;
    private final PacedTask awaitedCommitTask;
    private final ByteBuffer appendHeader = ByteBuffer.allocate(WalFrames.APPEND_HEADER_BYTES);

    /** The frames that are not durable. Only the last can be open. */
    private final List<Frame> frames = new ArrayList<>(MAX_PENDING_FRAME_COUNT);

    private @Nullable Frame openFrame;
    private WalCursor durableCursor;
    private long endAddress;
    private long appendCount;
    private long incarnation;
    private long writeStartNanos = -1;
    private boolean commitOverdue;

    private static final class Frame {
        final long address;
        final long openNanos;
        final List<Runnable> callbacks = new ArrayList<>();
        int payloadBytes;
        long incarnation;

        Frame(long address, long openNanos) {
            this.openNanos = openNanos;
            this.address = address;
        }
    }

    public WalWriter(
            StoreContext context,
            TailCache cache,
            WalFileSet files,
            WalProof proof,
            long salt,
            WalCursor start,
            Runnable onFrameDurable) {
        this.context = context;
        this.cache = cache;
        this.files = files;
        this.proof = proof;
        this.salt = salt;
        this.onFrameDurable = onFrameDurable;
        backlogLimit = new BacklogLimit(context.settings().walBacklogBytes());
        cycle = new CommitCycle(
                context.loop(), context.batchingDelay(), context.settings().commitIntervalNanos());
        commitTask = new PacedTask(
                context.loop(),
                () -> context.batchingDelay()
                        .getCommitIntervalNanos(context.settings().commitIntervalNanos()),
                cycle::computeWriteDelayNanos,
                this::commitOpenFrame);
        awaitedCommitTask =
                new PacedTask(context.loop(), () -> 0, cycle::computeAwaitedWriteDelayNanos, this::commitAwaitedFrame);
        durableCursor = start;
        endAddress = start.address();
        incarnation = start.incarnation();
    }

    public WalCursor getDurableCursor() {
        return durableCursor;
    }

    public List<UUID> getProvenProcessIds() {
        return proof.getProcessIds();
    }

    public long getEndAddress() {
        return endAddress;
    }

    /** Returns the sequence of the frame that holds the last entry. */
    public long getLastSequence() {
        return durableCursor.sequence() + frames.size();
    }

    public long getAppendCount() {
        return appendCount;
    }

    /** Only the WAL thread may use the result. */
    public WalFileSet getFiles() {
        return files;
    }

    public long getStallMs() {
        return writeStartNanos < 0 ? 0 : (context.loop().getMonotonicNanos() - writeStartNanos) / 1_000_000;
    }

    public WriteProgress getProgress() {
        return files.getProgress();
    }

    public long getBacklogLimitBytes() {
        return backlogLimit.getLimitBytes();
    }

    /** Returns the address of the copy of {@code batches}. */
    public long appendBatches(PartitionId partitionId, long highWatermark, long appendTimeMs, ByteBuffer batches) {
        appendBytes(WalFrames.encodeAppendHeader(
                appendHeader, partitionId, highWatermark, appendTimeMs, batches.remaining()));
        commitTask.requestRun();
        appendCount++;
        return appendBytes(batches);
    }

    public void appendEntry(WalEntry entry, int featureVersion) {
        if (entry instanceof WalEntry.BeginIncarnation begin) {
            incarnation = begin.incarnation();
        }
        commitTask.requestRun();
        appendBytes(WalFrames.encodeEntry(entry, featureVersion));
    }

    /** Runs {@code callback} once all entries so far are durable; never inside the call. */
    public void awaitDurable(Runnable callback) {
        if (frames.isEmpty()) {
            context.loop().execute(callback);
        } else {
            awaitFrame(getLastSequence(), callback);
        }
    }

    /** Runs {@code callback} once the frame with {@code sequence}, which is not durable yet, is durable. */
    public void awaitFrame(long sequence, Runnable callback) {
        frames.get((int) (sequence - durableCursor.sequence() - 1)).callbacks.add(callback);
        if (cycle.isActive()) {
            awaitedCommitTask.requestRun();
        }
    }

    /** Ends the current frame, and passes the boundary to {@code callback} once it is durable, possibly at once. */
    public void markBoundary(Consumer<WalCursor> callback) {
        if (frames.isEmpty()) {
            callback.accept(durableCursor);
            return;
        }
        awaitDurable(() -> callback.accept(durableCursor));
        sealFrame();
        commitFrame();
    }

    /** Returns the files in use, sorted by address. They cover at least the durable frames since the last checkpoint. */
    public List<WalFile> listFiles() {
        return files.listUsedFiles();
    }

    public void releaseFiles(Checkpoint checkpoint) {
        context.threads().getWalThread().execute(() -> files.releaseFiles(checkpoint));
    }

    private long appendBytes(ByteBuffer bytes) {
        if (openFrame == null) {
            openFrame = new Frame(endAddress, context.loop().getMonotonicNanos());
            frames.add(openFrame);
            endAddress += WalFrames.HEADER_BYTES;
        }
        long address = endAddress;
        endAddress += bytes.remaining();
        cache.extendTo(endAddress).writeBytes(address, bytes);
        return address;
    }

    private void sealFrame() {
        if (openFrame != null) {
            openFrame.payloadBytes = Math.toIntExact(endAddress - openFrame.address - WalFrames.HEADER_BYTES);
            openFrame.incarnation = incarnation;
            openFrame = null;
            endAddress = FileIo.alignUp(endAddress);
        }
    }

    private void commitAwaitedFrame() {
        if (openFrame != null && !openFrame.callbacks.isEmpty()) {
            commitFrame();
        }
    }

    /** A frame that is not open is being written, or follows that write at once. */
    private void commitOpenFrame() {
        if (openFrame != null) {
            commitFrame();
        }
    }

    private void commitFrame() {
        commitOverdue = writeStartNanos >= 0;
        if (commitOverdue || frames.isEmpty()) {
            return;
        }
        if (frames.size() == 1) {
            sealFrame();
        }
        writeStartNanos = context.loop().getMonotonicNanos();
        getProgress().beginFrame();
        Frame frame = frames.getFirst();
        CacheView view = cache.getView();
        WalCursor start = durableCursor;
        context.writeWithRetry(
                context.threads().getWalThread(), () -> writeFrame(view, start, frame), this::completeFrame);
    }

    /** Runs on the WAL thread. A frame counts as durable only after its fsync. */
    private WalCursor writeFrame(CacheView view, WalCursor start, Frame frame) throws IOException {
        WalCursor end = WalFrames.writeHeader(view, start, frame.payloadBytes, frame.incarnation, salt);
        getProgress().beginAttempt();
        try {
            files.writeDurably(view, start.address(), end.address());
        } catch (IOException e) {
            long stallMs = getProgress().getStallMs();
            if (stallMs >= FAILED_WRITE_TIMEOUT_MS && MediaErrors.isDeviceFailure(e)) {
                throw new UncheckedIOException("cannot write the WAL, stallMs=" + stallMs, e);
            }
            throw e;
        }
        proof.recordSync(end);
        getProgress().endFrame();
        return end;
    }

    private void completeFrame(WalCursor end) {
        long nowNanos = context.loop().getMonotonicNanos();
        context.metrics().walCommitDuration.recordNanos(nowNanos - writeStartNanos);
        context.metrics().walBytes.add(end.address() - durableCursor.address());
        backlogLimit.recordFrame(end.address() - durableCursor.address(), (nowNanos - writeStartNanos) / 1_000_000);
        writeStartNanos = -1;
        durableCursor = end;
        Frame frame = frames.removeFirst();
        context.metrics().syncStage.recordNanos(nowNanos - frame.openNanos);
        boolean largeFrameWaiting =
                endAddress - end.address() >= context.settings().cacheBlockBytes();
        if (commitOverdue || largeFrameWaiting) {
            commitFrame();
        } else if (!frames.isEmpty()) {
            commitTask.requestRun();
        }
        for (Runnable callback : frame.callbacks) {
            callback.run();
        }
        onFrameDurable.run();
    }
}
