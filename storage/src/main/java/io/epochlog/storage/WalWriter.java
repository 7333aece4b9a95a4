package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.PacedTask;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Group commit. Collects entries into a frame in the tail cache, and hands frames to the WAL thread. Confined to the
 * state thread.
 *
 * <p>Invariant: at most one frame is being written, which {@link WalReader} relies on.
 */
final class WalWriter {
    /** One frame is being written, one was sealed for the running checkpoint, and one is open. */
    static final int MAX_PENDING_FRAME_COUNT = 3;

    private final StoreContext context;
    private final TailCache cache;
    private final WalFileSet files;
    private final long salt;
    private final Runnable onFrameDurable;
    private final PacedTask commitTask;
    private final ByteBuffer appendHeader = ByteBuffer.allocate(WalFrames.APPEND_HEADER_BYTES);

    /** The frames that are not durable. Only the last can be open. */
    private final Deque<Frame> frames = new ArrayDeque<>();

    /** The callbacks of all these frames, in their order. */
    private final Deque<Runnable> callbacks = new ArrayDeque<>();

    private @Nullable Frame openFrame;
    private WalCursor durableCursor;
    private long endAddress;
    private long appendCount;
    private long incarnation;
    private long writeStartNanos = -1;
    private boolean commitOverdue;

    private static final class Frame {
        final long address;
        int callbackCount;
        int payloadBytes;
        long incarnation;

        Frame(long address) {
            this.address = address;
        }
    }

    WalWriter(
            StoreContext context,
            TailCache cache,
            WalFileSet files,
            long salt,
            WalCursor start,
            Runnable onFrameDurable) {
        this.context = context;
        this.cache = cache;
        this.files = files;
        this.salt = salt;
        this.onFrameDurable = onFrameDurable;
        commitTask = new PacedTask(
                context.loop(),
                () -> context.batchingDelay()
                        .getCommitIntervalNanos(context.settings().commitIntervalNanos()),
                this::commitFrame);
        durableCursor = start;
        endAddress = start.address();
        incarnation = start.incarnation();
    }

    WalCursor getDurableCursor() {
        return durableCursor;
    }

    long getEndAddress() {
        return endAddress;
    }

    /** Returns the sequence of the frame that holds the last entry. */
    long getLastSequence() {
        return durableCursor.sequence() + frames.size();
    }

    long getAppendCount() {
        return appendCount;
    }

    /** Only the WAL thread may use the result. */
    WalFileSet getFiles() {
        return files;
    }

    long getStallMs() {
        return writeStartNanos < 0 ? 0 : (context.loop().getMonotonicNanos() - writeStartNanos) / 1_000_000;
    }

    /** Returns the address of the copy of {@code batches}. */
    long appendBatches(PartitionId partitionId, long highWatermark, long appendTimeMs, ByteBuffer batches) {
        appendBytes(WalFrames.encodeAppendHeader(
                appendHeader, partitionId, highWatermark, appendTimeMs, batches.remaining()));
        commitTask.requestRun();
        appendCount++;
        return appendBytes(batches);
    }

    void appendEntry(WalEntry entry, int featureVersion) {
        if (entry instanceof WalEntry.BeginIncarnation begin) {
            incarnation = begin.incarnation();
        }
        commitTask.requestRun();
        appendBytes(WalFrames.encodeEntry(entry, featureVersion));
    }

    /** Runs {@code callback} once all entries so far are durable; never inside the call. */
    void awaitDurable(Runnable callback) {
        if (frames.isEmpty()) {
            context.loop().execute(callback);
        } else {
            frames.getLast().callbackCount++;
            callbacks.add(callback);
        }
    }

    /** Ends the current frame, and passes the boundary to {@code callback} once it is durable, possibly at once. */
    void markBoundary(Consumer<WalCursor> callback) {
        if (frames.isEmpty()) {
            callback.accept(durableCursor);
            return;
        }
        awaitDurable(() -> callback.accept(durableCursor));
        sealFrame();
        commitFrame();
    }

    /** Returns the files in use, sorted by address. They cover at least the durable frames since the last checkpoint. */
    List<WalFile> listFiles() {
        return files.listUsedFiles();
    }

    void releaseFiles(Checkpoint checkpoint) {
        context.threads().getWalThread().execute(() -> files.releaseFiles(checkpoint));
    }

    private long appendBytes(ByteBuffer bytes) {
        if (openFrame == null) {
            openFrame = new Frame(endAddress);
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

    private void commitFrame() {
        commitOverdue = writeStartNanos >= 0;
        if (commitOverdue || frames.isEmpty()) {
            return;
        }
        if (frames.size() == 1) {
            sealFrame();
        }
        writeStartNanos = context.loop().getMonotonicNanos();
        Frame frame = frames.getFirst();
        CacheView view = cache.getView();
        WalCursor start = durableCursor;
        context.writeWithRetry(
                context.threads().getWalThread(), () -> writeFrame(view, start, frame), this::completeFrame);
    }

    /** Runs on the WAL thread. A frame counts as durable only after its fsync. */
    private WalCursor writeFrame(CacheView view, WalCursor start, Frame frame) throws IOException {
        WalCursor end = WalFrames.writeHeader(view, start, frame.payloadBytes, frame.incarnation, salt);
        files.writeDurably(view, start.address(), end.address());
        return end;
    }

    private void completeFrame(WalCursor end) {
        context.metrics().walCommitDuration.recordNanos(context.loop().getMonotonicNanos() - writeStartNanos);
        context.metrics().walBytes.add(end.address() - durableCursor.address());
        writeStartNanos = -1;
        durableCursor = end;
        Frame frame = frames.removeFirst();
        boolean largeFrameWaiting =
                endAddress - end.address() >= context.settings().cacheBlockBytes();
        if (commitOverdue || largeFrameWaiting) {
            commitFrame();
        } else if (!frames.isEmpty()) {
            commitTask.requestRun();
        }
        for (int count = frame.callbackCount; count > 0; count--) {
            callbacks.removeFirst().run();
        }
        onFrameDurable.run();
    }
}
