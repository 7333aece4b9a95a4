package io.epochlog.replication;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.protocol.RepairRequest;
import io.epochlog.replication.protocol.RepairResponse;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.storage.RangeRequest;
import io.epochlog.storage.RepairSource;
import java.nio.ByteBuffer;

/** R14: answers the one request of a repair connection from the local store, whatever this replica's role. State thread. */
final class RepairResponder implements PeerListener {
    private static final int PART_BYTES = 1 << 20;

    private final PeerConnection connection;
    private final RepairSource source;
    private boolean requested;

    RepairResponder(PeerConnection connection, RepairSource source) {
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
            case RepairRequest.ReadRange(RangeRequest request) ->
                source.readRange(request, copy -> sendResponse(new RepairResponse(copy, null)));
            case RepairRequest.ReadSnapshot(PartitionId partitionId, long logStartOffset) ->
                source.readSnapshot(partitionId, logStartOffset, copy -> sendResponse(new RepairResponse(null, copy)));
        }
    }

    @Override
    public void handleClose(CloseReason reason) {}

    private void sendResponse(RepairResponse response) {
        ByteBuffer bytes = RepairResponse.CODEC.encode(response, connection.getProtocolVersion());
        for (int position = 0; position < bytes.limit(); position += PART_BYTES) {
            int length = Math.min(PART_BYTES, bytes.limit() - position);
            connection.sendMessage(
                    RepairResponse.Part.CODEC,
                    new RepairResponse.Part(bytes.slice(position, length), position + length == bytes.limit()));
        }
    }
}
