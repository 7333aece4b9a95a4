package io.epochlog.storage.compaction;

import io.epochlog.storage.common.Digests;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.zip.CRC32C;

/** The two hashes of one key at a time. The digest costs ten times as much as the checksum, so it is deferred. Confined to one thread. */
final class KeyHasher implements RecordCursor.KeySink {
    private static final int MAX_DEFERRED_BYTES = 1_024;

    private final CRC32C checksum = new CRC32C();
    private final MessageDigest digest = Digests.createSha256();
    private final ByteBuffer deferred = ByteBuffer.allocate(MAX_DEFERRED_BYTES);

    /** Consumes the key of the current record, and returns false if it is null. */
    boolean readKey(RecordCursor cursor) throws RecordFormatException {
        checksum.reset();
        digest.reset();
        deferred.clear();
        return cursor.readKey(this);
    }

    @Override
    public void addKeyPart(byte[] bytes, int position, int length) {
        checksum.update(bytes, position, length);
        if (length <= deferred.remaining()) {
            deferred.put(bytes, position, length);
        } else {
            digestDeferredBytes();
            digest.update(bytes, position, length);
        }
    }

    long getChecksum() {
        return checksum.getValue();
    }

    /** Call it at most once for each key. */
    ByteBuffer computeDigest() {
        digestDeferredBytes();
        return ByteBuffer.wrap(digest.digest());
    }

    private void digestDeferredBytes() {
        digest.update(deferred.flip());
        deferred.clear();
    }
}
