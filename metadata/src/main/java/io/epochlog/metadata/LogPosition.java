package io.epochlog.metadata;

/**
 * A replica's position (R3): the last epoch of its history, or -1 if the history is empty, and its log end offset.
 * Positions are ordered by epoch, then offset.
 */
public record LogPosition(int epoch, long offset) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(-1, 0);

    @Override
    public int compareTo(LogPosition other) {
        return epoch != other.epoch ? Integer.compare(epoch, other.epoch) : Long.compare(offset, other.offset);
    }

    @Override
    public String toString() {
        return epoch + ":" + offset;
    }
}
