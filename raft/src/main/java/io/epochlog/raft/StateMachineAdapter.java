package io.epochlog.raft;

import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.Snapshot;
import io.epochlog.raft.common.SnapshotSlice;
import io.epochlog.raft.store.AsyncStore;
import io.epochlog.raft.store.MembershipHistory;
import io.epochlog.runtime.Metrics;
import io.microraft.RaftRole;
import io.microraft.impl.state.RaftState;
import io.microraft.statemachine.StateMachine;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects MicroRaft to the {@link MetadataLog.Listener}, on the state thread. MicroRaft swallows exceptions from its
 * state machine, so its calls only queue events, which {@link #deliverEvents} runs in order outside of it.
 */
final class StateMachineAdapter implements StateMachine {
    private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineAdapter.class);
    private static final int INACTIVE = -1;

    private final MetadataLog.Listener listener;
    private final AsyncStore store;
    private final RollbackDetector rollbackDetector;
    private final MembershipHistory memberships;
    private final Supplier<RaftState> stateSource;

    private final long storedSnapshotIndex;
    private final SnapshotPolicy snapshotPolicy;
    private final Metrics.Counter activationCounter;
    private final Metrics.Counter installCounter;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private int fenceTerm;
    private int queuedActiveTerm = INACTIVE;
    private int activeTerm = INACTIVE;

    private boolean caughtUp;

    StateMachineAdapter(
            VoterContext context,
            RollbackDetector rollbackDetector,
            Supplier<RaftState> stateSource,
            long storedSnapshotIndex) {
        this.listener = context.listener();
        this.store = context.store();
        this.rollbackDetector = rollbackDetector;
        this.stateSource = stateSource;
        memberships = context.memberships();
        snapshotPolicy = new SnapshotPolicy(context.config().settings());
        fenceTerm = context.guard().getFenceTerm();
        this.storedSnapshotIndex = storedSnapshotIndex;
        Metrics metrics = context.runtime().metrics();
        activationCounter = metrics.createCounter("raft_activations_total", "Times this controller became active");
        installCounter = metrics.createCounter("raft_snapshot_installs_total", "Snapshots received from a leader");
    }

    void deliverEvents() {
        detectDeactivation();
        while (!events.isEmpty()) {
            events.remove().run();
        }
    }

    /** Returns the term of the activation that the listener knows of, or -1. */
    int getActiveTerm() {
        return activeTerm;
    }

    boolean isSnapshotDue(long nowMs) {
        return snapshotPolicy.isSnapshotDue(nowMs);
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    void resetCatchUp(int newFenceTerm) {
        fenceTerm = newFenceTerm;
        caughtUp = false;
    }

    /** Handles a committed entry, or a linearizable query, whose operation is its callback. */
    @Override
    public Object runOperation(long commitIndex, Object operation) {
        detectDeactivation();
        if (operation instanceof Runnable queryCallback) {
            events.add(queryCallback);
            return operation;
        }
        RaftState state = stateSource.get();
        int entryTerm = state.log().getLogEntry(commitIndex).getTerm();
        boolean isMarker = RollbackDetector.isMarker(operation);
        if (isMarker) {
            events.add(() -> listener.applyRollbackMarker(commitIndex));
        }
        if (operation instanceof ByteBuffer payload && !isMarker) {
            snapshotPolicy.recordEntry(payload.remaining());
            events.add(() -> listener.applyEntry(commitIndex, payload.slice()));
            if (entryTerm >= fenceTerm) {
                events.add(listener::handleNewEntry);
            }
        } else if (operation instanceof Membership membership && commitIndex > 1) {
            LOGGER.info(
                    "The controller quorum has voterIds={} and learnerIds={} from index={}",
                    membership.voterIds(),
                    membership.listLearnerIds(),
                    commitIndex);
        } else if (state.role() == RaftRole.LEADER && entryTerm == state.term() && queuedActiveTerm == INACTIVE) {
            queuedActiveTerm = entryTerm;
            events.add(() -> activateListener(entryTerm));
        }
        detectCatchUp(entryTerm);
        return operation;
    }

    @Override
    public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
        LogPosition position = RaftModels.getPosition(stateSource.get().log().getLogEntry(commitIndex));
        Membership membership = memberships.getAtIndex(commitIndex);
        Membership storedMembership = memberships.toStoredForm(membership);
        List<SnapshotSlice> slices = SnapshotSlice.createEmptySlices(membership);
        slices.forEach(chunkConsumer);
        snapshotPolicy.recordSnapshot();
        events.add(() -> {
            Supplier<ByteBuffer> serializer = listener.captureSnapshot();
            store.persistLocalSnapshot(() -> new Snapshot(position, serializer.get(), storedMembership), snapshot -> {
                snapshotPolicy.recordSnapshotSize(snapshot.bytes().remaining());
                SnapshotSlice.fillSlices(slices, snapshot.bytes());
            });
        });
    }

    @Override
    public void installSnapshot(long commitIndex, List<Object> chunks) {
        detectDeactivation();
        LogPosition position = RaftModels.getPosition(stateSource.get().log().snapshotEntry());
        List<SnapshotSlice> slices =
                chunks.stream().map(SnapshotSlice.class::cast).toList();
        ByteBuffer bytes = SnapshotSlice.joinSlices(slices);
        snapshotPolicy.recordSnapshot();
        snapshotPolicy.recordSnapshotSize(bytes.remaining());
        if (commitIndex > storedSnapshotIndex) {
            installCounter.increment();
            Snapshot snapshot = new Snapshot(
                    position, bytes, memberships.toStoredForm(slices.getFirst().getMembership()));
            store.persistReceivedSnapshot(snapshot);
            memberships.recordSnapshot(snapshot);
        }
        events.add(() -> listener.restoreSnapshot(commitIndex, bytes.slice()));
        detectCatchUp(position.term());
    }

    @Override
    public Object getNewTermOperation() {
        RaftState state = stateSource.get();
        return rollbackDetector.createOpeningOperation(
                state.term(), RaftModels.getPosition(state.log().lastLogOrSnapshotEntry()));
    }

    /** R13: an entry of the fence term or later follows everything that was committed before this process started. */
    private void detectCatchUp(int appliedTerm) {
        if (!caughtUp && appliedTerm >= fenceTerm) {
            events.add(() -> store.runWhenDurable(() -> completeCatchUp(appliedTerm)));
        }
    }

    private void completeCatchUp(int appliedTerm) {
        if (appliedTerm >= fenceTerm) {
            caughtUp = true;
            store.setProven(true);
        }
    }

    private void activateListener(int term) {
        LOGGER.info("Leading the controller quorum in term={}", term);
        activeTerm = term;
        caughtUp = true;
        activationCounter.increment();
        listener.handleActivation();
    }

    private void detectDeactivation() {
        RaftState state = stateSource.get();
        if (queuedActiveTerm != INACTIVE && (state.role() != RaftRole.LEADER || state.term() != queuedActiveTerm)) {
            queuedActiveTerm = INACTIVE;
            events.add(() -> {
                LOGGER.info("No longer leading the controller quorum in term={}", activeTerm);
                activeTerm = INACTIVE;
                listener.handleDeactivation();
            });
        }
    }
}
