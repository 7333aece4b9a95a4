package io.epochlog.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.protocol.ControllerMessage.Delta;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.ImageStamp;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.testkit.Simulation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MetadataReplicaTest {
    private static final UUID TOPIC_ID = new UUID(1, 1);

    private final Simulation simulation = new Simulation(1);
    private final NodeRuntime runtime = simulation.getNode(1).start();
    private final List<MetadataUpdate> updates = new ArrayList<>();
    private final List<MalformedDataException> failures = new ArrayList<>();
    private final DecoderQueue.Completion completion = new DecoderQueue.Completion(() -> {}, failures::add);
    private final MetadataStore store = new MetadataStore(runtime, () -> {});
    private final MetadataReplica replica = new MetadataReplica(
            1,
            store,
            new DecoderQueue(runtime.loop(), runtime.threads().startLoop("decoder")),
            change -> updates.add(change.localUpdate()));

    @Test
    void publishesOnlyRecordsOfPresentAndRemovedReplicas() {
        applySnapshot(createTopicImage());
        assertThat(updates.getLast().records())
                .filteredOn(MetadataRecord.PutPartition.class::isInstance)
                .containsExactly(createPartition(0, 1));

        applyDelta(1, createPartition(0, 2), createPartition(1, 1), createPartition(2, 3));
        simulation.runForMs(10);

        assertThat(updates.getLast().records()).containsExactly(createPartition(0, 2), createPartition(1, 1));
        assertThat(updates.getLast().changedPartitionsByTopicId().get(TOPIC_ID).stream())
                .containsExactly(0, 1, 2);
    }

    /** The controllers take the reported index as applied. */
    @Test
    void reportsNoImageThatIsStillBeingDecoded() {
        applySnapshot(createTopicImage());
        simulation.getNode(1).stallLoops("decoder", 100);
        applyDelta(1, createPartition(0, 2));
        applyDelta(1, createPartition(0, 2));
        applyDelta(2, createPartition(0, 3));
        simulation.runForMs(50);
        assertThat(replica.createReport(0).imageIndex()).isEqualTo(1);

        simulation.runForMs(100);
        assertThat(updates).map(update -> update.image().getIndex()).containsExactly(1L, 2L, 3L);
    }

    /** R16: the newest store and the stored image agree, and must not hide a store that has acted on a lost history. */
    @Test
    void reportsAFurtherStoreOfAnotherHistoryAndPublishesNoImage() {
        applySnapshot(createTopicImage());
        ActivationStamp current = replica.getPublishedImage().getHistory().getActivationStamp();
        ActivationStamp lost = new ActivationStamp(1, List.of(77L));
        replica.recordDiskReports(
                Map.of(0, createDiskReport(current), 1, createDiskReport(lost), 2, createDiskReport(current)));
        applyDelta(1, createPartition(0, 2));
        simulation.runForMs(10);

        assertThat(replica.getReceivedIndex()).isEqualTo(2);
        assertThat(replica.getPublishedImage().getIndex()).isEqualTo(1);
        assertThat(replica.createReport(0).newestImage()).isEqualTo(new ImageStamp(1, lost));
    }

    @Test
    void continuesAfterMalformedDelta() {
        applySnapshot(createTopicImage());
        replica.applyDeltas(List.of(new Delta(1, 2, ByteBuffer.allocate(0), 0)), completion);
        applyDelta(1, createPartition(0, 2));
        simulation.runForMs(10);

        assertThat(failures).hasSize(1);
        assertThat(replica.getReceivedIndex()).isEqualTo(2);
    }

    @Test
    void persistsReceivedDeltas() {
        applySnapshot(createTopicImage());
        for (int index = 1; index <= 4; index++) {
            if (index % 2 == 1) {
                store.runTick();
            }
            applyDelta(index, createPartition(index % 3, 10 + index));
            simulation.runForMs(100);
        }
        store.runTick();
        simulation.runForMs(100);

        MetadataImage storedImage =
                new MetadataFile(runtime.disk()).readContent().image();
        assertThat(storedImage.getIndex()).isEqualTo(5);
        assertThat(storedImage.toRecords())
                .isEqualTo(replica.getPublishedImage().toRecords());
    }

    /** R16: otherwise the broker halts the controllers after every recovery, for a barrier that no recovery can obtain. */
    @Test
    void requiresNoBarrierOfAnImageThatIsTooOldToStore() {
        applySnapshot(createImage(40, 12, 12));
        replica.raiseMinimumIndex(48);
        applySnapshot(createImage(45, 13, 12));
        assertThat(replica.getReceivedIndex()).isEqualTo(45);
        assertThat(replica.createReport(0).recoveryBarrier()).isEqualTo(12);

        long recoveredIndex = Generations.getFirstIndex(1);
        applySnapshot(createImage(recoveredIndex, recoveredIndex, 11));
        assertThat(replica.getPublishedImage().getIndex()).isEqualTo(40);
        applySnapshot(createImage(recoveredIndex, recoveredIndex, 12));
        assertThat(replica.getPublishedImage().getIndex()).isEqualTo(recoveredIndex);
    }

    private void applySnapshot(MetadataImage image) {
        replica.applySnapshot(image, completion);
        simulation.runForMs(10);
    }

    private void applyDelta(long previousIndex, MetadataRecord... records) {
        ByteBuffer payload = new RecordList(List.of(records)).encodePayload(FeatureVersion.LATEST);
        replica.applyDeltas(List.of(new Delta(previousIndex, previousIndex + 1, payload, 0)), completion);
    }

    private static MetadataImage createTopicImage() {
        return MetadataImage.EMPTY.applyRecords(
                1,
                List.of(
                        new MetadataRecord.SetFeatureVersion(FeatureVersion.LATEST),
                        new MetadataRecord.PutTopic(TOPIC_ID, "events", TopicConfig.DEFAULTS, 0),
                        createPartition(0, 1),
                        createPartition(1, 2),
                        createPartition(2, 2)));
    }

    private static MetadataRecord createPartition(int index, int brokerId) {
        return new MetadataRecord.PutPartition(
                new PartitionId(TOPIC_ID, index),
                new PartitionState(List.of(brokerId), List.of(), null, 0, 0, List.of(), null, -1, -1, 0, List.of()));
    }

    private static MetadataImage createImage(long index, long lastBarrier, long stableBarrier) {
        return MetadataImage.EMPTY.applyRecords(
                index, List.of(new MetadataRecord.SetBarriers(lastBarrier, stableBarrier)));
    }

    private static DiskReport createDiskReport(ActivationStamp activation) {
        return new DiskReport(
                TOPIC_ID, TOPIC_ID, new WalPosition(1, 1), 1, false, List.of(), List.of(), activation, false);
    }
}
