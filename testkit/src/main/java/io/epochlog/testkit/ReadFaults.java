package io.epochlog.testkit;

import java.util.ArrayList;
import java.util.List;

/** The read errors that a {@link SimulatedDisk} injects. */
public final class ReadFaults {
    private final List<UnreadableRange> unreadableRanges = new ArrayList<>();
    private int failingReadCount;
    private int failingOpenCount;

    private record UnreadableRange(String path, long position, long endPosition) {}

    /** Fails the next {@code count} reads with EIO. */
    public void failNextReads(int count) {
        failingReadCount = count;
    }

    /** Fails the next {@code count} calls of {@link SimulatedDisk#openForReading} with EMFILE. */
    public void failNextOpens(int count) {
        failingOpenCount = count;
    }

    /** Fails every read that overlaps the range with EIO, like a bad sector. */
    public void addUnreadableRange(String path, long position, long length) {
        unreadableRanges.add(new UnreadableRange(path, position, position + length));
    }

    public void clearUnreadableRanges() {
        unreadableRanges.clear();
    }

    void clearTransientFaults() {
        failingReadCount = 0;
        failingOpenCount = 0;
    }

    void checkOpen() throws InjectedIoException {
        if (failingOpenCount > 0) {
            failingOpenCount--;
            throw new InjectedIoException("Too many open files");
        }
    }

    void checkRead(String path, long position, int length) throws InjectedIoException {
        if (failingReadCount > 0) {
            failingReadCount--;
            throw new InjectedIoException("Input/output error");
        }
        for (UnreadableRange range : unreadableRanges) {
            if (range.path().equals(path) && position < range.endPosition() && range.position() < position + length) {
                throw new InjectedIoException("Input/output error");
            }
        }
    }
}
