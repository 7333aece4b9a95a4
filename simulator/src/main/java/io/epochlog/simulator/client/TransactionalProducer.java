package io.epochlog.simulator.client;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.check.TransactionAttempt;
import io.epochlog.simulator.check.TransactionChecker;
import io.epochlog.testkit.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;

/**
 * One instance of a {@link TransactionalActor}: reads its group's offset, writes records and the next offset in a transaction,
 * and repeats until it is fenced. It also aborts, gives up on batches, sends oversized ones, and stalls beyond its timeout.
 */
final class TransactionalProducer {

    private final TransactionalActor actor;
    private final RandomGenerator random;
    private final SimulatedClient client;
    private final CoordinatorClient transactionCoordinator;
    private final CoordinatorClient groupCoordinator;
    private final int timeoutMs;
    private final Map<Integer, Integer> nextSequencesByPartition = new HashMap<>();
    private final Map<Integer, List<MemoryRecords>> batchesByPartition = new TreeMap<>();
    private final List<TransactionalWrite> writes = new ArrayList<>();
    private TransactionRequests requests;
    private @Nullable TransactionAttempt attempt;

    /** An aborted transaction whose batches are sent again with the same epoch and sequences (T12). */
    private @Nullable TransactionAttempt repeatedAttempt;

    private long earlierCopyArrivalMs;
    private boolean superseded;
    private boolean fenced;

    TransactionalProducer(TransactionalActor actor) {
        this.actor = actor;
        random = actor.simulation.getRandom();
        client = new SimulatedClient(actor.cluster, actor.topic.name());
        client.startWatchdogResets(() -> !fenced);
        requests = actor.initialRequests;
        transactionCoordinator = new CoordinatorClient(
                actor, client, FindCoordinatorRequest.CoordinatorType.TRANSACTION, actor.transactionalId);
        groupCoordinator =
                new CoordinatorClient(actor, client, FindCoordinatorRequest.CoordinatorType.GROUP, requests.groupId());
        timeoutMs = random.nextBoolean() ? random.nextInt(300, 1_500) : 10_000;
    }

    boolean isIdle() {
        return attempt == null;
    }

    boolean isSuperseded() {
        return superseded;
    }

    void markSuperseded() {
        superseded = true;
    }

    @Override
    public String toString() {
        return "producerId=" + requests.producerId() + " epoch=" + requests.epoch() + " attemptId="
                + (attempt == null ? -1 : attempt.getId());
    }

    /** Gets the first identity, or raises the epoch after an error (KIP-360). */
    void initProducer(Runnable onInitialized) {
        MetadataImage requestImage = actor.losses.getLatestImage();
        this.<InitProducerIdResponseData>sendRequest(
                transactionCoordinator, requests.createInit(timeoutMs), 4, response -> {
                    setIdentity(response.producerId(), response.producerEpoch());
                    actor.losses.recordProducerId(response.producerId(), requestImage);
                    onInitialized.run();
                    scheduleTransaction();
                });
    }

    private void scheduleTransaction() {
        attempt = null;
        actor.simulation.scheduleMs(random.nextBoolean() && !actor.stopped ? 0 : random.nextInt(1, 600), () -> {
            if (actor.stopped) {
                scheduleTransaction();
            } else if (random.nextBoolean()) {
                fetchGroupOffset();
            } else {
                beginTransaction();
            }
        });
    }

    private void fetchGroupOffset() {
        List<TransactionAttempt> endedAttempts = superseded ? List.of() : List.copyOf(actor.attempts);
        this.<OffsetFetchResponseData>sendRequest(groupCoordinator, requests.createStableOffsetFetch(), 7, response -> {
            long offset = TransactionRequests.readOffset(response);
            endedAttempts.forEach(ended -> ended.recordStableGroupOffset(offset));
            beginTransaction();
        });
    }

    private void beginTransaction() {
        TransactionAttempt next = actor.checker.createAttempt();
        attempt = next;
        actor.checker.recordIdentity(next, new ProducerIdentity(requests.producerId(), requests.epoch()));
        actor.attempts.add(next);
        earlierCopyArrivalMs = client.getCopyArrivalMs();
        if (superseded) {
            next.recordFencing();
        }
        if (repeatedAttempt == null) {
            createBatches(next);
        } else {
            repeatedAttempt.recordRepetition(next);
        }
        recordEvent((repeatedAttempt == null ? "begins" : "repeats") + " in partitions=" + batchesByPartition.keySet());
        repeatedAttempt = null;
        if (drawFault(15)) {
            actor.startInstance();
        }
        if (actor.protocolVersion == 1) {
            sendRequest(
                    transactionCoordinator,
                    requests.createAddPartitions(List.copyOf(batchesByPartition.keySet())),
                    0,
                    _ -> writeBatches(next));
        } else {
            writeBatches(next);
        }
    }

    private void createBatches(TransactionAttempt owner) {
        batchesByPartition.clear();
        for (int remainingCount = random.nextInt(1, 6); remainingCount > 0; remainingCount--) {
            appendBatch(owner, random.nextInt(TransactionalActor.countWrittenPartitions(actor.topic)));
        }
    }

    private MemoryRecords appendBatch(TransactionAttempt owner, int partitionIndex) {
        List<MemoryRecords> batches = batchesByPartition.computeIfAbsent(partitionIndex, _ -> new ArrayList<>());
        SimpleRecord[] records = new SimpleRecord[random.nextInt(1, 3)];
        Arrays.setAll(
                records,
                index -> KeyedRecords.createRecord(
                        actor.topic,
                        random,
                        SimulatedNode.WALL_CLOCK_ORIGIN_MS + actor.simulation.getNowMs(),
                        TransactionChecker.encodeValue(owner, batches.size(), index, random.nextInt(8, 200)),
                        false));
        int sequence = nextSequencesByPartition.merge(partitionIndex, records.length, Integer::sum) - records.length;
        batches.add(MemoryRecords.withTransactionalRecords(
                Compression.NONE, requests.producerId(), requests.epoch(), sequence, records));
        return batches.getLast();
    }

    private void writeBatches(TransactionAttempt owner) {
        batchesByPartition.forEach((partitionIndex, batches) -> writes.add(new TransactionalWrite(
                actor, client, owner, partitionIndex, batches, error -> handleWrite(owner, error))));
        writes.forEach(write -> actor.simulation.scheduleMs(drawStallMs(4), write::sendBatches));
        if (drawFault(6)) {
            // The delivery timeout.
            actor.simulation.scheduleMs(random.nextInt(random.nextBoolean() ? 10 : 1_000), () -> {
                if (owner.equals(attempt) && !writes.isEmpty()) {
                    abortAfterError(owner);
                }
            });
        }
    }

    private void handleWrite(TransactionAttempt owner, Errors error) {
        boolean mayHaveSequenceGap = actor.cluster.getCount("controller_forced_elections_total") > 0;
        if (error == Errors.INVALID_PRODUCER_EPOCH || (error == Errors.INVALID_RECORD && mayHaveSequenceGap)) {
            abortAfterError(owner);
        } else if (isRegistrationLost(error)) {
            writes.forEach(TransactionalWrite::cancelRetries);
            writes.clear();
            handleFencing();
        } else if (error != Errors.NONE) {
            throw owner.createViolation("Produce of " + this + " got error=" + error);
        } else if (writes.stream().allMatch(TransactionalWrite::isAcknowledged)) {
            writes.clear();
            if (drawFault(8)) {
                writeOversizedBatch(owner);
            } else if (actor.protocolVersion == 1 && drawFault(5)) {
                abandonBatch(owner);
            } else if (random.nextInt(3) == 0) {
                scheduleEnd(owner);
            } else if (actor.protocolVersion == 1) {
                sendRequest(transactionCoordinator, requests.createAddOffsets(), 0, _ -> commitGroupOffset(owner));
            } else {
                commitGroupOffset(owner);
            }
        }
    }

    /** After the refusal, librdkafka aborts and keeps its epoch, which leaves a gap in its sequences. aiokafka even commits. */
    private void writeOversizedBatch(TransactionAttempt owner) {
        int partitionIndex = batchesByPartition.keySet().iterator().next();
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                requests.producerId(),
                requests.epoch(),
                nextSequencesByPartition.merge(partitionIndex, 1, Integer::sum) - 1,
                new SimpleRecord(
                        SimulatedNode.WALL_CLOCK_ORIGIN_MS + actor.simulation.getNowMs(),
                        new byte[ProducerActor.MAX_BATCH_BYTES]));
        writes.add(new TransactionalWrite(actor, client, owner, partitionIndex, List.of(batch), error -> {
            if (error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE) {
                writes.clear();
                owner.recordOutcome(false, "one of its batches was refused");
                endTransaction(owner, random.nextBoolean(), this::scheduleTransaction);
            } else {
                handleWrite(owner, error);
            }
        }));
        writes.getLast().sendBatches();
    }

    /** KafkaJS and librdkafka can abort while a batch is still in the network, and keep their epoch. */
    private void abandonBatch(TransactionAttempt owner) {
        int partitionIndex = batchesByPartition.keySet().iterator().next();
        MemoryRecords batch = appendBatch(owner, partitionIndex);
        SimulatedClient.KnownLeader leader = client.findLeader(partitionIndex);
        if (leader != null) {
            client.sendAbandonedRequest(leader.brokerId(), requests.createProduce(partitionIndex, batch), 10);
        }
        endTransaction(owner, false, this::scheduleTransaction);
    }

    private void commitGroupOffset(TransactionAttempt owner) {
        if (actor.protocolVersion == 1 && drawFault(3)) {
            groupCoordinator.sendAbandonedRequest(requests.createOffsetCommit(owner.getId()), 3);
            endTransaction(owner, false, this::scheduleTransaction);
            return;
        }
        sendRequest(
                groupCoordinator, requests.createOffsetCommit(owner.getId()), actor.protocolVersion == 1 ? 3 : 5, _ -> {
                    owner.recordGroupOffset();
                    if (random.nextBoolean()) {
                        actor.observeGroupOffset(owner);
                    }
                    scheduleEnd(owner);
                });
    }

    private void scheduleEnd(TransactionAttempt owner) {
        // Only a commit counts as progress, so a series of voluntary aborts must not use up the time limit.
        boolean commitDue = !actor.faultsActive && actor.simulation.getNowMs() - actor.getLastProgressMs() > 1_000;
        boolean committed = random.nextInt(3) > 0 || commitDue;
        actor.simulation.scheduleMs(
                drawStallMs(2),
                () -> endTransaction(owner, committed, () -> {
                    if (!committed && actor.protocolVersion == 1 && drawFault(3)) {
                        repeatedAttempt = owner;
                    }
                    scheduleTransaction();
                }));
    }

    /** Batches are still in flight, so the next transaction needs a new epoch. */
    private void abortAfterError(TransactionAttempt owner) {
        writes.forEach(TransactionalWrite::cancelRetries);
        writes.clear();
        if (actor.protocolVersion == 2) {
            endTransaction(owner, false, this::scheduleTransaction);
        } else if (random.nextBoolean()) {
            endTransaction(
                    owner, false, () -> actor.simulation.scheduleMs(drawStallMs(), () -> initProducer(() -> {})));
        } else {
            initProducer(() -> {});
        }
    }

    private void endTransaction(TransactionAttempt owner, boolean committed, Runnable onEnded) {
        recordEvent("sends EndTxn with committed=" + committed);
        if (committed) {
            owner.recordCommitRequest();
            owner.recordStartOffsets(actor::findVisibleStartOffset);
        }
        Runnable leaveEpoch = () -> initProducer(() -> {});
        if (actor.endVersion == TransactionalActor.KAFKAJS_END_VERSION && drawFault(4)) {
            transactionCoordinator.sendAbandonedRequest(requests.createEnd(committed), actor.endVersion);
            leaveEpoch.run();
            return;
        }
        this.<EndTxnResponseData>sendRequest(
                transactionCoordinator,
                requests.createEnd(committed),
                actor.endVersion,
                response -> {
                    owner.recordOutcome(committed, "EndTxn with committed=" + committed + " was acknowledged");
                    if (committed) {
                        actor.recordProgress();
                    }
                    if (actor.protocolVersion == 2) {
                        setIdentity(response.producerId(), response.producerEpoch());
                    }
                    onEnded.run();
                },
                actor.endVersion == TransactionalActor.KAFKAJS_END_VERSION ? leaveEpoch : null);
    }

    private <R extends ApiMessage> void sendRequest(
            CoordinatorClient coordinator, ApiMessage request, int version, Consumer<R> onSuccess) {
        sendRequest(coordinator, request, version, onSuccess, null);
    }

    /** Fencing is the only final error that a correct client may get (T4, T5). {@code onFailure} replaces the retries. */
    private <R extends ApiMessage> void sendRequest(
            CoordinatorClient coordinator,
            ApiMessage request,
            int version,
            Consumer<R> onSuccess,
            @Nullable Runnable onFailure) {
        client.setUnreliable(actor.faultsActive);
        coordinator.<R>sendRequest(
                request,
                version,
                response -> {
                    Errors error = TransactionRequests.readError(response);
                    if (error == Errors.NONE) {
                        onSuccess.accept(response);
                    } else if (error == Errors.PRODUCER_FENCED
                            || error == Errors.INVALID_PRODUCER_EPOCH
                            || isRegistrationLost(error)) {
                        handleFencing();
                    } else {
                        throw new PromiseViolation("transaction", null, "error=" + error + " for request=" + request);
                    }
                },
                onFailure);
    }

    /** A forced election of the offsets log fences its producers with this error. */
    private boolean isRegistrationLost(Errors error) {
        return error == Errors.INVALID_PRODUCER_ID_MAPPING && actor.losses.mayBeLost(requests.producerId());
    }

    private void handleFencing() {
        recordEvent("is fenced");
        fenced = true;
        actor.handleFencing(this);
    }

    private void setIdentity(long producerId, short epoch) {
        requests = requests.withIdentity(producerId, epoch);
        nextSequencesByPartition.clear();
    }

    /** A request of an earlier transaction does the most harm if it arrives just before this one's first batch, or its end. */
    private long drawStallMs(int meanCopyWaitInterval) {
        return drawFault(meanCopyWaitInterval)
                ? Math.max(0, earlierCopyArrivalMs + 10 - actor.simulation.getNowMs())
                : drawStallMs();
    }

    private long drawStallMs() {
        return drawFault(6) ? random.nextInt(random.nextInt(4) == 0 ? 2_000 : 200) : 0;
    }

    private boolean drawFault(int meanInterval) {
        return actor.faultsActive && random.nextInt(meanInterval) == 0;
    }

    private void recordEvent(String description) {
        actor.cluster.getTimeline().recordEvent(null, actor.transactionalId + " " + this + " " + description);
    }
}
