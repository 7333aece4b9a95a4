package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.repair.RemoteRepairSource;
import io.epochlog.runtime.Timer;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.OffsetRange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R12: keeps a log that the metadata no longer assigns to this store until its records are known to be intact elsewhere. ISR
 * membership does not show that, because damage is found only by a read. ISR members read their copies, one log at a time, unless this
 * broker has rebuilt the replica on another shard. Meanwhile the log is a source of repairs. Confined to the state thread.
 */
final class RetiredLogs {
    private static final Logger LOG = LoggerFactory.getLogger(RetiredLogs.class);
    private static final long RETRY_INTERVAL_MS = 1_000;
    private static final long RECLAIM_TIMEOUT_MS = 10_000;
    private static final int FAILURES_UNTIL_REBUILD = 5;
    private static final int FAILURES_UNTIL_WARNING = 30;

    private final ReplicationContext context;
    private final Consumer<PartitionId> verificationListener;
    private final SequencedMap<PartitionId, Progress> progressByPartition = new LinkedHashMap<>();
    private boolean verifying;
    private boolean closed;

    private static final class Progress {
        long verifiedOffset;
        long dueMs;
        int failureCount;
        int truncatedEpoch = -1;
    }

    /** {@code verificationListener} gets each partition whose log has been verified elsewhere. */
    RetiredLogs(ReplicationContext context, Consumer<PartitionId> verificationListener) {
        this.context = context;
        this.verificationListener = verificationListener;
    }

    /** Starts the verification. A rebuild on another shard waits for it, since both logs may not fit on one disk. */
    void addLog(PartitionId partitionId) {
        if (progressByPartition.putIfAbsent(partitionId, new Progress()) == null) {
            context.logHolders().setVerifying(partitionId, true);
        }
    }

    /** Returns whether the log may be deleted, and otherwise schedules its verification. */
    boolean requestDeletion(PartitionId partitionId, PartitionState state) {
        PartitionLog log = context.store().findLog(partitionId);
        if (log == null || state.isr().contains(context.identity())) {
            return true;
        }
        Progress progress = getOrCreateProgress(partitionId);
        progress.verifiedOffset =
                Math.max(progress.verifiedOffset, Math.max(log.getLogStartOffset(), state.minLogStartOffset()));
        return progress.verifiedOffset >= log.getLogEndOffset();
    }

    /** Records that the log has only records of the lineage of {@code epoch}, so that it is not quarantined again. */
    void recordTruncation(PartitionId partitionId, int epoch) {
        getOrCreateProgress(partitionId).truncatedEpoch = epoch;
    }

    boolean isTruncated(PartitionId partitionId, int epoch) {
        Progress progress = progressByPartition.get(partitionId);
        return progress != null && progress.truncatedEpoch == epoch;
    }

    /** Call after the log's deletion. {@code moved} tells whether another shard rebuilds it. */
    void recordDeletion(PartitionId partitionId, boolean moved) {
        if (moved && progressByPartition.remove(partitionId) != null) {
            // On a full disk, the checkpoint that frees the files can fail for good.
            Timer timeout = context.getLoop().scheduleMs(RECLAIM_TIMEOUT_MS, () -> allowRebuild(partitionId));
            context.store().reclaimSpace(() -> {
                timeout.cancel();
                allowRebuild(partitionId);
            });
        } else {
            removeLog(partitionId);
        }
    }

    /** Call when the log is assigned to this store again. */
    void removeLog(PartitionId partitionId) {
        if (progressByPartition.remove(partitionId) != null) {
            allowRebuild(partitionId);
        }
    }

    void close() {
        closed = true;
        progressByPartition.keySet().forEach(this::allowRebuild);
    }

    /** Sends the next request, unless one is in flight. Call it regularly. */
    void verifyNextLog() {
        long nowMs = context.getLoop().getMonotonicMs();
        for (Map.Entry<PartitionId, Progress> entry : progressByPartition.entrySet()) {
            if (verifying) {
                return;
            }
            if (entry.getValue().dueMs <= nowMs) {
                entry.getValue().dueMs = nowMs + RETRY_INTERVAL_MS;
                requestVerification(entry.getKey(), entry.getValue());
            }
        }
    }

    private Progress getOrCreateProgress(PartitionId partitionId) {
        return progressByPartition.computeIfAbsent(partitionId, _ -> new Progress());
    }

    private void requestVerification(PartitionId partitionId, Progress progress) {
        MetadataImage image = context.controller().getImage();
        PartitionState state = image.findPartition(partitionId);
        PartitionLog log = context.store().findLog(partitionId);
        if (state == null || log == null || progress.verifiedOffset >= log.getLogEndOffset()) {
            allowRebuild(partitionId);
            return;
        }
        // Followers first, because the leader also serves consumers.
        List<BrokerIncarnation> members =
                state.isr().reversed().stream().filter(image::isLive).toList();
        if (members.isEmpty()) {
            recordFailure(partitionId, progress);
            return;
        }
        int brokerId = members.get(progress.failureCount % members.size()).brokerId();
        BrokerState broker = Objects.requireNonNull(image.findBroker(brokerId));
        OffsetRange range = new OffsetRange(progress.verifiedOffset, log.getLogEndOffset());
        verifying = true;
        new RemoteRepairSource(
                        context.runtime(),
                        context.controller(),
                        context.store(),
                        brokerId,
                        broker.profile().peerEndpoint())
                .verifyRange(partitionId, range, offset -> handleResult(partitionId, progress, range, offset));
    }

    private void handleResult(PartitionId partitionId, Progress progress, OffsetRange range, long verifiedOffset) {
        verifying = false;
        if (closed) {
            return;
        }
        if (progress.equals(progressByPartition.get(partitionId))) {
            if (verifiedOffset > range.startOffset()) {
                progress.verifiedOffset = Math.max(progress.verifiedOffset, verifiedOffset);
                progress.dueMs = verifiedOffset < range.endOffset()
                        ? 0
                        : context.getLoop().getMonotonicMs() + RETRY_INTERVAL_MS;
            } else {
                progress.dueMs = context.getLoop().getMonotonicMs() + RETRY_INTERVAL_MS;
                progressByPartition.putLast(partitionId, progress);
                recordFailure(partitionId, progress);
            }
            if (verifiedOffset >= range.endOffset()) {
                verificationListener.accept(partitionId);
            }
        }
        verifyNextLog();
    }

    private void allowRebuild(PartitionId partitionId) {
        context.logHolders().setVerifying(partitionId, false);
    }

    private void recordFailure(PartitionId partitionId, Progress progress) {
        if (++progress.failureCount == FAILURES_UNTIL_REBUILD) {
            allowRebuild(partitionId);
        } else if (progress.failureCount == FAILURES_UNTIL_WARNING) {
            LOG.warn(
                    "Keeping the unassigned log of partition={}: no in-sync replica has confirmed an intact copy of offset={}",
                    partitionId,
                    progress.verifiedOffset);
        }
    }
}
