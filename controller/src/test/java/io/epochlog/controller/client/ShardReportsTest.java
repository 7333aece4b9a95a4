package io.epochlog.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShardReportsTest {
    private static final BrokerIncarnation FIRST = new BrokerIncarnation(1, 1);
    private static final BrokerIncarnation SECOND = new BrokerIncarnation(2, 1);

    private final Simulation simulation = new Simulation(1);
    private final List<FollowerReport> followerReports = new ArrayList<>();
    private final List<LoadReport> loadReports = new ArrayList<>();
    private final ShardReports reports =
            new ShardReports(simulation.getNode(0).start().loop(), 2, followerReports::add, loadReports::add);

    @Test
    void followerIsSlowWhileAnyShardReportsIt() {
        FollowerReport healthy = new FollowerReport(List.of(), List.of(FIRST, SECOND));
        FollowerReport slow = new FollowerReport(List.of(FIRST), List.of(SECOND));
        reports.addFollowerReport(0, healthy);
        reports.addFollowerReport(1, slow);
        simulation.runForMs(1_000);
        reports.addFollowerReport(0, healthy);
        simulation.runForMs(1_000);
        reports.addFollowerReport(0, healthy);
        assertThat(followerReports).containsExactly(healthy, slow, healthy);
    }

    @Test
    void loadIsReportedOnlyForAWindowThatAllShardsHaveCompleted() {
        LoadReport.PartitionLoad load = new LoadReport.PartitionLoad(new PartitionId(new UUID(1, 1), 0), 7);
        reports.addLoadReport(0, new LoadReport(5, List.of()));
        simulation.runForMs(LoadReport.WINDOW_MS);
        reports.addLoadReport(1, new LoadReport(2, List.of(load)));
        assertThat(loadReports).isEmpty();
        reports.addLoadReport(0, new LoadReport(1, List.of()));
        assertThat(loadReports).containsExactly(new LoadReport(3, List.of(load)));
    }
}
