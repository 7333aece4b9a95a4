package io.epochlog.controller.election;

import io.epochlog.controller.common.AbandonedDisks;
import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * R16: after a possible rollback, the log may lack elections and ISR changes. Each of those involved a <i>participant</i> of the
 * recorded state, so that state is valid if all its participants still run as they registered, and accept the log. Otherwise its
 * ISR becomes invalid, and the next election waits for every replica. Confined to the state thread.
 */
public final class RollbackGuard {
    /** Five blocks. A broker takes one at each start, and a running producer can have an ID from a lost block. */
    private static final long SKIPPED_PRODUCER_IDS_PER_BROKER = 20_000_000;

    /** Above this, the counter would reach the bits of a principal's index. */
    private static final long PRODUCER_ID_COUNTER_LIMIT = 1L << 40;

    private static final int PRODUCER_ID_RANGE_DIVISOR = 256;

    private final BrokerReports reports;
    private final FailureDetector detector;
    private final LeaderElections elections;
    private final int recordLimit;

    /** A round takes no further broker once its batch has {@code recordLimit} records or inputs. */
    public RollbackGuard(BrokerReports reports, FailureDetector detector, LeaderElections elections, int recordLimit) {
        this.reports = reports;
        this.detector = detector;
        this.elections = elections;
        this.recordLimit = recordLimit;
    }

    /** Returns what a rollback marker stands for. The lost entries may have ended any declaration of a loss. */
    public static List<ControllerRecord> listMarkerRecords(ControllerState state) {
        List<ControllerRecord> records = new ArrayList<>();
        Set<Integer> brokerIds = new TreeSet<>();
        for (BrokerState broker : state.getImage().getBrokers()) {
            int brokerId = broker.identity().brokerId();
            brokerIds.add(brokerId);
            BrokerEvidence evidence = state.getEvidence(brokerId);
            records.add(new ControllerRecord.PutEvidence(brokerId, evidence.withDeclaredLost(false)));
        }
        records.add(new ControllerRecord.SetUnconfirmedBrokers(brokerIds));
        records.add(new ControllerRecord.SetNextProducerId(
                state.getNextProducerId() + SKIPPED_PRODUCER_IDS_PER_BROKER * brokerIds.size()));
        return records;
    }

    /**
     * Returns the first producer ID of an activation. A lost history can have passed any fixed margin, or have begun with the same
     * marker, so a random number of IDs is skipped too. Its range is a fraction of the remaining IDs, which therefore never run out by it.
     */
    public static long selectNextProducerId(ControllerState state, long randomValue) {
        long producerId = state.getNextProducerId();
        long remainingCount = PRODUCER_ID_COUNTER_LIMIT - producerId % PRODUCER_ID_COUNTER_LIMIT;
        return isAwaitingBrokers(state)
                ? producerId + Math.floorMod(randomValue, remainingCount / PRODUCER_ID_RANGE_DIVISOR + 1)
                : producerId;
    }

    /** Returns whether it is still open if the ISR is valid. Until then it gets no new leader, member or assignment. */
    public static boolean isUnconfirmed(ControllerState state, PartitionState partition) {
        return isAwaitingBrokers(state) && hasParticipant(partition, state.getUnconfirmedBrokerIds()::contains);
    }

    /** Call when the broker's registered incarnation has failed, and before another replaces it. */
    public static void invalidateIfUnconfirmed(WriteBatch batch, LeaderElections elections, int brokerId) {
        if (!isAwaitingBrokers(batch.getState())
                || !batch.getState().getUnconfirmedBrokerIds().contains(brokerId)) {
            return;
        }
        List<PartitionId> partitionIds =
                batch.getState().getPartitionIndex().getLoad(brokerId).partitions();
        batch.countInputs(partitionIds.size());
        for (PartitionId partitionId : partitionIds) {
            PartitionState partition = batch.getPartition(partitionId);
            if (hasParticipant(partition, id -> id == brokerId)) {
                elections.invalidateIsr(batch, partitionId);
            }
        }
        removeUnconfirmed(batch, brokerId);
    }

    public void runRound(WriteBatch batch) {
        if (!isAwaitingBrokers(batch.getState())) {
            return;
        }
        Set<Integer> acceptingIds = reports.selectReports(report -> report.acceptsImage(batch.getImage()))
                .keySet();
        for (int brokerId : batch.getState().getUnconfirmedBrokerIds()) {
            BrokerState broker = batch.getImage().findBroker(brokerId);
            if (batch.getWorkCount() >= recordLimit) {
                return;
            } else if (broker != null && acceptingIds.contains(brokerId) && hasSentHeartbeat(broker)) {
                removeUnconfirmed(batch, brokerId);
                AbandonedDisks.recordAcceptance(batch, brokerId);
                elections.reconcileBroker(batch, brokerId);
            } else if (broker == null || !broker.live()) {
                invalidateIfUnconfirmed(batch, elections, brokerId);
            }
        }
    }

    private static boolean isAwaitingBrokers(ControllerState state) {
        return !state.getUnconfirmedBrokerIds().isEmpty() && state.getImage().getFeatureVersion() >= FeatureVersion.V4;
    }

    private boolean hasSentHeartbeat(BrokerState broker) {
        return !detector.getWalPositions(broker).isEmpty();
    }

    /** The participants are the leader, the ISR members and, until the first epoch starts, every replica (R3). */
    private static boolean hasParticipant(PartitionState partition, IntPredicate condition) {
        BrokerIncarnation leader = partition.leader();
        return (leader != null && condition.test(leader.brokerId()))
                || partition.isr().stream().anyMatch(member -> condition.test(member.brokerId()))
                || (partition.lastStart() == null
                        && partition.replicas().stream().anyMatch(condition::test));
    }

    private static void removeUnconfirmed(WriteBatch batch, int brokerId) {
        Set<Integer> brokerIds = new TreeSet<>(batch.getState().getUnconfirmedBrokerIds());
        brokerIds.remove(brokerId);
        batch.addRecord(new ControllerRecord.SetUnconfirmedBrokers(brokerIds));
    }
}
