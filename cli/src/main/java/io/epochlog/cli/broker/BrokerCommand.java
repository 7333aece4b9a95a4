package io.epochlog.cli.broker;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.operator.OperatorClient;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Groups the commands that act on brokers. */
@Command(
        name = "broker",
        description = "List, drain and decommission brokers, and declare their data lost.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            BrokerCommand.ListCommand.class,
            BrokerAwaitSafeStopCommand.class,
            BrokerDrainCommand.class,
            BrokerDecommissionCommand.class,
            BrokerCommand.DeclareLostCommand.class,
            BrokerDeclareStoppedCommand.class
        })
public final class BrokerCommand {
    /** {@code release} is null if the broker does not answer, or runs a release before 0.4.0. */
    record BrokerRow(
            int id,
            long incarnation,
            boolean live,
            boolean draining,
            boolean slow,
            String address,
            String rack,
            String machine,
            int shardCount,
            List<Integer> offlineShards,
            @Nullable String release) {
        static BrokerRow describeBroker(BrokerState broker, boolean slow, @Nullable String release) {
            BrokerProfile profile = broker.profile();
            return new BrokerRow(
                    broker.identity().brokerId(),
                    broker.identity().incarnation(),
                    broker.live(),
                    broker.draining(),
                    slow,
                    OperatorClient.formatAddress(profile.kafkaEndpoint()),
                    profile.rack(),
                    profile.machine(),
                    profile.shardCount(),
                    profile.offlineShardIndexes(),
                    release);
        }

        String formatShards() {
            return shardCount + (offlineShards.isEmpty() ? "" : " (offline: " + Table.formatCell(offlineShards) + ")");
        }

        String formatState() {
            return !live ? "down" : draining ? "draining" : slow ? "slow" : "live";
        }
    }

    @Command(name = "list", description = "List the registered brokers.")
    static final class ListCommand implements Runnable {
        /** An unreachable broker must not delay the list for long. */
        private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(2);

        @Spec
        CommandSpec command;

        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        @Override
        public void run() {
            List<BrokerRow> rows = ClusterView.queryCluster(connection, cluster -> {
                if (!cluster.isMetadataCurrent()) {
                    command.commandLine()
                            .getErr()
                            .println("warning: no controller answered, so the states may be stale");
                }
                List<Integer> slowBrokerIds = cluster.fetchSlowBrokerIds();
                return cluster.getBrokers().stream()
                        .map(broker -> BrokerRow.describeBroker(
                                broker, slowBrokerIds.contains(broker.identity().brokerId()), fetchRelease(broker)))
                        .toList();
            });
            Table table = new Table("ID", "INCARNATION", "STATE", "ADDRESS", "RACK", "MACHINE", "SHARDS", "RELEASE");
            rows.forEach(row -> table.addRow(
                    row.id(),
                    row.incarnation(),
                    row.formatState(),
                    row.address(),
                    row.rack(),
                    row.machine(),
                    row.formatShards(),
                    row.release()));
            output.print(rows, () -> table);
        }

        private @Nullable String fetchRelease(BrokerState broker) {
            try (OperatorClient client = new OperatorClient(connection.getClientProperties(), RELEASE_TIMEOUT)) {
                return broker.live()
                                && client.sendRequest(
                                                broker.profile().kafkaEndpoint(), new OperatorRequest.DescribeRelease())
                                        instanceof OperatorResponse.Release(String version)
                        ? version
                        : null;
            } catch (CommandException _) {
                return null;
            }
        }
    }

    @Command(
            name = "declare-lost",
            description =
                    "Declare that a stopped broker's disk is gone for good, so that recovery elections no longer wait for it.")
    static final class DeclareLostCommand implements Runnable {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        @Parameters(paramLabel = "ID", description = "Broker ID.")
        int brokerId;

        @Option(
                names = "--accept-data-loss",
                required = true,
                description = "Confirm that records which only this broker still holds may be lost.")
        boolean isDataLossAccepted;

        @Override
        public void run() {
            if (!isDataLossAccepted) {
                throw new CommandException("nothing was changed, because --accept-data-loss is false");
            }
            BrokerRow row = ClusterView.queryCluster(connection, cluster -> {
                BrokerState broker = cluster.getBroker(brokerId);
                cluster.executeRequest(new OperatorRequest.DeclareLost(broker.identity()));
                return BrokerRow.describeBroker(broker, false, null);
            });
            output.print(row, () -> "Declared incarnation " + row.incarnation() + " of broker " + row.id() + " lost.");
        }
    }
}
