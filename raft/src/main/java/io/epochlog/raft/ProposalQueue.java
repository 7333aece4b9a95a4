package io.epochlog.raft;

import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.RaftSettings;
import io.microraft.QueryPolicy;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The entries and leadership confirmations that wait to enter MicroRaft, confined to the state thread. Each belongs to
 * the activation in which it was requested and is dropped with it.
 */
final class ProposalQueue {
    static final int MAX_UNCOMMITTED_ENTRIES = 256;

    private final ArrayDeque<ByteBuffer> entries = new ArrayDeque<>();
    private final List<Runnable> confirmations = new ArrayList<>();
    private final RaftSettings settings;
    private final QuorumGrowth growth;
    private int activeTerm = -1;
    private boolean queryInProgress;

    ProposalQueue(RaftSettings settings, QuorumGrowth growth) {
        this.growth = growth;
        this.settings = settings;
    }

    void addEntry(int term, ByteBuffer entry) {
        switchActivation(term);
        entries.add(entry);
    }

    void addConfirmation(int term, Runnable callback) {
        switchActivation(term);
        confirmations.add(callback);
    }

    /** Passes one proposal to {@code node}, which is active in {@code term} unless that is -1. */
    Optional<CompletableFuture<?>> submitNextProposal(RaftNodeImpl node, int term, boolean snapshotDue) {
        switchActivation(term);
        if (term < 0) {
            return Optional.empty();
        }
        RaftState state = node.state();
        boolean hasRoom = state.log().lastLogOrSnapshotIndex() - state.commitIndex() < MAX_UNCOMMITTED_ENTRIES;
        Membership nextMembership = growth.pollNextMembership(term, state.commitIndex());
        if (nextMembership != null) {
            return Optional.of(node.replicate(nextMembership));
        }
        if (hasRoom && !entries.isEmpty()) {
            return Optional.of(node.replicate(entries.remove()));
        }
        if (hasRoom && snapshotDue && isPaddingNeeded(state.log())) {
            return Optional.of(node.replicate(RaftModels.NO_OPERATION));
        }
        if (confirmations.isEmpty() || queryInProgress) {
            return Optional.empty();
        }
        List<Runnable> callbacks = List.copyOf(confirmations);
        confirmations.clear();
        queryInProgress = true;
        Runnable completion = () -> {
            queryInProgress = false;
            callbacks.forEach(Runnable::run);
        };
        return Optional.of(node.query(completion, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
    }

    /**
     * MicroRaft keeps its log in memory and takes snapshots at multiples of an entry count. A snapshot at another index
     * can corrupt its ring buffer, so the leader bounds the memory by padding the log up to the next multiple.
     */
    private boolean isPaddingNeeded(RaftLog log) {
        return log.lastLogOrSnapshotIndex() < log.snapshotIndex() + settings.snapshotIntervalEntries();
    }

    private void switchActivation(int term) {
        if (term != activeTerm) {
            activeTerm = term;
            entries.clear();
            confirmations.clear();
            queryInProgress = false;
        }
    }
}
