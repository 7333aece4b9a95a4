package io.epochlog.groups.transaction;

import java.util.HashMap;
import java.util.Map;

/**
 * Recognizes delayed copies of requests, since protocol version 1 names no transaction in them. A client that gives up on a request
 * opens a new connection, so the copy arrives on an older one than its later requests. Confined to the group thread.
 *
 * @param <K> identifies the sender of the requests
 */
final class ConnectionOrder<K> {
    private final long loadNanos;
    private final Map<K, Long> newestOpenNanosByKey = new HashMap<>();

    /** For a sender that was last seen before {@code loadNanos}, only later connections are trusted. */
    ConnectionOrder(long loadNanos) {
        this.loadNanos = loadNanos;
    }

    /** Notes that the connection opened at {@code openNanos} has added partitions or offsets to the ongoing transaction. */
    void recordAddition(K key, long openNanos) {
        newestOpenNanosByKey.merge(key, openNanos, Math::max);
    }

    /** Returns whether a request from the connection opened at {@code openNanos} may predate the ongoing transaction. */
    boolean isOutdated(K key, long openNanos) {
        return openNanos < newestOpenNanosByKey.getOrDefault(key, loadNanos);
    }

    /** For a new producer epoch, which itself fences all earlier requests. */
    void trustAllConnections(K key) {
        newestOpenNanosByKey.put(key, Long.MIN_VALUE);
    }

    void removeKey(K key) {
        newestOpenNanosByKey.remove(key);
    }
}
