package io.epochlog.controller.health;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.IncarnationRange;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.ExitReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which incarnations can acknowledge no more writes. The only evidence is the watchdog's exit report, the process's own
 * next registration or record of its stop, a proven restart, or an operator's declaration. A timeout, a closed or refused connection, and another
 * process's registration are none: a partition, a proxy or a replacement causes the same. Confined to the state thread.
 */
public final class ExitEvidence {
    private static final Logger LOG = LoggerFactory.getLogger(ExitEvidence.class);

    /** Standbys receive exit reports too. Below feature version 4, the log holds nothing of this. */
    private final Map<Integer, IncarnationRange> localRangesByBrokerId = new HashMap<>();

    /** Returns whether {@code report} is that of a registered process. */
    public boolean recordExit(ControllerState state, ExitReport report) {
        BrokerEvidence evidence = state.findEvidence(report.nodeId());
        if (evidence == null || !evidence.registration().processId().equals(report.computeProcessId())) {
            return false;
        }
        addLocalRange(
                report.nodeId(),
                IncarnationRange.createSingleton(evidence.registration().incarnation()));
        return true;
    }

    /** Returns the ended incarnations once {@code message} has replaced the registration in {@code state} with {@code successor}. */
    public IncarnationRange assessRegistration(
            ControllerState state, BrokerIncarnation successor, BrokerMessage.Register message) {
        BrokerEvidence previous = state.findEvidence(successor.brokerId());
        if (previous == null) {
            return new IncarnationRange(0, successor.incarnation());
        }
        long incarnation = previous.registration().incarnation();
        UUID processId = previous.registration().processId();
        // R16: a recovered registration has no process ID, and stands for all incarnations before it.
        boolean recovered = Generations.isRecoveredIncarnation(incarnation);
        boolean sameProcess = recovered ? message.wasRegistered() : processId.equals(message.processId());
        IncarnationRange range = getEndedRange(state, successor.brokerId());
        return sameProcess
                        || previous.declaredLost()
                        || message.stoppedProcessIds().contains(processId)
                        || message.report().provenProcessIds().contains(processId)
                ? range.mergeRange(new IncarnationRange(recovered ? 0 : incarnation, incarnation + 1))
                : range;
    }

    /**
     * Returns {@link BrokerEvidence#movedIncarnation} once {@code successor} has registered, given the result of {@link
     * #assessRegistration}. Only one process can listen on a port, so a successor on the same host and endpoint has no running predecessor there.
     */
    public static long findMovedIncarnation(
            ControllerState state,
            BrokerIncarnation successor,
            BrokerMessage.Register message,
            IncarnationRange endedRange) {
        BrokerState previous = state.getImage().findBroker(successor.brokerId());
        if (previous == null || state.getImage().getFeatureVersion() < FeatureVersion.V4) {
            return 0;
        }
        BrokerEvidence evidence = state.getEvidence(successor.brokerId());
        String hostId = evidence.registration().hostId();
        boolean sameHost =
                previous.profile().peerEndpoint().equals(message.profile().peerEndpoint())
                        && (hostId == null || hostId.equals(message.hostId()));
        return sameHost || endedRange.containsIncarnation(previous.identity().incarnation())
                ? evidence.movedIncarnation()
                : successor.incarnation();
    }

    /**
     * R8: returns the brokers whose earlier processes can still form the partition's ISR on other hosts, or an empty list if they
     * cannot. Leaders serve without the controllers, so the reports of successors on copied disks would miss that ISR's later writes.
     */
    public static List<Integer> listMovedMemberIds(ControllerState state, PartitionState partition) {
        boolean isrUnknown = partition.hasRecoveredMember() || partition.isIsrUnknown();
        List<Integer> movedIds = partition.replicas().stream()
                .filter(brokerId -> {
                    BrokerIncarnation member = partition.findIsrMember(brokerId);
                    long movedIncarnation = state.getEvidence(brokerId).movedIncarnation();
                    return member == null
                            ? isrUnknown && movedIncarnation > 0
                            : movedIncarnation > member.incarnation();
                })
                .toList();
        return movedIds.size() >= (isrUnknown ? 2 : partition.isr().size()) ? movedIds : List.of();
    }

    /** Returns the union of {@link #listMovedMemberIds} over the partitions without a leader. */
    public static List<Integer> listAwaitedMovedIds(ControllerState state) {
        return state.getPartitionIndex().leaderless().stream()
                .map(state.getImage()::findPartition)
                .filter(Objects::nonNull)
                .flatMap(partition -> listMovedMemberIds(state, partition).stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The operator's statement that no incarnation before {@code successor} runs. */
    public void declareStopped(WriteBatch batch, BrokerIncarnation successor) {
        BrokerIncarnation latest = RequestException.requireBroker(batch.getImage(), successor.brokerId())
                .identity();
        if (successor.incarnation() < 1 || successor.incarnation() > latest.incarnation()) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST, "the latest incarnation is " + latest + ", not " + successor);
        }
        recordRange(batch, successor.brokerId(), new IncarnationRange(0, successor.incarnation()));
        BrokerEvidence evidence = batch.getState().getEvidence(successor.brokerId());
        if (evidence.movedIncarnation() <= successor.incarnation()) {
            batch.addRecord(new ControllerRecord.PutEvidence(successor.brokerId(), evidence.withMovedIncarnation(0)));
        }
        batch.addCommitCallback(() -> LOG.warn("The processes before broker {} were declared stopped", successor));
    }

    /** Writes to the log what only this controller knows. */
    public void replicateEvidence(WriteBatch batch, int brokerId) {
        BrokerEvidence evidence = batch.getState().getEvidence(brokerId);
        IncarnationRange range = getEndedRange(batch.getState(), brokerId);
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V4 && !range.equals(evidence.endedIncarnations())) {
            recordRange(batch, brokerId, range);
        }
    }

    public void recordRange(WriteBatch batch, int brokerId, IncarnationRange endedRange) {
        IncarnationRange range = getEndedRange(batch.getState(), brokerId).mergeRange(endedRange);
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V4) {
            batch.addRecord(new ControllerRecord.PutEvidence(
                    brokerId, batch.getState().getEvidence(brokerId).withEndedIncarnations(range)));
        } else {
            batch.addCommitCallback(() -> addLocalRange(brokerId, range));
        }
    }

    public boolean hasEnded(ControllerState state, BrokerIncarnation member) {
        BrokerEvidence evidence = state.findEvidence(member.brokerId());
        return evidence != null
                && (getEndedRange(state, member.brokerId()).containsIncarnation(member.incarnation())
                        || (evidence.declaredLost() && evidence.registration().incarnation() == member.incarnation()));
    }

    /** Returns the last incarnation before {@code successor} that is not known to have ended, or -1. */
    public long findUnendedPredecessor(ControllerState state, BrokerIncarnation successor) {
        IncarnationRange range = getEndedRange(state, successor.brokerId());
        return (range.containsIncarnation(successor.incarnation() - 1) ? range.start() : successor.incarnation()) - 1;
    }

    private IncarnationRange getEndedRange(ControllerState state, int brokerId) {
        return Objects.requireNonNullElse(state.getEvidence(brokerId).endedIncarnations(), IncarnationRange.NONE)
                .mergeRange(localRangesByBrokerId.getOrDefault(brokerId, IncarnationRange.NONE));
    }

    private void addLocalRange(int brokerId, IncarnationRange range) {
        localRangesByBrokerId.merge(brokerId, range, IncarnationRange::mergeRange);
    }
}
