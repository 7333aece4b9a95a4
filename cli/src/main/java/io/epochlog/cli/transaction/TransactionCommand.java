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
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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

    /** Visits the open transactions of all topics, and prints those that it has handled. */
    abstract static class VisitingCommand implements Runnable {
        @Mixin
        ConnectionOptions connection;

        @Mixin
        OutputOptions output;

        /** Returns false to skip {@code transaction}. */
        abstract boolean handleTransaction(LeaderClient leader, OpenTransaction transaction);

        void checkResult(List<OpenTransaction> transactions) {}

        @Override
        public void run() {
            List<OpenTransaction> rows = ClusterView.queryCluster(connection, this::visitTransactions);
            checkResult(rows);
            Table table = new Table("PRODUCER-ID", "PRODUCER-EPOCH", "TOPIC", "PARTITION", "FIRST-OFFSET");
            rows.forEach(row -> table.addRow(
                    row.producerId(), row.producerEpoch(), row.topic(), row.partition(), row.firstOffset()));
            output.print(rows, () -> table);
        }

        private List<OpenTransaction> visitTransactions(ClusterView cluster) {
            List<OpenTransaction> rows = new ArrayList<>();
            try (OperatorClient client =
                    new OperatorClient(connection.getClientProperties(), connection.getTimeout())) {
                for (Topic topic : cluster.fetchAllTopics()) {
                    for (int index = 0; index < topic.partitions().size(); index++) {
                        LeaderClient leader = new LeaderClient(cluster, client, connection.getTimeout(), topic, index);
                        for (var open : leader.listOpenTransactions()) {
                            OpenTransaction row = new OpenTransaction(
                                    open.producerId(),
                                    open.producerEpoch(),
                                    topic.name(),
                                    index,
                                    open.currentTxnStartOffset());
                            if (handleTransaction(leader, row)) {
                                rows.add(row);
                            }
                        }
                    }
                }
            }
            return rows;
        }
    }

    @Command(name = "list", description = "List the open transactions of each partition.")
    static final class ListCommand extends VisitingCommand {
        @Override
        boolean handleTransaction(LeaderClient leader, OpenTransaction transaction) {
            return true;
        }
    }

    abstract static class EndCommand extends VisitingCommand {
        @Parameters(paramLabel = "PRODUCER_ID", description = "As 'transaction list' shows it.")
        long producerId;

        private final boolean committed;

        EndCommand(boolean committed) {
            this.committed = committed;
        }

        @Override
        boolean handleTransaction(LeaderClient leader, OpenTransaction transaction) {
            if (transaction.producerId() != producerId) {
                return false;
            }
            leader.endTransaction(producerId, transaction.producerEpoch(), committed);
            return true;
        }

        @Override
        void checkResult(List<OpenTransaction> transactions) {
            if (transactions.isEmpty()) {
                throw new CommandException("producerId=" + producerId + " has no open transaction");
            }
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
