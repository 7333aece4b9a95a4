package io.epochlog.simulator.client;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.simulator.check.TransactionAttempt;
import io.epochlog.simulator.check.TransactionChecker;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.jspecify.annotations.Nullable;

/**
 * Ends the transactions whose outcome is unknown after a forced election of their partition or of the offsets log, with the outcome that the application knows. Any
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
    private final RegistrationLosses losses;
    private final Map<OpenTransaction, Long> discoveryTimesMs = new HashMap<>();

    /** {@code attempt} is null if no client has seen the transaction's first batch, so that it cannot have committed. */
    private record OpenTransaction(
            String topicName,
            int partitionIndex,
            ProducerIdentity producer,
            @Nullable TransactionAttempt attempt) {}

    public UnknownOutcomeOperator(
            SimulatedCluster cluster, Topic topic, TransactionChecker checker, RegistrationLosses losses) {
        super(cluster, topic);
        this.cluster = cluster;
        this.checker = checker;
        this.losses = losses;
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
        boolean offsetsLogForced = losses.hasAnyLoss();
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            for (int index = 0; index < TransactionalActor.countWrittenPartitions(topic); index++) {
                PartitionLeader leader = broker.findLeader(new PartitionId(topic.id(), index));
                if (leader != null && leader.getLog().getTransactions().isComplete()) {
                    reviewRecords(broker, leader);
                }
            }
        }
        Topic offsets = cluster.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME);
        for (int index = 0;
                offsetsLogForced
                        && offsets != null
                        && index < offsets.partitions().size();
                index++) {
            BrokerIncarnation leader = offsets.partitions().get(index).leader();
            if (leader != null) {
                reviewPendingOffsets(leader.brokerId(), index);
            }
        }
    }

    private void reviewRecords(SimulatedBroker broker, PartitionLeader leader) {
        int leaderId = broker.getBrokerId();
        Participants participants = broker.node()
                .getReplicas(broker.selectRuntime(leader.getPartitionId()).shardIndex())
                .getTransactionParticipants();
        int index = leader.getPartitionId().index();
        for (TransactionRange open : leader.getLog().getTransactions().listOpenTransactions()) {
            if (participants.isOutcomeUnknown(leader.getPartitionId(), open)
                    && (losses.mayBeLost(open.producerId())
                            || open.firstOffset() < leader.getGaps().getMinRecordOffset())) {
                reviewTransaction(
                        leaderId,
                        new OpenTransaction(
                                topic.name(),
                                index,
                                new ProducerIdentity(open.producerId(), open.producerEpoch()),
                                checker.findAttempt(index, open.firstOffset())));
            }
        }
    }

    private void reviewPendingOffsets(int leaderId, int index) {
        DescribeProducersRequestData request = new DescribeProducersRequestData();
        request.topics()
                .add(new DescribeProducersRequestData.TopicRequest()
                        .setName(Topic.OFFSETS_TOPIC_NAME)
                        .setPartitionIndexes(List.of(index)));
        client.<DescribeProducersResponseData>sendRequest(leaderId, request, 0, response -> {
            if (response != null) {
                for (var state :
                        response.topics().getFirst().partitions().getFirst().activeProducers()) {
                    if (!losses.mayBeLost(state.producerId())) {
                        continue;
                    }
                    ProducerIdentity producer = new ProducerIdentity(state.producerId(), state.producerEpoch());
                    reviewTransaction(
                            leaderId,
                            new OpenTransaction(
                                    Topic.OFFSETS_TOPIC_NAME, index, producer, checker.findLastAttempt(producer)));
                }
            }
        });
    }

    private void reviewTransaction(int leaderId, OpenTransaction open) {
        long nowMs = simulation.getNowMs();
        long openMs = nowMs - discoveryTimesMs.computeIfAbsent(open, _ -> nowMs);
        TransactionAttempt attempt = open.attempt();
        boolean undecided = attempt != null && attempt.isOutcomeUnknown();
        if (openMs < (undecided ? MAX_EVIDENCE_WAIT_MS : MIN_OPEN_MS)) {
            return;
        }
        if (attempt != null && undecided && open.topicName().equals(topic.name())) {
            attempt.recordGuessedAbort(open.partitionIndex());
        }
        client.sendRequest(
                leaderId,
                TransactionRequests.createUninitialized("", "", open.topicName())
                        .withIdentity(open.producer().producerId(), (short)
                                open.producer().epoch())
                        .createMarker(open.partitionIndex(), attempt != null && attempt.isCommitted()),
                1,
                _ -> {});
    }
}
