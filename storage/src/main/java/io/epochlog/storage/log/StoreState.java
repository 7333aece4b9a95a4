package io.epochlog.storage.log;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.WalCursor;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.wal.WalEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The state that a checkpoint and the WAL after it describe, and the effect of each WAL entry on it. Confined to the
 * state thread.
 */
public final class StoreState {
    private final Map<PartitionId, LogState> logs = new LinkedHashMap<>();
    private final Set<PartitionId> damagedPartitions = new TreeSet<>();
    private List<LogState> dirtyLogs = new ArrayList<>();
    private Map<String, PartitionId> offeredFiles = new LinkedHashMap<>();
    private long metadataIndex;
    private @Nullable ActivationStamp activation;
    private int featureVersion;
    private long residentProducerCount;
    private boolean allPartitionsDamaged;

    public StoreState(Checkpoint checkpoint) {
        checkpoint.logs().forEach(image -> logs.put(image.partitionId(), new LogState(image)));
        metadataIndex = checkpoint.metadataIndex();
        activation = checkpoint.activation();
        featureVersion = checkpoint.featureVersion();
        allPartitionsDamaged = checkpoint.allPartitionsDamaged();
        damagedPartitions.addAll(checkpoint.damagedPartitions());
    }

    public Collection<LogState> getLogs() {
        return logs.values();
    }

    public int getLogCount() {
        return logs.size();
    }

    public @Nullable LogState findLog(PartitionId partitionId) {
        return logs.get(partitionId);
    }

    /** Returns the log and marks it dirty. */
    public LogState getLogForUpdate(PartitionId partitionId) {
        LogState log = logs.computeIfAbsent(
                partitionId,
                id -> new LogState(new LogImage(id, 0, 0, List.of(), StoredLog.createFrom(LogSnapshot.EMPTY))));
        markDirty(log);
        return log;
    }

    public int getFeatureVersion() {
        return featureVersion;
    }

    public long getMetadataIndex() {
        return metadataIndex;
    }

    public @Nullable ActivationStamp findActivation() {
        return activation;
    }

    public boolean areAllPartitionsDamaged() {
        return allPartitionsDamaged;
    }

    public boolean isDamaged(PartitionId partitionId) {
        return damagedPartitions.contains(partitionId);
    }

    public List<PartitionId> listDamagedPartitions() {
        return List.copyOf(damagedPartitions);
    }

    public DiskReport createDiskReport(
            DirectoryIdentity identity, WalCursor durableCursor, List<UUID> provenProcessIds, boolean behindProof) {
        return new DiskReport(
                identity.clusterId(),
                identity.directoryId(),
                durableCursor.toPosition(),
                metadataIndex,
                allPartitionsDamaged,
                listDamagedPartitions(),
                provenProcessIds,
                activation,
                behindProof);
    }

    public void markAllPartitionsDamaged() {
        allPartitionsDamaged = true;
    }

    /** Records the size of one log's producer table, and returns the sum over all logs. */
    public long updateResidentProducers(LogState log, int count) {
        residentProducerCount += count - log.replaceResidentProducerCount(count);
        return residentProducerCount;
    }

    public void markDirty(LogState log) {
        if (log.markDirty()) {
            dirtyLogs.add(log);
        }
    }

    /** Returns the logs that changed since the last call. A deleted log precedes a new one of the same partition. */
    public List<LogState> takeDirtyLogs() {
        List<LogState> result = dirtyLogs;
        dirtyLogs = new ArrayList<>();
        return result;
    }

    /** See {@code ProducerFiles.deleteFileIfUnused}. */
    public void addOfferedFile(String path, PartitionId partitionId) {
        offeredFiles.put(path, partitionId);
    }

    public Map<String, PartitionId> takeOfferedFiles() {
        Map<String, PartitionId> result = offeredFiles;
        offeredFiles = new LinkedHashMap<>();
        return result;
    }

    public void applyEntry(WalEntry entry) {
        switch (entry) {
            case WalEntry.StartEpoch start -> {
                LogState log = getLogForUpdate(start.partitionId());
                log.getHistory().addEntry(new EpochEntry(start.epoch(), log.getLogEndOffset()));
                log.advanceHighWatermark(start.highWatermark());
            }
            case WalEntry.Truncate truncate ->
                getLogForUpdate(truncate.partitionId()).truncateTo(truncate.position());
            case WalEntry.AdvanceLogStart advance -> {
                LogState log = getLogForUpdate(advance.partitionId());
                log.advanceLogStart(advance.offset(), advance.highWatermark());
            }
            case WalEntry.InstallSnapshot install ->
                getLogForUpdate(install.partitionId()).installSnapshot(install.snapshot());

            case WalEntry.SetCompaction change -> {
                LogState log = getLogForUpdate(change.partitionId());
                log.advanceHighWatermark(change.highWatermark());
                log.setCompaction(change.state());
            }
            case WalEntry.EndAppend _ -> {}
            case WalEntry.DeleteLog delete -> {
                LogState log = getLogForUpdate(delete.partitionId());
                log.markDeleted();
                updateResidentProducers(log, 0);
                logs.remove(delete.partitionId());
                damagedPartitions.remove(delete.partitionId());
            }
            case WalEntry.RaiseFeatureVersion raise -> featureVersion = raise.featureVersion();
            case WalEntry.RecordMetadataIndex record -> {
                metadataIndex = record.metadataIndex();
                activation = record.activation() != null ? record.activation() : activation;
            }
            case WalEntry.MarkDamaged mark -> damagedPartitions.add(mark.partitionId());
            case WalEntry.BeginIncarnation begin -> {
                allPartitionsDamaged &= !begin.allPartitionsReported();
                begin.reportedPartitions().forEach(damagedPartitions::remove);
            }
        }
    }

    public int getDirtyLogCount() {
        return dirtyLogs.size();
    }
}
