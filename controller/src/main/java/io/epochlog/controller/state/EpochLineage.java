package io.epochlog.controller.state;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Every committed StartEpoch of one partition, newest first, as varints: about 8 bytes per epoch. Immutable. */
public final class EpochLineage {
    static final EpochLineage EMPTY = new EpochLineage(new byte[0]);

    private final byte[] bytes;

    EpochLineage(byte[] bytes) {
        this.bytes = bytes;
    }

    static EpochLineage copyFrom(ByteBuffer encoded) {
        byte[] bytes = new byte[encoded.remaining()];
        encoded.get(encoded.position(), bytes);
        return new EpochLineage(bytes);
    }

    /** The caller must not modify the result. */
    byte[] getBytes() {
        return bytes;
    }

    /** Returns this lineage plus {@code entry}, whose epoch is above all others. */
    EpochLineage addEntry(LineageEntry entry) {
        ByteBuffer head = new WireWriter(32)
                .writeLong(entry.epoch())
                .writeLong(entry.startOffset())
                .writeLong((long) entry.epoch() - entry.parentEpoch())
                .toBuffer();
        return new EpochLineage(ByteBuffer.allocate(head.remaining() + bytes.length)
                .put(head)
                .put(bytes)
                .array());
    }

    /** Returns the entry of {@code epoch}, that of its parent and so on, up to {@code maxCount} entries. */
    public List<LineageEntry> listAncestry(int epoch, int maxCount) {
        List<LineageEntry> ancestry = new ArrayList<>();
        WireReader reader = new WireReader(ByteBuffer.wrap(bytes));
        int expectedEpoch = epoch;
        while (reader.hasRemaining() && ancestry.size() < maxCount) {
            int entryEpoch = reader.readInt();
            long startOffset = reader.readLong();
            int parentEpoch = (int) (entryEpoch - reader.readLong());
            if (entryEpoch == expectedEpoch) {
                ancestry.add(new LineageEntry(entryEpoch, startOffset, parentEpoch));
                expectedEpoch = parentEpoch;
            } else if (entryEpoch < expectedEpoch) {
                break;
            }
        }
        return ancestry;
    }
}
