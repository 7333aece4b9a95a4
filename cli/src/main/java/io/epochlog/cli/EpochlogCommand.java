package io.epochlog.cli;

import io.epochlog.cli.bench.BenchCommand;
import io.epochlog.cli.operator.BrokerCommand;
import io.epochlog.cli.operator.PartitionCommand;
import io.epochlog.cli.operator.QuarantineCommand;
import io.epochlog.cli.operator.ReassignmentCommand;
import io.epochlog.cli.operator.TransactionCommand;
import java.util.Objects;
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
            return new String[] {
                "epochlog "
                        + Objects.requireNonNullElse(
                                Main.class.getPackage().getImplementationVersion(), "(unpackaged build)")
            };
        }
    }
}
