package io.epochlog.kafka.fetch;

import io.epochlog.kafka.codec.CopiedFetchResult;
import io.epochlog.kafka.codec.FetchResult;
import io.epochlog.kafka.session.Session;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link FetchPart} for a connection on another shard, and copies its results. Confined to the part's shard, once created. */
final class PartServer implements FetchPart.Listener {
    private final FetchHandler owner;
    private final FetchPart part;
    private final PartClient client;
    private final int originIndex;
    private @Nullable Selection pendingSelection;
    private long copiedBytes;

    /** The parameters of {@link FetchPart#selectRecords} and {@link FetchPart#completeResults}. */
    record Selection(int maxBytes, long deadlineMs, short version, boolean incremental) {}

    /** The part's share of a response, with what the methods of {@link FetchPart} return. */
    record Results(
            List<CopiedFetchResult> partitions,
            long recordBytes,
            int cursorCount,
            boolean hasFinalResult,
            boolean redirected,
            boolean endsSession) {}

    PartServer(FetchHandler owner, Session connection, PartClient client) {
        this.owner = owner;
        this.client = client;
        originIndex = connection.getContext().runtime().shardIndex();
        part = new FetchPart(owner, connection, this);
    }

    void startRequest(RoutedFetch request) {
        request.startPart(part, owner);
    }

    void selectRecords(Selection selection) {
        pendingSelection = selection;
        long recordBytes = part.selectRecords(selection.maxBytes(), selection.deadlineMs());
        if (recordBytes == RecordSelector.READING) {
            return;
        }
        pendingSelection = null;
        if (owner.getContext().budget().copiedRecords().getFreeBytes() <= 0) {
            part.discardSelection();
            recordBytes = 0;
        }
        List<FetchResult> results = new ArrayList<>();
        part.completeResults(selection.version(), selection.incremental(), results);
        setCopiedBytes(recordBytes);
        Results copies = new Results(
                results.stream().map(CopiedFetchResult::new).toList(),
                recordBytes,
                part.getCursors().getCursorCount(),
                part.hasFinalResult(),
                part.isRedirected(),
                part.mustEndSession());
        notifyClient(() -> client.handleResults(copies));
    }

    void discardSelection() {
        setCopiedBytes(0);
        part.discardSelection();
    }

    void completeRequest(long responseBytes, boolean sessionEnded) {
        setCopiedBytes(0);
        part.completeRequest(responseBytes, sessionEnded);
    }

    void closePart() {
        pendingSelection = null;
        setCopiedBytes(0);
        part.closePart();
    }

    @Override
    public void handleReady() {
        if (pendingSelection != null) {
            // A separate task, because the caller can be the selection itself.
            owner.getContext().getLoop().execute(() -> {
                if (pendingSelection != null) {
                    selectRecords(pendingSelection);
                }
            });
        } else {
            notifyClient(client::handleReady);
        }
    }

    @Override
    public void handleInterruption() {
        notifyClient(client::handleInterruption);
    }

    @Override
    public void handleReadableBytes(long sizeBytes) {
        notifyClient(() -> client.handleReadableBytes(sizeBytes));
    }

    private void setCopiedBytes(long sizeBytes) {
        owner.getContext().budget().copiedRecords().addBytes(sizeBytes - copiedBytes);
        copiedBytes = sizeBytes;
    }

    private void notifyClient(Runnable event) {
        owner.getContext().shards().executeOn(originIndex, event);
    }
}
