package io.epochlog.cli.broker;

import io.epochlog.cli.common.AdminCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.reassignment.ReassignmentRequests;
import io.epochlog.cli.reassignment.ReassignmentStatus;
import io.epochlog.kafka.operator.OperatorRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Moves all replicas off a broker. The controller forgets the broker once it is empty and has stopped. */
@Command(
        name = "decommission",
        description = "Move all replicas off a broker, running or not, so that it can be removed.")
final class BrokerDecommissionCommand extends AdminCommand {
    @Spec
    CommandSpec command;

    @Parameters(paramLabel = "ID", description = "Broker ID.")
    int brokerId;

    @Option(names = "--no-wait", description = "Return once the moves have started.")
    boolean shouldReturnEarly;

    @Option(names = "--cancel", description = "Keep the broker, with the replicas that have not left it yet.")
    boolean shouldCancel;

    @Override
    protected void runCommand(Admin admin) throws ExecutionException, InterruptedException {
        if (shouldCancel) {
            cancelDecommissioning(admin);
            return;
        }
        sendRequest(new OperatorRequest.Decommission(brokerId));
        if (shouldReturnEarly) {
            printState(
                    "moving",
                    "The moves off broker %d have started. Keep it running until they are complete."
                            .formatted(brokerId));
            return;
        }
        ReassignmentStatus.waitForCompletion(
                admin, connection, command.commandLine().getErr());
        long replicaCount = ClusterView.queryCluster(connection, ClusterView::fetchConfirmedTopics).stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(state -> state.replicas().contains(brokerId))
                .count();
        if (replicaCount > 0) {
            throw new CommandException("broker %d still has %d replicas, because their moves were cancelled"
                    .formatted(brokerId, replicaCount));
        }
        printState(
                "empty", "Broker %d has no replicas. Once it is stopped, the cluster forgets it.".formatted(brokerId));
    }

    private void cancelDecommissioning(Admin admin) throws ExecutionException, InterruptedException {
        long moveCount = ReassignmentRequests.listReassignments(admin, connection).values().stream()
                .filter(move -> move.removingReplicas().contains(brokerId))
                .count();
        sendRequest(new OperatorRequest.CancelDecommission(brokerId));
        printState("cancelled", "Cancelled %d moves off broker %d.".formatted(moveCount, brokerId));
    }

    private void sendRequest(OperatorRequest request) {
        ClusterView.queryCluster(connection, cluster -> {
            cluster.executeRequest(request);
            return request;
        });
    }

    private void printState(String state, String text) {
        output.print(new TreeMap<>(Map.of("id", brokerId, "state", state)), () -> text);
    }
}
