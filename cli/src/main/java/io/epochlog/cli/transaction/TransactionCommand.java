package io.epochlog.cli.transaction;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.cli.operator.LeaderClient;
import io.epochlog.cli.operator.OperatorClient;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Groups the commands for open transactions. */
@Command(
        name = "transaction",
        description = "List and end open transactions.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            TransactionCommand.ListCommand.class,
            TransactionCommand.AbortCommand.class,
            TransactionCommand.CommitCommand.class
        })
public final class TransactionCommand {
    private TransactionCommand() {}

    /** One transaction in one partition. Pending offsets of groups have no {@code firstOffset}, so it is -1. */
    record OpenTransaction(long producerId, int producerEpoch, String topic, int partition, long firstOffset) {}

    record Sighting(OpenTransaction transaction, LeaderClient leader, boolean followsForcedElection) {}

    /** Lists the open transactions of all topics, and prints those that it has handled. */
    abstract static class VisitingCommand implements Runnable {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        /** Returns the rows to print. */
        abstract List<Sighting> handleTransactions(List<Sighting> sightings);

        boolean includesPartition(String topicName, int partitionIndex) {
            return true;
        }

        @Override
        public void run() {
            List<OpenTransaction> rows = ClusterView.queryCluster(connection, this::visitTransactions);
            Table table = new Table("PRODUCER-ID", "PRODUCER-EPOCH", "TOPIC", "PARTITION", "FIRST-OFFSET");
            rows.forEach(row -> table.addRow(
                    row.producerId(), row.producerEpoch(), row.topic(), row.partition(), row.firstOffset()));
            output.print(rows, () -> table);
        }

        private List<OpenTransaction> visitTransactions(ClusterView cluster) {
            List<Sighting> sightings = new ArrayList<>();
            try (OperatorClient client =
                    new OperatorClient(connection.getClientProperties(), connection.getTimeout())) {
                for (Topic topic : cluster.fetchAllTopics()) {
                    for (int index = 0; index < topic.partitions().size(); index++) {
                        if (!includesPartition(topic.name(), index)) {
                            continue;
                        }
                        LeaderClient leader = new LeaderClient(cluster, client, connection.getTimeout(), topic, index);
                        for (var open : leader.listOpenTransactions()) {
                            OpenTransaction row = new OpenTransaction(
                                    open.producerId(),
                                    open.producerEpoch(),
                                    topic.name(),
                                    index,
                                    open.currentTxnStartOffset());
                            sightings.add(new Sighting(
                                    row, leader, topic.partitions().get(index).lastForcedEpoch() >= 0));
                        }
                    }
                }
                return handleTransactions(sightings).stream()
                        .map(Sighting::transaction)
                        .toList();
            }
        }
    }

    @Command(name = "list", description = "List the open transactions of each partition.")
    static final class ListCommand extends VisitingCommand {
        @Override
        List<Sighting> handleTransactions(List<Sighting> sightings) {
            return sightings;
        }
    }

    abstract static class EndCommand extends VisitingCommand {
        @Parameters(paramLabel = "PRODUCER_ID", description = "As 'transaction list' shows it.")
        long producerId;

        @Option(
                names = "--topic",
                paramLabel = "TOPIC",
                description = "End only the transaction that is open in this topic.")
        @Nullable
        String selectedTopic;

        @Option(names = "--partition", paramLabel = "INDEX", description = "End only the one in this partition.")
        @Nullable
        Integer selectedIndex;

        private final boolean committed;

        EndCommand(boolean committed) {
            this.committed = committed;
        }

        @Override
        boolean includesPartition(String topicName, int partitionIndex) {
            return (selectedTopic == null || selectedTopic.equals(topicName))
                    && (selectedIndex == null || selectedIndex == partitionIndex);
        }

        @Override
        List<Sighting> handleTransactions(List<Sighting> sightings) {
            List<Sighting> selected = sightings.stream()
                    .filter(sighting -> sighting.transaction().producerId() == producerId)
                    .toList();
            if (selected.isEmpty()) {
                throw new CommandException("producerId=" + producerId + " has no open transaction"
                        + (selectedTopic == null && selectedIndex == null ? "" : " in the selected partitions"));
            }
            // A forced election can open any earlier transaction again, and protocol version 1 gives them all one
            // epoch.
            if (selected.size() > 1 && selected.stream().anyMatch(Sighting::followsForcedElection)) {
                throw new CommandException("producerId=" + producerId + " is open in " + selected.size()
                        + " partitions, which after a forced election can hold different transactions with different"
                        + " outcomes; end each with --topic and --partition");
            }
            selected.forEach(sighting -> sighting.leader()
                    .endTransaction(producerId, sighting.transaction().producerEpoch(), committed));
            return selected;
        }
    }

    @Command(name = "abort", description = "Abort a producer's open transaction.")
    static final class AbortCommand extends EndCommand {
        AbortCommand() {
            super(false);
        }
    }

    @Command(name = "commit", description = "Commit a transaction whose outcome a forced election has removed.")
    static final class CommitCommand extends EndCommand {
        CommitCommand() {
            super(true);
        }
    }
}
