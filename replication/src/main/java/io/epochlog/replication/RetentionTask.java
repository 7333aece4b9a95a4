package io.epochlog.replication;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.TopicConfig;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * R11: expires the records of a broker's leaders. A broker that was cut off or paused has outdated settings, and its
 * followers would copy its deletion. So each round first finds what is due, then has the controller confirm the
 * metadata, with one request for all partitions, and only then deletes. Confined to the state thread.
 */
final class RetentionTask {
    /** Each release is a write to the offsets log. */
    private static final long RELEASE_INTERVAL_MS = 5_000;

    private final ReplicationContext context;
    private final MetadataRefresher refresher;
    private final Set<Leader> leaders = new LinkedHashSet<>();
    private boolean confirming;
    private long nextReleaseMs;

    RetentionTask(ReplicationContext context, MetadataRefresher refresher) {
        this.context = context;
        this.refresher = refresher;
    }

    /** Sets whether the leader's topic has a retention limit. Other leaders cost nothing. */
    void setEnabled(Leader leader, boolean enabled) {
        if (enabled) {
            leaders.add(leader);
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
        for (Leader leader : leaders) {
            if (leader.isEpochCommitted()) {
                TopicConfig config = leader.getConfig();
                long retentionMs = nowMs.isPresent() ? config.getRetentionMs() : -1;
                long offset =
                        leader.getLog().findRetentionOffset(nowMs.orElse(0), retentionMs, config.getRetentionBytes());
                if (offset > leader.getLog().getLogStartOffset()) {
                    expiries.add(new Expiry(leader, config, offset));
                }
            }
        }
        return expiries;
    }

    /**
     * Deletion evidence: the image holds everything that was committed before the records were found due, and still has
     * the same settings and this leader's epoch; a leader whose epoch has ended ignores the call. Every protected group has committed its release of {@code releasedOffset}.
     */
    private static void applyExpiry(Expiry expiry, long releasedOffset) {
        if (expiry.isCurrent()) {
            expiry.leader().advanceLogStart(releasedOffset);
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
