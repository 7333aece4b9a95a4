package io.epochlog.simulator.client;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.simulator.check.TransactionAttempt;
import io.epochlog.simulator.check.TransactionChecker;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.HashMap;
import java.util.Map;

/**
 * Ends the transactions that stay open after a forced election of their partition, with the outcome that the application knows. Any
 * other transaction that stays open fails the progress check.
 */
public final class UnknownOutcomeOperator extends ClientActor {
    private static final long REVIEW_INTERVAL_MS = 500;

    /** A leader resolves the transactions with a known outcome within this time. */
    private static final long MIN_OPEN_MS = 3_000;

    /** A producer that was fenced while it waited for its commit never learns the outcome. */
    private static final long MAX_EVIDENCE_WAIT_MS = 8_000;

    private final SimulatedCluster cluster;
    private final TransactionChecker checker;
    private final Map<Position, Long> discoveryTimesMs = new HashMap<>();

    private record Position(int partitionIndex, long firstOffset) {}

    public UnknownOutcomeOperator(SimulatedCluster cluster, Topic topic, TransactionChecker checker) {
        super(cluster, topic);
        this.cluster = cluster;
        this.checker = checker;
        reviewLeaders();
    }

    @Override
    public boolean isDone() {
        return true;
    }

    @Override
    public long getLastProgressMs() {
        return simulation.getNowMs();
    }

    private void reviewLeaders() {
        simulation.scheduleMs(REVIEW_INTERVAL_MS, this::reviewLeaders);
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            for (int index = 0; index < TransactionalActor.countWrittenPartitions(topic); index++) {
                PartitionLeader leader = broker.findLeader(new PartitionId(topic.id(), index));
                if (leader != null && leader.getLog().getTransactions().isComplete()) {
                    leader.getLog().getTransactions().listOpenTransactions().stream()
                            .filter(open ->
                                    open.firstOffset() < leader.getGaps().getMinRecordOffset())
                            .forEach(open -> reviewTransaction(
                                    broker.getBrokerId(),
                                    leader.getPartitionId().index(),
                                    open));
                }
            }
        }
    }

    private void reviewTransaction(int leaderId, int partitionIndex, TransactionRange open) {
        long nowMs = simulation.getNowMs();
        long openMs =
                nowMs - discoveryTimesMs.computeIfAbsent(new Position(partitionIndex, open.firstOffset()), _ -> nowMs);
        TransactionAttempt attempt = checker.findAttempt(partitionIndex, open.firstOffset());
        boolean undecided = attempt != null && attempt.isOutcomeUnknown();
        if (openMs < (undecided ? MAX_EVIDENCE_WAIT_MS : MIN_OPEN_MS)) {
            return;
        }
        if (attempt != null && undecided) {
            attempt.recordGuessedAbort(partitionIndex);
        }
        client.sendRequest(
                leaderId,
                TransactionRequests.createUninitialized("", "", topic.name())
                        .withIdentity(open.producerId(), (short) open.producerEpoch())
                        .createMarker(partitionIndex, attempt != null && attempt.isCommitted()),
                1,
                _ -> {});
    }
}
