package io.epochlog.metadata;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.VarintList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The packed encoding of a {@link PartitionState}, and a reusable reader of it for passes over many partitions. Images hold these
 * bytes, and from feature version 4 on {@link MetadataRecord.PutPartitions} carries them unchanged, so a new component needs a new
 * flag. Not thread-safe.
 */
public final class PartitionView {
    private static final int HAS_LEADER = 1;
    private static final int HAS_SHARDS = 2;
    private static final int HAS_START = 4;
    /** From feature version 5 on. */
    private static final int HAS_GAP_FLAGS = 8;

    private static final int ALL_FLAGS = HAS_LEADER | HAS_SHARDS | HAS_START | HAS_GAP_FLAGS;
    private static final int GAP_IGNORES_UPLOADS = 1;
    private static final int GAP_IS_RESTORE = 2;
    private static final int GAP_HAS_TAIL = 4;
    private static final int MEMBER_LENGTH = 3;
    private static final int START_LENGTH = 3;
    private static final int GAP_LENGTH = 4;
    private static final int GAP_FLAGS_LENGTH = 4;
    private static final int HIDDEN_RANGE_LENGTH = 2;

    // The indexes of the values with a fixed position.
    private static final int FLAGS = 0;
    private static final int EPOCH = 1;
    private static final int VERSION = 2;
    private static final int LAST_FORCED_EPOCH = 3;
    private static final int LAST_RECOVERY_EPOCH = 4;
    private static final int MIN_LOG_START_OFFSET = 5;
    private static final int ORIGINAL_REPLICA_COUNT = 6;
    private static final int REPLICAS = 7;

    private final VarintList values = new VarintList();
    private int targetsIndex;
    private int isrIndex;
    private int gapsIndex;
    private int hiddenRangesIndex;
    private int leaderIndex;
    private int startIndex;
    private int shardsIndex;
    private int gapFlagsIndex;

    static byte[] encodeState(PartitionState state) {
        BrokerIncarnation leader = state.leader();
        LineageEntry start = state.lastStart();
        boolean hasShards =
                !state.shardIndexes().isEmpty() || !state.targetShardIndexes().isEmpty();
        boolean hasGapFlags =
                !state.offsetGaps().isEmpty() && state.offsetGaps().stream().anyMatch(gap -> encodeGapFlags(gap) != 0);
        VarintList target = new VarintList()
                .addValue((leader != null ? HAS_LEADER : 0)
                        | (hasShards ? HAS_SHARDS : 0)
                        | (hasGapFlags ? HAS_GAP_FLAGS : 0)
                        | (start != null ? HAS_START : 0))
                .addValue(state.epoch())
                .addValue(state.version())
                .addValue(state.lastForcedEpoch())
                .addValue(state.lastRecoveryEpoch())
                .addValue(state.minLogStartOffset())
                .addValue(state.originalReplicaCount());
        addIntegers(target, state.replicas());
        addIntegers(target, state.targetReplicas());
        target.addValue(state.isr().size());
        for (int index = 0; index < state.isr().size(); index++) {
            addMember(target, state.isr().get(index));
        }
        target.addValue(state.offsetGaps().size());
        for (OffsetGap gap : state.offsetGaps()) {
            target.addValue(gap.epoch())
                    .addValue(gap.startOffset())
                    .addValue(gap.endOffset())
                    .addValue(gap.deletedOffset());
        }
        target.addValue(state.hiddenRanges().size());
        for (HiddenRange range : state.hiddenRanges()) {
            target.addValue(range.endOffset()).addValue(range.deletionTimeMs());
        }
        if (leader != null) {
            addMember(target, leader);
        }
        if (start != null) {
            target.addValue(start.epoch()).addValue(start.startOffset()).addValue(start.parentEpoch());
        }
        if (hasShards) {
            addIntegers(target, state.shardIndexes());
            addIntegers(target, state.targetShardIndexes());
        }
        if (hasGapFlags) {
            for (OffsetGap gap : state.offsetGaps()) {
                UnsettledTail tail = gap.tail();
                target.addValue(encodeGapFlags(gap))
                        .addValue(tail == null ? 0 : tail.stableOffset())
                        .addValue(tail == null ? 0 : tail.openOffset())
                        .addValue(tail == null ? 0 : tail.lastEpoch());
            }
        }
        return target.encodeBytes();
    }

    private static int encodeGapFlags(OffsetGap gap) {
        return (gap.uploadsIgnored() ? GAP_IGNORES_UPLOADS : 0)
                | (gap.restore() ? GAP_IS_RESTORE : 0)
                | (gap.tail() != null ? GAP_HAS_TAIL : 0);
    }

    /** Shows partition {@code index} of {@code topic}, which may be null. Returns false if there is none. */
    public boolean wrapPartition(@Nullable Topic topic, int index) {
        if (topic == null || index < 0 || index >= topic.partitions().size()) {
            return false;
        }
        wrapBytes(
                topic.partitions() instanceof PartitionList packed
                        ? packed.getBytes(index)
                        : encodeState(topic.partitions().get(index)));
        return true;
    }

    void wrapBytes(byte[] bytes) {
        wrapBytes(bytes, 0, bytes.length);
    }

    void wrapBytes(byte[] bytes, int startPosition, int endPosition) {
        values.decodeBytes(bytes, startPosition, endPosition);
        targetsIndex = skipList(REPLICAS, 1);
        isrIndex = skipList(targetsIndex, 1);
        gapsIndex = skipList(isrIndex, MEMBER_LENGTH);
        hiddenRangesIndex = skipList(gapsIndex, GAP_LENGTH);
        leaderIndex = skipList(hiddenRangesIndex, HIDDEN_RANGE_LENGTH);
        startIndex = leaderIndex + (hasFlag(HAS_LEADER) ? MEMBER_LENGTH : 0);
        shardsIndex = startIndex + (hasFlag(HAS_START) ? START_LENGTH : 0);
        gapFlagsIndex = hasFlag(HAS_SHARDS) ? skipList(skipList(shardsIndex, 1), 1) : shardsIndex;
        int endIndex = gapFlagsIndex + (hasFlag(HAS_GAP_FLAGS) ? values.getInt(gapsIndex) * GAP_FLAGS_LENGTH : 0);
        if (endIndex != values.getSize() || (values.getLong(FLAGS) & ~ALL_FLAGS) != 0) {
            throw new MalformedDataException("a partition has flags=" + values.getLong(FLAGS) + " and valueCount="
                    + values.getSize() + ", expected " + endIndex);
        }
    }

    public PartitionState createState() {
        BrokerIncarnation[] isr = new BrokerIncarnation[getIsrSize()];
        for (int index = 0; index < isr.length; index++) {
            isr[index] = getIsrMember(index);
        }
        return new PartitionState(
                listIntegers(REPLICAS),
                listIntegers(targetsIndex),
                findLeader(),
                getEpoch(),
                values.getInt(VERSION),
                List.of(isr),
                findLastStart(),
                getLastForcedEpoch(),
                values.getInt(LAST_RECOVERY_EPOCH),
                getMinLogStartOffset(),
                listGaps(),
                values.getInt(ORIGINAL_REPLICA_COUNT),
                hasFlag(HAS_SHARDS) ? listIntegers(shardsIndex) : List.of(),
                hasFlag(HAS_SHARDS) ? listIntegers(skipList(shardsIndex, 1)) : List.of(),
                listHiddenRanges());
    }

    public int getEpoch() {
        return values.getInt(EPOCH);
    }

    public int getLastForcedEpoch() {
        return values.getInt(LAST_FORCED_EPOCH);
    }

    public long getMinLogStartOffset() {
        return values.getLong(MIN_LOG_START_OFFSET);
    }

    public int getReplicaCount() {
        return values.getInt(REPLICAS);
    }

    public int getReplicaId(int index) {
        return values.getInt(REPLICAS + 1 + index);
    }

    public boolean hasReplica(int brokerId) {
        for (int index = REPLICAS + 1; index < targetsIndex; index++) {
            if (values.getInt(index) == brokerId) {
                return true;
            }
        }
        return false;
    }

    public int getIsrSize() {
        return values.getInt(isrIndex);
    }

    public BrokerIncarnation getIsrMember(int index) {
        return getMember(isrIndex + 1 + index * MEMBER_LENGTH);
    }

    /** Like {@link MetadataImage#areAllReplicasInSync}. */
    public boolean areAllReplicasInSync(MetadataImage image) {
        boolean inSync = getIsrSize() == getReplicaCount();
        for (int index = 0; inSync && index < getIsrSize(); index++) {
            inSync = image.isLive(getIsrMember(index));
        }
        return inSync;
    }

    public @Nullable BrokerIncarnation findLeader() {
        return hasFlag(HAS_LEADER) ? getMember(leaderIndex) : null;
    }

    public @Nullable LineageEntry findLastStart() {
        return hasFlag(HAS_START)
                ? new LineageEntry(
                        values.getInt(startIndex), values.getLong(startIndex + 1), values.getInt(startIndex + 2))
                : null;
    }

    private boolean hasFlag(int flag) {
        return (values.getInt(FLAGS) & flag) != 0;
    }

    /** Returns the index after the list whose element count is at {@code countIndex}. */
    private int skipList(int countIndex, int elementLength) {
        long count = countIndex < values.getSize() ? values.getLong(countIndex) : -1;
        if (count < 0 || count > values.getSize()) {
            throw new MalformedDataException(
                    "a partition with valueCount=" + values.getSize() + " has no valid count at index=" + countIndex);
        }
        return countIndex + 1 + (int) count * elementLength;
    }

    private BrokerIncarnation getMember(int index) {
        return new BrokerIncarnation(values.getInt(index), values.getLong(index + 1), values.getLong(index + 2) != 0);
    }

    public OffsetGaps getGaps() {
        return values.getInt(gapsIndex) == 0 ? OffsetGaps.NONE : new OffsetGaps(listGaps());
    }

    private List<OffsetGap> listGaps() {
        OffsetGap[] gaps = new OffsetGap[values.getInt(gapsIndex)];
        for (int index = 0; index < gaps.length; index++) {
            int first = gapsIndex + 1 + index * GAP_LENGTH;
            int flagsIndex = gapFlagsIndex + index * GAP_FLAGS_LENGTH;
            int flags = hasFlag(HAS_GAP_FLAGS) ? values.getInt(flagsIndex) : 0;
            gaps[index] = new OffsetGap(
                    values.getInt(first),
                    values.getLong(first + 1),
                    values.getLong(first + 2),
                    values.getLong(first + 3),
                    (flags & GAP_IGNORES_UPLOADS) != 0,
                    (flags & GAP_IS_RESTORE) != 0,
                    (flags & GAP_HAS_TAIL) != 0
                            ? new UnsettledTail(
                                    values.getLong(flagsIndex + 1),
                                    values.getLong(flagsIndex + 2),
                                    values.getInt(flagsIndex + 3))
                            : null);
        }
        return List.of(gaps);
    }

    private List<HiddenRange> listHiddenRanges() {
        HiddenRange[] ranges = new HiddenRange[values.getInt(hiddenRangesIndex)];
        for (int index = 0; index < ranges.length; index++) {
            int first = hiddenRangesIndex + 1 + index * HIDDEN_RANGE_LENGTH;
            ranges[index] = new HiddenRange(values.getLong(first), values.getLong(first + 1));
        }
        return List.of(ranges);
    }

    private List<Integer> listIntegers(int countIndex) {
        return switch (values.getInt(countIndex)) {
            case 0 -> List.of();
            // The usual case, without a copy of the array.
            case 3 ->
                List.of(values.getInt(countIndex + 1), values.getInt(countIndex + 2), values.getInt(countIndex + 3));
            default -> {
                Integer[] integers = new Integer[values.getInt(countIndex)];
                for (int index = 0; index < integers.length; index++) {
                    integers[index] = values.getInt(countIndex + 1 + index);
                }
                yield List.of(integers);
            }
        };
    }

    private static void addIntegers(VarintList target, List<Integer> integers) {
        target.addValue(integers.size());
        for (int index = 0; index < integers.size(); index++) {
            target.addValue(integers.get(index));
        }
    }

    private static void addMember(VarintList target, BrokerIncarnation member) {
        target.addValue(member.brokerId()).addValue(member.incarnation()).addValue(member.invalid() ? 1 : 0);
    }
}
