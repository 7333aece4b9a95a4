package io.epochlog.controller.admin;

import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.state.ControllerRecord.PutPendingDeletion;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a deletion or forced election from succeeding while the old ISR can acknowledge writes. Leaders serve without the
 * controllers, but each commit needs every recorded member (R5). An ISR is therefore <i>fenced</i> once one member has applied
 * the change, or has ended by the {@link ExitEvidence}. R17: an undeletion of records waits likewise, since a fenced leader can no
 * longer confirm the previous log start. Confined to the state thread, for one activation.
 */
public final class WriteFencing {
    private final BrokerReports reports;

    private final ExitEvidence exits;
    private final LongSupplier clockMs;
    private final List<Waiter> waiters = new ArrayList<>();

    public WriteFencing(BrokerReports reports, ExitEvidence exits, LongSupplier clockMs) {
        this.clockMs = clockMs;
        this.reports = reports;

        this.exits = exits;
    }

    /** Runs the operation of {@code request}, unless it concerns an ISR that is not fenced and has no live member. */
    public ControllerReply executeRequest(
            WriteBatch batch, ControllerRequest request, Supplier<ControllerReply> operation) {
        if (request instanceof ControllerRequest.UndeleteRecords undelete) {
            return undeleteRecords(batch, undelete, operation);
        }
        MetadataImage image = batch.getImage();
        Topic storedTopic =
                request instanceof ControllerRequest.DeleteTopic delete ? image.findTopic(delete.topicId()) : null;
        Topic deletedTopic = storedTopic == null || storedTopic.isHidden() ? null : storedTopic;
        List<PartitionState> partitions = request instanceof ControllerRequest.ForceElection force
                ? List.of(RequestException.requirePartition(image, force.partitionId()))
                : deletedTopic == null ? List.of() : deletedTopic.partitions();
        List<List<BrokerIncarnation>> isrs = listPossibleIsrs(batch.getState(), partitions);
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

    /** Only the reply waits for unreachable brokers. A refusal would let {@code undelete.retention.ms} pass meanwhile. */
    private ControllerReply undeleteRecords(
            WriteBatch batch, ControllerRequest.UndeleteRecords request, Supplier<ControllerReply> operation) {
        MetadataImage image = batch.getImage();
        List<PartitionState> partitions = request.startOffsets().keySet().stream()
                .map(partitionId -> RequestException.requirePartition(image, partitionId))
                .filter(partition -> !partition.hiddenRanges().isEmpty())
                .toList();
        List<List<BrokerIncarnation>> isrs = listPossibleIsrs(batch.getState(), partitions);
        ControllerReply reply = operation.get();
        if (!isrs.isEmpty()) {
            Topic topic = RequestException.requireTopic(image, getTopicId(request));
            batch.addVersion3Record(new PutPendingDeletion(topic.name(), topic.id(), image.getIndex(), isrs));
        }
        return reply;
    }

    private static UUID getTopicId(ControllerRequest.UndeleteRecords request) {
        return request.startOffsets().keySet().iterator().next().topicId();
    }

    /** Returns the change of the request's topic that must be fenced before the request is executed, or answered. */
    public static @Nullable PutPendingDeletion findPendingDeletion(ControllerState state, ControllerRequest request) {
        return switch (request) {
            case ControllerRequest.CreateTopic create
            when state.getImage().findTopic(create.name()) == null ->
                state.getPendingDeletions().get(create.name());
            case ControllerRequest.DeleteTopic delete -> findPendingDeletion(state, delete.topicId());
            case ControllerRequest.UndeleteTopic undelete -> findPendingDeletion(state, undelete.topicId());
            case ControllerRequest.UndeleteRecords undelete
            when !undelete.startOffsets().isEmpty() -> findPendingDeletion(state, getTopicId(undelete));
            default -> null;
        };
    }

    private static @Nullable PutPendingDeletion findPendingDeletion(ControllerState state, UUID topicId) {
        return state.getPendingDeletions().values().stream()
                .filter(deletion -> deletion.topicId().equals(topicId))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a pending deletion names {@code brokerId}, which must then stay in the image for a declaration. */
    public static boolean isAwaitingBroker(ControllerState state, int brokerId) {
        return state.getPendingDeletions().values().stream()
                .flatMap(deletion -> deletion.isrs().stream())
                .flatMap(List::stream)
                .anyMatch(member -> member.brokerId() == brokerId);
    }

    /** Runs {@code onFenced}, or {@code onFailure} once all members of an ISR that is not fenced have failed. */
    public void awaitFencing(PutPendingDeletion deletion, Runnable onFenced, Consumer<ControllerReply> onFailure) {
        waiters.add(new Waiter(deletion, clockMs.getAsLong(), onFenced, onFailure));
    }

    public void runRound(WriteBatch batch) {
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
            if (mayServeReads(batch.getState(), waiter)) {
                return false;
            }
            batch.addCommitCallback(waiter.onFenced());
            return true;
        }
        String subject =
                batch.getImage().findTopic(deletion.topicName()) == null ? "deletion" : "undeletion of records";
        try {
            requireLiveMembers(
                    batch.getImage(),
                    selectUnfenced(batch.getState(), deletion),
                    "the " + subject + " of topic=" + deletion.topicName() + " is incomplete");
            return false;
        } catch (RequestException e) {
            batch.addCommitCallback(() -> waiter.onFailure().accept(e.getReply()));
            return true;
        }
    }

    /**
     * R10: a leader that lacks a topic's deletion answers Fetch without asking its ISR, until its last confirmation expires. It does
     * ask before it reports a log start, so an undeletion of records need not wait.
     */
    private boolean mayServeReads(ControllerState state, Waiter waiter) {
        if (state.getImage().findTopic(waiter.deletion().topicName()) != null) {
            return false;
        }
        Set<BrokerIncarnation> informedMembers =
                listInformedMembers(state, waiter.deletion().previousIndex() + 1);
        return clockMs.getAsLong() - waiter.startMs() < ControllerChannel.RECENT_CONFIRMATION_MS
                && waiter.deletion().isrs().stream()
                        .flatMap(List::stream)
                        .anyMatch(member -> state.getImage().isLive(member) && !informedMembers.contains(member));
    }

    private List<List<BrokerIncarnation>> listPossibleIsrs(ControllerState state, List<PartitionState> partitions) {
        return partitions.stream()
                .flatMap(partition -> streamPossibleIsrs(state, partition))
                .distinct()
                .toList();
    }

    /** R16: before a recovery or a rollback of the metadata, any two replicas can have formed the ISR. */
    private Stream<List<BrokerIncarnation>> streamPossibleIsrs(ControllerState state, PartitionState partition) {
        if (!partition.hasRecoveredMember() && !partition.isIsrUnknown()) {
            return partition.lastStart() == null
                    ? Stream.empty()
                    : Stream.of(partition.isr().stream()
                            .sorted(Comparator.comparingInt(BrokerIncarnation::brokerId))
                            .toList());
        }
        List<BrokerIncarnation> members = partition.replicas().stream()
                .flatMap(brokerId -> streamPossibleMembers(state, partition, brokerId))
                .toList();
        return members.stream()
                .flatMap(first -> members.stream()
                        .filter(second -> second.brokerId() > first.brokerId())
                        .map(second -> List.of(first, second)));
    }

    /** After a rollback, the member can be the broker's latest incarnation, or any that this has replaced since the recorded one. */
    private Stream<BrokerIncarnation> streamPossibleMembers(
            ControllerState state, PartitionState partition, int brokerId) {
        boolean recovered = partition.hasRecoveredMember();
        long recordedIncarnation = partition.isr().stream()
                .filter(member -> recovered || member.brokerId() == brokerId)
                .mapToLong(BrokerIncarnation::incarnation)
                .min()
                .orElse(1);
        if (recovered) {
            return Stream.of(new BrokerIncarnation(brokerId, recordedIncarnation));
        }
        BrokerIncarnation latest = new BrokerIncarnation(brokerId, state.getLastIncarnation(brokerId));
        long predecessor = exits.findUnendedPredecessor(state, latest);
        return predecessor < recordedIncarnation
                ? Stream.of(latest)
                : Stream.of(latest, new BrokerIncarnation(brokerId, predecessor));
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
        Set<BrokerIncarnation> informedMembers = listInformedMembers(state, changeIndex);
        List<List<BrokerIncarnation>> isrs = new ArrayList<>();
        for (PartitionState partition : offsetsTopic.partitions()) {
            if (partition.leader() == null || !partition.isEpochStarted()) {
                isrs.addAll(selectUnfenced(
                        state,
                        streamPossibleIsrs(state, partition).toList(),
                        state.getImage().getIndex()));
            } else if (!informedMembers.contains(partition.leader())) {
                isrs.add(partition.isr());
            }
        }
        return isrs;
    }

    private Set<BrokerIncarnation> listInformedMembers(ControllerState state, long changeIndex) {
        return reports.selectInformedBrokers(state.getImage(), changeIndex);
    }

    private List<List<BrokerIncarnation>> selectUnfenced(
            ControllerState state, List<List<BrokerIncarnation>> isrs, long changeIndex) {
        if (isrs.isEmpty()) {
            return isrs;
        }
        Set<BrokerIncarnation> informedMembers = listInformedMembers(state, changeIndex);
        return isrs.stream()
                .filter(isr -> isr.stream()
                        .noneMatch(member -> informedMembers.contains(member) || exits.hasEnded(state, member)))
                .toList();
    }

    private static void requireLiveMembers(MetadataImage image, List<List<BrokerIncarnation>> isrs, String outcome) {
        Set<Integer> unreachableIds = new TreeSet<>();
        Set<Integer> replacedIds = new TreeSet<>();
        for (List<BrokerIncarnation> isr : isrs) {
            if (isr.stream().noneMatch(image::isLive)) {
                List<BrokerIncarnation> latestMembers =
                        isr.stream().filter(member -> isLatest(image, member)).toList();
                latestMembers.forEach(member -> unreachableIds.add(member.brokerId()));
                if (latestMembers.isEmpty()) {
                    isr.forEach(member -> replacedIds.add(member.brokerId()));
                }
            }
        }
        if (!unreachableIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.TIMED_OUT,
                    outcome + ", because brokers " + unreachableIds
                            + " are unreachable and may still acknowledge writes; reconnect them, or make sure that they are stopped and run 'epochlog broker declare-lost', and retry");
        }
        if (!replacedIds.isEmpty()) {
            throw new RequestException(
                    ControllerError.TIMED_OUT,
                    outcome + ", because earlier processes of brokers " + replacedIds
                            + " may still acknowledge writes: nothing proves their exit; make sure that they are stopped, run 'epochlog broker declare-stopped "
                            + replacedIds.stream().map(String::valueOf).collect(Collectors.joining(" "))
                            + "', and retry");
        }
    }

    private static boolean isLatest(MetadataImage image, BrokerIncarnation member) {
        BrokerState broker = image.findBroker(member.brokerId());
        return broker != null && broker.identity().equals(member);
    }

    private record Waiter(
            PutPendingDeletion deletion, long startMs, Runnable onFenced, Consumer<ControllerReply> onFailure) {}
}
