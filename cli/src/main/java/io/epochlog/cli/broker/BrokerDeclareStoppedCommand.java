package io.epochlog.cli.broker;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.metadata.BrokerIncarnation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Fences the processes that were replaced without proof of their exit. */
@Command(
        name = "declare-stopped",
        description =
                "Declare that no process before a broker's latest still runs, so that a deletion or forced election can proceed.")
final class BrokerDeclareStoppedCommand implements Runnable {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Parameters(paramLabel = "ID", arity = "1..*", description = "Broker IDs.")
    List<Integer> brokerIds = new ArrayList<>();

    record Declaration(int id, long latestIncarnation) {
        String formatText() {
            return "Declared the processes of broker " + id + " before incarnation " + latestIncarnation + " stopped.";
        }
    }

    @Override
    public void run() {
        List<Declaration> declarations = ClusterView.queryCluster(connection, cluster -> {
            List<BrokerIncarnation> successors = brokerIds.stream()
                    .map(id -> cluster.getBroker(id).identity())
                    .toList();
            successors.forEach(successor -> cluster.executeRequest(new OperatorRequest.DeclareStopped(successor)));
            return successors.stream()
                    .map(successor -> new Declaration(successor.brokerId(), successor.incarnation()))
                    .toList();
        });
        output.print(
                declarations,
                () -> declarations.stream()
                        .map(Declaration::formatText)
                        .collect(Collectors.joining(System.lineSeparator())));
    }
}
