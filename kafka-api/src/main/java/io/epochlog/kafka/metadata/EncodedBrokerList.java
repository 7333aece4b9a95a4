package io.epochlog.kafka.metadata;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.connection.BlockListWriter;
import io.epochlog.metadata.BrokerState;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * The brokers, the cluster ID and the controller ID of Metadata responses, for one listener and version. In a large cluster, encoding
 * them costs more than the rest of a response, whose topics are encoded already. Immutable.
 */
final class EncodedBrokerList {
    private static final short FIRST_VERSION_WITH_THROTTLE_TIME = 3;
    private static final short FIRST_VERSION_WITH_CLUSTER_OPERATIONS = 8;
    private static final short LAST_VERSION_WITH_CLUSTER_OPERATIONS = 10;
    private static final short FIRST_VERSION_WITH_ERROR_CODE = 13;

    private final List<BrokerState> brokers;
    private final int controllerId;
    private final byte[] bytes;

    /** The size of a response without topics. */
    private final int emptySizeBytes;

    EncodedBrokerList(
            List<BrokerState> brokers, String listenerName, String clusterId, int controllerId, short version) {
        this.brokers = brokers;
        this.controllerId = controllerId;
        MetadataResponseData response =
                new MetadataResponseData().setClusterId(clusterId).setControllerId(controllerId);
        for (BrokerState broker : brokers) {
            Endpoint endpoint = broker.profile().findKafkaEndpoint(listenerName);
            if (endpoint != null) {
                response.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(broker.identity().brokerId())
                                .setHost(endpoint.host())
                                .setPort(endpoint.port())
                                .setRack(KafkaIds.findRack(broker)));
            }
        }
        ByteBuffer empty = MessageUtil.toByteBufferAccessor(response, version).buffer();
        emptySizeBytes = empty.remaining();
        int prefixLength = version >= FIRST_VERSION_WITH_THROTTLE_TIME ? Integer.BYTES : 0;
        int suffixLength = (isFlexible(version) ? 2 : Integer.BYTES)
                + (hasClusterOperations(version) ? Integer.BYTES : 0)
                + (version >= FIRST_VERSION_WITH_ERROR_CODE ? Short.BYTES : 0);
        bytes = Utils.toArray(empty.slice(prefixLength, emptySizeBytes - prefixLength - suffixLength));
    }

    boolean hasContent(List<BrokerState> expectedBrokers, int expectedControllerId) {
        return controllerId == expectedControllerId && brokers.equals(expectedBrokers);
    }

    /** Returns a response without topics. It ignores its own fields for the brokers, the cluster ID and the controller ID. */
    MetadataResponseData createResponse() {
        return new Response();
    }

    private static boolean isFlexible(short version) {
        return version >= PartitionEncoder.FIRST_FLEXIBLE_VERSION;
    }

    private static boolean hasClusterOperations(short version) {
        return version >= FIRST_VERSION_WITH_CLUSTER_OPERATIONS && version <= LAST_VERSION_WITH_CLUSTER_OPERATIONS;
    }

    private final class Response extends MetadataResponseData {
        @Override
        public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
            size.addBytes(emptySizeBytes
                    + (isFlexible(version) ? ByteUtils.sizeOfUnsignedVarint(topics().size() + 1) - 1 : 0));
            for (MetadataResponseTopic topic : topics()) {
                topic.addSize(size, cache, version);
            }
        }

        @Override
        public void write(Writable target, ObjectSerializationCache cache, short version) {
            if (version >= FIRST_VERSION_WITH_THROTTLE_TIME) {
                target.writeInt(throttleTimeMs());
            }
            BlockListWriter.writeSharedBlock(target, bytes);
            if (isFlexible(version)) {
                target.writeUnsignedVarint(topics().size() + 1);
            } else {
                target.writeInt(topics().size());
            }
            for (MetadataResponseTopic topic : topics()) {
                topic.write(target, cache, version);
            }
            if (hasClusterOperations(version)) {
                target.writeInt(clusterAuthorizedOperations());
            }
            if (version >= FIRST_VERSION_WITH_ERROR_CODE) {
                target.writeShort(errorCode());
            }
            if (isFlexible(version)) {
                target.writeByte((byte) 0); // No tagged fields.
            }
        }
    }
}
