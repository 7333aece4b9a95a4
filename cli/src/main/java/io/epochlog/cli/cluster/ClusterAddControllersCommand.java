package io.epochlog.cli.cluster;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.NodeLists;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.runtime.network.Endpoint;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Grows the controller quorum from three to five while the cluster runs. */
@Command(
        name = "add-controllers",
        description = "Grow the quorum from three controllers to five, while the cluster runs.")
public final class ClusterAddControllersCommand implements Runnable {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final int STATUS_TIMEOUT_MS = 5_000;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Option(names = "--controllers", paramLabel = "ID@HOST:PEER_PORT,...", description = "The two new controllers.")
    @Nullable
    String controllerList;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description =
                    "Directory of a local cluster, instead of --controllers. The two new controllers are created and started.")
    @Nullable
    Path clusterDirectory;

    @Option(names = "--wait", paramLabel = "DURATION", description = "How long to wait until both vote. Default: 2m.")
    Duration waitTimeout = Duration.ofMinutes(2);

    @Override
    public void run() {
        Map<Integer, Endpoint> endpoints;
        if (controllerList != null && clusterDirectory == null) {
            endpoints = NodeLists.parseEndpoints("--controllers", controllerList);
        } else if (clusterDirectory != null && controllerList == null) {
            endpoints = startLocalControllers(LocalCluster.open(clusterDirectory));
        } else {
            throw new CommandException("expected either --controllers or --data-directory");
        }
        Predicate<OperatorResponse.Controllers> isComplete =
                status -> status.controllerIds().containsAll(endpoints.keySet());
        OperatorResponse.Controllers quorum = ClusterView.queryCluster(
                connection,
                cluster -> Polling.pollUntil(
                        waitTimeout, POLL_INTERVAL, () -> requestGrowth(cluster, endpoints), isComplete));
        if (!isComplete.test(quorum)) {
            throw new CommandException(
                    "the quorum has controllers " + quorum.controllerIds() + " after " + waitTimeout.toSeconds()
                            + " s, with failed=" + quorum.failedIds() + ". It grows once these and " + endpoints
                            + " run and reach each other; their logs say what they wait for. To correct an ID, run the command again");
        }
        output.print(
                Map.of("controller_ids", quorum.controllerIds()),
                () -> "The quorum has controllers " + quorum.controllerIds() + ".");
    }

    /** The request is repeated, because an election can drop it. */
    private static OperatorResponse.Controllers requestGrowth(ClusterView cluster, Map<Integer, Endpoint> endpoints) {
        cluster.executeRequest(new OperatorRequest.AddControllers(endpoints));
        return cluster.fetchControllers(STATUS_TIMEOUT_MS);
    }

    /** The layout changes only after the active controller has accepted the request. */
    private Map<Integer, Endpoint> startLocalControllers(LocalCluster localCluster) {
        connection.useLocalCluster(localCluster);
        Map<Integer, Endpoint> endpoints = new TreeMap<>();
        for (NodeSpec node : localCluster.getSpec().withAddedControllers().listAddedControllers()) {
            endpoints.put(node.id(), new Endpoint(node.host(), node.peerPort()));
        }
        ClusterView.queryCluster(connection, cluster -> requestGrowth(cluster, endpoints));
        localCluster.addControllers();
        return endpoints;
    }
}
