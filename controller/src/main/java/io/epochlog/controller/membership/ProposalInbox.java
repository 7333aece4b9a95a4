package io.epochlog.controller.membership;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.PartitionProposal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One broker's Propose messages that wait for a write batch. They stay encoded, so decoding counts against that batch's
 * work limit. After a power loss all replicas repeat their reports faster than a controller can decode them, so a backlog
 * takes no further message; the broker repeats whatever is dropped. Confined to the state thread.
 */
public final class ProposalInbox {
    /** Covers one round of a broker's resends, so that no proposal is dropped every time. */
    private static final long BACKLOG_AGE_MS = 300;

    private static final int BACKLOG_BYTES = 16 << 10;

    private final List<ByteBuffer> messages = new ArrayList<>();
    private final int protocolVersion;
    private long firstArrivalMs;
    private long byteCount;

    public ProposalInbox(int protocolVersion) {
        this.protocolVersion = protocolVersion;
    }

    public boolean isEmpty() {
        return messages.isEmpty();
    }

    /** Copies {@code message}, unless there is a backlog. */
    public void offerMessage(ByteBuffer message, long nowMs) {
        if (messages.isEmpty()) {
            firstArrivalMs = nowMs;
        } else if (byteCount >= BACKLOG_BYTES && nowMs - firstArrivalMs > BACKLOG_AGE_MS) {
            return;
        }
        byteCount += message.remaining();
        messages.add(ByteBuffer.allocate(message.remaining())
                .put(message.duplicate())
                .flip());
    }

    public void clearMessages() {
        messages.clear();
        byteCount = 0;
    }

    /** Empties the inbox, and returns the incarnation's latest proposal of each kind for each partition. */
    public Collection<PartitionProposal> takeProposals(long incarnation) {
        List<ByteBuffer> takenMessages = List.copyOf(messages);
        clearMessages();
        Map<ProposalKey, PartitionProposal> proposals = new LinkedHashMap<>();
        for (ByteBuffer bytes : takenMessages) {
            if (BrokerMessage.CODEC.decode(bytes, protocolVersion) instanceof BrokerMessage.Propose message
                    && message.incarnation() == incarnation) {
                message.proposals()
                        .forEach(proposal -> proposals.put(
                                new ProposalKey(
                                        proposal.partitionId(),
                                        proposal.getClass().getName()),
                                proposal));
            }
        }
        return proposals.values();
    }

    private record ProposalKey(PartitionId partitionId, String kind) {}
}
