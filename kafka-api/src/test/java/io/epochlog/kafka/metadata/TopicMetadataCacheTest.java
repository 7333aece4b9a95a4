package io.epochlog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;

class TopicMetadataCacheTest {
    private static final UUID TOPIC_ID = new UUID(1, 2);
    private static final int BROKER_COUNT = 12;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TopicMetadataCache cache = new TopicMetadataCache();
    private MetadataImage image = MetadataImage.EMPTY;
    private int partitionCount;

    @Test
    void equalsKafkasEncodingAfterEveryChangeAndKeepsEarlierResponses() {
        applyRecords(List.of(new MetadataRecord.PutTopic(TOPIC_ID, "events", TopicConfig.DEFAULTS)));
        for (int round = 0; round < 1300; round++) {
            short version = (short) random.nextInt(ApiKeys.METADATA.latestVersion() + 1);
            Topic topic = Objects.requireNonNull(image.findTopic(TOPIC_ID));
            MetadataResponseTopic actual = cache.getResponseTopic(image, topic, version);
            MetadataResponseTopic expected =
                    new MetadataResponseTopic().setName("events").setTopicId(KafkaIds.toKafkaUuid(TOPIC_ID));
            for (PartitionState state : topic.partitions()) {
                expected.partitions()
                        .add(describePartition(image, state)
                                .setPartitionIndex(expected.partitions().size()));
            }

            List<MetadataRecord> records = new ArrayList<>();
            for (int count = random.nextInt(6); count > 0; count--) {
                records.add(createRecord());
            }
            applyRecords(records);
            cache.getResponseTopic(image, Objects.requireNonNull(image.findTopic(TOPIC_ID)), version);
            assertThat(encodeTopic(actual, version)).isEqualTo(encodeTopic(expected, version));
        }
        assertThat(partitionCount).isGreaterThan(1024);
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

    private static ByteBuffer encodeTopic(MetadataResponseTopic topic, short version) {
        return MessageUtil.toByteBufferAccessor(topic, version).buffer();
    }

    private void applyRecords(List<MetadataRecord> records) {
        MetadataImage previousImage = image;
        image = image.applyRecords(image.getIndex() + 1, records);
        cache.handleMetadataUpdate(new MetadataUpdate(previousImage, image, records));
    }

    private MetadataRecord createRecord() {
        int brokerId = random.nextInt(BROKER_COUNT - 2);
        BrokerIncarnation member = new BrokerIncarnation(brokerId, 1 + random.nextInt(2));
        if (random.nextInt(10) == 0) {
            Endpoint endpoint = new Endpoint("host", 1);
            return random.nextInt(5) == 0
                    ? new MetadataRecord.RemoveBroker(brokerId)
                    : new MetadataRecord.PutBroker(new BrokerState(
                            member, new BrokerProfile(endpoint, endpoint, "", "host"), random.nextBoolean(), false));
        }
        int index = partitionCount == 0 || random.nextBoolean() ? partitionCount++ : random.nextInt(partitionCount);
        return new MetadataRecord.PutPartition(
                new PartitionId(TOPIC_ID, index),
                new PartitionState(
                        IntStream.range(brokerId, brokerId + (random.nextInt(20) == 0 ? 200 : 3))
                                .boxed()
                                .toList(),
                        List.of(),
                        member,
                        random.nextInt(100),
                        0,
                        List.of(member, new BrokerIncarnation(brokerId + 1, 1)),
                        null,
                        -1,
                        -1,
                        0,
                        List.of()));
    }
}
