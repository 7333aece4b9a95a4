package io.epochlog.systemtests.faults;

import static io.epochlog.systemtests.faults.DamagedReplicas.BROKER_IDS;
import static io.epochlog.systemtests.faults.DamagedReplicas.RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Every replica of a partition has a flipped bit, each in a different record. */
@Tag("long")
class ReplicaDamageTest {
    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(Map.of("storage.scrub.interval.ms", "10000")));

    private final ClusterControl control = new ClusterControl(fixture);
    private final DamagedReplicas replicas = new DamagedReplicas(fixture);

    @Test
    void losesNoRecord() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        String topic = replicas.createFilledTopic();

        // In WAL frames, which the next start replays.
        control.killTogether(BROKER_IDS);
        replicas.flipBits(".wal", List.of(288, 500, 999));
        cluster.startCluster();
        replicas.assertAllRecordsReadable(topic);
        awaitRepairsAfter(List.of(0L, 0L, 0L));

        // In one chunk of a segment, while the brokers are down.
        control.killTogether(BROKER_IDS);
        replicas.flipBits(".segment", List.of(100, 101, 102));
        cluster.startCluster();
        replicas.assertAllRecordsReadable(topic);
        awaitRepairsAfter(List.of(0L, 0L, 0L));

        // On running brokers, where only the scrub finds them.
        control.waitForPreferredLeaders(topic);
        // The read waits until the elected leader has started its epoch.
        replicas.assertAllRecordsReadable(topic);
        List<Long> epochStarts = replicas.readMetrics("epoch_starts_total");
        List<Long> repairCounts = replicas.readMetrics("storage_repairs_total");
        replicas.flipBits(".segment", List.of(600, 700, 800));
        awaitRepairsAfter(repairCounts);
        replicas.assertAllRecordsReadable(topic);
        assertThat(replicas.readMetrics("epoch_starts_total")).isEqualTo(epochStarts);
        assertThat(control.sumControllerMetric("controller_disk_losses_total")).isZero();
        assertThat(fixture.getClients().produceRecords(topic, 1).getFirst().offset())
                .isEqualTo(RECORD_COUNT);
    }

    private void awaitRepairsAfter(List<Long> repairCounts) {
        replicas.awaitRepairsAfter(repairCounts);
        assertThat(control.verifyReplicas()).isEqualTo(RECORD_COUNT);
    }
}
