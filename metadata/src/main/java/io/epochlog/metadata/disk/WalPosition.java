package io.epochlog.metadata.disk;

/**
 * How far a broker's disk has progressed: the last incarnation that it durably recorded (0 if none) and the sequence
 * number of its last synced WAL write. A disk below a position that the controller recorded is old (R8).
 */
public record WalPosition(long incarnation, long sequence) implements Comparable<WalPosition> {
    @Override
    public int compareTo(WalPosition other) {
        return incarnation != other.incarnation
                ? Long.compare(incarnation, other.incarnation)
                : Long.compare(sequence, other.sequence);
    }
}
