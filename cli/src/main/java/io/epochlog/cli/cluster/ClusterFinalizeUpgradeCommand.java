package io.epochlog.cli.cluster;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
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
            finalizeUpgrade(cluster);
            return FeatureVersion.LATEST;
        });
        output.print(
                Map.of("feature_version", featureVersion),
                () -> "The cluster has feature version " + featureVersion + ".");
    }

    /** A controller of an earlier release reports success for its own latest version, so the result is read back. */
    static void finalizeUpgrade(ClusterView cluster) {
        try {
            cluster.executeRequest(new OperatorRequest.FinalizeUpgrade());
        } catch (CommandException e) {
            // The operator protocol has no error codes.
            if (String.valueOf(e.getMessage()).contains(" is denied ")) {
                throw e;
            }
            throw new CommandException(
                    e.getMessage()
                            + ". After a timeout or a lost connection the upgrade may still be finalized: repeat the command, and do not roll back",
                    e);
        }
        int featureVersion;
        try {
            featureVersion = cluster.fetchFeatureVersion();
        } catch (CommandException e) {
            throw new CommandException(
                    "cannot confirm the feature version; check that every node runs this release, and repeat the command: "
                            + e.getMessage(),
                    e);
        }
        if (featureVersion < FeatureVersion.LATEST) {
            throw new CommandException(
                    "the cluster has featureVersion=" + featureVersion
                            + ", because the active controller runs an earlier release; upgrade every node, and repeat the command");
        }
    }
}
