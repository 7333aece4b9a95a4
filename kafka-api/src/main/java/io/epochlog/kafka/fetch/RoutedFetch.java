package io.epochlog.kafka.fetch;

import java.nio.ByteBuffer;

/** A Fetch request for several shards, with the parameters of {@link FetchPart#startRequest}. No shard changes it. */
@SuppressWarnings("ArrayRecordComponent")
record RoutedFetch(ByteBuffer body, short version, int[] ownerIndexes, long waitMs, boolean followsRedirect) {
    /** Call on the shard of {@code owner}. */
    void startPart(FetchPart part, FetchHandler owner) {
        part.startRequest(owner.openRequest(body, version), ownerIndexes, waitMs, followsRedirect);
    }
}
