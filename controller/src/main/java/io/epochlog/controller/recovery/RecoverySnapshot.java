package io.epochlog.controller.recovery;

import io.epochlog.controller.common.ElectionKind;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataHistory;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/** R16: turns a broker's image into the first state of a generation, in which no broker is live and no partition has a leader. */
public final class RecoverySnapshot {
    private static final UUID UNKNOWN_ID = new UUID(0, 0);

    private final List<ControllerRecord> records = new ArrayList<>();
    private final int generation;
    private final int firstEpoch;
    private final List<Integer> brokerIds;
    private final Set<Integer> lostBrokerIds;
    private final long sourceBarrier;

    /** The first values of the counters in {@code generation}. They differ between two recoveries from the same disks. */
    public record Counters(int generation, int firstEpoch, long firstProducerId) {
        public static Counters selectFor(int generation, long wallClockMs, int randomValue) {
            return new Counters(
                    generation,
                    Math.toIntExact(
                            Generations.selectEpochAbove(Generations.getFirstEpoch(generation) - 1, wallClockMs)),
                    Generations.getFirstProducerId(generation) + Integer.toUnsignedLong(randomValue));
        }
    }

    private RecoverySnapshot(MetadataImage image, Counters counters, Set<Integer> lostBrokerIds, long recoveryBarrier) {
        MetadataHistory history = image.getHistory();
        sourceBarrier = Math.max(
                recoveryBarrier, history.isGenerationStable() ? history.lastBarrier() : history.stableBarrier());
        brokerIds = image.getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .toList();
        generation = counters.generation();
        firstEpoch = counters.firstEpoch();
        this.lostBrokerIds = lostBrokerIds;
    }

    /** Returns a snapshot of the metadata log, for an image that no other copy exceeds. */
    public static ByteBuffer encodeSnapshot(MetadataImage image, int generation, Set<Integer> lostBrokerIds) {
        return encodeSnapshot(image, Counters.selectFor(generation, 0, 0), lostBrokerIds, 0);
    }

    /** Returns a snapshot of the metadata log. {@code recoveryBarrier} is the highest of the brokers that took part. */
    public static ByteBuffer encodeSnapshot(
            MetadataImage image, Counters counters, Set<Integer> lostBrokerIds, long recoveryBarrier) {
        RecoverySnapshot snapshot = new RecoverySnapshot(image, counters, lostBrokerIds, recoveryBarrier);
        image.toRecords().forEach(snapshot::convertRecord);
        if (!image.getHistory().acceptanceNumbers().isEmpty()) {
            snapshot.changeImage(new MetadataRecord.AddEarlierGeneration(image.getGenerationHistory()));
        }
        snapshot.records.add(new ControllerRecord.SetNextProducerId(counters.firstProducerId()));
        snapshot.records.add(new ControllerRecord.SetFirstEpoch(counters.firstEpoch()));
        return new LogEntry(Generations.getFirstIndex(counters.generation()), snapshot.records)
                .encodeEntry(image.getFeatureVersion());
    }

    private void convertRecord(MetadataRecord record) {
        switch (record) {
            case MetadataRecord.BeginActivation _, MetadataRecord.SetAcceptance _ -> {}
            case MetadataRecord.SetBarriers _ ->
                changeImage(new MetadataRecord.SetBarriers(Generations.getFirstIndex(generation), sourceBarrier));
            case MetadataRecord.SetBrokerQuorum(BrokerQuorum quorum) ->
                changeImage(new MetadataRecord.SetBrokerQuorum(
                        quorum.withDefaultMembers(brokerIds).removeMembers(lostBrokerIds::contains)));
            case MetadataRecord.PutBroker(BrokerState broker) -> convertBroker(broker);
            case MetadataRecord.PutPartition(PartitionId partitionId, PartitionState partition) ->
                convertPartition(partitionId, partition);
            default -> changeImage(record);
        }
    }

    private void convertBroker(BrokerState broker) {
        int brokerId = broker.identity().brokerId();
        BrokerIncarnation identity = convertMember(broker.identity());
        changeImage(new MetadataRecord.PutBroker(new BrokerState(identity, broker.profile(), false, false)));
        BrokerEvidence.Store store = new BrokerEvidence.Store(
                BrokerEvidence.Store.UNKNOWN_DIRECTORY_ID,
                identity.incarnation(),
                new BrokerEvidence.Losses(0, Map.of()));
        Map<Integer, BrokerEvidence.Store> furtherStores = new TreeMap<>();
        IntStream.range(1, broker.profile().shardCount()).forEach(shardIndex -> furtherStores.put(shardIndex, store));
        records.add(new ControllerRecord.PutEvidence(
                brokerId,
                new BrokerEvidence(
                        new BrokerEvidence.Registration(identity.incarnation(), UNKNOWN_ID, 0, store.directoryId()),
                        store.losses(),
                        lostBrokerIds.contains(brokerId),
                        false,
                        null,
                        0,
                        furtherStores)));
    }

    /** Target replicas may have been added after this image, and may hold committed records. */
    private void convertPartition(PartitionId partitionId, PartitionState partition) {
        List<Integer> replicas = partition.getCombinedReplicas();
        PartitionState expanded =
                PartitionTransitions.changeAssignment(partition, replicas, partition.targetReplicas());
        changeImage(new MetadataRecord.PutPartition(
                partitionId,
                PartitionTransitions.beginEpoch(
                        expanded,
                        firstEpoch,
                        null,
                        partition.isr().stream().map(this::convertMember).toList(),
                        ElectionKind.FENCE,
                        FeatureVersion.V2)));
        if (!partition.targetReplicas().isEmpty()) {

            records.add(new ControllerRecord.PutOriginalReplicas(
                    partitionId, replicas.subList(0, countOriginalReplicas(expanded))));
        }
    }

    /** A reassignment that began below feature version 3 has no count. The estimate is never below the size of its target. */
    private static int countOriginalReplicas(PartitionState partition) {
        if (partition.originalReplicaCount() > 0) {
            return partition.originalReplicaCount();
        }
        int count = partition.replicas().size();
        while (count > partition.targetReplicas().size()
                && partition.targetReplicas().contains(partition.replicas().get(count - 1))) {
            count--;
        }
        return count;
    }

    private BrokerIncarnation convertMember(BrokerIncarnation member) {
        return new BrokerIncarnation(member.brokerId(), Generations.getRecoveredIncarnation(generation));
    }

    private void changeImage(MetadataRecord record) {
        records.add(new ControllerRecord.ChangeImage(record));
    }
}
