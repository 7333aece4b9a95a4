package io.epochlog.raft.store;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.ProofVersions;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RaftModels;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.common.Snapshot;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.ProofFile;
import io.epochlog.runtime.node.NodeRuntime;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * MicroRaft's store, called on the state thread. MicroRaft expects a write to be durable on return; this store only
 * queues it. Every effect that depends on a write must therefore pass through {@link #runWhenDurable}.
 *
 * <p>The log thread writes one batch at a time, in order, with one sync. The snapshot thread writes snapshots.
 */
public final class AsyncStore implements RaftStore {
    private static final long HUNG_WRITE_MS = 5_000;

    private final EventLoop loop;
    private final EventLoop logLoop;
    private final EventLoop snapshotLoop;
    private final Disk disk;
    private final LogFile logFile;
    private final LogProof proof;
    private final ProofFile runProofFile;
    private final int localId;
    private final Metrics.Histogram syncDuration;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private List<DiskAction> nextBatch = new ArrayList<>();
    private LongConsumer compactionListener = _ -> {};
    private Consumer<FileRecord.Entry> entryListener = _ -> {};
    private int term;
    private int durableTerm;
    private long queuedWriteCount;
    private long durableWriteCount;
    private long batchStartMs;
    private int pendingInstallCount;
    private boolean batchInProgress;
    private boolean possiblyRestored;
    private boolean clearingRestore;
    private boolean proven;
    private ProofVersions proofVersions = ProofVersions.EMPTY;
    private RunProof runProof = new RunProof(RunIds.EMPTY, RunIds.NONE);

    public AsyncStore(NodeRuntime runtime, QuorumConfig config) {
        loop = runtime.loop();
        logLoop = runtime.threads().startLoop("raft-log");
        snapshotLoop = runtime.threads().startLoop("raft-snapshot");
        disk = runtime.disk();
        logFile = new LogFile(disk, config);
        proof = new LogProof(runtime.proofDirectory().openFile(LogProof.STORE_NAME), logFile);
        runProofFile = runtime.proofDirectory().openFile(RunProof.STORE_NAME);
        localId = config.localId();
        syncDuration = runtime.metrics().createHistogram("raft_sync_seconds", "Time to write and sync a batch");
    }

    public void recoverState(Consumer<RecoveredState> callback) {
        runOnDiskThread(logLoop, () -> {
            RecoveredState state = logFile.recoverState();
            boolean matchesProof = proof.verifyLog(state);
            ProofVersions storedVersions = proof.getVersions();
            RunProof storedRuns = RunProof.recoverProof(runProofFile, localId, logFile.getRunIds(), matchesProof);
            loop.execute(() -> {
                proven = matchesProof;
                proofVersions = storedVersions;
                runProof = storedRuns;
                term = state.term();
                durableTerm = term;
                possiblyRestored = state.possiblyRestored();
                callback.accept(state);
            });
        });
    }

    /** Runs {@code task} once all earlier writes are durable: at once if they are, and always in call order. */
    public void runWhenDurable(Runnable task) {
        if (!hasPendingWrites() && waiters.isEmpty()) {
            task.run();
        } else {
            waiters.add(new Waiter(queuedWriteCount, task));
        }
    }

    /** {@code listener} runs just before MicroRaft drops the entries through an index from memory. */
    public void setCompactionListener(LongConsumer listener) {
        compactionListener = listener;
    }

    public boolean isWriteHung() {
        return batchInProgress && loop.getMonotonicMs() - batchStartMs > HUNG_WRITE_MS;
    }

    public boolean hasPendingWrites() {
        return durableWriteCount < queuedWriteCount;
    }

    /** {@code listener} receives each entry after its write is queued. */
    public void setEntryListener(Consumer<FileRecord.Entry> listener) {
        entryListener = listener;
    }

    /** Returns the current term, whose write may be pending. */
    public int getTerm() {
        return term;
    }

    public int getDurableTerm() {
        return durableTerm;
    }

    public void persistTerm(int newTerm) {
        term = newTerm;
        persistRecord(new FileRecord.Term(newTerm));
        runWhenDurable(() -> durableTerm = newTerm);
    }

    public boolean isPossiblyRestored() {
        return possiblyRestored;
    }

    public void clearRestore() {
        if (possiblyRestored && !clearingRestore) {
            clearingRestore = true;
            queueWrite(logFile::clearRestore);
            runWhenDurable(() -> possiblyRestored = false);
        }
    }

    /** R16: returns whether the log has lost nothing since this voter was last caught up. */
    public boolean isProven() {
        return proven;
    }

    public void setProven(boolean value) {
        if (proven != value) {
            proven = value;
            queueWrite(() -> proof.setProven(value));
        }
    }

    public ProofVersions getProofVersions() {
        return proofVersions;
    }

    public void setProofVersions(ProofVersions value) {
        if (!proofVersions.equals(value)) {
            proofVersions = value;
            queueWrite(() -> proof.setVersions(value));
        }
    }

    public RunProof getRunProof() {
        return runProof;
    }

    public void setRunProof(RunProof value) {
        if (!runProof.equals(value)) {
            runProof = value;
            queueWrite(() -> {
                value.writeTo(runProofFile);
                logFile.appendRecord(new FileRecord.Runs(value.runIds()));
            });
        }
    }

    public void persistRecord(FileRecord record) {
        queueWrite(() -> logFile.appendRecord(record));
    }

    /** Serializes and writes a snapshot of the local log. Later writes do not wait for it. */
    public void persistLocalSnapshot(Supplier<Snapshot> serializer, Consumer<Snapshot> serializationCallback) {
        runOnDiskThread(snapshotLoop, () -> {
            Snapshot snapshot = serializer.get();
            loop.execute(() -> serializationCallback.accept(snapshot));
            SnapshotFile.writeSnapshot(disk, snapshot);
            loop.execute(() -> queueWrite(() -> logFile.compactLog(snapshot.position())));
        });
    }

    /** Writes a snapshot from the leader. It replaces the log, so later writes wait for it. */
    public void persistReceivedSnapshot(Snapshot snapshot) {
        pendingInstallCount++;
        queueWrite(() -> logFile.compactLog(snapshot.position()));
        runOnDiskThread(snapshotLoop, () -> {
            SnapshotFile.writeSnapshot(disk, snapshot);
            loop.execute(() -> {
                pendingInstallCount--;
                submitBatch();
            });
        });
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        persistTerm(state.getTerm());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        for (LogEntry entry : entries) {
            FileRecord.Entry record = RaftModels.toRecord(entry);
            persistRecord(record);
            entryListener.accept(record);
        }
    }

    // The membership is stored with the entries and the snapshot.
    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    // The entry or snapshot that follows a truncation implies it.
    @Override
    public void truncateLogEntriesFrom(long index) {}

    // Snapshots are stored whole, and the log is compacted once they are durable.
    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void truncateLogEntriesUntil(long index) {
        compactionListener.accept(index);
    }

    // Every batch ends with a sync.
    @Override
    public void flush() {}

    private void queueWrite(DiskAction write) {
        if (nextBatch.isEmpty() && !batchInProgress) {
            loop.execute(this::submitBatch);
        }
        nextBatch.add(write);
        queuedWriteCount++;
    }

    private void submitBatch() {
        if (batchInProgress || pendingInstallCount > 0 || nextBatch.isEmpty()) {
            return;
        }
        List<DiskAction> batch = nextBatch;
        nextBatch = new ArrayList<>();
        batchInProgress = true;
        batchStartMs = loop.getMonotonicMs();
        runOnDiskThread(logLoop, () -> {
            long startNanos = logLoop.getMonotonicNanos();
            for (DiskAction write : batch) {
                write.run();
            }
            logFile.sync();
            proof.recordSync();
            syncDuration.recordNanos(logLoop.getMonotonicNanos() - startNanos);
            loop.execute(() -> completeBatch(batch.size()));
        });
    }

    private void completeBatch(int writeCount) {
        durableWriteCount += writeCount;
        batchInProgress = false;
        submitBatch();
        while (!waiters.isEmpty() && waiters.getFirst().writeCount() <= durableWriteCount) {
            waiters.removeFirst().task().run();
        }
    }

    private static void runOnDiskThread(EventLoop diskLoop, DiskAction action) {
        diskLoop.execute(() -> {
            try {
                action.run();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot access the metadata log: " + e.getMessage(), e);
            }
        });
    }

    private interface DiskAction {
        void run() throws IOException;
    }

    private record Waiter(long writeCount, Runnable task) {}
}
