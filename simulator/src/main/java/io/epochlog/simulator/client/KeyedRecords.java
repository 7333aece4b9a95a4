package io.epochlog.simulator.client;

import io.epochlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds the records of simulated producers. Only a compacted topic gets keys, and draws from the generator. */
public final class KeyedRecords {
    private static final int MAX_KEY_COUNT = 64;

    private KeyedRecords() {}

    /** A few keys get most records. */
    public static SimpleRecord createRecord(
            Topic topic, RandomGenerator random, long timestampMs, byte[] value, boolean mayDelete) {
        if (!topic.config().isCompacted()) {
            return new SimpleRecord(timestampMs, value);
        }
        byte[] key = {(byte) random.nextInt(1 + random.nextInt(MAX_KEY_COUNT))};
        return createRecord(timestampMs, key, value, mayDelete && random.nextInt(3) == 0);
    }

    static long getRecordId(SimpleRecord record) {
        ByteBuffer value = record.value() != null ? record.value() : ByteBuffer.wrap(record.headers()[0].value());
        return value.getLong(value.position());
    }

    /** A tombstone carries {@code value} in a header, so that checkers still find its ID. */
    public static SimpleRecord createRecord(long timestampMs, byte[] key, byte[] value, boolean tombstone) {
        return tombstone
                ? new SimpleRecord(timestampMs, key, null, new Header[] {new RecordHeader("value", value)})
                : new SimpleRecord(timestampMs, key, value);
    }
}
