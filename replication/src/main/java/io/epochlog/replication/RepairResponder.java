package io.epochlog.replication;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.protocol.RepairRequest;
import io.epochlog.replication.protocol.RepairResponse;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.storage.DigestRequest;
import io.epochlog.storage.ProducerBlocksRequest;
import io.epochlog.storage.RangeRequest;
import io.epochlog.storage.RepairSource;
import java.nio.ByteBuffer;

/** R14: answers the one request of a repair connection from the local store, whatever this replica's role. State thread. */
final class RepairResponder implements PeerListener {
    private static final int PART_BYTES = 1 << 20;
    private static final long HEARTBEAT_INTERVAL_MS = 1_000;

    private final PeerConnection connection;
    private final RepairSource source;
    private final EventLoop loop;
    private boolean requested;
    private boolean completed;

    RepairResponder(PeerConnection connection, RepairSource source, EventLoop loop) {
        this.loop = loop;
        this.connection = connection;
        this.source = source;
    }

    @Override
    public void handleMessage(ByteBuffer bytes) {
        if (requested) {
            throw new MalformedDataException("a repair connection carries exactly one request");
        }
        requested = true;
        scheduleHeartbeat();
        switch (connection.decodeMessage(RepairRequest.CODEC, bytes)) {
            case RepairRequest.ReadRange(RangeRequest request) ->
                source.readRange(request, copy -> sendResponse(new RepairResponse(copy, null, null, null, null)));
            case RepairRequest.ReadSnapshot(PartitionId partitionId, long logStartOffset) ->
                source.readSnapshot(
                        partitionId,
                        logStartOffset,
                        copy -> sendResponse(new RepairResponse(null, copy, null, null, null)));
            case RepairRequest.ReadProducerBlocks(ProducerBlocksRequest request) ->
                source.readProducerBlocks(
                        request, blocks -> sendResponse(new RepairResponse(null, null, blocks, null, null)));
            case RepairRequest.ReadDigest(DigestRequest request) ->
                source.readDigest(request, digest -> sendResponse(new RepairResponse(null, null, null, digest, null)));
            case RepairRequest.ReadEpochHistory(PartitionId partitionId) ->
                source.readEpochHistory(
                        partitionId, entries -> sendResponse(new RepairResponse(null, null, null, null, entries)));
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

    /** The export of a large snapshot, or a digest on a busy disk, takes longer than the requester's timeout. */
    private void scheduleHeartbeat() {
        loop.scheduleMs(HEARTBEAT_INTERVAL_MS, () -> {
            if (!completed) {
                connection.sendMessage(
                        RepairResponse.Part.CODEC, new RepairResponse.Part(ByteBuffer.allocate(0), false));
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
                    new RepairResponse.Part(bytes.slice(position, length), position + length == bytes.limit()));
        }
    }
}
