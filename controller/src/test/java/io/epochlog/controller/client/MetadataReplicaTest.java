package io.epochlog.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.testkit.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataReplicaTest {
    /** R16: otherwise the broker halts the controllers after every recovery, for a barrier that no recovery can obtain. */
    @Test
    void requiresNoBarrierOfAnImageThatIsTooOldToStore() {
        MetadataStore store = new MetadataStore(new Simulation(1).getNode(1).start(), () -> {});
        MetadataReplica replica = new MetadataReplica(store, _ -> {});
        replica.applySnapshot(createImage(40, 12, 12));
        replica.raiseMinimumIndex(48);
        replica.applySnapshot(createImage(45, 13, 12));
        assertThat(replica.getReceivedIndex()).isEqualTo(45);
        assertThat(replica.createReport().recoveryBarrier()).isEqualTo(12);

        long recoveredIndex = Generations.getFirstIndex(1);
        replica.applySnapshot(createImage(recoveredIndex, recoveredIndex, 11));
        assertThat(replica.getPublishedImage().getIndex()).isEqualTo(40);
        replica.applySnapshot(createImage(recoveredIndex, recoveredIndex, 12));
        assertThat(replica.getPublishedImage().getIndex()).isEqualTo(recoveredIndex);
    }

    private static MetadataImage createImage(long index, long lastBarrier, long stableBarrier) {
        return MetadataImage.EMPTY.applyRecords(
                index, List.of(new MetadataRecord.SetBarriers(lastBarrier, stableBarrier)));
    }
}
