package io.epochlog.cli.cluster;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import java.util.Map;
import java.util.function.LongConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** S18: ends the restrictions that the claims of a stopped copy of the cluster impose. */
@Command(
        name = "claim-bucket",
        description =
                "Declare that no other copy of this cluster will use its bucket again. Refused while one renews its claim.")
final class ClusterClaimBucketCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Override
    public void run() {
        output.print(
                ClusterView.queryCluster(connection, cluster -> {
                    claimBucket(cluster, this::waitForSilence);
                    return Map.of("claimed", true);
                }),
                () ->
                        "This cluster is the only user of its bucket. It now deletes the objects that only another copy needs, including that copy's own uploads.");
    }

    /** {@code sleeper} waits for the given milliseconds. */
    static void claimBucket(ClusterView cluster, LongConsumer sleeper) {
        if (cluster.fetchResponse(new OperatorRequest.ClaimBucket())
                instanceof OperatorResponse.ClaimPending(long remainingMs)) {
            sleeper.accept(remainingMs);
            if (cluster.fetchResponse(new OperatorRequest.ClaimBucket()) instanceof OperatorResponse.ClaimPending) {
                throw new CommandException(
                        "nothing was changed, because another copy of this cluster still renews its claim in the bucket."
                                + " Stop that copy or give it another bucket, and repeat the command");
            }
        }
    }

    private void waitForSilence(long remainingMs) {
        command.commandLine()
                .getErr()
                .printf("Checking for %d s that no other copy uses the bucket.%n", Math.ceilDiv(remainingMs, 1_000));
        try {
            // The clocks of this host and the broker can differ in rate.
            Thread.sleep(remainingMs + 500);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted; nothing was changed", e);
        }
    }
}
