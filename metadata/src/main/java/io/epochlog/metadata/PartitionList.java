package io.epochlog.metadata;

import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * The partitions of one topic, held as varints because every broker holds every partition of the cluster: about 50 bytes
 * each, where the objects take over 300. Each access decodes, so the data path does not read it. Immutable and
 * thread-safe. The encoding never leaves the process.
 */
final class PartitionList extends AbstractList<PartitionState> implements RandomAccess {
    static final PartitionList EMPTY = new PartitionList(PersistentByteArrays.EMPTY);

    private static final int HAS_LEADER = 1;
    private static final int HAS_SHARDS = 2;

    private final PersistentByteArrays encodedStates;

    private PartitionList(PersistentByteArrays encodedStates) {
        this.encodedStates = encodedStates;
    }

    @Override
    public int size() {
        return encodedStates.getLength();
    }

    @Override
    public PartitionState get(int index) {
        WireReader reader =
                new WireReader(ByteBuffer.wrap(encodedStates.getElement(Objects.checkIndex(index, size()))));
        int flags = reader.readInt();
        return new PartitionState(
                readIntegers(reader),
                readIntegers(reader),
                (flags & HAS_LEADER) != 0 ? readMember(reader) : null,
                reader.readInt(),
                reader.readInt(),
                readMembers(reader),
                reader.readBoolean() ? new LineageEntry(reader.readInt(), reader.readLong(), reader.readInt()) : null,
                reader.readInt(),
                reader.readInt(),
                reader.readLong(),
                readGaps(reader),
                reader.readInt(),
                (flags & HAS_SHARDS) != 0 ? readIntegers(reader) : List.of(),
                (flags & HAS_SHARDS) != 0 ? readIntegers(reader) : List.of(),
                readHiddenRanges(reader));
    }

    /** Replaces a partition, or appends one if {@code index} equals the size. */
    PartitionList withState(int index, PartitionState state) {
        Objects.checkIndex(index, size() + 1);
        WireWriter writer = new WireWriter(64);
        boolean hasShards =
                !state.shardIndexes().isEmpty() || !state.targetShardIndexes().isEmpty();
        writer.writeLong((state.leader() != null ? HAS_LEADER : 0) | (hasShards ? HAS_SHARDS : 0));
        writeIntegers(writer, state.replicas());
        writeIntegers(writer, state.targetReplicas());
        if (state.leader() != null) {
            writeMember(writer, state.leader());
        }
        writer.writeLong(state.epoch())
                .writeLong(state.version())
                .writeLong(state.isr().size());
        for (BrokerIncarnation member : state.isr()) {
            writeMember(writer, member);
        }
        LineageEntry start = state.lastStart();
        writer.writeBoolean(start != null);
        if (start != null) {
            writer.writeLong(start.epoch()).writeLong(start.startOffset()).writeLong(start.parentEpoch());
        }
        writer.writeLong(state.lastForcedEpoch())
                .writeLong(state.lastRecoveryEpoch())
                .writeLong(state.minLogStartOffset())
                .writeLong(state.offsetGaps().size());
        for (OffsetGap gap : state.offsetGaps()) {
            writer.writeLong(gap.epoch())
                    .writeLong(gap.startOffset())
                    .writeLong(gap.endOffset())
                    .writeLong(gap.deletedOffset());
        }
        writer.writeLong(state.originalReplicaCount());
        if (hasShards) {
            writeIntegers(writer, state.shardIndexes());
            writeIntegers(writer, state.targetShardIndexes());
        }
        writer.writeLong(state.hiddenRanges().size());
        for (HiddenRange range : state.hiddenRanges()) {
            writer.writeLong(range.endOffset()).writeLong(range.deletionTimeMs());
        }
        byte[] bytes = new byte[writer.getSize()];
        writer.toBuffer().get(bytes);
        return new PartitionList(encodedStates.withElement(index, bytes));
    }

    private static void writeIntegers(WireWriter writer, List<Integer> values) {
        writer.writeLong(values.size());
        for (int value : values) {
            writer.writeLong(value);
        }
    }

    private static List<Integer> readIntegers(WireReader reader) {
        Integer[] values = new Integer[reader.readCount()];
        for (int index = 0; index < values.length; index++) {
            values[index] = reader.readInt();
        }
        return List.of(values);
    }

    private static void writeMember(WireWriter writer, BrokerIncarnation member) {
        writer.writeLong(member.brokerId()).writeLong(member.incarnation()).writeBoolean(member.invalid());
    }

    private static BrokerIncarnation readMember(WireReader reader) {
        return new BrokerIncarnation(reader.readInt(), reader.readLong(), reader.readBoolean());
    }

    private static List<BrokerIncarnation> readMembers(WireReader reader) {
        BrokerIncarnation[] members = new BrokerIncarnation[reader.readCount()];
        for (int index = 0; index < members.length; index++) {
            members[index] = readMember(reader);
        }
        return List.of(members);
    }

    private static List<OffsetGap> readGaps(WireReader reader) {
        OffsetGap[] gaps = new OffsetGap[reader.readCount()];
        for (int index = 0; index < gaps.length; index++) {
            gaps[index] = new OffsetGap(reader.readInt(), reader.readLong(), reader.readLong(), reader.readLong());
        }
        return List.of(gaps);
    }

    private static List<HiddenRange> readHiddenRanges(WireReader reader) {
        HiddenRange[] ranges = new HiddenRange[reader.readCount()];
        for (int index = 0; index < ranges.length; index++) {
            ranges[index] = new HiddenRange(reader.readLong(), reader.readLong());
        }
        return List.of(ranges);
    }
}
