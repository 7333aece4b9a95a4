package io.epochlog.groups.offsets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The offsets of one group and topic, in encoded blocks of consecutive partitions. Confined to the group thread. */
public final class TopicOffsets {
    /** A commit decodes and encodes one block, and a block has 24 bytes of overhead. */
    public static final int BLOCK_PARTITION_COUNT = 64;

    private static final int BLOCK_OVERHEAD_BYTES = 20;
    private static final int TOPIC_OVERHEAD_BYTES = 200;
    /** Small offsets are charged what they will take later, so that a group's progress needs no further memory. */
    private static final int RESERVED_BYTES_PER_OFFSET = 6;

    private static final byte[] EMPTY_BLOCK = new byte[0];

    private final String groupId;
    private final String topicName;
    private final Uuid topicId;
    private byte[][] blocks = new byte[0][];
    private int offsetCount;
    private long heapBytes;

    TopicOffsets(String groupId, String topicName, Uuid topicId) {
        this.groupId = groupId;
        this.topicName = topicName;
        this.topicId = topicId;
        heapBytes = TOPIC_OVERHEAD_BYTES + (long) topicName.length();
    }

    public String getGroupId() {
        return groupId;
    }

    public String getTopicName() {
        return topicName;
    }

    public Uuid getTopicId() {
        return topicId;
    }

    public int getOffsetCount() {
        return offsetCount;
    }

    /** Returns the offsets of those {@code partitionIndexes} that have one, and of others in their blocks. */
    public Map<Integer, CommittedOffset> findOffsets(List<Integer> partitionIndexes) {
        Map<Integer, CommittedOffset> offsets = new HashMap<>();
        partitionIndexes.stream()
                .filter(index -> index >= 0)
                .map(index -> index / BLOCK_PARTITION_COUNT)
                .distinct()
                .forEach(blockIndex ->
                        readBlock(blockIndex).forEach(entry -> offsets.put(entry.partitionIndex(), entry)));
        return offsets;
    }

    public List<CommittedOffset> listOffsets() {
        List<CommittedOffset> offsets = new ArrayList<>(offsetCount);
        for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
            offsets.addAll(readBlock(blockIndex));
        }
        return offsets;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    int getBlockCount() {
        return blocks.length;
    }

    List<CommittedOffset> readBlock(int blockIndex) {
        return blockIndex < blocks.length ? OffsetCodec.decodeOffsets(ByteBuffer.wrap(blocks[blockIndex])) : List.of();
    }

    /** The copy shares the blocks, which are immutable. */
    TopicOffsets createCopy() {
        TopicOffsets copy = new TopicOffsets(groupId, topicName, topicId);
        copy.blocks = blocks.clone();
        copy.offsetCount = offsetCount;
        copy.heapBytes = heapBytes;
        return copy;
    }

    /** Makes a compaction that still refers to this object copy nothing. */
    void discardBlocks() {
        blocks = new byte[0][];
    }

    void applyChange(OffsetChange change) {
        Map<Integer, List<CommittedOffset>> entriesByBlock = new TreeMap<>(Comparator.reverseOrder());
        for (CommittedOffset entry : change.offsets()) {
            entriesByBlock
                    .computeIfAbsent(entry.partitionIndex() / BLOCK_PARTITION_COUNT, _ -> new ArrayList<>())
                    .add(entry);
        }
        entriesByBlock.forEach((blockIndex, entries) -> updateBlock(blockIndex, entries, change.removal()));
    }

    private void updateBlock(int blockIndex, List<CommittedOffset> changedEntries, boolean removal) {
        if (blockIndex >= blocks.length) {
            if (removal) {
                return;
            }
            int previousLength = blocks.length;
            blocks = Arrays.copyOf(blocks, blockIndex + 1);
            Arrays.fill(blocks, previousLength, blocks.length, EMPTY_BLOCK);
            heapBytes += (long) Integer.BYTES * (blocks.length - previousLength);
        }
        @Nullable CommittedOffset[] changes = new CommittedOffset[BLOCK_PARTITION_COUNT];
        changedEntries.forEach(entry -> changes[entry.partitionIndex() % BLOCK_PARTITION_COUNT] = entry);
        OffsetCodec.Reader reader = new OffsetCodec.Reader(ByteBuffer.wrap(blocks[blockIndex]));
        // Entries are encoded as differences, so a change can also lengthen the next one.
        OffsetCodec.Writer writer =
                new OffsetCodec.Writer(blocks[blockIndex].length + 2 * OffsetCodec.getMaxEncodedBytes(changedEntries));
        int oldCount = 0;
        boolean hasOldEntry = reader.readEntry();
        for (int slot = 0; slot < BLOCK_PARTITION_COUNT; slot++) {
            CommittedOffset change = changes[slot];
            if (change != null && !removal) {
                writer.writeEntry(change);
            }
            if (hasOldEntry && reader.getPartitionIndex() % BLOCK_PARTITION_COUNT == slot) {
                if (change == null) {
                    writer.copyEntry(reader);
                }
                oldCount++;
                hasOldEntry = reader.readEntry();
            }
        }
        int newCount = writer.getEntryCount();
        byte[] block = newCount == 0 ? EMPTY_BLOCK : writer.toBytes();
        heapBytes += computeBlockBytes(block, newCount) - computeBlockBytes(blocks[blockIndex], oldCount);
        offsetCount += newCount - oldCount;
        blocks[blockIndex] = block;
    }

    private static int computeBlockBytes(byte[] block, int entryCount) {
        return entryCount == 0
                ? 0
                : BLOCK_OVERHEAD_BYTES + Math.max(block.length, RESERVED_BYTES_PER_OFFSET * entryCount);
    }
}
