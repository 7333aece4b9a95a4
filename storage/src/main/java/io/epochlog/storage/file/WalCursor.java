package io.epochlog.storage.file;

import io.epochlog.metadata.disk.WalPosition;

/**
 * A boundary between WAL frames.
 *
 * @param address where the next frame starts
 * @param sequence the number of frames before it
 * @param checksum the header checksum of the previous frame, to which the next one chains
 * @param incarnation the incarnation that wrote the previous frame
 */
public record WalCursor(long address, long sequence, int checksum, long incarnation) {
    public WalPosition toPosition() {
        return new WalPosition(incarnation, sequence);
    }
}
