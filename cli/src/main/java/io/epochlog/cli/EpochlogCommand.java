package io.epochlog.cli;

import io.epochlog.cli.bench.BenchCommand;
import io.epochlog.cli.broker.BrokerCommand;
import io.epochlog.cli.cluster.ClusterCommand;
import io.epochlog.cli.consume.ConsumeCommand;
import io.epochlog.cli.group.GroupCommand;
import io.epochlog.cli.log.LogDumpCommand;
import io.epochlog.cli.partition.PartitionCommand;
import io.epochlog.cli.produce.ProduceCommand;
import io.epochlog.cli.quarantine.QuarantineCommand;
import io.epochlog.cli.reassignment.ReassignmentCommand;
import io.epochlog.cli.security.AclCommand;
import io.epochlog.cli.security.UserCommand;
import io.epochlog.cli.topic.TopicCommand;
import io.epochlog.cli.transaction.TransactionCommand;
import io.epochlog.runtime.Release;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The root of the command tree. */
@Command(
        name = "epochlog",
        description = "A partitioned, replicated commit log for stock Kafka clients.",
        synopsisSubcommandLabel = "COMMAND",
        versionProvider = EpochlogCommand.VersionProvider.class,
        subcommands = {
            DemoCommand.class,
            DevCommand.class,
            SimulateCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            BenchCommand.class,
            TopicCommand.class,
            GroupCommand.class,
            UserCommand.class,
            AclCommand.class,
            PartitionCommand.class,
            QuarantineCommand.class,
            TransactionCommand.class,
            BrokerCommand.class,
            ReassignmentCommand.class,
            ProduceCommand.class,
            ConsumeCommand.class,
            LogDumpCommand.LogCommand.class,
            EpochlogCommand.CompletionCommand.class,
        })
final class EpochlogCommand {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Show the version.")
    boolean isVersionRequested;

    @Command(name = "completion", description = "Print a Bash and Zsh completion script: source <(epochlog completion)")
    static final class CompletionCommand implements Runnable {
        @Spec
        CommandSpec command;

        @Override
        public void run() {
            command.commandLine()
                    .getOut()
                    .println(AutoComplete.bash(
                            command.root().name(), command.root().commandLine()));
        }
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"epochlog " + Release.VERSION};
        }
    }
}
