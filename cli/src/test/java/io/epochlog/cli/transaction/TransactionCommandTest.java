package io.epochlog.cli.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.transaction.TransactionCommand.OpenTransaction;
import io.epochlog.cli.transaction.TransactionCommand.Sighting;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class TransactionCommandTest {
    /** The sightings have no leader, so any attempt to end one would fail differently. */
    @Test
    void endsNothingIfForcedPartitionCanHoldAnotherTransaction() {
        List<Sighting> sightings = List.of(
                new Sighting(new OpenTransaction(7, 0, "debits", 0, 5), null, false),
                new Sighting(new OpenTransaction(7, 0, "credits", 0, 9), null, true));

        assertThatThrownBy(() -> parseCommit("7").handleTransactions(sightings))
                .hasMessageContaining("end each with --topic and --partition");
    }

    @Test
    void optionsSelectOnePartition() {
        TransactionCommand.EndCommand command = parseCommit("7", "--topic", "debits", "--partition", "1");

        assertThat(command.includesPartition("debits", 1)).isTrue();
        assertThat(command.includesPartition("debits", 0)).isFalse();
        assertThat(command.includesPartition("credits", 1)).isFalse();
    }

    private static TransactionCommand.EndCommand parseCommit(String... arguments) {
        TransactionCommand.EndCommand command = new TransactionCommand.CommitCommand();
        new CommandLine(command).parseArgs(arguments);
        return command;
    }
}
