package io.epochlog.raft;

import io.microraft.QueryPolicy;
import io.microraft.impl.RaftNodeImpl;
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
    private int activeTerm = -1;
    private boolean queryInProgress;

    void addEntry(int term, ByteBuffer entry) {
        switchActivation(term);
        entries.add(entry);
    }

    void addConfirmation(int term, Runnable callback) {
        switchActivation(term);
        confirmations.add(callback);
    }

    /** Passes one proposal to {@code node}, which is active in {@code term} unless that is -1. */
    Optional<CompletableFuture<?>> submitNextProposal(RaftNodeImpl node, int term) {
        switchActivation(term);
        if (term < 0) {
            return Optional.empty();
        }
        RaftState state = node.state();
        if (!entries.isEmpty()
                && state.log().lastLogOrSnapshotIndex() - state.commitIndex() < MAX_UNCOMMITTED_ENTRIES) {
            return Optional.of(node.replicate(entries.remove()));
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

    private void switchActivation(int term) {
        if (term != activeTerm) {
            activeTerm = term;
            entries.clear();
            confirmations.clear();
            queryInProgress = false;
        }
    }
}
