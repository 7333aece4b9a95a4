package io.epochlog.replication;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.TopicConfig;
import io.epochlog.storage.GapBatches;
import io.epochlog.storage.PartitionLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/**
 * R11: expires the records of a broker's leaders. A broker that was cut off or paused has outdated settings, and its
 * followers would copy its deletion. So each round first finds what is due, then has the controller confirm the
 * metadata, with one request for all partitions, and only then deletes. Confined to the state thread.
 */
final class RetentionTask {
    private static final int MAX_SKIPPED_STAMP_COUNT = 256;

    /** Each release is a write to the offsets log. */
    private static final long RELEASE_INTERVAL_MS = 5_000;

    private final ReplicationContext context;
    private final MetadataRefresher refresher;
    private final Map<Leader, ObservedAges> leaders = new LinkedHashMap<>();
    private boolean confirming;
    private long nextReleaseMs;

    RetentionTask(ReplicationContext context, MetadataRefresher refresher) {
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

    void runRound() {
        if (confirming) {
            return;
        }
        List<Expiry> expiries = listDueExpiries();
        if (!expiries.isEmpty()) {
            confirming = true;
            // R16: the settings may be a change that a recovery could still undo.
            context.controller().awaitStableMetadata(() -> confirmExpiries(expiries));
        }
    }

    private void confirmExpiries(List<Expiry> expiries) {
        refresher.refreshMetadata(confirmed -> {
            confirming = false;
            if (confirmed) {
                expiries.stream()
                        .filter(expiry -> !expiry.isProtected())
                        .forEach(expiry -> applyExpiry(expiry, expiry.offset()));
                requestReleases(expiries.stream()
                        .filter(expiry -> expiry.isProtected() && expiry.isCurrent())
                        .toList());
            }
        });
    }

    /** A coordinator that does not answer delays only the topics that its groups protect. */
    private void requestReleases(List<Expiry> expiries) {
        long nowMs = context.getLoop().getMonotonicMs();
        if (expiries.isEmpty() || nowMs < nextReleaseMs) {
            return;
        }
        nextReleaseMs = nowMs + RELEASE_INTERVAL_MS;
        Map<PartitionId, Long> dueOffsets = new LinkedHashMap<>();
        expiries.forEach(expiry -> dueOffsets.put(expiry.leader().getPartitionId(), expiry.offset()));
        context.retentionChannel()
                .limitToReleased(
                        dueOffsets,
                        true,
                        limits -> expiries.forEach(expiry -> applyExpiry(
                                expiry, limits.getOrDefault(expiry.leader().getPartitionId(), -1L))));
    }

    private List<Expiry> listDueExpiries() {
        OptionalLong nowMs = context.medianClock().findExpiryTimeMs();
        List<Expiry> expiries = new ArrayList<>();
        for (Leader leader : leaders.keySet()) {
            if (leader.isEpochCommitted()) {
                TopicConfig config = leader.getConfig();
                long offset = leader.getLog().findRetentionOffset(0, -1, computeRetainedBytes(leader));
                if (nowMs.isPresent() && config.getRetentionMs() >= 0) {
                    offset = Math.max(offset, findOffsetDueByAge(leader, nowMs.getAsLong(), config.getRetentionMs()));
                }
                if (offset > leader.getLog().getLogStartOffset()) {
                    expiries.add(new Expiry(leader, config, offset));
                }
            }
        }
        return expiries;
    }

    private long findOffsetDueByAge(Leader leader, long nowMs, long retentionMs) {
        PartitionLog log = leader.getLog();
        long steadyMs = context.medianClock().subtractRecentJumpsMs(nowMs, retentionMs);
        long stampedOffset = findConfirmedEndOffset(log, steadyMs - retentionMs);
        long observedOffset = Objects.requireNonNull(leaders.get(leader))
                .updateDueOffset(
                        log.getHighWatermark(),
                        leader.getIdleMs(),
                        context.getLoop().getMonotonicMs(),
                        nowMs,
                        retentionMs);
        return Math.max(stampedOffset, Math.min(observedOffset, findMaxExpiryOffset(log)));
    }

    /** {@code log} keeps its start while a follower copies the snapshot there. */
    static long findMaxExpiryOffset(PartitionLog log) {
        return log.findRetentionOffset(Long.MAX_VALUE, 0, -1);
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
                .filter(gap -> gap.startOffset() > leader.getLog().getLogStartOffset())
                .mapToLong(gap -> GapBatches.computeSizeBytes(gap.endOffset() - gap.startOffset()))
                .sum();
        return retentionBytes < 0 ? -1 : Math.min(retentionBytes, Long.MAX_VALUE - gapBytes) + gapBytes;
    }

    /**
     * Deletion evidence: the image holds everything that was committed before the records were found due, and still has
     * the same settings and this leader's epoch; a leader whose epoch has ended ignores the call. Every protected group has committed its release of {@code releasedOffset}.
     */
    private static void applyExpiry(Expiry expiry, long releasedOffset) {
        if (expiry.isCurrent()) {
            expiry.leader().expireRecords(releasedOffset);
        }
    }

    /** The records below {@code offset} were due under {@code config}. */
    private record Expiry(Leader leader, TopicConfig config, long offset) {
        boolean isProtected() {
            return !config.protectedGroupIds().isEmpty();
        }

        boolean isCurrent() {
            return leader.getConfig().equals(config);
        }
    }
}
