package io.epochlog.raft;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.Snapshot;
import io.epochlog.raft.store.LogFile;
import io.epochlog.raft.store.SnapshotFile;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.network.Endpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The log of a controller that is not running. Every method blocks. The caller holds the directory's lock. */
public final class OfflineLog {
    /** R16: the generation forms the high bits of a term. */
    private static final int GENERATION_SHIFT = 24;

    private final Disk disk;
    private final Membership configuredMembership;
    private final int snapshotInterval;
    private final LogFile logFile;
    private final RecoveredState state;

    public OfflineLog(Disk disk, int nodeId, Map<Integer, Endpoint> voters, RaftSettings settings) throws IOException {
        this.disk = disk;
        snapshotInterval = settings.snapshotIntervalEntries();
        logFile = new LogFile(disk, new QuorumConfig(nodeId, new TreeMap<>(voters), settings));
        state = logFile.recoverState();
        configuredMembership = Membership.createWithoutLearners(voters);
    }

    static boolean isOfLaterGeneration(int term, int otherTerm) {
        return term >> GENERATION_SHIFT > otherTerm >> GENERATION_SHIFT;
    }

    /** Returns an empty buffer if there is no snapshot. */
    public ByteBuffer getSnapshot() {
        return state.snapshot().bytes().slice();
    }

    /** Returns the entries after the snapshot by index, committed or not. */
    public NavigableMap<Long, ByteBuffer> listEntries() {
        NavigableMap<Long, ByteBuffer> entries = new TreeMap<>();
        for (FileRecord.Entry entry : state.entries()) {
            if (entry.payload() != null && !RollbackDetector.isMarker(entry.payload())) {
                entries.put(entry.position().index(), entry.payload().slice());
            }
        }
        return entries;
    }

    /**
     * Atomically replaces the log with a snapshot at a higher term and index, which names the configured controllers as voters, and which they then install. Deletion
     * evidence: an operator runs the recovery, and a majority of brokers has persisted its generation, so refuses this log.
     */
    public void installSnapshot(int generation, long minIndex, ByteBuffer snapshot) throws IOException {
        // MicroRaft takes the next snapshot at a multiple of the interval, and assumes that it holds the entries before
        // it.
        LogPosition position = new LogPosition(
                generation << GENERATION_SHIFT, Math.ceilDiv(minIndex, snapshotInterval) * snapshotInterval);
        SnapshotFile.writeSnapshot(
                disk, new Snapshot(position, snapshot, configuredMembership.isLarge() ? configuredMembership : null));
        logFile.compactLog(position);
    }
}
