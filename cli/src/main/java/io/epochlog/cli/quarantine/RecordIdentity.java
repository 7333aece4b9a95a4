package io.epochlog.cli.quarantine;

import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * What a record has in common with its producer's retry of it.
 *
 * @param contentHash 128 bits over the key, value and headers
 * @param producerPosition the producer epoch in the upper half, and the sequence in the lower
 */
record RecordIdentity(
        long producerId,
        UUID contentHash,
        long producerPosition,
        long timestampMs,
        boolean transactional,
        long offset,
        long keyHash) {
    /** The controller allocates no producer ID from here on. */
    private static final long FIRST_RESTORE_PRODUCER_ID = 1L << 62;

    static List<RecordIdentity> listIdentities(RecordBatch batch) {
        List<RecordIdentity> identities = new ArrayList<>();

        for (Record record : batch) {
            MessageDigest digest = createDigest(0, 0);
            addField(digest, record.key());
            addField(digest, record.value());
            for (Header header : record.headers()) {
                addField(digest, StandardCharsets.UTF_8.encode(header.key()));
                addField(digest, Utils.wrapNullable(header.value()));
            }
            ByteBuffer hash = ByteBuffer.wrap(digest.digest());
            identities.add(new RecordIdentity(
                    batch.producerId(),
                    new UUID(hash.getLong(), hash.getLong()),
                    ((long) batch.producerEpoch() << Integer.SIZE) + record.sequence(),
                    record.timestamp(),
                    batch.isTransactional(),
                    record.offset(),
                    computeKeyHash(record)));
        }
        return identities;
    }

    static boolean isRestoreProducerId(long producerId) {
        return producerId >= FIRST_RESTORE_PRODUCER_ID;
    }

    /**
     * Returns the producer ID under which {@code batch} is restored. It depends only on the batch, so the leader's
     * deduplication (P4) covers every copy, every run of the command and concurrent runs.
     */
    static long deriveRestoreProducerId(ByteBuffer batch) {
        long producerId = BatchHeader.getProducerId(batch, 0);
        if (isRestoreProducerId(producerId)) {
            return producerId; // A second forced election has removed a restored batch.
        }
        MessageDigest digest = producerId == BatchHeader.NO_PRODUCER_ID
                ? createDigest(BatchHeader.getLeaderEpoch(batch, 0), BatchHeader.getBaseOffset(batch, 0))
                : createDigest(producerId, 0);
        digest.update(batch.duplicate().position(DefaultRecordBatch.CRC_OFFSET));
        return FIRST_RESTORE_PRODUCER_ID | (ByteBuffer.wrap(digest.digest()).getLong() >>> 2);
    }

    int getProducerEpoch() {
        return (int) (producerPosition >> Integer.SIZE);
    }

    /** Returns the lowest producer position of the next producer epoch. */
    long getNextEpochPosition() {
        return (getProducerEpoch() + 1L) << Integer.SIZE;
    }

    private static long computeKeyHash(Record record) {
        MessageDigest digest = createDigest(0, 0);
        addField(digest, record.key());
        return ByteBuffer.wrap(digest.digest()).getLong();
    }

    private static MessageDigest createDigest(long firstValue, long secondValue) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(firstValue)
                    .putLong(secondValue)
                    .flip());
            return digest;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static void addField(MessageDigest digest, @Nullable ByteBuffer field) {
        digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, field == null ? -1 : field.remaining()));
        if (field != null) {
            digest.update(field.duplicate());
        }
    }
}
