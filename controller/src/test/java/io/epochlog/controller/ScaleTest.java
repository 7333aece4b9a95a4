package io.epochlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.placement.ReplicaPlacerTest;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.testkit.InMemoryMetrics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;

/** The cost of a broker failure at 444 partitions per broker. {@code -Dcontroller.brokers} sets the cluster's size. */
class ScaleTest {
    private static final int BROKER_COUNT = Integer.getInteger("controller.brokers", 30);
    private static final int PARTITIONS_PER_BROKER = 444;

    @Test
    void changesOnlyTheFailedBrokersPartitionsAndRestoresFromSnapshot() {
        WriteBatch setup = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
            ReplicaPlacerTest.addBroker(setup, brokerId, "rack" + brokerId % 3, "host" + brokerId, true);
        }
        measureStep(
                "create topics",
                () -> ReplicaPlacerTest.createTopics(setup, BROKER_COUNT / 10, 10 * PARTITIONS_PER_BROKER));
        ControllerState state = setup.getState();
        LeaderElections elections =
                new LeaderElections(new ControllerMetrics(new InMemoryMetrics()), _ -> false, (_, _) -> false);
        for (int brokerId = 0; brokerId < 5; brokerId++) {
            WriteBatch batch = new WriteBatch(state);
            BrokerState broker = batch.getBroker(brokerId);
            ByteBuffer entry = measureStep("fail one broker", () -> {
                batch.changeImage(new MetadataRecord.PutBroker(
                        new BrokerState(broker.identity(), broker.profile(), false, false)));
                elections.reconcileBroker(batch, broker.identity().brokerId());
                return new LogEntry(0, batch.getRecords())
                        .encodeEntry(batch.getImage().getFeatureVersion());
            });
            assertThat(batch.getRecords()).hasSize(1 + PARTITIONS_PER_BROKER);
            assertThat(batch.getWorkCount()).isLessThan(4 * PARTITIONS_PER_BROKER);
            assertThat(entry.remaining()).isLessThan(64 * PARTITIONS_PER_BROKER);
        }
        ByteBuffer snapshot = measureStep("encode snapshot", () -> state.encodeSnapshot());
        System.out.println("snapshot: " + snapshot.remaining() + " bytes");
        ControllerState restored = measureStep("restore snapshot", () -> ControllerState.restoreFrom(snapshot));
        assertThat(restored.encodeSnapshot().equals(snapshot)).isTrue();
        assertThat(restored.getPartitionIndex().equals(state.getPartitionIndex()))
                .isTrue();

        List<MetadataRecord> records = state.getImage().toRecords();
        List<ByteBuffer> chunks = measureStep(
                "encode the brokers' snapshot",
                () -> records.stream()
                        .gather(Gatherers.windowFixed(
                                ControllerSettings.DEFAULTS.distribution().snapshotChunkRecords()))
                        .map(chunk -> new RecordList(chunk).encodePayload(FeatureVersion.LATEST))
                        .toList());
        int chunkBytes = chunks.stream().mapToInt(ByteBuffer::remaining).sum();
        System.out.println("the brokers' snapshot: " + chunkBytes + " bytes");
        assertThat(chunkBytes).isLessThan(snapshot.remaining() / 2);
        MetadataImage image = measureStep("apply the brokers' snapshot", () -> {
            MetadataImage partialImage = MetadataImage.EMPTY;
            for (ByteBuffer chunk : chunks) {
                partialImage = partialImage.applyRecords(
                        1, RecordList.decodePayload(chunk).records());
            }
            return partialImage;
        });
        assertThat(image.toRecords().equals(records)).isTrue();
    }

    /** {@code -Dcontroller.epochs} sets the number of elections of each partition. */
    @Test
    void storesEachEpochInFewBytes() {
        int epochCount = Integer.getInteger("controller.epochs", 10);
        WriteBatch setup = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
            ReplicaPlacerTest.addBroker(setup, brokerId, "rack" + brokerId % 3, "host" + brokerId, true);
        }
        ReplicaPlacerTest.createTopics(setup, BROKER_COUNT / 10, 10 * PARTITIONS_PER_BROKER);
        ControllerState state = setup.getState();
        int initialBytes = state.encodeSnapshot().remaining();
        for (int epoch = 1; epoch < epochCount; epoch++) {
            startEpochs(state, epoch);
        }
        measureStep("start the last epoch of all partitions", () -> startEpochs(state, epochCount));

        ByteBuffer snapshot = measureStep("encode snapshot", () -> state.encodeSnapshot());
        System.out.println("snapshot after " + epochCount + " epochs: " + snapshot.remaining() + " bytes");
        ControllerState restored = measureStep("restore snapshot", () -> ControllerState.restoreFrom(snapshot));
        assertThat((long) snapshot.remaining() - initialBytes)
                .isLessThan((40L + 8L * epochCount) * BROKER_COUNT * PARTITIONS_PER_BROKER);
        PartitionId partitionId =
                state.getPartitionIndex().getLoad(0).partitions().getLast();
        assertThat(restored.getLineage(partitionId).listAncestry(epochCount, Integer.MAX_VALUE))
                .hasSize(epochCount);
    }

    /** {@code -Dcontroller.epochs=3650} is a year of ten elections a day. */
    @Test
    void prunedLineagesStopGrowing() {
        int epochCount = Integer.getInteger("controller.epochs", 200);
        int partitionCount = Integer.getInteger("controller.partitions", 400);
        int keptCount = ControllerSettings.DEFAULTS.limits().lineageEpochCount();
        WriteBatch setup = new WriteBatch(new ControllerState());
        for (int brokerId = 0; brokerId < 90; brokerId++) {
            ReplicaPlacerTest.addBroker(setup, brokerId, "rack" + brokerId % 3, "host" + brokerId, true);
        }
        ReplicaPlacerTest.createTopics(setup, partitionCount / 400, 400);
        ControllerState state = setup.getState();
        Set<PartitionId> partitionIds =
                TestCluster.listPartitions(state.getImage()).keySet();
        long maxLineageBytes = 0;
        for (int epoch = 1; epoch <= epochCount; epoch++) {
            startEpochs(state, epoch);
            state.replayRecords(
                    epoch,
                    partitionIds.stream()
                            .filter(partitionId -> state.getLineage(partitionId).isPruningDue(keptCount))
                            .map(partitionId -> new ControllerRecord.PruneLineage(partitionId, keptCount))
                            .toList());
            maxLineageBytes = Math.max(maxLineageBytes, state.getLineageBytes());
        }

        ByteBuffer snapshot = state.encodeSnapshot();
        System.out.println("maxLineageBytes=" + maxLineageBytes + " snapshotBytes=" + snapshot.remaining());
        ControllerState restored = measureStep("restore snapshot", () -> ControllerState.restoreFrom(snapshot));
        assertThat(maxLineageBytes).isLessThan(700L * partitionCount);
        assertThat(partitionIds)
                .allMatch(partitionId -> restored.getLineage(partitionId)
                                .listAncestry(epochCount, keptCount)
                                .size()
                        == keptCount);
    }

    /** Each epoch holds a million records. Returns the number of partitions. */
    private static int startEpochs(ControllerState state, int epoch) {
        LineageEntry start = new LineageEntry(epoch, 1_000_000L * epoch, epoch - 1);
        List<ControllerRecord> records = new ArrayList<>();
        for (MetadataRecord record : state.getImage().toRecords()) {
            if (record instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState old)) {
                records.add(new ControllerRecord.ChangeImage(new MetadataRecord.PutPartition(
                        partitionId,
                        new PartitionState(
                                old.replicas(),
                                List.of(),
                                old.leader(),
                                epoch,
                                epoch,
                                old.isr(),
                                start,
                                -1,
                                -1,
                                0,
                                List.of()))));
            }
        }
        state.replayRecords(epoch, records);
        return records.size();
    }

    private static <T> T measureStep(String name, Supplier<T> step) {
        long startNanos = System.nanoTime();
        T result = step.get();
        System.out.println(name + ": " + (System.nanoTime() - startNanos) / 1_000_000 + " ms");
        return result;
    }
}
