package io.epochlog.replication.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.protocol.RepairRequest;
import io.epochlog.replication.protocol.RepairResponse;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairSource;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** R14: answers the one request of a repair connection from the local store, whatever this replica's role. State thread. */
final class RepairResponder implements PeerListener {
    private static final int PART_BYTES = 1 << 20;
    private static final long HEARTBEAT_INTERVAL_MS = 1_000;

    private final PeerConnection connection;
    private final RepairSource source;
    private final NodeRuntime runtime;
    private final LogStore store;
    private final LogCompleteness completeness;
    private final RangeVerifier verifier;
    private final SiblingStores siblings;
    private boolean requested;
    private boolean completed;

    RepairResponder(
            PeerConnection connection,
            RepairSource source,
            LogStore store,
            NodeRuntime runtime,
            LogCompleteness completeness,
            RangeVerifier verifier,
            SiblingStores siblings) {
        this.store = store;
        this.completeness = completeness;
        this.runtime = runtime;
        this.verifier = verifier;
        this.siblings = siblings;
        this.connection = connection;
        this.source = source;
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        if (requested) {
            throw new MalformedDataException("a repair connection carries exactly one request");
        }
        requested = true;
        switch (connection.decodeMessage(RepairRequest.CODEC, bytes)) {
            case RepairRequest.ReadRange(RangeRequest request, boolean verifiesOnly)
            when verifiesOnly -> {
                scheduleHeartbeat();
                verifier.verifyRange(
                        connection.getRemoteNodeId(),
                        request,
                        offset -> sendResponse(new RepairResponse(null, null, null, offset)));
            }
            case RepairRequest.ReadRange(RangeRequest request, boolean _) -> answerRangeRequest(request);
            case RepairRequest.ReadSnapshot(PartitionId partitionId, long logStartOffset) -> {
                scheduleHeartbeat();
                source.readSnapshot(
                        partitionId, logStartOffset, copy -> sendResponse(new RepairResponse(null, copy, null, 0)));
            }
            case RepairRequest.ReadProducerBlocks(ProducerBlocksRequest request) ->
                source.readProducerBlocks(request, blocks -> sendResponse(new RepairResponse(null, null, blocks, 0)));
        }
    }

    @Override
    public void handleClose(CloseReason reason) {
        completed = true;
    }

    void closeConnection() {
        completed = true;
        connection.close();
    }

    /** The requester takes a batch that is not in this log for uncommitted, so only a proven ISR member says that of a batch that may be. */
    private void answerRangeRequest(RangeRequest request) {
        boolean complete = request.committed()
                ? completeness.isLogIntact(request.partitionId())
                : completeness.isCurrentMember(request.partitionId());
        source.readRange(request, copy -> {
            if (copy == null || copy.inLog() || complete) {
                sendRange(request, copy);
                return;
            }
            RangeCopy inconclusiveCopy = new RangeCopy(true, copy.examinedEndOffset(), copy.batches());
            if (request.committed()) {
                sendRange(request, inconclusiveCopy);
                return;
            }
            completeness.confirmProof(request.partitionId(), proven -> {
                if (proven) {
                    // The log can have caught up and rejoined the ISR since the first read.
                    source.readRange(request, currentCopy -> sendRange(request, currentCopy));
                } else {
                    sendRange(request, inconclusiveCopy);
                }
            });
        });
    }

    private void sendRange(RangeRequest request, @Nullable RangeCopy ownCopy) {
        siblings.selectCopy(runtime, request, ownCopy, copy -> sendResponse(new RepairResponse(copy, null, null, 0)));
    }

    /** The export of a large snapshot takes longer than the requester's timeout. */
    private void scheduleHeartbeat() {
        runtime.loop().scheduleMs(HEARTBEAT_INTERVAL_MS, () -> {
            if (!completed) {
                connection.sendMessage(
                        RepairResponse.Part.CODEC,
                        new RepairResponse.Part(ByteBuffer.allocate(0), false, store.getFeatureVersion()));
                scheduleHeartbeat();
            }
        });
    }

    private void sendResponse(RepairResponse response) {
        completed = true;
        ByteBuffer bytes = RepairResponse.CODEC.encode(response, connection.getProtocolVersion());
        for (int position = 0; position < bytes.limit(); position += PART_BYTES) {
            int length = Math.min(PART_BYTES, bytes.limit() - position);
            connection.sendMessage(
                    RepairResponse.Part.CODEC,
                    new RepairResponse.Part(
                            bytes.slice(position, length),
                            position + length == bytes.limit(),
                            store.getFeatureVersion()));
        }
    }
}
