package io.epochlog.replication.leader;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.PacedTask;
import io.epochlog.storage.common.CompactionState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The leader's rules for reads from followers, and the answers to one session's lease requests. Confined to the state thread. */
public final class ReadLeases {
    private final ControllerChannel controller;
    private final PacedTask sendTask;
    private List<LeaderMessage.LeaseAnswer> answers = new ArrayList<>();

    ReadLeases(ReplicationContext context, Consumer<LeaderMessage> sender) {
        controller = context.controller();
        sendTask = new PacedTask(context.getLoop(), 0, () -> {
            List<LeaderMessage.LeaseAnswer> sentAnswers = answers;
            answers = new ArrayList<>();
            sender.accept(new LeaderMessage.LeaseAnswers(sentAnswers));
        });
    }

    /** F1: returns the followers in {@code rack} that would get a lease for {@code offset} now. */
    public static List<BrokerState> listReadReplicas(Leader leader, MetadataImage image, String rack, long offset) {
        if (offset < Math.max(getStartOffset(leader), leader.getLog().getLogStartOffset())
                || offset > leader.getLog().getHighWatermark()) {
            return List.of();
        }
        List<BrokerState> brokers = new ArrayList<>();
        for (Subscription subscription : leader.listSubscriptions()) {
            BrokerState broker = findEligibleFollower(subscription, image);
            if (broker != null && !broker.shedding() && broker.profile().rack().equals(rack)) {
                brokers.add(broker);
            }
        }
        return brokers;
    }

    /**
     * F4: the leadership is confirmed after the request has arrived. Whatever removes records either is known to this leader before it
     * succeeds, or has made a member of the ISR leave this epoch. {@code subscription} is null for an unknown handle.
     */
    void handleRequest(long requestId, @Nullable Subscription subscription) {
        if (subscription == null || findEligibleFollower(subscription, controller.getImage()) == null) {
            addAnswer(requestId, null);
            return;
        }
        subscription.recordLeaseRequest();
        subscription
                .getLeader()
                .confirmLeadership(confirmed -> addAnswer(
                        requestId,
                        confirmed && findEligibleFollower(subscription, controller.getImage()) != null
                                ? createLease(subscription.getLeader())
                                : null));
    }

    private void addAnswer(long requestId, LeaderMessage.@Nullable ReadLease lease) {
        answers.add(new LeaderMessage.LeaseAnswer(requestId, lease));
        sendTask.requestRun();
    }

    private static LeaderMessage.ReadLease createLease(Leader leader) {
        return new LeaderMessage.ReadLease(
                getStartOffset(leader),
                leader.isLogStartCommitted() ? leader.getEarliestOffset() : -1,
                leader.getLog().getHighWatermark());
    }

    /** F3: a position before the end of the last gap may have diverged. */
    private static long getStartOffset(Leader leader) {
        return Math.max(leader.getVisibleStartOffset(), leader.getGaps().getMinRecordOffset());
    }

    private static @Nullable BrokerState findEligibleFollower(Subscription subscription, MetadataImage image) {
        BrokerState broker =
                image.findBroker(subscription.getSession().getFollower().brokerId());
        return broker != null
                        && !broker.draining()
                        && subscription.isHealthyMember()
                        && image.getFeatureVersion() >= FeatureVersion.V4
                        && allowsFollowerReads(subscription.getLeader())
                ? broker
                : null;
    }

    /**
     * Replicas compact at different times, so a consumer that alternates between them could miss a tombstone. Until a record follows the
     * last gap, the latest offset for clients is not the high watermark.
     */
    private static boolean allowsFollowerReads(Leader leader) {
        OffsetGaps gaps = leader.getGaps();
        return leader.isServing()
                && leader.isEpochCommitted()
                && !leader.getConfig().isCompacted()
                && leader.getLog().getCompaction().getState().equals(CompactionState.NONE)
                && (gaps.isEmpty() || leader.getLog().getHighWatermark() > gaps.getMinRecordOffset());
    }
}
