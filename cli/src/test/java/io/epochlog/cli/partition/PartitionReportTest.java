package io.epochlog.cli.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.InMemoryCluster;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.storage.epoch.EpochEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionReportTest {
    @Test
    void showsHistoriesSideBySide() {
        InMemoryCluster cluster = new InMemoryCluster();
        cluster.logs.get(1).history = List.of(new EpochEntry(1, 0), new EpochEntry(3, 10));
        cluster.logs.get(3).history = List.of(new EpochEntry(1, 0), new EpochEntry(2, 5));
        cluster.logs.get(3).highWatermark = 5;
        cluster.unreachableBrokerIds.add(2);
        ClusterView view = cluster.connectView();
        PartitionReport report = PartitionReport.fetchReports(view, view.fetchTopic("events"), List.of(0))
                .getFirst();
        assertThat(report.formatText(10)).isEqualTo("""
                events-0: epoch 3, leader 1
                BROKER                1          2        3
                role                  leader     in sync  out of sync
                epoch 1               [0,10)     ?        [0,5)
                epoch 2               -          ?        [5,3000)
                epoch 3               [10,3000)  ?        -
                log start             0          ?        0
                high watermark        3000       ?        5
                log end               3000       ?        3000
                durable epoch:offset  3:3000     ?        2:3000
                size in bytes         42         ?        42
                no answer from broker 2""");
        assertThat(OutputOptions.formatJson(report)).contains("\"history\":[{\"epoch\":1,\"start_offset\":0},");
    }
}
