package io.epochlog.cli.cluster;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.ByteRateConverter;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.reassignment.ReassignmentRequests;
import io.epochlog.cli.reassignment.ReassignmentStatus;
import io.epochlog.cli.reassignment.RebalancePlan;
import io.epochlog.controller.common.ControllerSettings;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Previews a {@link RebalancePlan}, or starts its reassignments. They continue if the command is interrupted. */
@Command(
        name = "rebalance",
        description =
                "Even out replicas and leaders among the live brokers and their shards. Only previews without --execute.")
public final class ClusterRebalanceCommand extends AdminCommand {
    @Spec
    CommandSpec command;

    @Option(names = "--execute", description = "Start the moves, and show progress until they are complete.")
    boolean shouldExecute;

    @Option(names = "--no-wait", description = "Return once the moves have started.")
    boolean shouldReturnEarly;

    @Option(
            names = "--throttle",
            paramLabel = "RATE",
            converter = ByteRateConverter.class,
            description = "With --execute, first set the throttle, such as 50MiB.")
    @Nullable
    Long throttle;

    @Option(
            names = "--peer-limit",
            paramLabel = "COUNT",
            description = "Brokers that each broker may share partitions with. Default: ${DEFAULT-VALUE}.")
    int peerLimit = ControllerSettings.DEFAULTS.peerLimit();

    @Option(
            names = "--shard-limit",
            paramLabel = "ID=COUNT",
            split = ",",
            description = "Use only the first COUNT shards of a broker, so that its shard.count can be lowered.")
    Map<Integer, Integer> shardLimitsByBrokerId = new HashMap<>();

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        RebalancePlan plan = ClusterView.queryCluster(
                connection, cluster -> RebalancePlan.createPlan(cluster, peerLimit, shardLimitsByBrokerId));
        output.print(plan, plan::formatText);
        if (plan.partitions().isEmpty()) {
            return;
        }
        PrintWriter progress = command.commandLine().getErr();
        if (!shouldExecute) {
            progress.println("Nothing was changed. Add --execute to start the moves.");
            return;
        }
        if (throttle != null) {
            ReassignmentRequests.setThrottle(admin, throttle);
        }
        plan.startMoves(admin, connection);
        if (shouldReturnEarly) {
            progress.println("The moves have started. 'epochlog reassignment status' shows their progress.");
        } else {
            ReassignmentStatus.waitForCompletion(admin, connection, progress);
            plan.requireCompletion(ClusterView.queryCluster(connection, ClusterView::fetchConfirmedTopics));
            progress.println("No partition is moving any more.");
        }
    }
}
