package io.epochlog.replication.leader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.replication.clock.MedianClock;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.retention.ExpiryPacer;
import io.epochlog.replication.retention.ObservedAges;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.record.GapBatches;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * R11: finds the records of a broker's leaders that are due, and asks the controller to commit the new log starts. Leaders apply
 * those like an operator's deletion. Confined to the state thread.
 */
public final class RetentionTask {
    static final long REQUEST_TIMEOUT_MS = 1_000;

    private static final int MAX_SKIPPED_STAMP_COUNT = 256;

    /** A stamp can be ahead of the clock by less without a fault. */
    private static final long MIN_STAMP_ERROR_MS = 1_000;

    /** Each release is a write to the offsets log. */
    private static final long RELEASE_INTERVAL_MS = 5_000;

    private final ReplicationContext context;
    private final MetadataRefresher refresher;
    private final Participants participants;
    private final SequencedMap<Leader, ObservedAges> leaders = new LinkedHashMap<>();
    private long nextReleaseMs;

    RetentionTask(ReplicationContext context, MetadataRefresher refresher, Participants participants) {
        this.participants = participants;
        this.context = context;
        this.refresher = refresher;
    }

    /** Sets whether the leader's topic has a retention limit. Other leaders cost nothing. */
    void setEnabled(Leader leader, boolean enabled) {
        if (enabled) {
            leaders.computeIfAbsent(leader, _ -> new ObservedAges());
        } else {
            leaders.remove(leader);
        }
    }

    public void runRound() {
        List<Expiry> expiries = listDueExpiries();
        if (expiries.isEmpty()) {
            return;
        }
        List<Expiry> selected = context.store().isDiskFull()
                ? expiries
                : ExpiryPacer.selectExpiries(
                        expiries,
                        this::isUrgent,
                        context.controller().getImage().getBrokers().size());
        // Partitions are served in rotation.
        selected.forEach(
                expiry -> leaders.putLast(expiry.leader(), Objects.requireNonNull(leaders.get(expiry.leader()))));
        commitExpiries(selected.stream().filter(expiry -> !expiry.isProtected()).toList());
        List<Expiry> protectedExpiries =
                selected.stream().filter(Expiry::isProtected).toList();
        if (!protectedExpiries.isEmpty()) {
            nextReleaseMs = context.getLoop().getMonotonicMs() + RELEASE_INTERVAL_MS;
            confirmSettings(protectedExpiries, this::requestReleases);
        }
    }

    /** A broker that was cut off or paused has outdated settings. */
    private void confirmSettings(List<Expiry> expiries, Consumer<List<Expiry>> callback) {
        refresher.refreshMetadata(confirmed -> {
            if (confirmed) {
                callback.accept(expiries.stream().filter(Expiry::isCurrent).toList());
            }
        });
    }

    /** A coordinator that does not answer delays only the topics that its groups protect. */
    private void requestReleases(List<Expiry> expiries) {
        Map<PartitionId, Long> dueOffsets = new LinkedHashMap<>();
        expiries.forEach(expiry -> dueOffsets.put(expiry.leader().getPartitionId(), expiry.offset()));
        context.retentionChannel()
                .limitToReleased(
                        dueOffsets,
                        true,
                        limits -> commitExpiries(expiries.stream()
                                .map(expiry -> expiry.applyLimit(limits))
                                .filter(Expiry::isCurrent)
                                .toList()));
    }

    /** The records of an open transaction expire only once it cannot commit. A coordinator that does not answer delays only those. */
    private void commitExpiries(List<Expiry> expiries) {
        sendExpiries(expiries.stream()
                .map(Expiry::limitToStableOffset)
                .filter(Expiry::isCurrent)
                .toList());
        for (Expiry expiry : expiries) {
            if (expiry.offset() > expiry.leader().getLog().getStableOffset()) {
                participants.reportDeletion(expiry.leader(), expiry.offset(), deletable -> {
                    if (deletable && expiry.isCurrent()) {
                        sendExpiries(List.of(expiry));
                    }
                });
            }
        }
    }

    /**
     * Deletion evidence: every protected group has committed its release, and the controller checks the time, the epoch, the limits
     * and the protected groups in the entry that raises the log start.
     */
    private void sendExpiries(List<Expiry> expiries) {
        if (expiries.isEmpty()) {
            return;
        }
        ControllerRequest request = new ControllerRequest.ExpireRecords(
                expiries.getFirst().timeMs().orElse(0),
                expiries.stream().map(Expiry::createRequest).toList());
        context.controller().sendRequest(request, REQUEST_TIMEOUT_MS, reply -> {
            if (reply instanceof ControllerReply.Failure failure
                    && failure.error() == ControllerError.INVALID_REQUEST) {
                confirmSettings(expiries, this::commitAsDeletions);
            }
        });
    }

    /** For an active controller of a release before 0.4.0. */
    private void commitAsDeletions(List<Expiry> expiries) {
        expiries.forEach(expiry ->
                context.controller().sendRequest(expiry.createRequest().deletion(), REQUEST_TIMEOUT_MS, _ -> {}));
    }

    private List<Expiry> listDueExpiries() {
        OptionalLong timeMs = context.retentionClock().findExpiryTimeMs();
        OptionalLong stampTimeMs = context.retentionClock().areStampsTrusted() ? timeMs : OptionalLong.empty();
        boolean releaseAllowed = context.getLoop().getMonotonicMs() >= nextReleaseMs;
        List<Expiry> expiries = new ArrayList<>();
        leaders.forEach((leader, observedAges) -> {
            TopicConfig config = leader.getConfig();
            // A stale high watermark is a lower bound, and a full follower can need the expiry before the epoch can
            // commit.
            if (leader.getLog().getEndPosition().epoch() == leader.getEpoch()
                    && (releaseAllowed || config.protectedGroupIds().isEmpty())) {
                long offset = Math.max(
                        findDueOffset(leader, stampTimeMs, config.getRetentionMs(), computeRetainedBytes(leader)),
                        findObservedOffset(leader, observedAges, timeMs));
                // A follower with a full disk needs the expiry before it can copy anything.
                if (offset > leader.getVisibleStartOffset()
                        && (!leader.getLog().isLogStartInUse() || leader.hasFullFollower())) {
                    expiries.add(new Expiry(leader, config, timeMs, offset));
                }
            }
        });
        return expiries;
    }

    private boolean isUrgent(Expiry expiry) {
        Leader leader = expiry.leader();
        long overdueOffset = findDueOffset(
                leader,
                expiry.timeMs(),
                ExpiryPacer.addTolerance(expiry.config().getRetentionMs()),
                ExpiryPacer.addTolerance(computeRetainedBytes(leader)));
        return overdueOffset > leader.getVisibleStartOffset() || leader.hasFullFollower();
    }

    /** S8: a local result at the local start says nothing about the records before it. */
    private static long findDueOffset(Leader leader, OptionalLong timeMs, long retentionMs, long retentionBytes) {
        long offset = findLocalDueOffset(leader.getLog(), timeMs, retentionMs, retentionBytes);
        RemoteLog remoteLog = leader.getRemoteLog();
        return remoteLog == null || offset > leader.getLog().getLogStartOffset()
                ? offset
                : remoteLog.findRetentionOffset(
                        timeMs.isEmpty() || retentionMs < 0 ? Long.MIN_VALUE : timeMs.getAsLong() - retentionMs,
                        retentionBytes);
    }

    private static long findLocalDueOffset(
            PartitionLog log, OptionalLong timeMs, long retentionMs, long retentionBytes) {
        long offset = log.findRetentionOffset(0, -1, retentionBytes);
        return timeMs.isEmpty() || retentionMs < 0
                ? offset
                : Math.max(offset, findConfirmedEndOffset(log, timeMs.getAsLong() - retentionMs));
    }

    /** Returns 0 unless the log's last stamp is untrusted, provisional or in the future. */
    private long findObservedOffset(Leader leader, ObservedAges observedAges, OptionalLong timeMs) {
        PartitionLog log = leader.getLog();
        long lastStampMs = log.findLastAppendTimeMs(Long.MAX_VALUE);
        boolean stampUsable = context.retentionClock().areStampsTrusted()
                && !MedianClock.isProvisional(lastStampMs)
                && lastStampMs - context.retentionClock().getUpperBoundMs() < MIN_STAMP_ERROR_MS;
        if (stampUsable || timeMs.isEmpty() || leader.getConfig().getRetentionMs() < 0) {
            return 0;
        }
        return observedAges.updateDueOffset(
                log.getHighWatermark(),
                leader.getIdleMs(),
                context.getLoop().getMonotonicMs(),
                timeMs.getAsLong(),
                leader.getConfig().getRetentionMs());
    }

    /** Returns the end of the last batch with a confirmed stamp of at most {@code maxStampMs}, or 0 if none is found. */
    private static long findConfirmedEndOffset(PartitionLog log, long maxStampMs) {
        long limitMs = maxStampMs;
        for (int skippedCount = 0; skippedCount <= MAX_SKIPPED_STAMP_COUNT && limitMs >= 0; skippedCount++) {
            long stampMs = log.findLastAppendTimeMs(limitMs);
            if (stampMs > limitMs || !MedianClock.isProvisional(stampMs)) {
                return log.findRetentionOffset(limitMs, 0, -1);
            }
            limitMs = stampMs - 1;
        }
        return 0;
    }

    /** Returns {@code retention.bytes} plus the size of the log's gap batches, which hold no records, or -1 for no limit. */
    private static long computeRetainedBytes(Leader leader) {
        long retentionBytes = leader.getConfig().getRetentionBytes();
        long gapBytes = leader.getGaps().gaps().stream()
                .filter(gap -> gap.startOffset() > leader.getVisibleStartOffset())
                .mapToLong(gap -> GapBatches.computeSizeBytes(gap.endOffset() - gap.startOffset()))
                .sum();
        // A limit of 0 also keeps the last batch.
        return retentionBytes < 0 ? -1 : Math.clamp(retentionBytes, 1, Long.MAX_VALUE - gapBytes) + gapBytes;
    }

    /** The records below {@code offset} were due under {@code config} at {@code timeMs}. */
    private record Expiry(Leader leader, TopicConfig config, OptionalLong timeMs, long offset) {
        boolean isProtected() {
            return !config.protectedGroupIds().isEmpty();
        }

        boolean isCurrent() {
            return !leader.hasEnded() && leader.getConfig().equals(config) && offset > leader.getVisibleStartOffset();
        }

        Expiry limitToStableOffset() {
            return new Expiry(
                    leader, config, timeMs, Math.min(offset, leader.getLog().getStableOffset()));
        }

        Expiry applyLimit(Map<PartitionId, Long> releasedOffsets) {
            return new Expiry(leader, config, timeMs, releasedOffsets.getOrDefault(leader.getPartitionId(), -1L));
        }

        ControllerRequest.Expiry createRequest() {
            return new ControllerRequest.Expiry(
                    new ControllerRequest.DeleteRecords(
                            leader.getPartitionId(), leader.getEpoch(), offset, false, config.protectedGroupIds()),
                    config.getRetentionMs(),
                    config.getRetentionBytes());
        }
    }
}
