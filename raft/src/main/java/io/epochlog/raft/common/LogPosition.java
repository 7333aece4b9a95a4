package io.epochlog.raft.common;

/** The term and index of an entry, ordered as Raft compares logs. */
public record LogPosition(int term, long index) implements Comparable<LogPosition> {
    public static final LogPosition EMPTY = new LogPosition(0, 0);

    public LogPosition {
        if (term < 0 || index < 0) {
            throw new IllegalArgumentException("term=" + term + " or index=" + index + " is negative");
        }
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Integer.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean isBehind(LogPosition other) {
        return compareTo(other) < 0;
    }
}
