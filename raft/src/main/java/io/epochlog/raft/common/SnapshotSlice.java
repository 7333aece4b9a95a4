package io.epochlog.raft.common;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One chunk of a snapshot, confined to the state thread. MicroRaft needs the chunks before another thread has serialized
 * the state, so their number is fixed and their bytes arrive later.
 */
public final class SnapshotSlice {
    /** Keeps a slice of the largest possible buffer within one message. */
    public static final int SLICE_COUNT = 64;

    private final @Nullable Membership membership;
    private @Nullable ByteBuffer bytes;

    public SnapshotSlice(@Nullable ByteBuffer bytes, @Nullable Membership membership) {
        this.bytes = bytes;
        this.membership = membership;
    }

    public static List<SnapshotSlice> createEmptySlices(Membership membership) {
        return IntStream.range(0, SLICE_COUNT)
                .mapToObj(_ -> new SnapshotSlice(null, membership))
                .toList();
    }

    /** Makes {@code slices} views of equal parts of {@code content}. */
    public static void fillSlices(List<SnapshotSlice> slices, ByteBuffer content) {
        long size = content.remaining();
        for (int index = 0; index < SLICE_COUNT; index++) {
            int start = (int) (size * index / SLICE_COUNT);
            int end = (int) (size * (index + 1) / SLICE_COUNT);
            slices.get(index).bytes = content.slice(content.position() + start, end - start);
        }
    }

    /** Concatenates filled {@code slices}, and makes them views of the result to release their own memory. */
    public static ByteBuffer joinSlices(List<SnapshotSlice> slices) {
        List<ByteBuffer> parts = slices.stream()
                .map(slice -> Objects.requireNonNull(slice.bytes))
                .toList();
        ByteBuffer content = ByteBuffer.allocate(
                parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(part -> content.put(part.duplicate()));
        fillSlices(slices, content.flip());
        return content;
    }

    /** Returns the membership at the snapshot, or null if the slice arrived in protocol version 1. */
    public @Nullable Membership getMembership() {
        return membership;
    }

    /** Returns null while the snapshot is being serialized. */
    public @Nullable ByteBuffer getBytes() {
        return bytes;
    }
}
