package io.epochlog.simulator.client;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.check.TransactionAttempt;
import io.epochlog.simulator.check.TransactionChecker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/** An application with one transactional ID. During faults it starts new instances while the previous ones keep running. */
public final class TransactionalActor extends ClientActor {
    /** A coordinator relies on an unnamed client with this EndTxn version to leave its epoch after a failure, as KafkaJS does. */
    public static final int KAFKAJS_END_VERSION = 1;

    private static final int MAX_PARTITION_COUNT = 3;

    final SimulatedCluster cluster;
    final TransactionChecker checker;
    final RegistrationLosses losses;
    final String transactionalId;
    final int protocolVersion;
    final int endVersion;
    final TransactionRequests initialRequests;
    final List<TransactionAttempt> attempts = new ArrayList<>();
    private final List<TransactionalProducer> runningInstances = new ArrayList<>();
    private final CoordinatorClient offsetObserver;
    private boolean initializing;
    private long lastProgressMs;

    /** {@code endVersion} is that of EndTxn. Version 5 selects the transaction protocol 2. */
    public TransactionalActor(
            SimulatedCluster cluster,
            Topic topic,
            TransactionChecker checker,
            RegistrationLosses losses,
            int endVersion) {
        super(cluster, topic);
        this.cluster = cluster;
        this.checker = checker;
        this.losses = losses;
        this.endVersion = endVersion;
        protocolVersion = endVersion < 5 ? 1 : 2;
        transactionalId = "processor" + protocolVersion;
        initialRequests =
                TransactionRequests.createUninitialized(transactionalId, transactionalId + "-input", topic.name());
        offsetObserver = new CoordinatorClient(
                this, client, FindCoordinatorRequest.CoordinatorType.GROUP, initialRequests.groupId());
        startInstance();
    }

    public static int countWrittenPartitions(Topic topic) {
        return Math.min(MAX_PARTITION_COUNT, topic.partitions().size());
    }

    @Override
    public boolean isDone() {
        return runningInstances.stream().allMatch(TransactionalProducer::isIdle);
    }

    @Override
    public long getLastProgressMs() {
        return lastProgressMs;
    }

    @Override
    public String toString() {
        return "transactionalId=" + transactionalId + " with instances=" + runningInstances;
    }

    /** Instances initialize one at a time, so that their order is known. */
    void startInstance() {
        if (!initializing) {
            initializing = true;
            TransactionalProducer instance = new TransactionalProducer(this);
            instance.initProducer(() -> {
                initializing = false;
                runningInstances.forEach(TransactionalProducer::markSuperseded);
                attempts.forEach(TransactionAttempt::recordFencing);
                runningInstances.add(instance);
            });
        }
    }

    /** Reads the stable offset as a new member of the group would, while {@code attempt} has a pending one. */
    void observeGroupOffset(TransactionAttempt attempt) {
        offsetObserver.<OffsetFetchResponseData>sendRequest(initialRequests.createStableOffsetFetch(), 7, response -> {
            if (TransactionRequests.readError(response) != Errors.NONE) {
                throw attempt.createViolation("OffsetFetch got response=" + response);
            }
            attempt.recordStableGroupOffset(TransactionRequests.readOffset(response));
        });
    }

    /** Returns the offset below which the controller has committed the deletion of the partition's records. */
    long findVisibleStartOffset(int partitionIndex) {
        PartitionState state = cluster.getImage().findPartition(new PartitionId(topic.id(), partitionIndex));
        return state == null ? 0 : state.getVisibleStartOffset();
    }

    void handleFencing(TransactionalProducer instance) {
        runningInstances.remove(instance);
        if (!instance.isSuperseded()) {
            startInstance();
        }
    }

    void recordProgress() {
        lastProgressMs = simulation.getNowMs();
    }
}
