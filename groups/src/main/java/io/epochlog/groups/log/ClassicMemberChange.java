package io.epochlog.groups.log;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue.MemberMetadata;

/**
 * Replaces one member in a classic group's record, from feature version 4. Compaction copies the changed record instead, so a
 * change whose record is below the log start is ignored.
 */
public record ClassicMemberChange(String groupId, String previousMemberId, MemberMetadata member) {
    private static final short KEY_TYPE = -502;

    /** The first version of Kafka's record with tagged fields. */
    static final short MEMBER_VERSION = 4;

    static boolean isChangeKey(ByteBuffer key) {
        return key.getShort(key.position()) == KEY_TYPE;
    }

    static ClassicMemberChange decodeRecord(ByteBuffer key, ByteBuffer value) {
        ByteBufferAccessor fields = new ByteBufferAccessor(key.position(key.position() + Short.BYTES));
        return new ClassicMemberChange(
                fields.readString(fields.readInt()),
                fields.readString(fields.remaining()),
                new MemberMetadata(new ByteBufferAccessor(value), MEMBER_VERSION));
    }

    static int computeSizeBytes(MemberMetadata member) {
        return member.size(new ObjectSerializationCache(), MEMBER_VERSION);
    }

    void encodeRecord(ByteArrayOutputStream payload) {
        byte[] groupIdBytes = Utils.utf8(groupId);
        byte[] memberIdBytes = Utils.utf8(previousMemberId);
        byte[] key = ByteBuffer.allocate(Short.BYTES + Integer.BYTES + groupIdBytes.length + memberIdBytes.length)
                .putShort(KEY_TYPE)
                .putInt(groupIdBytes.length)
                .put(groupIdBytes)
                .put(memberIdBytes)
                .array();
        OffsetsLogFormat.encodeFields(
                key,
                Utils.toArray(
                        MessageUtil.toByteBufferAccessor(member, MEMBER_VERSION).buffer()),
                payload);
    }
}
