package io.epochlog.storage.segment;

import io.epochlog.storage.common.Search;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of one log's segments. Successive versions share an array of all segments but the last, so that
 * appending, dropping a prefix and comparing two versions do not visit unchanged segments. Thread-safe.
 */
public final class SegmentList extends AbstractList<Segment> implements RandomAccess {
    private static final SegmentList EMPTY = new SegmentList(new Segment[0], 0, 0, null);
    private static final int MIN_SPARE_CAPACITY = 4;

    /** Each element is assigned at most once. */
    private final Segment[] shared;

    private final int startIndex;
    private final int endIndex;
    private final @Nullable Segment last;

    private SegmentList(Segment[] shared, int startIndex, int endIndex, @Nullable Segment last) {
        this.shared = shared;
        this.startIndex = startIndex;
        this.endIndex = endIndex;
        this.last = last;
    }

    public static SegmentList copyOf(List<Segment> segments) {
        return segments instanceof SegmentList list ? list : allocateList(segments);
    }

    @Override
    public int size() {
        return last == null ? 0 : endIndex - startIndex + 1;
    }

    @Override
    public Segment get(int index) {
        return Objects.checkIndex(index, size()) < size() - 1
                ? shared[startIndex + index]
                : Objects.requireNonNull(last);
    }

    @Override
    public SegmentList subList(int fromIndex, int toIndex) {
        Objects.checkFromToIndex(fromIndex, toIndex, size());
        return fromIndex == toIndex
                ? EMPTY
                : new SegmentList(shared, startIndex + fromIndex, startIndex + toIndex - 1, get(toIndex - 1));
    }

    public SegmentList appendSegment(Segment segment) {
        if (last == null) {
            return allocateList(List.of(segment));
        }
        synchronized (shared) {
            if (endIndex < shared.length && shared[endIndex] == null) {
                shared[endIndex] = last;
                return new SegmentList(shared, startIndex, endIndex + 1, segment);
            }
        }
        return allocateList(this).appendSegment(segment);
    }

    public SegmentList replaceLastSegment(Segment segment) {
        return new SegmentList(shared, startIndex, endIndex, segment);
    }

    /** Returns true only if the lists differ by at most another version of their last segment, with the same file. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasSameFilesAs(SegmentList other) {
        return shared == other.shared
                && startIndex == other.startIndex
                && endIndex == other.endIndex
                && last != null
                && other.last != null
                && last.fileId() == other.last.fileId();
    }

    /** Returns the list without its first {@code count} segments. The array keeps those reachable until they are an eighth. */
    public SegmentList dropFirstSegments(int count) {
        SegmentList rest = subList(count, size());
        return rest.startIndex > rest.size() / 8 ? allocateList(rest) : rest;
    }

    /** Returns the segments of this list that {@code other} does not have, in order. */
    @SuppressWarnings("ReferenceEquality")
    public List<Segment> listSegmentsNotIn(SegmentList other) {
        int commonStart = Math.clamp(other.startIndex, startIndex, endIndex);
        int commonEnd = shared == other.shared ? Math.clamp(other.endIndex, commonStart, endIndex) : commonStart;
        List<Segment> result = new ArrayList<>(1);
        addSegmentsNotIn(other, 0, commonStart - startIndex, result);
        addSegmentsNotIn(other, commonEnd - startIndex, size(), result);
        return result;
    }

    public @Nullable Segment findByBaseOffset(long baseOffset) {
        int index = Search.countPrefix(size(), candidate -> get(candidate).baseOffset() < baseOffset);
        return index < size() && get(index).baseOffset() == baseOffset ? get(index) : null;
    }

    private void addSegmentsNotIn(SegmentList other, int fromIndex, int toIndex, List<Segment> result) {
        for (int index = fromIndex; index < toIndex; index++) {
            Segment segment = get(index);
            if (!segment.equals(other.findByBaseOffset(segment.baseOffset()))) {
                result.add(segment);
            }
        }
    }

    private static SegmentList allocateList(List<Segment> segments) {
        if (segments.isEmpty()) {
            return EMPTY;
        }
        int sharedCount = segments.size() - 1;
        Segment[] array = new Segment[sharedCount + sharedCount / 2 + MIN_SPARE_CAPACITY];
        return new SegmentList(segments.subList(0, sharedCount).toArray(array), 0, sharedCount, segments.getLast());
    }
}
