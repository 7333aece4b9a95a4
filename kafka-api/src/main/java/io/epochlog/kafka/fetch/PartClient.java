package io.epochlog.kafka.fetch;

import io.epochlog.kafka.codec.CopiedFetchResult;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.ShardRouter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The connection's side of a {@link PartServer}. Confined to the connection's shard. */
final class PartClient {
    private final FetchOperation operation;
    private final Session connection;
    private final ShardRouter shards;
    private final int ownerIndex;
    private final PartServer server;
    private PartServer.@Nullable Results results;
    private long readableBytes;
    private boolean closed;

    PartClient(FetchOperation operation, Session connection, FetchHandler owner) {
        this.operation = operation;
        this.connection = connection;
        shards = connection.getContext().shards();
        ownerIndex = owner.getContext().runtime().shardIndex();
        server = new PartServer(owner, connection, this);
    }

    int getOwnerIndex() {
        return ownerIndex;
    }

    long getReadableBytes() {
        return readableBytes;
    }

    boolean hasResults() {
        return results != null;
    }

    PartServer.Results getResults() {
        return Objects.requireNonNull(results);
    }

    void startRequest(RoutedFetch request) {
        readableBytes = 0;
        shards.submitWork(ownerIndex, connection, request.body().remaining(), () -> server.startRequest(request));
    }

    void requestResults(PartServer.Selection selection) {
        shards.executeOn(ownerIndex, () -> server.selectRecords(selection));
    }

    void discardResults() {
        results = null;
        shards.executeOn(ownerIndex, server::discardSelection);
    }

    /** Keeps the results without their records. The part selects the same ones next time. */
    void omitRecords() {
        getResults().partitions().forEach(CopiedFetchResult::omitRecords);
        shards.executeOn(ownerIndex, server::discardSelection);
    }

    void completeRequest(long responseBytes, boolean sessionEnded) {
        results = null;
        shards.executeOn(ownerIndex, () -> server.completeRequest(responseBytes, sessionEnded));
    }

    void closePart() {
        closed = true;
        results = null;
        shards.executeOn(ownerIndex, server::closePart);
    }

    void handleResults(PartServer.Results newResults) {
        if (!closed) {
            results = newResults;
            operation.handleResults();
        }
    }

    void handleReady() {
        if (!closed) {
            operation.handleReady();
        }
    }

    void handleInterruption() {
        if (!closed) {
            operation.handleInterruption();
        }
    }

    void handleReadableBytes(long sizeBytes) {
        if (!closed) {
            readableBytes = sizeBytes;
            operation.checkMinBytes();
        }
    }
}
