package io.epochlog.groups.log;

import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.Metrics;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.jspecify.annotations.Nullable;

/**
 * The format of the offsets log. A <i>write</i> is a sequence of coordinator records that takes effect as a whole
 * or not at all. Its bytes are split over one or more batches, so neither a write nor a record has a size limit.
 *
 * <p>Each batch holds one log record, whose value is: magic (4 bytes), version (1), flags (1), a part of the payload.
 * The payload repeats: key length (4), key, value length (4; -1 for a tombstone), value.
 */
public final class OffsetsLogFormat {
    private static final int MAGIC = 0x454C4F46;
    private static final byte VERSION = 1;
    private static final int HEADER_BYTES = 6;
    private static final int FIRST_FLAG = 1;
    private static final int LAST_FLAG = 2;
    private static final int TOMBSTONE_LENGTH = -1;
    private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

    private OffsetsLogFormat() {}

    /** Adds {@code record} to a write's payload, and returns its size in bytes. */
    public static int encodeRecord(CoordinatorRecord record, ByteArrayOutputStream payload) {
        return encodeFields(SERDE.serializeKey(record), SERDE.serializeValue(record), payload);
    }

    static int encodeFields(byte[] key, byte @Nullable [] value, ByteArrayOutputStream payload) {
        ByteBuffer bytes = ByteBuffer.allocate(2 * Integer.BYTES + key.length + (value == null ? 0 : value.length));
        bytes.putInt(key.length).put(key);
        if (value == null) {
            bytes.putInt(TOMBSTONE_LENGTH);
        } else {
            bytes.putInt(value.length).put(value);
        }
        payload.writeBytes(bytes.array());
        return bytes.capacity();
    }

    /** Returns the batches of one write: at least one, also for an empty payload. */
    public static List<ByteBuffer> encodeBatches(byte[] payload, int maxBatchBytes, long timestampMs) {
        List<ByteBuffer> batches = new ArrayList<>();
        int position = 0;
        do {
            int length = Math.min(maxBatchBytes, payload.length - position);
            int flags = (position == 0 ? FIRST_FLAG : 0) | (position + length == payload.length ? LAST_FLAG : 0);
            ByteBuffer value = ByteBuffer.allocate(HEADER_BYTES + length);
            value.putInt(MAGIC).put(VERSION).put((byte) flags).put(payload, position, length);
            SimpleRecord record = new SimpleRecord(timestampMs, value.array());
            batches.add(MemoryRecords.withRecords(Compression.NONE, record).buffer());
            position += length;
        } while (position < payload.length);
        return batches;
    }

    /** Reassembles writes from consecutive batches, and passes on the records of the complete ones. */
    public static final class Decoder {
        private final ObjIntConsumer<CoordinatorRecord> recordSink;
        private final Consumer<OffsetChange> offsetSink;
        private final Consumer<ClassicMemberChange> memberSink;
        private final List<RecordTable<?, ?>> tables;
        private final Metrics.Counter incompleteWrites;
        private @Nullable ByteArrayOutputStream payload;

        /** {@code recordSink} gets each record other than an offset, with its size in bytes. */
        public Decoder(
                ObjIntConsumer<CoordinatorRecord> recordSink,
                Consumer<OffsetChange> offsetSink,
                Consumer<ClassicMemberChange> memberSink,
                List<RecordTable<?, ?>> tables,
                Metrics.Counter incompleteWrites) {
            this.tables = tables;
            this.recordSink = recordSink;
            this.offsetSink = offsetSink;
            this.memberSink = memberSink;
            this.incompleteWrites = incompleteWrites;
        }

        public void decodeBatches(ByteBuffer batches) {
            MemoryRecords.readableRecords(batches)
                    .records()
                    .forEach(record -> decodePart(record.offset(), record.value()));
        }

        private void decodePart(long offset, ByteBuffer part) {
            Invariants.checkState(
                    part != null && part.remaining() >= HEADER_BYTES && part.getInt() == MAGIC,
                    "The offsets log record at offset=%d has an unknown magic number",
                    offset);
            byte formatVersion = part.get();
            Invariants.checkState(
                    formatVersion == VERSION,
                    "The offsets log record at offset=%d has formatVersion=%d, but this release reads formatVersion=%d",
                    offset,
                    formatVersion,
                    VERSION);
            int flags = part.get();
            if ((flags & FIRST_FLAG) != 0) {
                if (payload != null) {
                    incompleteWrites.increment();
                }
                payload = new ByteArrayOutputStream(part.remaining());
            }
            if (payload == null) {
                return; // The write began below the log start.
            }
            byte[] bytes = new byte[part.remaining()];
            part.get(bytes);
            payload.writeBytes(bytes);
            if ((flags & LAST_FLAG) != 0) {
                decodeRecords(ByteBuffer.wrap(payload.toByteArray()));
                payload = null;
            }
        }

        private void decodeRecords(ByteBuffer bytes) {
            List<OffsetChange> changes = new ArrayList<>();
            while (bytes.hasRemaining()) {
                int startPosition = bytes.position();
                ByteBuffer key = readField(bytes);
                ByteBuffer value = readField(bytes);
                if (OffsetRecords.isChangeKey(Objects.requireNonNull(key))) {
                    changes.add(OffsetRecords.decodeChange(key, Objects.requireNonNull(value)));
                    continue;
                }
                if (ClassicMemberChange.isChangeKey(key)) {
                    memberSink.accept(ClassicMemberChange.decodeRecord(key, Objects.requireNonNull(value)));
                    continue;
                }
                if (tables.stream().anyMatch(table -> table.loadRecord(key, value))) {
                    continue;
                }
                CoordinatorRecord record = SERDE.deserialize(key, value);
                if (record.key() instanceof OffsetCommitKey) {
                    OffsetRecords.addKafkaRecord(record, changes);
                } else {
                    recordSink.accept(record, bytes.position() - startPosition);
                }
            }
            changes.forEach(offsetSink);
        }

        private static @Nullable ByteBuffer readField(ByteBuffer bytes) {
            int length = bytes.getInt();
            if (length == TOMBSTONE_LENGTH) {
                return null;
            }
            ByteBuffer field = bytes.slice(bytes.position(), length);
            bytes.position(bytes.position() + length);
            return field;
        }
    }
}
