package io.epochlog.groups.log;

import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetCodec;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.runtime.FeatureVersion;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/**
 * The log records of committed offsets. Feature version 1 has one Kafka record per partition, of about 80 bytes. From
 * version 2, one record holds a whole {@link OffsetChange}, which makes the log and its load ten times shorter.
 */
public final class OffsetRecords {
    /** Kafka's record types are not negative. */
    private static final short COMMIT_TYPE = -1;

    private static final short REMOVAL_TYPE = -2;
    private static final short KAFKA_VALUE_VERSION = 4;
    private static final int KAFKA_RECORD_OVERHEAD_BYTES = 52;
    private static final int FIXED_KEY_BYTES = 3 * Short.BYTES + 2 * Long.BYTES;

    private OffsetRecords() {}

    static void encodeChange(OffsetChange change, int featureVersion, long timestampMs, ByteArrayOutputStream payload) {
        if (featureVersion >= FeatureVersion.V2) {
            OffsetsLogFormat.encodeFields(encodeKey(change), OffsetCodec.encodeOffsets(change.offsets()), payload);
            return;
        }
        for (CommittedOffset entry : change.offsets()) {
            OffsetCommitKey key = new OffsetCommitKey()
                    .setGroup(change.groupId())
                    .setTopic(change.topicName())
                    .setPartition(entry.partitionIndex());
            OffsetCommitValue value = new OffsetCommitValue()
                    .setOffset(entry.offset())
                    .setLeaderEpoch(entry.leaderEpoch())
                    .setMetadata(entry.metadata())
                    .setCommitTimestamp(timestampMs)
                    .setTopicId(change.topicId());
            OffsetsLogFormat.encodeRecord(
                    change.removal()
                            ? CoordinatorRecord.tombstone(key)
                            : CoordinatorRecord.record(key, new ApiMessageAndVersion(value, KAFKA_VALUE_VERSION)),
                    payload);
        }
    }

    /** Estimates what a compaction writes for {@code offsets}. */
    static long estimateLogBytes(OffsetStore offsets, int featureVersion) {
        return offsets.getHeapBytes()
                + (featureVersion >= FeatureVersion.V2
                        ? offsets.getKeyBytes() / TopicOffsets.BLOCK_PARTITION_COUNT
                        : offsets.getKeyBytes() + KAFKA_RECORD_OVERHEAD_BYTES * offsets.getOffsetCount());
    }

    static boolean isChangeKey(ByteBuffer key) {
        short type = key.getShort(key.position());
        return type == COMMIT_TYPE || type == REMOVAL_TYPE;
    }

    static OffsetChange decodeChange(ByteBuffer key, ByteBuffer value) {
        ByteBufferAccessor fields = new ByteBufferAccessor(key);
        boolean removal = fields.readShort() == REMOVAL_TYPE;
        return new OffsetChange(
                fields.readString(fields.readShort()),
                fields.readString(fields.readShort()),
                fields.readUuid(),
                OffsetCodec.decodeOffsets(value),
                removal);
    }

    /** Adds a Kafka offset record to {@code changes}, as part of the last one if it has the same group, topic and kind. */
    public static void addKafkaRecord(CoordinatorRecord record, List<OffsetChange> changes) {
        OffsetCommitKey key = (OffsetCommitKey) record.key();
        boolean removal = record.value() == null;
        OffsetCommitValue value = removal
                ? new OffsetCommitValue()
                : (OffsetCommitValue) record.value().message();
        OffsetChange last = changes.isEmpty() ? null : changes.getLast();
        if (last == null
                || last.removal() != removal
                || !last.topicId().equals(value.topicId())
                || !last.groupId().equals(key.group())
                || !last.topicName().equals(key.topic())) {
            last = new OffsetChange(key.group(), key.topic(), value.topicId(), new ArrayList<>(), removal);
            changes.add(last);
        }
        last.offsets().add(new CommittedOffset(key.partition(), value.offset(), value.leaderEpoch(), value.metadata()));
    }

    private static byte[] encodeKey(OffsetChange change) {
        byte[] groupId = Utils.utf8(change.groupId());
        byte[] topicName = Utils.utf8(change.topicName());
        return ByteBuffer.allocate(FIXED_KEY_BYTES + groupId.length + topicName.length)
                .putShort(change.removal() ? REMOVAL_TYPE : COMMIT_TYPE)
                .putShort((short) groupId.length)
                .put(groupId)
                .putShort((short) topicName.length)
                .put(topicName)
                .putLong(change.topicId().getMostSignificantBits())
                .putLong(change.topicId().getLeastSignificantBits())
                .array();
    }
}
