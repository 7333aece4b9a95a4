package io.epochlog.kafka.metadata;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionView;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;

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
    private ByteBuffer output = ByteBuffer.allocate(2048);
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
        output.putShort((leaderId < 0 ? Errors.LEADER_NOT_AVAILABLE : Errors.NONE).code())
                .putInt(partitionIndex)
                .putInt(leaderId);
        if (version >= FIRST_VERSION_WITH_LEADER_EPOCH) {
            output.putInt(state.getEpoch());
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
            output.put((byte) 0); // No tagged fields.
        }
    }

    /** Appends entries that were encoded earlier. */
    void appendBytes(byte[] source, int offset, int length) {
        reserveBytes(length);
        output.put(source, offset, length);
    }

    int getSizeBytes() {
        return output.position();
    }

    /** Returns and removes all appended entries. */
    byte[] takeBytes() {
        byte[] bytes = Arrays.copyOf(output.array(), output.position());
        output.clear();
        return bytes;
    }

    private boolean isLive(BrokerIncarnation member) {
        return member.equals(liveBrokers.get(member.brokerId()));
    }

    private void appendBrokerIds(int brokerCount, short version) {
        if (version >= FIRST_FLEXIBLE_VERSION) {
            ByteUtils.writeUnsignedVarint(brokerCount + 1, output);
        } else {
            output.putInt(brokerCount);
        }
        for (int index = 0; index < brokerCount; index++) {
            output.putInt(brokerIds[index]);
        }
    }

    private void reserveBytes(int sizeBytes) {
        if (output.remaining() < sizeBytes) {
            output = Utils.ensureCapacity(output, 2 * (output.position() + sizeBytes));
        }
    }
}
