package io.epochlog.kafka.metadata;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.connection.BlockListWriter;
import io.epochlog.metadata.PartitionView;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.Invariants;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * One topic's entry of a Metadata response, in one version. After a change only the affected partitions are encoded
 * again, and only the blocks that may hold them are copied; responses that wait to be sent share all other blocks. Confined
 * to the state thread. A block is immutable once a response refers to it.
 */
final class EncodedTopicMetadata {
    /** About 10 KiB. Each response counts a reference to each of its blocks, and each change copies one. */
    private static final int PARTITIONS_PER_BLOCK = 256;

    private static final int MASK_BIT_COUNT = 61;
    private static final short FIRST_VERSION_WITH_OPERATIONS = 8;

    private final short version;
    private final BitSet changedPartitions = new BitSet();
    private long changedBrokerMask;

    /** For each partition, the bits of its replicas. A broker's change then decodes few partitions other than its own. */
    private long[] replicaMasks = new long[0];

    private Block[] blocks = new Block[0];
    private int partitionCount;
    private @Nullable MetadataResponseTopic envelope;

    /** {@code endPositions} holds, for each partition, where its entry ends in {@code bytes}. */
    @SuppressWarnings("ArrayRecordComponent") // Blocks are never compared.
    private record Block(byte[] bytes, int[] endPositions) {}

    EncodedTopicMetadata(short version) {
        this.version = version;
    }

    void markPartitionsChanged(BitSet partitionIndexes) {
        changedPartitions.or(partitionIndexes);
        envelope = null;
    }

    void markBrokerChanged(int brokerId) {
        changedBrokerMask |= computeBrokerBit(brokerId);
        envelope = null;
    }

    /** Returns a new object, since a response's collection links its elements. */
    MetadataResponseTopic createResponseTopic(PartitionEncoder encoder, Topic topic) {
        if (envelope == null) {
            updateBlocks(encoder, topic);
            envelope = createEnvelope(topic);
        }
        return envelope.duplicate();
    }

    private void updateBlocks(PartitionEncoder encoder, Topic topic) {
        if (changedBrokerMask != 0) {
            markPartitionsOfChangedBrokers();
        }
        changedPartitions.set(partitionCount, topic.partitions().size());
        partitionCount = topic.partitions().size();
        blocks = Arrays.copyOf(blocks, Math.ceilDiv(partitionCount, PARTITIONS_PER_BLOCK));
        replicaMasks =
                replicaMasks.length < partitionCount ? Arrays.copyOf(replicaMasks, partitionCount) : replicaMasks;
        PartitionView state = new PartitionView();
        for (int index = changedPartitions.nextSetBit(0); index >= 0 && index < partitionCount; ) {
            int blockIndex = index / PARTITIONS_PER_BLOCK;
            blocks[blockIndex] = encodeBlock(encoder, state, topic, blockIndex);
            index = changedPartitions.nextSetBit((blockIndex + 1) * PARTITIONS_PER_BLOCK);
        }
        changedPartitions.clear();
    }

    private void markPartitionsOfChangedBrokers() {
        for (int index = 0; index < partitionCount; index++) {
            if ((replicaMasks[index] & changedBrokerMask) != 0) {
                changedPartitions.set(index);
            }
        }
        changedBrokerMask = 0;
    }

    private Block encodeBlock(PartitionEncoder encoder, PartitionView state, Topic topic, int blockIndex) {
        int firstIndex = blockIndex * PARTITIONS_PER_BLOCK;
        int[] endPositions = new int[Math.min(PARTITIONS_PER_BLOCK, partitionCount - firstIndex)];
        for (int slot = 0; slot < endPositions.length; ) {
            int index = firstIndex + slot;
            int changedIndex = changedPartitions.nextSetBit(index);
            if (changedIndex == index) {
                Invariants.checkState(state.wrapPartition(topic, index), "a changed partition does not exist");
                encoder.appendPartition(index, state, version);
                long replicaMask = 0;
                for (int replicaIndex = 0; replicaIndex < state.getReplicaCount(); replicaIndex++) {
                    replicaMask |= computeBrokerBit(state.getReplicaId(replicaIndex));
                }
                replicaMasks[index] = replicaMask;
                endPositions[slot++] = encoder.getSizeBytes();
            } else {
                int endSlot = changedIndex < 0
                        ? endPositions.length
                        : Math.min(endPositions.length, changedIndex - firstIndex);
                Block oldBlock = blocks[blockIndex];
                int[] oldPositions = oldBlock.endPositions();
                int startPosition = slot == 0 ? 0 : oldPositions[slot - 1];
                int shift = encoder.getSizeBytes() - startPosition;
                encoder.appendBytes(oldBlock.bytes(), startPosition, oldPositions[endSlot - 1] - startPosition);
                for (; slot < endSlot; slot++) {
                    endPositions[slot] = oldPositions[slot] + shift;
                }
            }
        }
        return new Block(encoder.takeBytes(), endPositions);
    }

    /** A prime modulus spreads IDs that are multiples of a round number. */
    private static long computeBrokerBit(int brokerId) {
        return 1L << Math.floorMod(brokerId, MASK_BIT_COUNT);
    }

    /** Encodes the topic without partitions, and splits it around their array's length. */
    private MetadataResponseTopic createEnvelope(Topic topic) {
        ByteBuffer empty = MessageUtil.toByteBufferAccessor(
                        new MetadataResponseTopic()
                                .setName(topic.name())
                                .setTopicId(KafkaIds.toKafkaUuid(topic.getClientId()))
                                .setIsInternal(topic.isInternal()),
                        version)
                .buffer();
        boolean flexible = version >= PartitionEncoder.FIRST_FLEXIBLE_VERSION;
        int suffixLength = (version >= FIRST_VERSION_WITH_OPERATIONS ? Integer.BYTES : 0) + (flexible ? 1 : 0);
        int prefixLength = empty.remaining() - suffixLength - (flexible ? 1 : Integer.BYTES);
        ByteBuffer prefix =
                ByteBuffer.allocate(prefixLength + Integer.BYTES + 1).put(empty.slice(0, prefixLength));
        if (flexible) {
            ByteUtils.writeUnsignedVarint(partitionCount + 1, prefix);
        } else {
            prefix.putInt(partitionCount);
        }
        byte[] suffix = Utils.toArray(empty.slice(empty.remaining() - suffixLength, suffixLength));
        int sizeBytes = prefix.position() + suffixLength;
        for (Block block : blocks) {
            sizeBytes += block.bytes().length;
        }
        return new EncodedTopic(Utils.toArray(prefix.flip()), blocks, suffix, sizeBytes).setName(topic.name());
    }

    /** A topic entry that serializes as bytes that were encoded before, in the response's version. */
    private static final class EncodedTopic extends MetadataResponseTopic {
        private final byte[] prefix;
        private final Block[] blocks;
        private final byte[] suffix;
        private final int sizeBytes;

        EncodedTopic(byte[] prefix, Block[] blocks, byte[] suffix, int sizeBytes) {
            this.prefix = prefix;
            this.blocks = blocks;
            this.suffix = suffix;
            this.sizeBytes = sizeBytes;
        }

        @Override
        public MetadataResponseTopic duplicate() {
            return new EncodedTopic(prefix, blocks, suffix, sizeBytes).setName(name());
        }

        @Override
        public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
            size.addBytes(sizeBytes);
        }

        @Override
        public void write(Writable target, ObjectSerializationCache cache, short version) {
            BlockListWriter.writeSharedBlock(target, prefix);
            for (Block block : blocks) {
                BlockListWriter.writeSharedBlock(target, block.bytes());
            }
            if (version >= FIRST_VERSION_WITH_OPERATIONS
                    && topicAuthorizedOperations() != MetadataResponse.AUTHORIZED_OPERATIONS_OMITTED) {
                target.writeInt(topicAuthorizedOperations());
                target.writeByteArray(Arrays.copyOfRange(suffix, Integer.BYTES, suffix.length));
            } else {
                BlockListWriter.writeSharedBlock(target, suffix);
            }
        }
    }
}
