package io.epochlog.controller.state;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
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

/**
 * The committed StartEpoch records of one partition, newest first, as varints: about 8 bytes per epoch. Immutable. Once
 * the lineage has been pruned, a last entry with epoch -1 encodes its {@link PrunedRange}. Entries inside that range are
 * <em>retained</em>: they are in the ancestry of its last epoch, although their children may be missing. Only releases
 * 0.3.1 to 0.3.3, which also pruned while a replica was absent, have written such entries.
 */
public final class EpochLineage {
    static final EpochLineage EMPTY = new EpochLineage(new byte[0]);

    private static final int PRUNED_RANGE_EPOCH = -1;
    private static final int VARINTS_PER_ENTRY = 3;

    private final byte[] bytes;

    /**
     * The epochs above {@code pinnedEpoch}, up to {@code lastEpoch}, are no longer known.
     *
     * @param pinnedEpoch -1, or the first epoch that started after the last election that was forced before the first pruning.
     *     That election may date from feature version 1 and have no offset gap, so only the lineage shows what it removed.
     */
    public record PrunedRange(int pinnedEpoch, int lastEpoch) {
        public boolean containsEpoch(int epoch) {
            return pinnedEpoch < epoch && epoch <= lastEpoch;
        }
    }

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

    /** Returns the entry of {@code epoch}, that of its parent and so on, up to {@code maxCount} entries or an unknown epoch. */
    public List<LineageEntry> listAncestry(int epoch, int maxCount) {
        List<LineageEntry> ancestry = new ArrayList<>();
        WireReader reader = new WireReader(ByteBuffer.wrap(bytes));
        int expectedEpoch = epoch;
        while (reader.hasRemaining() && ancestry.size() < maxCount && expectedEpoch >= 0) {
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

    /** Returns an upper bound of the common prefix of two logs. A later epoch of {@code higherEnd} begins at or after its end. */
    public long findMaxCommonOffset(LogPosition lowerEnd, LogPosition higherEnd) {
        return listAncestry(higherEnd.epoch(), Integer.MAX_VALUE).stream()
                .filter(entry -> entry.epoch() > lowerEnd.epoch())
                .mapToLong(LineageEntry::startOffset)
                .reduce(Math.min(lowerEnd.offset(), higherEnd.offset()), Math::min);
    }

    public @Nullable PrunedRange findPrunedRange() {
        return findPrunedRange(decodeEntries());
    }

    /** Holds for one in {@code keptCount / 4} epochs, so that most epoch starts decode nothing and add no record. */
    public boolean isPruningDue(int keptCount) {
        int varintCount = 0;
        for (byte value : bytes) {
            varintCount += value >= 0 ? 1 : 0;
        }
        int excessCount = varintCount / VARINTS_PER_ENTRY - keptCount;
        return excessCount > 0 && excessCount % Math.ceilDiv(keptCount, 4) == 0;
    }

    public boolean hasMoreUnpinnedEntriesThan(int entryCount) {
        if (bytes.length <= entryCount * VARINTS_PER_ENTRY) {
            return false;
        }
        List<LineageEntry> entries = decodeEntries();
        PrunedRange range = findPrunedRange(entries);
        int pinnedEpoch = range == null ? -1 : range.pinnedEpoch();
        return entries.stream().filter(entry -> entry.epoch() > pinnedEpoch).count() > entryCount;
    }

    /** Returns the retained entries, newest first, or none unless the newest epoch is known to descend from them. */
    public List<LineageEntry> listRetainedAncestors() {
        List<LineageEntry> entries = decodeEntries();
        PrunedRange range = findPrunedRange(entries);
        if (range == null
                || listAncestry(entries.getFirst().epoch(), Integer.MAX_VALUE).stream()
                        .noneMatch(entry -> entry.parentEpoch() == range.lastEpoch())) {
            return List.of();
        }
        return entries.stream()
                .filter(entry -> range.containsEpoch(entry.epoch()))
                .toList();
    }

    /** Returns the newest {@code keptCount} entries and the pinned ones. The newest is at or above {@code lastForcedEpoch}. */
    EpochLineage pruneEntries(int keptCount, int lastForcedEpoch) {
        List<LineageEntry> entries = decodeEntries();
        PrunedRange previous = findPrunedRange(entries);
        if (previous != null) {
            entries.removeLast();
        }
        if (entries.size() <= keptCount) {
            return this;
        }
        int lastEpoch = entries.get(keptCount).epoch();
        PrunedRange range = previous == null
                ? new PrunedRange(findPinnedEpoch(entries.getFirst().epoch(), lastForcedEpoch), lastEpoch)
                : new PrunedRange(previous.pinnedEpoch(), Math.max(previous.lastEpoch(), lastEpoch));
        entries.removeIf(entry -> range.containsEpoch(entry.epoch()));
        entries.add(new LineageEntry(PRUNED_RANGE_EPOCH, range.lastEpoch(), range.pinnedEpoch()));
        return copyFrom(encodeEntries(entries));
    }

    /** Returns the encoded union of this lineage and the {@code entries} outside its pruned range, or null if they add no epoch. */
    public @Nullable ByteBuffer encodeUnion(List<LineageEntry> entries) {
        PrunedRange range = findPrunedRange();
        SortedMap<Integer, LineageEntry> entriesByEpoch = new TreeMap<>(Comparator.reverseOrder());
        decodeEntries().forEach(entry -> entriesByEpoch.put(entry.epoch(), entry));
        int knownCount = entriesByEpoch.size();
        entries.stream()
                .filter(entry -> entry.epoch() >= 0 && (range == null || !range.containsEpoch(entry.epoch())))
                .forEach(entry -> entriesByEpoch.putIfAbsent(entry.epoch(), entry));
        return entriesByEpoch.size() == knownCount ? null : encodeEntries(entriesByEpoch.values());
    }

    private int findPinnedEpoch(int newestEpoch, int lastForcedEpoch) {
        return lastForcedEpoch < 0
                ? -1
                : listAncestry(newestEpoch, Integer.MAX_VALUE).stream()
                        .mapToInt(LineageEntry::epoch)
                        .filter(epoch -> epoch >= lastForcedEpoch)
                        .min()
                        .orElse(newestEpoch);
    }

    private static @Nullable PrunedRange findPrunedRange(List<LineageEntry> entries) {
        return entries.isEmpty() || entries.getLast().epoch() != PRUNED_RANGE_EPOCH
                ? null
                : new PrunedRange(
                        entries.getLast().parentEpoch(), (int) entries.getLast().startOffset());
    }

    private List<LineageEntry> decodeEntries() {
        List<LineageEntry> entries = new ArrayList<>();
        for (WireReader reader = new WireReader(ByteBuffer.wrap(bytes)); reader.hasRemaining(); ) {
            entries.add(readEntry(reader));
        }
        return entries;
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
