package io.epochlog.kafka.metadata;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionView;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.apache.kafka.common.protocol.Errors;

/**
 * Encodes the partition entries of Metadata responses for one image. A rack's failure changes every entry, and each broker
 * encodes them while its clients wait, so this avoids Kafka's message objects and the image's tree of brokers.
 */
final class PartitionEncoder {
    static final short FIRST_FLEXIBLE_VERSION = 9;

    private static final short FIRST_VERSION_WITH_OFFLINE_REPLICAS = 5;
    private static final short FIRST_VERSION_WITH_LEADER_EPOCH = 7;

    /** An upper bound for an entry without the elements of its arrays. */
    private static final int MAX_FIXED_BYTES = 32;

    private final Int2ObjectMap<BrokerIncarnation> liveBrokers = new Int2ObjectOpenHashMap<>();

    /** Not a buffer, whose accessors are slow before the optimizing compiler has seen this code. */
    private byte[] output = new byte[2048];

    private int position;
    private int[] brokerIds = new int[0];

    PartitionEncoder(MetadataImage image) {
        for (BrokerState broker : image.getBrokers()) {
            if (broker.live()) {
                liveBrokers.put(broker.identity().brokerId(), broker.identity());
            }
        }
    }

    /** R4: lists only the live members of the recorded ISR. */
    void appendPartition(int partitionIndex, PartitionView state, short version) {
        int replicaCount = state.getReplicaCount();
        int isrSize = state.getIsrSize();
        int maxBrokerCount = Math.max(replicaCount, isrSize);
        reserveBytes(MAX_FIXED_BYTES + 3 * Integer.BYTES * maxBrokerCount);
        if (brokerIds.length < maxBrokerCount) {
            brokerIds = new int[maxBrokerCount];
        }
        BrokerIncarnation leader = state.findLeader();
        int leaderId = leader != null && isLive(leader) ? leader.brokerId() : -1;
        int errorCode = (leaderId < 0 ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code();
        output[position++] = (byte) (errorCode >> 8);
        output[position++] = (byte) errorCode;
        appendInt(partitionIndex);
        appendInt(leaderId);
        if (version >= FIRST_VERSION_WITH_LEADER_EPOCH) {
            appendInt(state.getEpoch());
        }
        for (int index = 0; index < replicaCount; index++) {
            brokerIds[index] = state.getReplicaId(index);
        }
        appendBrokerIds(replicaCount, version);
        int inSyncCount = 0;
        for (int index = 0; index < isrSize; index++) {
            BrokerIncarnation member = state.getIsrMember(index);
            if (isLive(member)) {
                brokerIds[inSyncCount++] = member.brokerId();
            }
        }
        appendBrokerIds(inSyncCount, version);
        if (version >= FIRST_VERSION_WITH_OFFLINE_REPLICAS) {
            int offlineCount = 0;
            for (int index = 0; index < replicaCount; index++) {
                int brokerId = state.getReplicaId(index);
                if (!liveBrokers.containsKey(brokerId)) {
                    brokerIds[offlineCount++] = brokerId;
                }
            }
            appendBrokerIds(offlineCount, version);
        }
        if (version >= FIRST_FLEXIBLE_VERSION) {
            output[position++] = 0; // No tagged fields.
        }
    }

    /** Appends entries that were encoded earlier. */
    void appendBytes(byte[] source, int offset, int length) {
        reserveBytes(length);
        System.arraycopy(source, offset, output, position, length);
        position += length;
    }

    int getSizeBytes() {
        return position;
    }

    /** Returns and removes all appended entries. */
    byte[] takeBytes() {
        byte[] bytes = Arrays.copyOf(output, position);
        position = 0;
        return bytes;
    }

    private boolean isLive(BrokerIncarnation member) {
        return member.equals(liveBrokers.get(member.brokerId()));
    }

    private void appendBrokerIds(int brokerCount, short version) {
        if (version >= FIRST_FLEXIBLE_VERSION) {
            int bits = brokerCount + 1;
            for (; bits > Byte.MAX_VALUE; bits >>>= 7) {
                output[position++] = (byte) (bits | 0x80);
            }
            output[position++] = (byte) bits;
        } else {
            appendInt(brokerCount);
        }
        for (int index = 0; index < brokerCount; index++) {
            appendInt(brokerIds[index]);
        }
    }

    private void appendInt(int value) {
        byte[] bytes = output;
        int start = position;
        bytes[start] = (byte) (value >> 24);
        bytes[start + 1] = (byte) (value >> 16);
        bytes[start + 2] = (byte) (value >> 8);
        bytes[start + 3] = (byte) value;
        position = start + Integer.BYTES;
    }

    private void reserveBytes(int sizeBytes) {
        if (output.length - position < sizeBytes) {
            output = Arrays.copyOf(output, 2 * (position + sizeBytes));
        }
    }
}
