package io.epochlog.broker;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.PartitionView;
import io.epochlog.metadata.Topic;
import java.util.Objects;

/**
 * Decides when a restarted broker has resumed its work, so that a rolling restart may stop the next one. The result stays
 * true for the incarnation, or an overload would make all brokers unready at once. Confined to the state thread.
 */
final class RestartProgress {
    /** The controllers may be configured not to return leadership. */
    private static final long LEADERSHIP_TIMEOUT_MS = 60_000;

    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final BrokerIncarnation identity;
    private long leadershipDeadlineMs = NO_DEADLINE;
    private boolean complete;

    RestartProgress(BrokerIncarnation identity) {
        this.identity = identity;
    }

    BrokerIncarnation getIdentity() {
        return identity;
    }

    /**
     * Returns whether the broker is in the ISR of each of its partitions, and leads those that prefer it. A partition
     * without a leader does not count while it has none: in a cold start it waits for brokers that start after this one.
     */
    boolean checkComplete(MetadataImage image, long nowMs) {
        if (complete || !image.isLive(identity)) {
            return complete;
        }
        boolean acceptsLeadership =
                Objects.requireNonNull(image.findBroker(identity.brokerId())).acceptsReturn();
        boolean anyUnavailable = false;
        boolean leadershipPending = false;
        PartitionView view = new PartitionView();
        for (Topic topic : image.getTopics()) {
            for (int index = 0; view.wrapPartition(topic, index); index++) {
                if (!view.hasReplica(identity.brokerId())) {
                    continue;
                }
                PartitionState partition = view.createState();
                if (partition.isr().contains(identity)) {
                    leadershipPending |= acceptsLeadership
                            && partition.targetReplicas().isEmpty()
                            && partition.replicas().getFirst() == identity.brokerId()
                            && !identity.equals(partition.leader());
                } else if (partition.leader() == null || identity.equals(partition.leader())) {
                    anyUnavailable = true;
                } else if (partition.isr().size() < partition.getFinalReplicas().size()
                        || partition.findIsrMember(identity.brokerId()) != null) {
                    // Otherwise the ISR is full without this broker, to which a reassignment is copying the partition.
                    return false;
                }
            }
        }
        leadershipDeadlineMs = Math.min(leadershipDeadlineMs, nowMs + LEADERSHIP_TIMEOUT_MS);
        if (leadershipPending && nowMs < leadershipDeadlineMs) {
            return false;
        }
        complete = !anyUnavailable;
        return true;
    }
}
