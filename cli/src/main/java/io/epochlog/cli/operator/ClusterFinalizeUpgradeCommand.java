package io.epochlog.cli.operator;

import io.epochlog.cli.CommandException;
import io.epochlog.cli.ConnectionOptions;
import io.epochlog.cli.OutputOptions;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.runtime.FeatureVersion;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Raises the cluster's {@link FeatureVersion} after a rolling upgrade. */
@Command(
        name = "finalize-upgrade",
        description = "Turn on this release's formats once every node runs it. No node can roll back afterwards.")
public final class ClusterFinalizeUpgradeCommand implements Runnable {
    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Override
    public void run() {
        int featureVersion = ClusterView.queryCluster(connection, cluster -> {
            try {
                cluster.executeRequest(new OperatorRequest.FinalizeUpgrade());
            } catch (CommandException e) {
                throw new CommandException(
                        e.getMessage()
                                + ". After a timeout or a lost connection the upgrade may still be finalized: repeat the command, and do not roll back",
                        e);
            }
            return FeatureVersion.LATEST;
        });
        output.print(
                Map.of("feature_version", featureVersion),
                () -> "The cluster has feature version " + featureVersion + ".");
    }
}
