package io.epochlog.controller;

import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord.PutPendingDeletion;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a deletion or forced election from succeeding while the old ISR can acknowledge writes. Leaders serve without the
 * controllers, but each commit needs every recorded member (R5). An ISR is therefore <i>fenced</i> once one member has applied
 * the change, has ended, or was declared lost. Confined to the state thread, for one activation.
 */
final class WriteFencing {
    private final BrokerReports reports;
    private final FailureDetector detector;
    private final ProcessExitMonitor exitMonitor;
    private final List<Waiter> waiters = new ArrayList<>();

    WriteFencing(BrokerReports reports, FailureDetector detector, ProcessExitMonitor exitMonitor) {
        this.reports = reports;
        this.detector = detector;
        this.exitMonitor = exitMonitor;
    }

    /** Runs the operation of {@code request}, unless it concerns an ISR that is not fenced and has no live member. */
    ControllerReply executeRequest(WriteBatch batch, ControllerRequest request, Supplier<ControllerReply> operation) {
        MetadataImage image = batch.getImage();
        Topic deletedTopic =
                request instanceof ControllerRequest.DeleteTopic(UUID topicId) ? image.findTopic(topicId) : null;
        List<PartitionState> partitions = request instanceof ControllerRequest.ForceElection force
                ? List.of(RequestException.requirePartition(image, force.partitionId()))
                : deletedTopic == null ? List.of() : deletedTopic.partitions();
        List<List<BrokerIncarnation>> isrs = partitions.stream()
                .flatMap(partition -> streamPossibleIsrs(image, partition))
                .distinct()
                .toList();
        requireLiveMembers(image, selectUnfenced(batch.getState(), isrs, image.getIndex()), "nothing was changed");
        if (deletedTopic != null) {
            requireLiveMembers(
                    image, selectUnfencedCoordinators(batch.getState(), image.getIndex()), "nothing was changed");
        }
        ControllerReply reply = operation.get();
        if (deletedTopic != null) {
            batch.addVersion3Record(
                    new PutPendingDeletion(deletedTopic.name(), deletedTopic.id(), image.getIndex(), isrs));
        }
        return reply;
    }

    /** Returns the deletion that must be fenced before a creation is executed, or before a deletion is answered. */
    static @Nullable PutPendingDeletion findPendingDeletion(ControllerState state, ControllerRequest request) {
        return switch (request) {
            case ControllerRequest.CreateTopic create
            when state.getImage().findTopic(create.name()) == null ->
                state.getPendingDeletions().get(create.name());
            case ControllerRequest.DeleteTopic(UUID topicId) ->
                state.getPendingDeletions().values().stream()
                        .filter(deletion -> deletion.topicId().equals(topicId))
                        .findFirst()
                        .orElse(null);
            default -> null;
        };
    }

    /** Runs {@code onFenced}, or {@code onFailure} once all members of an ISR that is not fenced have failed. */
    void awaitFencing(PutPendingDeletion deletion, Runnable onFenced, Consumer<ControllerReply> onFailure) {
        waiters.add(new Waiter(deletion, onFenced, onFailure));
    }

    void runRound(WriteBatch batch) {
        for (PutPendingDeletion deletion :
                batch.getState().getPendingDeletions().values()) {
            if (selectUnfenced(batch.getState(), deletion).isEmpty()) {
                batch.addVersion3Record(new PutPendingDeletion(
                        deletion.topicName(), deletion.topicId(), deletion.previousIndex(), List.of()));
            }
        }
        waiters.removeIf(waiter -> tryComplete(batch, waiter));
    }

    private boolean tryComplete(WriteBatch batch, Waiter waiter) {
        PutPendingDeletion deletion = waiter.deletion();
        if (!deletion.equals(batch.getState().getPendingDeletions().get(deletion.topicName()))) {
            batch.addCommitCallback(waiter.onFenced());
            return true;
        }
        try {
            requireLiveMembers(
                    batch.getImage(),
                    selectUnfenced(batch.getState(), deletion),
                    "the deletion of topic=" + deletion.topicName() + " is incomplete");
            return false;
        } catch (RequestException e) {
            batch.addCommitCallback(() -> waiter.onFailure().accept(e.getReply()));
            return true;
        }
    }

    /** R16: before a recovery or a rollback of the metadata, any two replicas can have formed the ISR. */
    private static Stream<List<BrokerIncarnation>> streamPossibleIsrs(MetadataImage image, PartitionState partition) {
        if (!partition.hasRecoveredMember() && !partition.isIsrUnknown()) {
            return partition.lastStart() == null
                    ? Stream.empty()
                    : Stream.of(partition.isr().stream()
                            .sorted(Comparator.comparingInt(BrokerIncarnation::brokerId))
                            .toList());
        }
        long recoveredIncarnation = partition.isr().stream()
                .mapToLong(BrokerIncarnation::incarnation)
                .min()
                .orElseThrow();
        IntFunction<BrokerIncarnation> toMember = brokerId -> partition.hasRecoveredMember()
                ? new BrokerIncarnation(brokerId, recoveredIncarnation)
                : Objects.requireNonNull(image.findBroker(brokerId)).identity();
        return partition.replicas().stream()
                .flatMap(firstId -> partition.replicas().stream()
                        .filter(secondId -> secondId > firstId)
                        .map(secondId -> List.of(toMember.apply(firstId), toMember.apply(secondId))));
    }

    private List<List<BrokerIncarnation>> selectUnfenced(ControllerState state, PutPendingDeletion deletion) {
        long changeIndex = deletion.previousIndex() + 1;
        List<List<BrokerIncarnation>> isrs = selectUnfenced(state, deletion.isrs(), changeIndex);
        return isrs.isEmpty() ? selectUnfencedCoordinators(state, changeIndex) : isrs;
    }

    /**
     * A coordinator that lacks a deletion would store commits for the recreated topic under the deleted ID. Its followers
     * do not prevent that, so the leader itself must have the deletion, or a member must know that its epoch has ended.
     */
    private List<List<BrokerIncarnation>> selectUnfencedCoordinators(ControllerState state, long changeIndex) {
        Topic offsetsTopic = state.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME);
        if (offsetsTopic == null) {
            return List.of();
        }
        Set<Integer> informedIds = listInformedIds(state, changeIndex);
        List<List<BrokerIncarnation>> isrs = new ArrayList<>();
        for (PartitionState partition : offsetsTopic.partitions()) {
            if (partition.leader() == null || !partition.isEpochStarted()) {
                isrs.addAll(selectUnfenced(
                        state,
                        streamPossibleIsrs(state.getImage(), partition).toList(),
                        state.getImage().getIndex()));
            } else if (!informedIds.contains(partition.leader().brokerId())) {
                isrs.add(partition.isr());
            }
        }
        return isrs;
    }

    private Set<Integer> listInformedIds(ControllerState state, long changeIndex) {
        return reports.selectReports(
                        report -> report.acceptsImage(state.getImage()) && report.imageIndex() >= changeIndex)
                .keySet();
    }

    private List<List<BrokerIncarnation>> selectUnfenced(
            ControllerState state, List<List<BrokerIncarnation>> isrs, long changeIndex) {
        if (isrs.isEmpty()) {
            return isrs;
        }
        Set<Integer> informedIds = listInformedIds(state, changeIndex);
        return isrs.stream()
                .map(isr -> isr.stream()
                        .filter(member -> !isDiskReplaced(state, member) && !isRelocated(state, member))
                        .toList())
                .filter(isr -> !isr.isEmpty()
                        && isr.stream()
                                .noneMatch(
                                        member -> informedIds.contains(member.brokerId()) || hasEnded(state, member)))
                .toList();
    }

    /**
     * A successor on another disk does not show that {@code member} has ended, so the other members decide. An ISR whose disks
     * were all replaced counts as fenced, because none of its members can be declared lost any more.
     */
    private static boolean isDiskReplaced(ControllerState state, BrokerIncarnation member) {
        BrokerEvidence evidence = state.findEvidence(member.brokerId());
        return evidence != null && evidence.losses().diskIncarnation() > member.incarnation();
    }

    /** A successor at another endpoint can run on a copy of the disk, so it counts like one on another disk. */
    private boolean isRelocated(ControllerState state, BrokerIncarnation member) {
        BrokerState broker = state.getImage().findBroker(member.brokerId());
        return broker != null && exitMonitor.getRelocationIncarnation(broker) > member.incarnation();
    }

    /** A refused connection alone shows nothing, because a firewall can reject those to a running process. */
    private boolean hasEnded(ControllerState state, BrokerIncarnation member) {
        BrokerState broker = state.getImage().findBroker(member.brokerId());
        return broker == null
                || !broker.identity().equals(member)
                || state.getEvidence(member.brokerId()).declaredLost()
                || (detector.hasEnded(broker)
                        && exitMonitor.hasObservedExit(
                                member.brokerId(),
                                state.getEvidence(member.brokerId())
                                        .registration()
                                        .processId()));
    }

    private static void requireLiveMembers(MetadataImage image, List<List<BrokerIncarnation>> isrs, String outcome) {
        List<Integer> brokerIds = isrs.stream()
                .filter(isr -> isr.stream().noneMatch(image::isLive))
                .flatMap(List::stream)
                .map(BrokerIncarnation::brokerId)
                .distinct()
                .sorted()
                .toList();
        if (!brokerIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.TIMED_OUT,
                    outcome + ", because brokers " + brokerIds
                            + " are unreachable and may still acknowledge writes; reconnect them, or make sure that they are stopped and run 'epochlog broker declare-lost', and retry");
        }
    }

    private record Waiter(PutPendingDeletion deletion, Runnable onFenced, Consumer<ControllerReply> onFailure) {}
}
