package io.epochlog.controller.state;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
        ByteBuffer head = encodeEntries(List.of(entry));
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
            LineageEntry entry = readEntry(reader);
            if (entry.epoch() == expectedEpoch) {
                ancestry.add(entry);
                expectedEpoch = entry.parentEpoch();
            } else if (entry.epoch() < expectedEpoch) {
                break;
            }
        }
        return ancestry;
    }

    /** Returns the encoded union of this lineage and {@code entries}, or null if they add no epoch. */
    public @Nullable ByteBuffer encodeUnion(List<LineageEntry> entries) {
        SortedMap<Integer, LineageEntry> entriesByEpoch = new TreeMap<>(Comparator.reverseOrder());
        for (WireReader reader = new WireReader(ByteBuffer.wrap(bytes)); reader.hasRemaining(); ) {
            LineageEntry entry = readEntry(reader);
            entriesByEpoch.put(entry.epoch(), entry);
        }
        int knownCount = entriesByEpoch.size();
        entries.forEach(entry -> entriesByEpoch.putIfAbsent(entry.epoch(), entry));
        return entriesByEpoch.size() == knownCount ? null : encodeEntries(entriesByEpoch.values());
    }

    private static ByteBuffer encodeEntries(Collection<LineageEntry> entries) {
        WireWriter writer = new WireWriter(32);
        for (LineageEntry entry : entries) {
            writer.writeLong(entry.epoch())
                    .writeLong(entry.startOffset())
                    .writeLong((long) entry.epoch() - entry.parentEpoch());
        }
        return writer.toBuffer();
    }

    private static LineageEntry readEntry(WireReader reader) {
        int epoch = reader.readInt();
        long startOffset = reader.readLong();
        return new LineageEntry(epoch, startOffset, (int) (epoch - reader.readLong()));
    }
}
