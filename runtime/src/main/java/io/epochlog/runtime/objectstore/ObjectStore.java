package io.epochlog.runtime.objectstore;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One bucket of an S3-compatible service. Thread-safe; no method blocks. Each future completes on an arbitrary thread and within the
 * request timeout, and fails only with an {@link ObjectStoreException}.
 *
 * <p>A request that has failed can still take effect, at any later time and more than once. There is no conditional request. A
 * successful PUT or DELETE is visible to every later request. Callers verify the content that they read.
 */
public interface ObjectStore {
    /** Returns the name of the bucket. */
    String getBucketName();

    /**
     * Tries each kind of request on objects of its own, and returns why the bucket can never serve as this interface specifies, if that is so. Each of
     * those requests has its own timeout.
     */
    CompletableFuture<Optional<String>> findIncompatibility();

    /** Stores the remaining bytes of {@code parts}, which are heap buffers and must not change unless it has succeeded. */
    CompletableFuture<Void> putObject(String key, List<ByteBuffer> parts);

    /** Reads {@code length} bytes, at least one. An absent object is a failure, and a shorter one can give fewer bytes. */
    default CompletableFuture<ByteBuffer> readRange(String key, long position, int length) {
        return readRange(key, position, length, null);
    }

    /** Reads into the start of {@code target}, or into a new array if that is null. A request that has failed can still write to it. */
    CompletableFuture<ByteBuffer> readRange(String key, long position, int length, byte @Nullable [] target);

    /** Returns the size of the object, or -1 if it is absent. */
    CompletableFuture<Long> findObjectSize(String key);

    /** Returns the first {@code maxCount} keys, at most 1,000, that have {@code prefix} and sort after {@code startAfterKey}. */
    CompletableFuture<List<String>> listKeys(String prefix, String startAfterKey, int maxCount);

    /** Deletes 1 to 1,000 objects. An absent one is no failure. */
    CompletableFuture<Void> deleteObjects(List<String> keys);
}
