package io.epochlog.controller.recovery;

import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataHistory;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R16: holds an operator's change back until a majority of brokers has persisted it, and maintains the members of that
 * majority. Failovers never wait for it. Confined to the state thread, for one activation.
 */
public final class BarrierTracker {
    private static final Logger LOG = LoggerFactory.getLogger(BarrierTracker.class);
    private static final int MAX_PENDING_REPLIES = 100_000;

    private final BrokerReports reports;
    private final Consumer<WriteBatch> stabilityListener;
    private final Deque<PendingReply> pendingReplies = new ArrayDeque<>();

    /** {@code stabilityListener} adds what waited for a barrier to the batch that marks it stable. */
    public BarrierTracker(BrokerReports reports, Consumer<WriteBatch> stabilityListener) {
        this.reports = reports;
        this.stabilityListener = stabilityListener;
    }

    /** Runs the operation of {@code request}, behind a barrier if a recovery must not undo it. */
    public ControllerReply executeRequest(
            WriteBatch batch, ControllerRequest request, Supplier<ControllerReply> operation) {
        if (!needsBarrier(request)) {
            return operation.get();
        }
        batch.addBarrier();
        ControllerReply reply = operation.get();
        if (request instanceof ControllerRequest.DeclareLost declare) {
            addAllBrokersIfNoMembers(batch);
            removeMembers(batch, brokerId -> brokerId == declare.broker().brokerId());
            return reply;
        }
        if (request instanceof ControllerRequest.ForceElection) {
            addAllBrokersIfNoMembers(batch);
            prepareForcedElection(batch);
        }
        if (!hasLiveMajority(batch.getImage()) || pendingReplies.size() >= MAX_PENDING_REPLIES) {
            throw createRefusal(batch, "this change");
        }
        if (needsTwoCopies(request)) {
            requireSecondMember(batch);
        }
        return reply;
    }

    /** Runs {@code sendReply} once the batch has committed and, for an operator's change, its barrier is stable. */
    public void scheduleReply(WriteBatch batch, ControllerRequest request, ControllerReply reply, Runnable sendReply) {
        MetadataHistory history = batch.getImage().getHistory();
        // Without a live majority only DeclareLost succeeds, and the operator needs its reply to declare the next
        // broker.
        boolean delayed = needsBarrier(request)
                && !(reply instanceof ControllerReply.Failure)
                && !history.isStable()
                && hasLiveMajority(batch.getImage())
                && !(request instanceof ControllerRequest.DeclareLost
                        && isAwaitingMemberAfterRecovery(batch.getImage()));
        PendingReply pending = new PendingReply(
                history.lastBarrier(),
                history.getRecoveryBarrier() < history.lastBarrier(),
                needsTwoCopies(request),
                sendReply);
        batch.addCommitCallback(delayed ? () -> pendingReplies.add(pending) : sendReply);
    }

    public void runRound(WriteBatch batch) {
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V2) {
            Map<Integer, MetadataReport> confirmations = reports.selectConfirmations(batch.getImage());
            raiseStableBarrier(batch, confirmations);
            updateMembers(batch, confirmations.keySet());
        }
    }

    /** Draining is left out: it lasts only until the broker's next start, and a stopping broker must not wait. */
    private static boolean needsBarrier(ControllerRequest request) {
        return switch (request) {
            case ControllerRequest.CreateTopic create -> !create.validateOnly();
            case ControllerRequest.AddPartitions add -> !add.validateOnly();
            case ControllerRequest.AlterTopicSettings alter -> !alter.validateOnly();
            case ControllerRequest.DeleteTopic _,
                    ControllerRequest.UndeleteTopic _,
                    ControllerRequest.UndeleteRecords _,
                    ControllerRequest.PurgeRecords _,
                    ControllerRequest.DeleteRecords _,
                    ControllerRequest.AlterAcls _,
                    ControllerRequest.AlterUser _,
                    ControllerRequest.AlterQuotas _,
                    ControllerRequest.BindProducerIds _,
                    ControllerRequest.AllocateProducerIds _,
                    ControllerRequest.DeclareLost _,
                    ControllerRequest.ForceElection _,
                    ControllerRequest.Reassign _,
                    ControllerRequest.ReassignShards _,
                    ControllerRequest.CancelReassignment _,
                    ControllerRequest.Decommission _,
                    ControllerRequest.CancelDecommission _,
                    ControllerRequest.SetReassignmentThrottle _,
                    ControllerRequest.SetProtection _,
                    ControllerRequest.AlterClusterSettings _,
                    ControllerRequest.FinalizeUpgrade _ -> true;
            default -> false;
        };
    }

    /** These requests give up the other brokers. A forced election's leader accepts no write before a second broker is live. */
    private static boolean needsTwoCopies(ControllerRequest request) {
        return !(request instanceof ControllerRequest.ForceElection
                || request instanceof ControllerRequest.DeclareLost);
    }

    /** A live broker is about to join, so the reply only waits for it. */
    private static void requireSecondMember(WriteBatch batch) {
        List<Integer> awaitedIds = listAwaitedMemberIds(batch);
        if (!awaitedIds.isEmpty() && awaitedIds.stream().noneMatch(brokerId -> isLive(batch.getImage(), brokerId))) {
            throw new RequestException(
                    ControllerError.TIMED_OUT,
                    "a second broker must persist this change; start one of brokers " + awaitedIds
                            + ", or run 'epochlog broker declare-lost' for those whose disks are lost, and retry");
        }
    }

    /**
     * A forced election can leave one member, whose disk would have the only copy of a change. Returns the other brokers that are
     * not declared lost in that case, and otherwise none.
     */
    private static List<Integer> listAwaitedMemberIds(WriteBatch batch) {
        List<Integer> memberIds = batch.getImage().getHistory().quorum().listBrokerIds();
        return memberIds.size() != 1
                ? List.of()
                : listEligibleIds(batch).stream()
                        .filter(brokerId -> !memberIds.contains(brokerId)
                                && !batch.getState().getEvidence(brokerId).declaredLost())
                        .toList();
    }

    /** A recovery's majority can include a disk from a backup, so a silent member may hold a change that the image lacks. */
    private static boolean isAwaitingMemberAfterRecovery(MetadataImage image) {
        return !image.getHistory().isGenerationStable()
                && image.getHistory().quorum().listBrokerIds().stream()
                        .map(image::findBroker)
                        .anyMatch(broker -> broker != null
                                && Generations.isRecoveredIncarnation(
                                        broker.identity().incarnation()));
    }

    /** For changes that no operator waits for. Deletions and some new leaders wait while a barrier is not stable. */
    public static boolean canAddBarrier(MetadataImage image) {
        return image.getHistory().isStable() && hasLiveMajority(image);
    }

    public static boolean hasLiveMajority(MetadataImage image) {
        return image.getHistory().quorum().hasMajority(brokerId -> isLive(image, brokerId));
    }

    private static boolean isLive(MetadataImage image, int brokerId) {
        BrokerState broker = image.findBroker(brokerId);
        return broker != null && broker.live();
    }

    private static RequestException createRefusal(WriteBatch batch, String subject) {
        List<Integer> brokerIds = batch.getImage().getHistory().quorum().listBrokerIds();
        List<Integer> failedIds = brokerIds.stream()
                .filter(brokerId -> !isLive(batch.getImage(), brokerId))
                .toList();
        return new RequestException(
                ControllerError.TIMED_OUT,
                (batch.getImage().getHistory().isGenerationStable() ? "a majority" : "each") + " of brokers "
                        + brokerIds + " must persist " + subject
                        + (failedIds.isEmpty()
                                ? ", which is still in progress; retry"
                                : ", and brokers " + failedIds
                                        + " are down; start them, or run 'epochlog broker declare-lost' for those whose disks are lost, and retry"));
    }

    /** Forcing gives up the data of the failed brokers, so their copies of the metadata must not block it. */
    private static void prepareForcedElection(WriteBatch batch) {
        MetadataImage image = batch.getImage();
        if (!image.getHistory().isGenerationStable()) {
            throw createRefusal(batch, "the recovered metadata");
        }
        if (!hasLiveMajority(image)) {
            removeMembers(batch, brokerId -> !isLive(image, brokerId));
        }
    }

    /** Lets an operator remove brokers that failed before the first majority formed, and that would prevent it. */
    private static void addAllBrokersIfNoMembers(WriteBatch batch) {
        MetadataHistory history = batch.getImage().getHistory();
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V2
                && history.quorum().equals(BrokerQuorum.EMPTY)) {
            putQuorum(batch, new BrokerQuorum(listEligibleIds(batch), List.of(), history.lastBarrier()));
        }
    }

    private static void removeMembers(WriteBatch batch, IntPredicate isLost) {
        putQuorum(batch, batch.getImage().getHistory().quorum().removeMembers(isLost));
    }

    private static void putQuorum(WriteBatch batch, BrokerQuorum quorum) {
        if (!quorum.equals(batch.getImage().getHistory().quorum())) {
            batch.changeImage(new MetadataRecord.SetBrokerQuorum(quorum));
            batch.addCommitCallback(() -> LOG.debug("The metadata is persisted by {}", quorum));
        }
    }

    private void raiseStableBarrier(WriteBatch batch, Map<Integer, MetadataReport> confirmations) {
        MetadataHistory history = batch.getImage().getHistory();
        if (history.quorum().memberIds().isEmpty() || isAwaitingMemberAfterRecovery(batch.getImage())) {
            return;
        }
        confirmations.values().stream()
                .mapToLong(MetadataReport::persistedBarrier)
                .filter(barrier -> barrier > history.stableBarrier() && barrier <= history.lastBarrier())
                .distinct()
                .filter(barrier -> history.quorum()
                        .hasMajority(brokerId -> confirmations
                                        .getOrDefault(brokerId, MetadataReport.EMPTY)
                                        .persistedBarrier()
                                >= barrier))
                .max()
                .ifPresent(barrier -> {
                    batch.changeImage(new MetadataRecord.SetBarriers(history.lastBarrier(), barrier));
                    stabilityListener.accept(batch);
                    boolean awaitsMember = !listAwaitedMemberIds(batch).isEmpty();
                    Predicate<PendingReply> isPersisted =
                            pending -> pending.barrier() <= barrier && !(awaitsMember && pending.needsTwoCopies());
                    if (pendingReplies.stream().filter(isPersisted).anyMatch(PendingReply::needsSecondBarrier)) {
                        batch.addBarrier();
                    }
                    long lastBarrier = batch.getImage().getHistory().lastBarrier();
                    batch.addCommitCallback(() -> sendReplies(isPersisted, lastBarrier));
                });
    }

    private void sendReplies(Predicate<PendingReply> isPersisted, long lastBarrier) {
        List<PendingReply> persistedReplies =
                pendingReplies.stream().filter(isPersisted).toList();
        pendingReplies.removeIf(isPersisted);
        for (PendingReply pending : persistedReplies) {
            if (pending.needsSecondBarrier()) {
                pendingReplies.add(new PendingReply(lastBarrier, false, pending.needsTwoCopies(), pending.sender()));
            } else {
                pending.sender().run();
            }
        }
    }

    /**
     * A broker joins only once it has an image, since otherwise it could confirm nothing after a power loss. It leaves
     * when its decommissioning begins, while it still runs and can persist its own departure.
     */
    private static void updateMembers(WriteBatch batch, Set<Integer> confirmingIds) {
        removeMembers(batch, brokerId -> batch.getImage().findBroker(brokerId) == null);
        MetadataHistory history = batch.getImage().getHistory();
        BrokerQuorum quorum = history.quorum();
        if ((history.stableBarrier() < quorum.barrier() || !history.isGenerationStable())
                && !quorum.memberIds().isEmpty()) {
            return;
        }
        Set<Integer> currentIds = new HashSet<>(quorum.memberIds());
        List<Integer> memberIds = listEligibleIds(batch).stream()
                .filter(brokerId -> currentIds.contains(brokerId)
                        || (confirmingIds.contains(brokerId) && isLive(batch.getImage(), brokerId)))
                .toList();
        // The first members overlap with no earlier majority, so they must be a majority of the brokers, live or not.
        // Once an operator has removed every member, only the live brokers count.
        long candidateCount = listEligibleIds(batch).stream()
                .filter(brokerId -> quorum.equals(BrokerQuorum.EMPTY) || isLive(batch.getImage(), brokerId))
                .count();
        if (currentIds.isEmpty() && 2L * memberIds.size() <= candidateCount) {
            return;
        }
        if (memberIds.isEmpty() || memberIds.equals(quorum.memberIds())) {
            putQuorum(batch, new BrokerQuorum(quorum.memberIds(), List.of(), quorum.barrier()));
        } else {
            // A recovery from copies that name no members takes any majority of the brokers, so one of those must
            // learn of the first members before they acknowledge a change on their own.
            List<Integer> previousIds = quorum.equals(BrokerQuorum.EMPTY) ? listEligibleIds(batch) : quorum.memberIds();
            batch.addBarrier();
            putQuorum(
                    batch,
                    new BrokerQuorum(
                            memberIds,
                            previousIds,
                            batch.getImage().getHistory().lastBarrier()));
        }
    }

    private static List<Integer> listEligibleIds(WriteBatch batch) {
        return batch.getImage().getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .filter(brokerId -> !batch.getState().getEvidence(brokerId).decommissioning())
                .toList();
    }

    /**
     * A reply that waits until {@code barrier} is stable.
     *
     * @param needsSecondBarrier whether the change followed an unstable barrier. A copy with such a change refuses a recovered image
     *     without it only once the copy shows that stability ({@link MetadataHistory#getRecoveryBarrier}), so a majority must persist that too.
     */
    private record PendingReply(long barrier, boolean needsSecondBarrier, boolean needsTwoCopies, Runnable sender) {}
}
