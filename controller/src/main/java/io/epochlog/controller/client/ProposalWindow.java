package io.epochlog.controller.client;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Flow control for proposals. Replicas repeat them four times a second, and heartbeats share their connection, so on a slow link the
 * copies would delay heartbeats without bound. The answer to a heartbeat shows that the controller has read all before it.
 * Confined to the state thread.
 */
final class ProposalWindow {
    /** Covers one round of resends, so that no proposal is dropped every time, and the time until the next heartbeat's answer. */
    private static final long BACKLOG_AGE_MS = 400;

    private static final int BACKLOG_PROPOSAL_COUNT = 64;

    private final Deque<SentMessage> unreadMessages = new ArrayDeque<>();
    private long unreadCount;

    private record SentMessage(long sentMs, int proposalCount) {}

    /** Returns false if the proposals must be dropped. Otherwise the caller sends them. */
    boolean tryAddProposals(int proposalCount, long nowMs) {
        if (unreadCount >= BACKLOG_PROPOSAL_COUNT
                && nowMs - unreadMessages.getFirst().sentMs() > BACKLOG_AGE_MS) {
            return false;
        }
        unreadMessages.add(new SentMessage(nowMs, proposalCount));
        unreadCount += proposalCount;
        return true;
    }

    /** Removes the proposals from before {@code timeMs}, which were read or lost. */
    void removeSentBefore(long timeMs) {
        while (!unreadMessages.isEmpty() && unreadMessages.getFirst().sentMs() < timeMs) {
            unreadCount -= unreadMessages.removeFirst().proposalCount();
        }
    }
}
