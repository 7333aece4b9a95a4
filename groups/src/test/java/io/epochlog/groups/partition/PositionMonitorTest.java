package io.epochlog.groups.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.CoordinatorFixture;
import io.epochlog.groups.OffsetClient;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class PositionMonitorTest {
    @Test
    void countsOnlyRecordsThatStayUncommittedForFiveMinutes() {
        CoordinatorFixture fixture = CoordinatorFixture.startCoordinator(1, CoordinatorFixture.SETTINGS);
        fixture.applyRecords(List.of(new MetadataRecord.SetFeatureVersion(FeatureVersion.V4)));
        OffsetClient client = new OffsetClient(fixture, "billing", "events", fixture.createTopic("events", 1));
        PartitionId partitionId =
                new PartitionId(fixture.getImage().findTopic("events").id(), 0);
        LongSupplier gauge = () -> fixture.node.getMetrics().sumGaugeFamily("group_overdue_records");
        client.commitOffset(10, 0);
        fixture.highWatermarks.put(partitionId, 100L);

        fixture.simulation.runForMs(310_000);
        assertThat(gauge.getAsLong()).isZero();

        fixture.highWatermarks.put(partitionId, 500L);
        client.commitOffset(40, 0);
        fixture.simulation.runForMs(300_000);
        assertThat(gauge.getAsLong()).isEqualTo(60);

        fixture.highWatermarks.put(partitionId, 900L);
        client.commitOffset(500, 0);
        fixture.simulation.runForMs(300_000);
        assertThat(gauge.getAsLong()).isZero();
    }
}
