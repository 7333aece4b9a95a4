package io.epochlog.controller.client;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Long-polls one controller for metadata, a standby if possible. Confined to the state thread. The active controller
 * states the current index in each heartbeat reply, so a silent source and a lagging one are detected in the same way.
 */
final class MetadataFetcher implements PeerListener {
    private static final Logger LOG = LoggerFactory.getLogger(MetadataFetcher.class);
    private static final int MAX_TIMEOUT_DOUBLINGS = 6;
    private static final int MAX_ROUND_TRIP_TIMEOUTS = 6;

    private final NodeRuntime runtime;
    /** A view that gains the controllers that are added to the quorum. */
    private final Map<Integer, Endpoint> controllers;

    private final long timeoutTicks;
    private final MetadataReplica replica;
    private final DecoderQueue decoder;
    private final UUID clusterId;
    private final Metrics.Counter replacementCounter;
    private @Nullable PeerConnection connection;
    private MetadataImage partialSnapshot = MetadataImage.EMPTY;
    /** Whether the last response is still being decoded. The source does not lag meanwhile. */
    private boolean decoding;

    private int nextChunkIndex;
    private int activeId = -1;
    private int attemptCount;
    private long targetIndex;
    private long stalledTicks;
    private int timeoutDoublings;

    MetadataFetcher(
            NodeRuntime runtime,
            Map<Integer, Endpoint> controllers,
            ControllerClientSettings settings,
            MetadataReplica replica,
            DecoderQueue decoder,
            UUID clusterId) {
        this.runtime = runtime;
        this.controllers = controllers;
        this.timeoutTicks = Math.max(1, settings.sourceTimeoutMs() / settings.heartbeatIntervalMs());
        this.replica = replica;
        this.decoder = decoder;
        this.clusterId = clusterId;
        replacementCounter = runtime.metrics()
                .createCounter("metadata_source_timeouts_total", "Metadata sources replaced because they lagged.");
    }

    /** Notes that the image at {@code index} is committed. */
    void raiseTargetIndex(long index) {
        targetIndex = Math.max(targetIndex, index);
    }

    /** {@code roundTripTicks} extends the timeout: on a congested link, asking another source would only add traffic. */
    void runTick(int newActiveId, long roundTripTicks) {
        boolean lagging = replica.getReceivedIndex() < targetIndex;
        if (!lagging) {
            stalledTicks = 0;
            timeoutDoublings = 0;
        } else if (connection != null
                && !decoding
                && ++stalledTicks
                        > (timeoutTicks << timeoutDoublings)
                                + Math.min(MAX_ROUND_TRIP_TIMEOUTS * timeoutTicks, 2 * roundTripTicks)) {
            // The timeout doubles after each round of sources, so that a snapshot completes on a congested network.
            if (attemptCount % controllers.size() == 0) {
                timeoutDoublings = Math.min(MAX_TIMEOUT_DOUBLINGS, timeoutDoublings + 1);
            }
            replacementCounter.increment();
            closeConnection();
        }
        if (newActiveId >= 0 && newActiveId != activeId) {
            activeId = newActiveId;
            if (!lagging && connection != null && connection.getRemoteNodeId() == activeId) {
                attemptCount = 0;
                closeConnection();
            }
        }
        if (connection == null) {
            int sourceId = selectNextSource();
            connection = runtime.network()
                    .connect(sourceId, Objects.requireNonNull(controllers.get(sourceId)), PeerService.METADATA, this);
            sendFetch();
        }
    }

    /** Cycles through the standbys, beginning with one that depends on the broker ID, and then the active controller. */
    private int selectNextSource() {
        List<Integer> sourceIds = new ArrayList<>(controllers.keySet());
        boolean activeKnown = sourceIds.remove(Integer.valueOf(activeId));
        Collections.rotate(sourceIds, runtime.nodeId());
        if (activeKnown) {
            sourceIds.add(activeId);
        }
        return sourceIds.get(Math.floorMod(attemptCount++, sourceIds.size()));
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        PeerConnection source = Objects.requireNonNull(connection);
        if (decoding) {
            throw new MalformedDataException("a message on the METADATA service answers no request");
        }
        switch (source.decodeMessage(ControllerMessage.CODEC, bytes)) {
            case ControllerMessage.Deltas deltas -> {
                decoding = true;
                replica.applyDeltas(deltas.copyDeltas(), createCompletion(source, this::fetchNext));
            }
            case ControllerMessage.SnapshotChunk chunk -> applyChunk(source, chunk);
            default -> throw new MalformedDataException("unexpected message on the METADATA service");
        }
    }

    /** Has no effect once {@code source} is closed. */
    private DecoderQueue.Completion createCompletion(PeerConnection source, Runnable nextStep) {
        return new DecoderQueue.Completion(
                () -> {
                    if (source.equals(connection)) {
                        nextStep.run();
                    }
                },
                failure -> {
                    LOG.warn(
                            "Invalid metadata from controllerId={}: {}",
                            source.getRemoteNodeId(),
                            failure.getMessage());
                    if (source.equals(connection)) {
                        closeConnection();
                    }
                });
    }

    private void fetchNext() {
        decoding = false;
        stalledTicks = 0;
        sendFetch();
    }

    @Override
    public void handlePartialMessage() {
        stalledTicks = 0;
    }

    private void applyChunk(PeerConnection source, ControllerMessage.SnapshotChunk chunk) {
        if (chunk.chunkIndex() != nextChunkIndex
                || (nextChunkIndex > 0 && chunk.imageIndex() != partialSnapshot.getIndex())) {
            throw new MalformedDataException("chunkIndex=" + chunk.chunkIndex() + " of imageIndex=" + chunk.imageIndex()
                    + ", expected chunkIndex=" + nextChunkIndex);
        }
        decoding = true;
        MetadataImage base = partialSnapshot;
        ByteBuffer payload = RecordList.copyPayload(chunk.records());
        decoder.<MetadataImage>submitJob(
                () -> () -> base.applyRecords(
                        chunk.imageIndex(), RecordList.decodePayload(payload).records()),
                image -> partialSnapshot = source.equals(connection) ? image : partialSnapshot,
                createCompletion(source, () -> completeChunk(source, chunk.chunkCount())));
    }

    private void completeChunk(PeerConnection source, int chunkCount) {
        if (++nextChunkIndex != chunkCount) {
            fetchNext();
            return;
        }
        MetadataImage snapshot = partialSnapshot;
        resetSnapshot();
        replica.applySnapshot(snapshot, createCompletion(source, this::fetchNext));
    }

    private void sendFetch() {
        Objects.requireNonNull(connection)
                .sendMessage(
                        BrokerMessage.CODEC, new BrokerMessage.FetchMetadata(clusterId, replica.getReceivedIndex()));
    }

    private void closeConnection() {
        Objects.requireNonNull(connection).close();
        handleClose(CloseReason.CLOSED);
    }

    @Override
    public void handleClose(CloseReason reason) {
        connection = null;
        decoding = false;
        stalledTicks = 0;
        resetSnapshot();
    }

    private void resetSnapshot() {
        partialSnapshot = MetadataImage.EMPTY;
        nextChunkIndex = 0;
    }
}
