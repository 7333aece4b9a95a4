package io.epochlog.kafka;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;

/**
 * Encoded topic entries of Metadata responses. After a failover all clients refresh at once, and each then costs one
 * memory copy per topic. Confined to the state thread.
 */
final class TopicMetadataCache {
    private final Map<UUID, Entry> entriesByTopicId = new HashMap<>();

    private record Entry(Topic topic, Map<Short, ByteBuffer> bytesByVersion) {}

    /** A broker's liveness shows in every topic. Other changes replace their {@link Topic}, which lookups detect. */
    void handleMetadataUpdate(MetadataUpdate update) {
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutBroker || record instanceof MetadataRecord.RemoveBroker) {
                entriesByTopicId.clear();
                return;
            }
            if (record instanceof MetadataRecord.RemoveTopic removal) {
                entriesByTopicId.remove(removal.topicId());
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged topic keeps its identity across images.
    MetadataResponseTopic getResponseTopic(MetadataImage image, Topic topic, short version) {
        Entry entry = entriesByTopicId.get(topic.id());
        if (entry == null || entry.topic() != topic) {
            entry = new Entry(topic, new HashMap<>());
            entriesByTopicId.put(topic.id(), entry);
        }
        ByteBuffer bytes = entry.bytesByVersion()
                .computeIfAbsent(
                        version,
                        _ -> MessageUtil.toByteBufferAccessor(describeTopic(image, topic), version)
                                .buffer());
        return new EncodedTopic(bytes).setName(topic.name());
    }

    private static MetadataResponseTopic describeTopic(MetadataImage image, Topic topic) {
        MetadataResponseTopic result = new MetadataResponseTopic()
                .setName(topic.name())
                .setTopicId(KafkaIds.toKafkaUuid(topic.id()))
                .setIsInternal(topic.isInternal());
        for (PartitionState state : topic.partitions()) {
            result.partitions()
                    .add(describePartition(image, state)
                            .setPartitionIndex(result.partitions().size()));
        }
        return result;
    }

    /** R4: lists only the live members of the recorded ISR. */
    private static MetadataResponsePartition describePartition(MetadataImage image, PartitionState state) {
        MetadataResponsePartition result =
                new MetadataResponsePartition().setLeaderEpoch(state.epoch()).setReplicaNodes(state.replicas());
        if (state.leader() != null && image.isLive(state.leader())) {
            result.setLeaderId(state.leader().brokerId());
        } else {
            result.setLeaderId(-1).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
        }
        for (BrokerIncarnation member : state.isr()) {
            if (image.isLive(member)) {
                result.isrNodes().add(member.brokerId());
            }
        }
        for (int brokerId : state.replicas()) {
            BrokerState broker = image.findBroker(brokerId);
            if (broker == null || !broker.live()) {
                result.offlineReplicas().add(brokerId);
            }
        }
        return result;
    }

    /** A topic entry that serializes as bytes that were encoded before, in the response's version. */
    private static final class EncodedTopic extends MetadataResponseTopic {
        private final ByteBuffer bytes;

        EncodedTopic(ByteBuffer bytes) {
            this.bytes = bytes;
        }

        @Override
        public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
            size.addBytes(bytes.remaining());
        }

        @Override
        public void write(Writable target, ObjectSerializationCache cache, short version) {
            target.writeByteBuffer(bytes.duplicate());
        }
    }
}
