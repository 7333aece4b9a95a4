package io.epochlog.raft;

import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.store.AsyncStore;
import io.epochlog.raft.store.RunProof;
import java.util.random.RandomGenerator;

/**
 * R13: records the runs of all voters, by which a majority can tell that a proof file is not from a host that its voter has left.
 * A run joins only after enough peers have persisted its ID, which then exceeds the ID of every run that joined before. Confined to
 * the state thread.
 */
final class RunHistory {
    private final int localId;
    private final AsyncStore store;
    private final RandomGenerator random;
    private final Runnable durabilityListener;
    private RunIds durableRunIds = RunIds.EMPTY;
    private long currentRunId = RunIds.NONE;

    /** {@code durabilityListener} runs after each change of {@link #getDurableRunIds}. */
    RunHistory(int localId, AsyncStore store, RandomGenerator random, Runnable durabilityListener) {
        this.localId = localId;
        this.store = store;
        this.random = random;
        this.durabilityListener = durabilityListener;
    }

    RunIds getDurableRunIds() {
        return durableRunIds;
    }

    void beginRun() {
        RunIds runIds = getRunIds().addRun(localId, random.nextInt());
        currentRunId = runIds.getHighestId(localId);
        persistProof(runIds, store.getRunProof().caughtUpRunId());
    }

    void mergeRunIds(RunIds peerRunIds, boolean inQuorum) {
        boolean hasLaterRun = peerRunIds.getHighestId(localId) > getRunIds().getHighestId(localId);
        if (hasLaterRun || (!inQuorum && getRunIds().lacksRun(localId, peerRunIds))) {
            invalidateProof();
        }
        persistProof(getRunIds().mergeIds(peerRunIds), store.getRunProof().caughtUpRunId());
        if (hasLaterRun && !inQuorum) {
            beginRun();
        }
    }

    /** Call while this voter is caught up and a majority persists run IDs. */
    void recordCatchUp() {
        if (getRunIds().getHighestId(localId) == currentRunId) {
            persistProof(getRunIds(), currentRunId);
        }
    }

    void invalidateProof() {
        persistProof(getRunIds(), RunIds.NONE);
    }

    /** Returns whether the disk matches the proof files, and no run on another host is known. Such a run is pruned after the proof's. */
    boolean hasMatchingProof() {
        return store.isProven()
                && getRunIds().containsId(localId, store.getRunProof().caughtUpRunId());
    }

    /** Returns whether a peer had persisted the current run when it reported {@code peerRunIds}, and has begun no known run since. */
    boolean isReportCurrent(int peerId, RunIds peerRunIds) {
        return peerRunIds.containsId(localId, currentRunId) && !peerRunIds.lacksRun(peerId, getRunIds());
    }

    private RunIds getRunIds() {
        return store.getRunProof().runIds();
    }

    private void persistProof(RunIds runIds, long caughtUpRunId) {
        boolean hasNewRun = !runIds.equals(getRunIds());
        store.setRunProof(new RunProof(runIds, caughtUpRunId));
        if (hasNewRun) {
            store.runWhenDurable(() -> {
                durableRunIds = runIds;
                durabilityListener.run();
            });
        }
    }
}
