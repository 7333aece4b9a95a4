package io.epochlog.raft.store;

import io.epochlog.raft.common.FileRecord;
import io.epochlog.raft.common.LogPosition;
import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.raft.common.RecoveredState;
import io.epochlog.raft.common.RunIds;
import io.epochlog.raft.common.Snapshot;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.runtime.disk.RecordFile;
import io.epochlog.runtime.network.Endpoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The term and the entries after the durable snapshot, on disk and in memory. Owned by the log thread.
 *
 * <p>Invariant: {@code entries} are contiguous and follow {@code base}.
 */
public final class LogFile {
    static final String DIRECTORY = "raft";
    public static final String PATH = "raft/log";

    private static final Logger LOGGER = LoggerFactory.getLogger(LogFile.class);

    private final Disk disk;
    private final QuorumConfig config;
    private final RestoreMarker restoreMarker;
    private final List<FileRecord.Entry> entries = new ArrayList<>();
    private LogPosition base = LogPosition.EMPTY;
    private int term;
    private int featureVersion = FeatureVersion.V1;
    private List<Integer> initialVoterIds;
    private boolean flagged = true;
    private RunIds runIds = RunIds.EMPTY;
    private @Nullable UUID clusterId;
    private @Nullable RecordFile<FileRecord> file;

    public LogFile(Disk disk, QuorumConfig config) {
        this.disk = disk;
        this.config = config;
        restoreMarker = new RestoreMarker(disk);
        initialVoterIds = config.getVoterIds();
    }

    /**
     * Reads the snapshot and the log, and keeps what is valid. The log is then written anew, because after a failed sync
     * the page cache can hold records that no later sync makes durable.
     */
    public RecoveredState recoverState() throws IOException {
        disk.createDirectories(DIRECTORY);
        disk.syncDirectory("");
        disk.syncDirectory(DIRECTORY);
        boolean possiblyRestored = restoreMarker.detectRestore();
        boolean logExists = disk.exists(PATH);
        boolean logIntact = logExists
                ? RecordFile.readRecords(disk, PATH, FileRecord.CODEC, this::applyRecord)
                : !disk.exists(SnapshotFile.PATH);
        Optional<Snapshot> storedSnapshot = SnapshotFile.readSnapshot(disk).filter(this::hasKnownMembership);
        Snapshot snapshot = storedSnapshot.orElse(Snapshot.EMPTY);
        boolean damaged =
                !logIntact || storedSnapshot.isEmpty() || snapshot.position().index() < base.index();
        if (damaged) {
            preserveDamagedFiles(storedSnapshot.isEmpty());
            flagged = true;
        }
        moveBase(snapshot.position());
        term = Math.max(term, snapshot.position().term());
        if (base.index() == 0 && entries.isEmpty()) {
            initialVoterIds = config.getVoterIds();
        }
        rewriteFile();
        Map<Integer, Endpoint> initialVoters = new TreeMap<>(config.endpoints());
        initialVoters.keySet().retainAll(initialVoterIds);
        return new RecoveredState(
                term,
                snapshot,
                List.copyOf(entries),
                damaged,
                flagged,
                possiblyRestored,
                Membership.createWithoutLearners(initialVoters),
                featureVersion,
                clusterId);
    }

    public void appendRecord(FileRecord record) throws IOException {
        applyRecord(record);
        if (record instanceof FileRecord.Version) {
            rewriteFile();
        } else if (!(record instanceof FileRecord.Runs) || canStoreRuns()) {
            Objects.requireNonNull(file).appendRecord(toStoredForm(record));
        }
    }

    /** Removes entries. Deletion evidence: the durable snapshot at {@code snapshotPosition} covers or contradicts them. */
    public void compactLog(LogPosition snapshotPosition) throws IOException {
        if (snapshotPosition.index() > base.index()) {
            moveBase(snapshotPosition);
            rewriteFile();
        }
    }

    public void sync() throws IOException {
        Objects.requireNonNull(file).sync();
        restoreMarker.recordSync();
    }

    int getTerm() {
        return term;
    }

    RunIds getRunIds() {
        return runIds;
    }

    LogPosition getLastPosition() {
        return entries.isEmpty() ? base : entries.getLast().position();
    }

    boolean containsPosition(LogPosition position) {
        long entryCount = position.index() - base.index();
        return entryCount > 0
                ? entryCount <= entries.size()
                        && entries.get((int) entryCount - 1).position().equals(position)
                : position.equals(base);
    }

    void clearRestore() {
        restoreMarker.clearRestore();
    }

    private boolean canStoreRuns() {
        return featureVersion >= FeatureVersion.V4;
    }

    /** Without the log that named its three voters, a configuration of five does not tell which ones they were. */
    private boolean hasKnownMembership(Snapshot snapshot) {
        return snapshot.position().index() == 0
                || snapshot.membership() != null
                || initialVoterIds.size() <= Membership.SMALL_SIZE;
    }

    /** A leader sends the membership with the first entry. Omitting a redundant one keeps the format of feature version 1. */
    private FileRecord toStoredForm(FileRecord record) {
        return record instanceof FileRecord.Entry entry
                        && entry.membership() != null
                        && (entry.position().index() > 1
                                || !entry.membership().voterIds().equals(initialVoterIds))
                ? new FileRecord.MembershipEntry(entry.position(), entry.membership())
                : record;
    }

    private void applyRecord(FileRecord record) {
        switch (record) {
            case FileRecord.LogStart start -> {
                checkIdentity(start);
                base = start.base();
                initialVoterIds = start.voterIds();
            }
            case FileRecord.ClusterId cluster -> clusterId = cluster.clusterId();
            case FileRecord.Term current -> term = current.term();
            case FileRecord.Version version -> featureVersion = version.featureVersion();
            case FileRecord.Runs runs -> runIds = runs.runIds();
            case FileRecord.CaughtUp _ -> flagged = false;
            case FileRecord.MembershipEntry entry ->
                applyRecord(new FileRecord.Entry(entry.position(), null, entry.membership()));
            case FileRecord.Entry entry -> {
                long keptCount = entry.position().index() - base.index() - 1;
                Invariants.checkState(
                        keptCount >= 0 && keptCount <= entries.size(),
                        "entry=%s does not follow base=%s and entryCount=%d",
                        entry.position(),
                        base,
                        entries.size());
                // Deletion evidence: a leader has another entry at this index, so these were never committed.
                entries.subList((int) keptCount, entries.size()).clear();
                entries.add(entry);
            }
            default -> throw new MalformedDataException("unexpected " + record + " in " + PATH);
        }
    }

    private void checkIdentity(FileRecord.LogStart start) {
        boolean configurationMatches = start.voterIds().size() == Membership.SMALL_SIZE
                ? config.getVoterIds().containsAll(start.voterIds())
                : config.getVoterIds().equals(start.voterIds());
        if (start.nodeId() != config.localId() || !configurationMatches) {
            throw new OperatorException("the data directory belongs to nodeId=" + start.nodeId() + " with voterIds="
                    + start.voterIds() + ", but the configuration has nodeId=" + config.localId() + " with voterIds="
                    + config.getVoterIds());
        }
    }

    private void moveBase(LogPosition newBase) {
        entries.subList(0, containsPosition(newBase) ? (int) (newBase.index() - base.index()) : entries.size())
                .clear();
        base = newBase;
    }

    private void rewriteFile() throws IOException {
        if (file != null) {
            file.close();
        }
        List<FileRecord> records = new ArrayList<>();
        records.add(new FileRecord.LogStart(config.localId(), initialVoterIds, base));
        if (featureVersion > FeatureVersion.V1) {
            records.add(new FileRecord.Version(featureVersion));
        }
        if (canStoreRuns()) {
            records.add(new FileRecord.Runs(runIds));
        }
        if (!flagged) {
            records.add(new FileRecord.CaughtUp());
        }
        if (clusterId != null) {
            records.add(new FileRecord.ClusterId(clusterId));
        }
        records.add(new FileRecord.Term(term));
        entries.forEach(entry -> records.add(toStoredForm(entry)));
        file = RecordFile.replaceFile(disk, PATH, FileRecord.CODEC, featureVersion, records);
    }

    private void preserveDamagedFiles(boolean snapshotDamaged) throws IOException {
        String damagedPath = snapshotDamaged ? SnapshotFile.PATH : PATH + " or " + SnapshotFile.PATH;
        if (config.getPeerIds().isEmpty()) {
            throw new OperatorException(damagedPath + " is damaged or missing, and no other controller holds a copy;"
                    + " move the content of the data directory away and run 'epochlog cluster recover'");
        }
        LOGGER.warn(
                "{} is damaged or missing; keeping a copy with the suffix .damaged and recovering from voterIds={}",
                damagedPath,
                config.getPeerIds());
        if (disk.exists(PATH)) {
            try {
                disk.replaceFile(PATH + ".damaged", disk.readFile(PATH));
            } catch (IOException e) {
                if (!MediaErrors.isMediaError(e)) {
                    throw e;
                }
                disk.rename(PATH, PATH + ".damaged");
            }
        }
        if (snapshotDamaged) {
            disk.rename(SnapshotFile.PATH, SnapshotFile.PATH + ".damaged");
        }
    }
}
