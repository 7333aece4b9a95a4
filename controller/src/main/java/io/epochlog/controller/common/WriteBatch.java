package io.epochlog.controller.common;

import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataHistory;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The next log entry. Operations add records, and read the committed state as it will be after the records so far.
 * Confined to the state thread.
 */
public final class WriteBatch {
    private final List<ControllerRecord> records = new ArrayList<>();
    private final List<Runnable> commitCallbacks = new ArrayList<>();
    private final Map<Integer, Integer> electionCounts = new HashMap<>();
    private final ControllerState committedState;
    private final long committedBarrier;
    private ControllerState state;
    private int inputCount;
    private @Nullable CachedPartition lastRead;

    private record CachedPartition(
            MetadataImage image,
            PartitionId partitionId,
            @Nullable PartitionState partition) {}

    public WriteBatch(ControllerState committedState) {
        this.committedState = committedState;
        state = committedState.createCopy();
        committedBarrier = getImage().getHistory().lastBarrier();
    }

    public ControllerState getState() {
        return state;
    }

    public MetadataImage getImage() {
        return state.getImage();
    }

    /** Returns the state of a partition that exists. */
    public PartitionState getPartition(PartitionId partitionId) {
        return Objects.requireNonNull(findPartition(partitionId));
    }

    /** An operation reads its partition many times, and each read from the image decodes it. */
    public @Nullable PartitionState findPartition(PartitionId partitionId) {
        MetadataImage image = getImage();
        if (lastRead == null
                || !lastRead.image().equals(image)
                || !lastRead.partitionId().equals(partitionId)) {
            lastRead = new CachedPartition(image, partitionId, image.findPartition(partitionId));
        }
        return lastRead.partition();
    }

    /** Returns the state of a broker that exists. */
    public BrokerState getBroker(int brokerId) {
        return Objects.requireNonNull(getImage().findBroker(brokerId));
    }

    public List<ControllerRecord> getRecords() {
        return records;
    }

    List<Runnable> getCommitCallbacks() {
        return commitCallbacks;
    }

    public void addRecord(ControllerRecord record) {
        addRecords(List.of(record));
    }

    public void addRecords(List<ControllerRecord> newRecords) {
        state.replayRecords(getImage().getIndex(), newRecords);
        records.addAll(newRecords);
    }

    /**
     * Adds a record of feature version 3. Below that version the log cannot hold it, so only this controller applies it, when
     * the entry commits. Call it only once the operation can no longer fail.
     */
    public void addVersion3Record(ControllerRecord record) {
        if (getImage().getFeatureVersion() >= FeatureVersion.V3) {
            addRecord(record);
        } else {
            advanceImageIndex();
            state.replayRecords(getImage().getIndex(), List.of(record));
            commitCallbacks.add(
                    () -> committedState.replayRecords(committedState.getImage().getIndex(), List.of(record)));
        }
    }

    /** Makes this batch a log entry, so that its callbacks prove that a quorum can write. */
    public void requireCommit() {
        if (records.isEmpty()) {
            addRecord(new ControllerRecord.SetFirstEpoch(state.getFirstEpoch()));
        }
    }

    /** Makes the image's index increase with this entry, even if nothing in the image changes. */
    private void advanceImageIndex() {
        if (records.stream().noneMatch(ControllerRecord.ChangeImage.class::isInstance)) {
            changeImage(new MetadataRecord.SetClusterId(
                    Objects.requireNonNull(getImage().getClusterId())));
        }
    }

    public void changeImage(MetadataRecord record) {
        addRecord(new ControllerRecord.ChangeImage(record));
    }

    public void putPartition(PartitionId partitionId, PartitionState partition) {
        changeImage(new MetadataRecord.PutPartition(partitionId, partition));
        lastRead = new CachedPartition(getImage(), partitionId, partition);
    }

    /** R16: marks this entry as one that a recovery must not undo. Call before adding the records concerned. */
    public void addBarrier() {
        MetadataHistory history = getImage().getHistory();
        if (getImage().getFeatureVersion() >= FeatureVersion.V2 && history.lastBarrier() == committedBarrier) {
            changeImage(new MetadataRecord.SetBarriers(committedBarrier + 1, history.stableBarrier()));
        }
    }

    /** Runs {@code callback} once everything that this batch read and wrote is known to be committed. */
    public void addCommitCallback(Runnable callback) {
        commitCallbacks.add(callback);
    }

    /** Counts inputs that cost time even if they add no record, so that a batch takes bounded time. */
    public void countInputs(int count) {
        inputCount += count;
    }

    public int getWorkCount() {
        return Math.max(inputCount, records.size());
    }

    public int getElectionCount(int brokerId) {
        return electionCounts.getOrDefault(brokerId, 0);
    }

    public void countElection(int brokerId) {
        electionCounts.merge(brokerId, 1, Integer::sum);
    }

    /** Runs a request's operation. If it throws {@link RequestException}, its records are discarded. */
    public ControllerReply runAtomically(Supplier<ControllerReply> operation) {
        ControllerState savedState = state.createCopy();
        int savedRecordCount = records.size();
        try {
            return operation.get();
        } catch (RequestException e) {
            state = savedState;
            records.subList(savedRecordCount, records.size()).clear();
            return e.getReply();
        }
    }
}
