package io.epochlog.groups.group;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The tagged field that holds for how many milliseconds a member has sent nothing since its group was first loaded. */
record SilenceField(int tag) {
    /** In a member's assignment. Kafka numbers its tags from 0. */
    static final SilenceField KIP848 = new SilenceField(10_000);

    /** In a member of the group's record. Release 0.3.3 used the two tags below. */
    static final SilenceField CLASSIC = new SilenceField(10_002);

    static final int LOG_INTERVAL_MS = 10_000;

    /** The time that every member has to find a new coordinator. Earlier releases do not remove the field. */
    private static final int MIN_TIMEOUT_MS = 15_000;

    int computeRemainingTimeoutMs(Message message, int sessionTimeoutMs) {
        return Math.max(sessionTimeoutMs - readSilenceMs(message), Math.min(sessionTimeoutMs, MIN_TIMEOUT_MS));
    }

    void addInterval(Message message) {
        int silenceMs = readSilenceMs(message) + LOG_INTERVAL_MS;
        removeFrom(message);
        message.unknownTaggedFields()
                .add(new RawTaggedField(
                        tag,
                        ByteBuffer.allocate(Integer.BYTES).putInt(silenceMs).array()));
    }

    /** Returns whether {@code message} had the field. */
    boolean removeFrom(Message message) {
        return message.unknownTaggedFields().removeIf(field -> field.tag() == tag);
    }

    private int readSilenceMs(Message message) {
        return message.unknownTaggedFields().stream()
                .filter(field -> field.tag() == tag)
                .mapToInt(field -> ByteBuffer.wrap(field.data()).getInt())
                .sum();
    }
}
