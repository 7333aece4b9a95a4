package io.epochlog.replication.replica;

import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.RemoteStorage.Preparation;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.snapshot.LogSnapshot;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S11: an elected leader whose log lacks uploaded records, as after a forced election or a restore. Unless they conflict with its log (S19), it
 * continues at the end of those, from the state in the bucket, so that they survive and the index has one lineage. Confined to the state thread.
 */
public final class RemoteRestore implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(RemoteRestore.class);
    private static final long RETRY_INTERVAL_MS = 500;

    private final ReplicationContext context;
    private final Replica replica;
    private final PartitionLog log;
    private final PartitionState state;
    private final Runnable onDurable;
    private boolean closed;

    /** {@code onDurable} never runs inside {@link #start}, nor after {@link #close}. */
    public RemoteRestore(ReplicationContext context, Replica replica, PartitionState state, Runnable onDurable) {
        this.context = context;
        this.replica = replica;
        this.state = state;
        this.onDurable = onDurable;
        log = replica.getLog();
    }

    public static boolean isRequired(ReplicationContext context, PartitionLog log, PartitionState state) {
        return lacksUploadedRecords(log, getPointer(context, log)) || mayHaveLostPointer(context, log, state);
    }

    /** Returns whether {@code log} ends before the end of {@code pointer}, or has another batch there. */
    public static boolean lacksUploadedRecords(PartitionLog log, RemotePointer pointer) {
        EpochHistory history = log.getEpochHistory();
        return !pointer.isEmpty()
                && history.getStartOffset() < pointer.endOffset()
                && (log.getLogEndOffset() < pointer.endOffset()
                        || history.findEpochAt(pointer.endOffset() - 1) != pointer.lastEpoch());
    }

    @Override
    public int getEpoch() {
        return state.epoch();
    }

    @Override
    public void close(int knownEpoch) {
        closed = true;
    }

    public void start() {
        if (!closed) {
            context.getRemoteStorage()
                    .prepareLeader(
                            log, state, mayHaveLostPointer(context, log, state), () -> closed, this::applyPreparation);
        }
    }

    /** S6: the first leader after a recovery can lack the records of a lost pointer, as after the restore of a backup, and would reuse their offsets. */
    private static boolean mayHaveLostPointer(ReplicationContext context, PartitionLog log, PartitionState state) {
        MetadataImage image = context.controller().getImage();
        Topic topic = image.findTopic(log.getPartitionId().topicId());
        if (topic == null || !topic.config().isRemoteStorageEnabled() || !state.hasRecoveredMember()) {
            return false;
        }
        // An election before feature version 5 left no restore gap, so this log must be continuous too.
        if (image.getFeatureVersion() >= FeatureVersion.V5
                && !state.isRestorePending()
                && !state.isForcedElectionPending()
                && context.continuousIds().contains(log.getPartitionId())) {
            return false;
        }
        int lastEpoch = state.lastStart() == null
                ? topic.firstEpoch()
                : state.lastStart().epoch();
        return Generations.extractFromEpoch(lastEpoch) < image.getGeneration();
    }

    private static RemotePointer getPointer(ReplicationContext context, PartitionLog log) {
        return context.controller().getImage().getRemote().getPointer(log.getPartitionId());
    }

    private void applyPreparation(@Nullable Preparation preparation) {
        switch (preparation) {
            case null -> context.getLoop().scheduleMs(RETRY_INTERVAL_MS, this::start);
            case Preparation.Conflict conflict -> context.getLoop().scheduleMs(conflict.retryDelayMs(), this::start);
            case Preparation.KeepLog _ -> completeWhenDurable();
            case Preparation.InstallState(LogSnapshot snapshot, boolean quarantine) ->
                log.installSnapshot(snapshot, quarantine, beginInstallation(snapshot));
            case Preparation.ReplaceLog(LogSnapshot snapshot) ->
                log.replaceWithUploads(snapshot, beginInstallation(snapshot));
        }
    }

    /** Deletion evidence: the objects of a durable pointer have just been compared with the log. Any other log goes to quarantine. */
    private Runnable beginInstallation(LogSnapshot snapshot) {
        LOG.warn(
                "Continuing partition={} at offset={} from the bucket, because its log ends at {}",
                log.getPartitionId(),
                snapshot.offset(),
                log.getEndPosition());
        return replica.beginRewrite(this::completeWhenDurable);
    }

    private void completeWhenDurable() {
        context.store().awaitDurable(() -> {
            if (!closed) {
                onDurable.run();
            }
        });
    }
}
